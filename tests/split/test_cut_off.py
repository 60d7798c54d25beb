"""A split server that its owner cannot reach lets its devices go, and is sent more once it answers again."""

import asyncio
from contextlib import AsyncExitStack
from unittest.mock import Mock

import pytest

from fleettune.aggregator.workers import Workers
from fleettune.model.recipe import Recipe
from fleettune.split.orders import Orders
from fleettune.split.pool import CUT_OFF_LOOKS, SlotPool
from fleettune.split.settings import Settings
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.steps import Callee
from fleettune.wire.tree import Tree, serving_steps
from tests.support.light import CONFIG
from tests.support.orders import a_step
from tests.support.store import reserve_ports


@pytest.mark.parametrize(
    ("is_cut_off", "is_named", "is_kept"), [(True, False, False), (True, True, True), (False, False, True)]
)
def test_a_leg_ends_early_only_if_its_server_is_cut_off_and_no_roll_call_names_it(is_cut_off, is_named, is_kept):
    pool = SlotPool(CONFIG, Recipe(), Settings(slots=4), 768)
    slot = pool.admit(pb.Ticket(device="anna", leg=1))
    for look in range(CUT_OFF_LOOKS):
        assert pool.slots
        if is_named and look == CUT_OFF_LOOKS // 2:
            slot.hear_roll_call(0)
        pool.tidy(slot.opened_at, 0.0, is_cut_off=is_cut_off)
    assert bool(pool.slots) == is_kept


async def test_an_aggregator_names_a_server_that_beats_but_does_not_answer_until_it_does(tmp_path):
    authority = Authority.create(tmp_path / "keys")
    async with AsyncExitStack() as stack:
        address, context = f"127.0.0.1:{reserve_ports(stack)}", Mock(credentials=authority.issue("split", "one"))
        member, tree = Member("split", "one", "", 1, peer_address=address), Tree(authority.issue("aggregator", "owner"))
        workers = Workers(Mock(alive=lambda: [member]), tree)
        assert not workers.unanswering()
        await tree.call(a_step(), [Callee("one", address, [])])
        await tree.probe("one", address)
        assert workers.unanswering() == [member]
        await stack.enter_async_context(
            serving_steps(address, context.credentials, Orders(context, Mock(), Mock()).obey)
        )
        stack.callback(asyncio.create_task(workers.keep_probing()).cancel)
        async with asyncio.timeout(120):
            while workers.unanswering():
                await asyncio.sleep(0.05)
