"""A coordinator whose copy of the ledger is behind refuses nobody on the strength of it."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fleettune.coordinator import catch_up
from fleettune.coordinator.enrollment import EnrollmentService
from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.log import Entry
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import digest
from fleettune.wire.refusals import Refused, TryAgain

KEY = ec.generate_private_key(ec.SECP256R1()).public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
JOINING = pb.JoinRequest(secret=b"fresh", public_key=KEY)


class LateLog:
    """Gives its follower nothing after the first `heard` entries, until the follower asks for the end or appends."""

    def __init__(self, written: list[records.AnyRecord], heard: int) -> None:
        self.entries = [records.encode(records.Envelope(each, 0, None)) for each in written]
        self.heard, self.reads, self.is_cut_off = heard, 0, False

    async def last_sequence(self) -> int:
        if self.is_cut_off:
            raise StoreUnavailable("no node answers")
        self.heard, self.reads = len(self.entries), self.reads + 1
        return self.heard

    async def append(self, data: bytes) -> None:
        self.entries.append(data)
        self.heard = len(self.entries)

    async def follow(self, after: int):
        while True:
            while after < self.heard:
                after += 1
                yield Entry(after, 0.0, self.entries[after - 1])
            await asyncio.sleep(0.001)


@asynccontextmanager
async def following(log: LateLog):
    ledger = Ledger(Mock(log=log), State())
    follower = asyncio.create_task(ledger._follow())
    while ledger.state.sequence < log.heard:
        await asyncio.sleep(0.001)
    ledger.now = lambda: 0.0
    yield ledger
    follower.cancel()


def invite(token: str) -> records.Invite:
    return records.Invite(token, "van", is_depot=False, uses=1, lifetime_s=600)


def joining(ledger: Ledger) -> EnrollmentService:
    return EnrollmentService(ledger, Mock(certify=lambda *_: b"certificate", pem=b"authority"))


async def test_a_token_that_the_coordinator_has_not_read_of_is_accepted():
    async with following(LateLog([invite(digest(b"fresh"))], heard=0)) as ledger:
        assert (await joining(ledger).join("", JOINING)).name == "van"


async def test_a_coordinator_that_cannot_reach_the_store_says_try_again_to_an_unknown_token():
    async with following(log := LateLog([], heard=0)) as ledger:
        log.is_cut_off = True
        with pytest.raises(TryAgain):
            await joining(ledger).join("", JOINING)


async def test_a_crowd_with_bad_tokens_is_refused_after_one_read_and_no_record():
    async with following(log := LateLog([], heard=0)) as ledger:
        calls = [joining(ledger).join("", JOINING) for _ in range(100)]
        assert {type(each) for each in await asyncio.gather(*calls, return_exceptions=True)} == {Refused}
        assert (log.reads, log.entries) == (1, [])


async def test_a_new_key_that_has_just_joined_is_not_refused_and_a_replaced_one_stays_so(monkeypatch):
    joins = [(invite(token), records.Join(token, "van", key)) for token, key in ("1a", "2b", "3a", "4c")]
    monkeypatch.setattr(catch_up, "caller_key", lambda: "c")
    async with following(LateLog([record for pair in joins for record in pair], heard=4)) as ledger:
        assert ledger.state.devices["van"].keys == ("a", "b")
        assert (await catch_up.LedgerCatchUp(ledger).enrolled("van")).keys == ("a", "b", "c")
        assert ledger.state.devices["van"].is_shut_out("a")


async def test_a_device_of_another_release_cannot_join_since_it_does_not_say_its_former_names(monkeypatch):
    monkeypatch.setattr("fleettune.coordinator.enrollment.is_caller_of_another_release", lambda: True, raising=False)
    async with following(LateLog([invite(digest(b"fresh"))], heard=1)) as ledger:
        with pytest.raises(Refused, match=r"another release.*this token again"):
            await joining(ledger).join("", JOINING)
        assert not ledger.state.devices
