"""A server's fault during the vote takes none of the slower devices' time."""

import asyncio
import time
from itertools import product
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.judging import STRAGGLERS_S
from fleettune.coordinator.releases.measurements import MeasurementService
from fleettune.coordinator.releases.reviews import review_nights
from fleettune.coordinator.settings import Settings
from fleettune.ledger.versioning import with_version
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Member, Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.connection import SILENCE_S
from tests.support.simulation.clock import in_simulated_time

HALF_S, DEADLINE_S = 5, 25
NEVER = (0, 0)


def verdict_at(
    fleet, leads_from=0, store_out=NEVER, fails=False, out=(), role="split", ticket_at=0, half_at=HALF_S
) -> float:
    """Three of five have voted at `half_at`, and no more do. Times count from the close."""
    fleet.work("damage:right")
    for name in "d0", "d1", "d2":
        fleet[name].vote()
    closed_at, measuring, verdicts = fleet.state.round.closed_at, fleet.c1.measuring, []
    measuring.reports[:] = [(closed_at + half_at, each) for _, each in measuring.reports]

    @in_simulated_time
    async def wait() -> None:
        began, rosters = time.monotonic(), {"coordinator": Roster(), "split": Roster()}

        def since() -> float:
            return time.monotonic() - began

        async def latest() -> None:
            if store_out[0] <= since() < store_out[1]:
                await asyncio.sleep(store_out[1] - since())
                if fails:
                    raise StoreUnavailable("no node answers")

        async def beat() -> None:
            while True:
                for own, name in product(rosters, ["sound", "paused"]):
                    if (own, name) != (role, "paused") or not any(start <= since() < stop for start, stop in out):
                        member = Member(own, f"{name} {own}", "", 1, slots=1)
                        rosters[own]._hear(with_version(msgspec.msgpack.encode(member)))
                await asyncio.sleep(1)

        async def propose(_) -> None:
            verdicts.append(since())

        ledger = Mock(state=fleet.state, now=lambda: closed_at + since(), latest=latest, propose=propose)
        ledger.changed = lambda _, timeout_s: asyncio.sleep(timeout_s)
        aggregators = Mock(serving=lambda: [Member("aggregator", "a", "", 1)], alive=list)
        view, sets = FleetView(ledger, *rosters.values(), aggregators), Mock(judge=AsyncMock(return_value=None))
        async with running(beat(), view.refresh()):
            await asyncio.sleep(leads_from)
            context = Mock(needs_approval=False, token_limit=64)
            async with running(review_nights(context, ledger, Settings(), sets, lambda: True, view.voters_troubled_at)):
                if ticket_at:
                    await asyncio.sleep(ticket_at)
                    service = MeasurementService(fleet.measurements._context, view, fleet._enrolled)
                    await service.measure("d3", pb.MeasureRequest(round=fleet.state.round.number))
                while not verdicts:
                    await asyncio.sleep(1)

    wait()
    return verdicts[0]


@pytest.mark.parametrize(
    ("fault", "able_at"),
    [
        ({}, 0),
        ({"leads_from": 8}, 8),
        ({"store_out": (20, 40)}, 40),
        ({"store_out": (20, 50), "fails": True}, 51),
        ({"out": [(22.5, 1000)]}, 26),
        ({"out": [(22.5, 1000)], "role": "coordinator"}, 26),
        ({"out": [(at + 0.5, at + 6.5) for at in range(2, 1000, 30)]}, 6),
    ],
    ids=[
        "no fault",
        "a new leader",
        "the store stalls",
        "the store fails",
        "one split server of two falls silent",
        "one coordinator of two falls silent",
        "one split server keeps failing",
    ],
)
def test_slower_voters_have_all_their_time_after_a_fault(fleet, fault, able_at):
    assert verdict_at(fleet, **fault) == pytest.approx(able_at + DEADLINE_S, abs=1)


def test_a_split_server_that_misses_a_beat_puts_off_the_verdict_only_until_its_next(fleet):
    assert verdict_at(fleet, out=[(23.5, 25.5)]) == pytest.approx(26, abs=0.5)


@pytest.mark.parametrize("role", ["split", "coordinator"])
def test_each_later_loss_of_a_server_leaves_time_to_call_another(fleet, role):
    out = [(at + 0.5, at + 6.5) for at in range(2, 1000, 20)]
    assert verdict_at(fleet, out=out, role=role) == pytest.approx(26 + STRAGGLERS_S, abs=1)


def test_a_leader_that_keeps_being_restarted_gives_the_slower_voters_no_more_than_measure_s_in_all(fleet):
    leads_from = Settings.measure_s
    assert verdict_at(fleet, leads_from) == pytest.approx(leads_from + STRAGGLERS_S, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1942: the leader knows of no voter's ticket")
def test_a_voter_has_time_to_give_up_a_split_server_that_beats_but_is_out_of_its_reach(fleet):
    assert verdict_at(fleet, ticket_at=DEADLINE_S - 3) > DEADLINE_S - 3 + SILENCE_S


def test_slower_voters_have_their_time_when_the_half_votes_after_an_outage_longer_than_measure_s(fleet):
    back_at = 2 * Settings.measure_s
    assert verdict_at(fleet, back_at, half_at=back_at + HALF_S) == pytest.approx(back_at + DEADLINE_S, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1944: a new leader cannot tell when voting began")
def test_an_outage_before_the_vote_is_not_waited_again_for_an_absent_voter(fleet):
    assert verdict_at(fleet, leads_from=60, half_at=60 + HALF_S) == pytest.approx(60 + DEADLINE_S, abs=1)
