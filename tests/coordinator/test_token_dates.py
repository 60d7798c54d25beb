"""A token ends by the calendar whether or not servers ran, and one wrong clock does not end a new one."""

from types import SimpleNamespace

import pytest

from fleettune.coordinator import enrollment
from fleettune.ledger import records
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import digest
from fleettune.wire.refusals import Refused, TryAgain
from tests.coordinator.test_lagging import JOINING, LateLog, following, joining

MADE_ON, LIFETIME_S, YEAR_S = 1e9, 40, 3e7
INVITE = records.Invite(digest(JOINING.secret), "van", False, 1, LIFETIME_S, MADE_ON + LIFETIME_S)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(date=MADE_ON, time=lambda: clock.date, monotonic=lambda: 0.0)
    monkeypatch.setattr(enrollment, "time", clock)
    return clock


def started_before_the_token(ledger) -> enrollment.EnrollmentService:
    ledger.now = lambda: ledger.state.time - 1
    service = joining(ledger)
    ledger.now = lambda: ledger.state.time
    return service


def request(date: float) -> pb.JoinRequest:
    return pb.JoinRequest(secret=JOINING.secret, public_key=JOINING.public_key, date=date)


async def test_a_token_expires_during_an_outage_whatever_the_device_says_of_the_date(clock):
    async with following(LateLog([INVITE], heard=1)) as ledger:
        clock.date += LIFETIME_S + 1
        for date, answer in (clock.date, Refused), (0, Refused), (MADE_ON, TryAgain):
            with pytest.raises(answer, match="expired"):
                await joining(ledger).join("", request(date))
        assert not ledger.state.devices
        clock.date -= 2
        assert (await joining(ledger).join("", request(MADE_ON + YEAR_S))).name == "van"


async def test_a_token_expires_while_the_coordinators_machine_sleeps(clock):
    async with following(LateLog([INVITE], heard=1)) as ledger:
        service = started_before_the_token(ledger)
        clock.date += LIFETIME_S + 1
        with pytest.raises(Refused, match="expired"):
            await service.join("", request(clock.date))


async def test_a_coordinator_with_a_fast_clock_accepts_a_token_that_was_just_made(clock):
    async with following(LateLog([INVITE], heard=1)) as ledger:
        clock.date += YEAR_S
        assert (await started_before_the_token(ledger).join("", request(MADE_ON))).name == "van"
