"""The ledger over many nights: snapshots, the trim behind them, a full store, and later rules."""

import asyncio
import os
from contextlib import aclosing

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.answers import ANSWER_ROUNDS, Answer, Answers
from fleettune.ledger.state import State
from fleettune.ledger.versioning import RULES, OtherRules
from fleettune.store import compaction, snapshots
from fleettune.store.errors import StoreFull, Trimmed
from fleettune.store.follower import Ledger
from fleettune.store.labels import SNAPSHOT
from fleettune.store.log import Extent
from fleettune.store.presence import Member, Roster, beat
from fleettune.store.snapshots import Snapshot
from fleettune.wire.refusals import Reason
from tests.support.store import running_trio


def snapshot(sequence: int, round_number: int) -> Snapshot:
    return Snapshot(sequence, round_number, RULES, 1, f"key-{sequence}")


def roomy(first: int, last: int) -> Extent:
    return Extent(first, last, last - first + 1, 10**9)


def test_the_latest_rounds_are_kept_each_with_its_last_snapshot():
    kept = [snapshot(100 * night + part, night) for night in range(1, 6) for part in (30, 60, 90)]
    plan = compaction.plan_trim(kept, roomy(1, 600), rounds=2)
    assert plan.through == 390
    assert [each.sequence for each in kept if each not in plan.snapshots] == [390, 490, 560, 590]


def test_a_round_that_outgrows_the_quota_is_trimmed_while_it_runs():
    kept, state = [snapshot(500, 1), snapshot(700, 1)], State(sequence=830)
    extent = Extent(1, 830, 830, 1000)
    assert compaction.is_snapshot_due(state, kept, extent) and not compaction.is_snapshot_due(
        state, kept, roomy(1, 830)
    )
    assert compaction.plan_trim(kept, extent, rounds=14).through == 500


def test_a_few_large_records_are_worth_a_snapshot_unless_it_is_larger_still():
    state, extent = State(sequence=20_000), Extent(1, 20_000, 40 << 20, 16 << 30)
    assert compaction.is_snapshot_due(state, [snapshot(1, 1)], extent)
    assert not compaction.is_snapshot_due(state, [snapshot(1, 1)._replace(size=50 << 20)], extent)


@given(st.lists(st.tuples(st.integers(1, 99), st.integers(0, 1)), min_size=1), st.integers(0, 3), st.integers(1, 3000))
def test_no_trim_leaves_a_reader_without_a_start(steps, rounds, quota):
    kept = [snapshot(0, 0)]
    for records, nights in steps:
        kept.append(snapshot(kept[-1].sequence + records, kept[-1].round + nights))
    last = kept[-1].sequence + 5
    plan = compaction.plan_trim(kept[1:], Extent(1, last, last, quota), rounds)
    left = [each for each in kept[1:] if each not in plan.snapshots]
    assert left[-2:] == kept[1:][-2:] and plan.through in [0, *(each.sequence for each in left)]


def test_a_token_does_not_cost_a_pass_over_the_others_and_expired_ones_go():
    state = State()
    invitations = state.invitations
    script = [r.Invite("short", "a", False, 1, 1), r.Invite("long", "b", False, 1, 100), r.OpenRound(1, 50)]
    for sequence, record in enumerate(script, 1):
        rules.apply(state, sequence, 0.0, r.Envelope(record, 0, float(sequence)))
        assert state.invitations is invitations or sequence == 3
    rules.apply(state, 4, 0.0, r.Envelope(r.CloseRound(1, ""), 0, 4.0))
    assert list(state.invitations) == ["long"]


def test_an_answer_is_the_same_for_seven_rounds_and_a_plain_one_takes_eight_bytes():
    answers, plain = Answers(), range(1000, 3000, 2)
    given = {5: Answer(1, carried=True), 2001: Answer(1, reason=Reason.LEG_VOID)} | dict.fromkeys(
        plain[::-1], Answer(1)
    )
    for leg, answer in given.items():
        answers[leg] = answer
    for number in range(1, ANSWER_ROUNDS + 1):
        answers.close_round(number)
        answers = msgspec.msgpack.decode(msgspec.msgpack.encode(answers), type=Answers)
        assert all(answers.get(leg) == given.get(leg) for leg in range(3100))
    assert list(answers.by_leg) == [5, 2001] and len(answers.acknowledged[1]) == 8 * len(plain)
    answers.close_round(ANSWER_ROUNDS + 1)
    assert answers == Answers()


