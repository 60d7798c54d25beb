"""Of two processes under one server's name, the replaced one gets no work, owns nothing, and stops."""

import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fleettune.aggregator.takeover import Standby
from fleettune.errors import first_of
from fleettune.ledger.records import ServerTerm, Takeover
from fleettune.ledger.versioning import with_version
from fleettune.store import presence
from fleettune.store.presence import LOST_AFTER_S, Member, Roster, beat
from fleettune.store.succession import Replaced, take_term
from tests.support.rig import running_rig
from tests.support.states import Script

OLD, NEW, OLD_RESTARTED, CLONE = (
    Member("aggregator", "a", "", boot, term=ServerTerm(*term))
    for boot, term in enumerate([(1, 1), (5, 5), (1, 9), (1, 5)], 1)
)


def hear(roster: Roster, member: Member) -> int | None:
    return roster._hear(with_version(msgspec.msgpack.encode(member)))


@pytest.mark.parametrize(("replaced", "successor"), [(OLD, NEW), (OLD_RESTARTED, NEW), (OLD, CLONE)])
def test_once_a_successor_is_heard_its_name_is_its_alone_in_any_order_of_beats(replaced, successor):
    for beats in itertools.product([replaced, successor], repeat=5):
        roster = Roster()
        for at, member in enumerate(beats, 1):
            assert hear(roster, member) != successor.boot
            assert roster.alive() == [successor if successor in beats[:at] else replaced]


def test_while_the_successor_is_silent_a_replaced_process_stays_out_and_a_new_one_on_its_machine_is_heard(monkeypatch):
    monkeypatch.setattr(presence, "time", SimpleNamespace(monotonic=lambda: now))
    now, roster = 0.0, Roster()
    hear(roster, OLD), hear(roster, NEW)
    now += 2 * LOST_AFTER_S
    assert hear(roster, OLD) == OLD.boot and not roster.alive()
    assert not hear(roster, OLD_RESTARTED) and roster.alive() == [OLD_RESTARTED]


async def test_a_successor_takes_its_names_clusters_in_a_new_term_and_the_replaced_one_cannot_take_them_back():
    async def start(member: Member) -> None:
        hear(roster := Roster(), member)
        ledger = Mock(state=script.state, propose=AsyncMock(side_effect=script.write))
        await Standby(SimpleNamespace(name="a", term=member.term, store=Mock()), ledger, roster).take_what_is_due()

    cluster = (script := Script()).state.clusters["c1"]
    for member in OLD, OLD, NEW, NEW:
        await start(member)
    with pytest.raises(Replaced):
        await start(OLD)
    with pytest.raises(AssertionError, match="another process has taken"):
        script.write(Takeover("c1", "a", 3, OLD.term))
    assert (cluster.term, cluster.owner_term) == (2, NEW.term)


async def test_a_server_keeps_its_machines_term_over_a_restart_and_stops_for_a_new_machine(tmp_path):
    with pytest.raises(ExceptionGroup) as ended:
        async with running_rig(tmp_path) as rig:
            roster = await Roster.of(rig.store, "split")
            await rig.until(roster.alive)
            [first] = roster.alive()
            rig.servers["split-1"].child.kill()
            await rig.until(lambda: any(each.boot != first.boot for each in roster.alive()))
            [second] = roster.alive()
            assert second.term.machine == first.term.machine and first.term.is_replaced_by(second.term)
            term = await take_term(rig.store, tmp_path / "new machine", is_reached=False)
            assert second.term.is_replaced_by(term)
            await beat(rig.store, msgspec.structs.replace(second, boot=1, term=term))
            await rig.until(lambda: False, timeout_s=60)
    assert "Another machine has taken the name split-1" in str(first_of(ended.value))
    assert ended.group_contains(Replaced)


async def test_only_a_machine_that_others_reach_by_the_name_renews_its_term(tmp_path):
    async def start(machine: str, is_reached: bool) -> ServerTerm:
        return await take_term(store, tmp_path / machine, is_reached)

    store = Mock(log=Mock(last_sequence=AsyncMock(side_effect=itertools.count())), history=AsyncMock(return_value={1}))
    first, stand_in = await start("a", is_reached=True), await start("b", is_reached=True)
    assert first < await start("a", is_reached=False) < stand_in < await start("a", is_reached=True)
