"""An owner that reaches one store node of three is still heard, though it takes no steps."""

from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fleettune.aggregator import takeover
from fleettune.ledger.records import ServerTerm
from fleettune.ledger.state import Cluster, State, Version
from fleettune.ledger.versioning import with_version
from fleettune.store import presence
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Member, Roster
from tests.support.rig import running_rig


async def test_an_aggregator_without_a_majority_of_the_store_offers_its_clusters_to_the_others(tmp_path):
    async with running_rig(tmp_path) as rig:
        roster = await Roster.of(rig.store, "aggregator")

        def says(is_cut_off: bool) -> bool:
            return [member.is_cut_off for member in roster.alive()] == [is_cut_off]

        await rig.until(lambda: says(False))
        with rig.paused("store-2"), rig.paused("store-3"):
            await rig.until(lambda: says(True), timeout_s=60)
        await rig.until(lambda: says(False))


class Scene:
    """Aggregator b stands by for a's cluster, on a clock that the test moves."""

    def __init__(self, monkeypatch) -> None:
        self.now, self.roster, self.commit = 0.0, Roster(), AsyncMock()
        for module in (presence, takeover):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.ledger = Mock(state=State(clusters={"c1": Cluster(Version(0, 0), owner="a")}), propose=AsyncMock())
        self.store = Mock(log=Mock(last_sequence=self.commit), is_in_reach=True, is_heard_since=lambda _: False)
        context = SimpleNamespace(name="b", term=ServerTerm(), store=self.store)
        self.standby = takeover.Standby(context, self.ledger, self.roster)

    async def takes_over_within(self, seconds: float, **heard: dict) -> bool:
        for _ in range(round(10 * seconds)):
            self.now += 0.1
            for name, word in heard.items():
                self.roster._hear(with_version(msgspec.msgpack.encode(Member("aggregator", name, "", 0, **word))))
            with suppress(StoreUnavailable):
                await self.standby.take_what_is_due()
        return self.ledger.propose.called


WELL, CUT_OFF = {}, {"is_cut_off": True}
ABSENCES = pytest.mark.parametrize("absent", [{}, {"a": CUT_OFF}], ids=["silent", "cut off"])


@ABSENCES
async def test_an_absent_owner_is_replaced_in_four_seconds(monkeypatch, absent):
    assert not await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    assert await scene.takes_over_within(4.3, b=WELL, **absent)


async def test_one_that_drains_is_replaced_at_once(monkeypatch):
    assert await Scene(monkeypatch).takes_over_within(0.1, a={"draining": True}, b=WELL)


@ABSENCES
async def test_an_outage_of_the_store_is_not_taken_for_the_loss_of_its_peers(monkeypatch, absent):
    await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    scene.commit.side_effect = StoreUnavailable("no answer")
    assert not await scene.takes_over_within(60, b=WELL, **absent)
    scene.commit.side_effect = None
    assert not await scene.takes_over_within(2.5, b=WELL, **absent)
    assert not await scene.takes_over_within(10, a=WELL, b=WELL)


async def test_one_that_has_just_regained_the_store_does_not_take_its_peers_for_cut_off(monkeypatch):
    assert not await (scene := Scene(monkeypatch)).takes_over_within(60, a=CUT_OFF, b=CUT_OFF)
    assert not await scene.takes_over_within(2.5, a=CUT_OFF, b=WELL)
    assert await scene.takes_over_within(1, a=CUT_OFF, b=WELL)


async def test_one_that_reaches_a_single_node_and_hears_no_peer_there_takes_nothing(monkeypatch):
    await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    await scene.takes_over_within(2.5, b=WELL)
    scene.store.is_in_reach = False
    assert not await scene.takes_over_within(60, b=CUT_OFF)
    scene.store.is_in_reach = True
    assert not await scene.takes_over_within(1, b=WELL)
    assert not await scene.takes_over_within(10, a=WELL, b=WELL)


async def test_an_owner_that_is_lost_with_the_ledgers_leader_is_replaced_as_the_election_ends(monkeypatch):
    await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    scene.store.is_heard_since, scene.commit.side_effect = bool, lambda: setattr(scene, "now", scene.now + 6)
    assert await scene.takes_over_within(1.5, b=WELL)


async def test_an_owner_that_is_late_before_an_election_and_again_after_it_is_not_replaced(monkeypatch):
    def elect() -> None:
        scene.now += 4.5
        scene.roster._hear(with_version(msgspec.msgpack.encode(Member("aggregator", "a", "", 0))))
        scene.now += 1.5

    await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    scene.store.is_heard_since, scene.commit.side_effect = bool, elect
    assert not await scene.takes_over_within(2.5, b=WELL)


async def test_a_slow_store_delays_a_takeover_by_one_write(monkeypatch):
    await (scene := Scene(monkeypatch)).takes_over_within(5, a=WELL, b=WELL)
    scene.commit.side_effect = lambda: setattr(scene, "now", scene.now + 20)
    assert await scene.takes_over_within(4.3, b=WELL) and scene.commit.call_count == 1
