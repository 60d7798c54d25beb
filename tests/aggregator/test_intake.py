"""Whom an aggregator lets in."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.aggregator.intake import MAX_WAITING, Intake
from fleettune.ledger.records import Refusal, Revoke
from fleettune.model.codec import Codec
from fleettune.store.blobs import key_of
from fleettune.wire.calls import HAND_IN
from fleettune.wire.enrollment import name_in_depot
from fleettune.wire.fleet_pb2 import HandInRequest, Receipt
from fleettune.wire.refusals import Crowded, Refused
from tests.support.light import CONFIG, made_up_half
from tests.support.states import Script


async def test_an_owner_that_is_behind_with_its_sums_sends_updates_on_until_it_has_caught_up():
    intake = Intake(Mock(), Mock(state=Script().state), Mock(), slots=4)
    with intake.giving_way(MAX_WAITING - 1):
        async with intake.admit("first", HAND_IN):
            with pytest.raises(Crowded):
                await intake.admit("second", HAND_IN).__aenter__()
    async with intake.admit("first", HAND_IN), intake.admit("second", HAND_IN):
        assert intake.arriving == {"first", "second"}


async def test_a_malformed_update_is_refused_and_those_that_came_with_it_are_stored_under_their_own_keys():
    async def put_all(blobs: list[tuple[str, bytes]]) -> list[str]:
        return [await key_of(*each) for each in blobs]

    script = Script(*"abc")
    legs = [script.assign(name) for name in "abc"]
    plan, context = legs[0].assignment.plan, Mock(base=Mock(config=CONFIG), guarantee=None)
    context.store.blobs.put_all = AsyncMock(side_effect=put_all)
    sound = [made_up_half(range(plan.cut), 2 * plan.rank, Codec(plan.codec), size) for size in (0.01, 0.02)]
    intake = Intake(context, Mock(state=script.state), Mock(), slots=4)
    requests = [HandInRequest(factors=each) for each in (sound[0], b"malformed", sound[1])]
    storing = (intake._store(leg, Receipt(), request) for leg, request in zip(legs, requests, strict=True))
    first, refusal, last = await asyncio.gather(*storing)
    assert isinstance(refusal, Refusal) and context.store.blobs.put_all.call_count == 1
    assert first.factors == await key_of(f"half.{legs[0].number}", sound[0])
    assert last.factors == await key_of(f"half.{legs[2].number}", sound[1]) and first.probe != last.probe


async def test_a_revoked_device_is_refused_before_it_takes_a_place():
    script = Script("thief")
    script.write(Revoke("thief"))
    intake = Intake(Mock(), Mock(state=script.state), Mock(), slots=4)
    with pytest.raises(Refused, match="revoked"):
        await intake.admit("thief", HAND_IN).__aenter__()
    assert not intake.arriving


@pytest.mark.parametrize("slots", [1, 16])
async def test_a_depot_whose_devices_call_and_send_nothing_leaves_a_place_and_a_reader_for_others(slots):
    intake = Intake(Mock(), Mock(state=Script().state), Mock(), slots)

    async def squat(number: int) -> None:
        with suppress(Crowded):
            async with intake.admit(name_in_depot("leaked", f"{number:016x}"), HAND_IN):
                await asyncio.Event().wait()

    squatters = [asyncio.create_task(squat(number)) for number in range(2 * MAX_WAITING)]
    await asyncio.sleep(0)
    assert len(intake.arriving) > MAX_WAITING / 2
    async with asyncio.timeout(10), intake.admit(name_in_depot("north", "f" * 16), HAND_IN):
        for squatter in squatters:
            squatter.cancel()
        await asyncio.gather(*squatters, return_exceptions=True)
    assert not intake.arriving