async def test_a_reader_starts_on_a_full_log(tmp_path):
    async with running_trio(tmp_path, max_bytes=4 << 20) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            await ledger.propose(r.Enroll(["a"]))
        for record in (r.CloseRound(9, "x" * 100_000), r.CloseRound(9, "x" * 1000), r.Tick()):
            with pytest.raises(StoreFull):
                while True:
                    await store.log.append(r.encode(r.Envelope(record, 0, None)))
        stream, used = await store.fullest()
        assert stream == "LOG" and used > 0.99
        async with asyncio.timeout(120), Ledger.following(store) as ledger:
            assert list(ledger.state.devices) == ["a"] and (await store.fullest())[1] < 0.1


async def test_a_snapshot_with_no_room_leaves_nothing_behind(tmp_path):
    async with running_trio(tmp_path, max_bytes=4 << 20) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            for _ in range(2):
                await ledger.propose(r.Enroll([os.urandom(100_000).hex() for _ in range(2)]))
            await store.blobs.put("other", os.urandom(1_900_000))
            ledger.state.round.why_closed = "x" * 2_000_000
            with pytest.raises(StoreFull):
                await ledger.save_snapshot()
        assert await snapshots.listed(store) == []


async def test_a_trimmed_log_outlasts_a_lost_disk_a_torn_snapshot_and_a_slow_one(tmp_path, monkeypatch):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            for _ in range(3):
                await ledger.propose(r.Enroll([os.urandom(100_000).hex() for _ in range(6)]))
                await ledger.save_snapshot()
            await ledger.propose(r.Enroll(["last"]))
        _, second, torn = await snapshots.listed(store)
        assert await store.blobs.scrub() == []
        trio.kill(0)
        trio.swap_disk(0, None)
        await compaction.trim(store, rounds=0)
        for copy in tmp_path.rglob(f"{torn.key}*"):
            os.truncate(copy, torn.size // 2)
        assert await snapshots.listed(store) == [second, torn]
        assert (await store.log.extent()).first == second.sequence + 1
        trio.start(0)
        await trio.wait_until_level()
        with pytest.raises(Trimmed):
            async with aclosing(store.log.follow(0)) as entries:
                await anext(entries)

        reader = await trio.connect(only=0)
        get = reader.blobs.get

        async def slowly(key: str) -> bytes:
            await asyncio.sleep(11)  # a reader once gave up after 10 s, and read the log from its first record
            return await get(key)

        monkeypatch.setattr(reader.blobs, "get", slowly)
        async with Ledger.following(reader) as later:
            assert later.state.devices == ledger.state.devices


async def test_every_reader_stops_at_later_rules_and_none_writes_after_them(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        with pytest.raises(ExceptionGroup) as failure:
            async with asyncio.timeout(120), Ledger.following(store) as ledger:
                await ledger.propose(r.Enroll(["a"]))
                await store.log.append(bytes([RULES + 1]) + b"anything")
                await ledger.propose(r.Enroll(["b"]))
        assert failure.group_contains(OtherRules, match="install the new release")
        assert list(ledger.state.devices) == ["a"]

        await store.blobs.put(f"{SNAPSHOT}.4.0.{RULES + 1}.1.x", b"?")
        last = await store.log.last_sequence()
        with pytest.raises(OtherRules):
            async with Ledger.following(store):
                pass
        assert await store.log.last_sequence() == last

        coordinators = await Roster.of(store, "coordinator")  # all that a split server knows of the ledger
        await store.log.last_sequence()
        await beat(store, Member("coordinator", "same", "", 1))
        await store.bus.publish("members.coordinator", bytes([RULES + 1]) + b"anything")
        with pytest.raises(OtherRules):
            await asyncio.wait_for(coordinators.keep_checking_rules(), 60)
        assert [member.name for member in coordinators.alive()] == ["same"]


async def test_an_earlier_releases_ledger_is_refused_and_left_as_it_is(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await store.log.append(bytes([RULES - 1]) + b"anything")
        with pytest.raises(OtherRules, match="go back to the release that wrote it"):
            async with Ledger.following(store):
                pass
        assert await store.log.last_sequence() == 1
