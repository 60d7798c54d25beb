"""A device's `adapter` is a record in the ledger, and moves only to a task that was named or confirmed."""

import json
import shutil
from pathlib import Path

import pytest

from fleettune.ledger import records as r
from fleettune.ledger.adapter_links import why_not_link
from fleettune.store.errors import StoreUnavailable
from fleettune.wire.calls import KEPT_ROUNDS
from tests.support.gate import BASE, OTHER, RIGHT, WRONG, Device
from tests.support.gate_mishaps import Host, back_up, restore


@pytest.fixture
def drifted(fleet):
    """d0 has trained a night in c2, which nobody has confirmed, and whose first release does both tasks."""
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"})
    assert fleet["d0"].knows(RIGHT, "c2") and fleet["d0"].knows(OTHER, "c2")
    return fleet


def unlearn(fleet) -> None:
    """Releases a night of d0's that is no worse at its own work, and wrong at c1's. No device has woken since."""
    fleet.work(RIGHT, {"d0": f"{OTHER}@c2"})
    fleet.knowledge[fleet.state.clusters["c2"].head.sha256] |= dict([WRONG.split(":")])
    for device in fleet.devices.values():
        device.vote()
    fleet.review()
    fleet.review("c2")


def move_to_a_named_task(fleet) -> None:
    fleet["d0"].adopting.note_tasks(["chat"], fleet.state.round.number + 1)
    fleet.work(OTHER, cluster="c2")
    fleet.propose(r.NameCluster("c2", "chat"))
    fleet.judge()
    assert links(fleet) == ("c2", "c2")


def links(fleet) -> tuple[str, str]:
    """Returns where d0's disk has its link, and where the ledger has it."""
    return fleet["d0"].folder.preferred(), fleet.state.devices["d0"].linked_cluster


def copy_of_disk(fleet, name: str) -> Path:
    state = fleet["d0"].folder.in_use.parent
    return shutil.copytree(state, state.with_name(name), symlinks=True)


def as_release_0_3_0_left_it(fleet, link: str, formers: dict) -> None:
    """The upgrade takes the ledger's link from the device's last report, and gives it no number."""
    device, folder = fleet.state.devices["d0"], fleet["d0"].folder
    device.linked_cluster, device.linked_in = link, 0
    folder.prefer(link)
    memo = json.loads(folder.memo().to_bytes())
    del memo["linked_in"], memo["loans"]
    memo |= {"formers": formers, "declined": "", "moves": 1}
    (folder.copies / "fleettune-memo-1.json").write_text(json.dumps(memo))


@pytest.mark.parametrize("mishap", ["none", "a lost disk", "forget", "its own fetch"])
def test_the_link_is_never_on_an_unconfirmed_cluster_that_unlearns_the_devices_task(drifted, mishap):
    unlearn(drifted)
    if mishap == "a lost disk":
        drifted.wipe("d0")
    elif mishap == "forget":
        Host(drifted["d0"]).forget()
    elif mishap == "its own fetch":
        assert drifted["d0"].fetch().cluster == "c1"
    drifted.morning()
    assert links(drifted) == ("c1", "c1") and drifted["d0"].knows(RIGHT)
    assert drifted["d0"].has("c2") == drifted.state.clusters["c2"].released.sha256 and not drifted.breaches()


def test_a_device_waits_for_any_time_until_its_new_cluster_is_confirmed_and_status_says_so(drifted):
    for _ in range(KEPT_ROUNDS + 1):
        drifted.night(RIGHT, {"d0": f"{OTHER}@c2"})
    assert links(drifted) == ("c1", "c1")
    assert "on d0, until you confirm c2. If it is a task, run `fleettune name c2 NAME`" in drifted.warnings("c2")


@pytest.mark.parametrize("word", [r.NameCluster("c2", "chat"), r.EvaluationSet("c2", "set"), r.Retire("c3", "", "c2")])
def test_the_link_moves_once_the_operator_confirms_a_cluster_that_measures_no_worse(drifted, word):
    drifted.found("c1")
    drifted.propose(word)
    Host(drifted["d0"]).wake()
    assert links(drifted) == ("c2", "c2") and "still another task's" not in drifted.warnings("c2")


def test_a_cluster_of_the_first_night_must_be_confirmed_like_any_other(new_fleet):
    fleet = new_fleet(devices=5)
    fleet.night(RIGHT, {"d4": f"{WRONG}@c2"})
    for _ in range(4):
        fleet.night(RIGHT, {"d0": f"{WRONG}@c2", "d4": ""})
    assert fleet.who_knows(WRONG) == ["d4"]


def test_a_device_with_nothing_to_measure_on_moves_only_by_the_operators_order(drifted):
    Host(drifted["d0"]).forget()
    drifted.propose(r.NameCluster("c2", "chat"))
    drifted.morning()
    assert links(drifted) == ("c1", "c1") and "`fleettune release c2 --version" in drifted.warnings("c2")
    assert not drifted.release("c2")
    drifted.morning()
    assert links(drifted) == ("c2", "c2")


def test_the_ledger_itself_refuses_an_unconfirmed_cluster_and_a_late_copy_of_a_move(drifted):
    number = drifted.state.devices["d0"].linked_in
    assert "not confirmed" in why_not_link(drifted.state, r.AdapterLink("d0", "c2", number))
    drifted.propose(r.NameCluster("c1", "damage"))
    drifted.propose(r.NameCluster("c2", "chat"))
    drifted.propose(r.AdapterLink("d0", "c2", number))
    drifted.propose(r.AdapterLink("d0", "c1", number))
    assert drifted.state.devices["d0"].linked_cluster == "c2"


def test_no_kill_leaves_the_link_where_the_ledger_has_never_had_it(drifted):
    drifted.propose(r.NameCluster("c2", "chat"))
    host = Host(drifted["d0"])
    for syncs in range(12):
        host.syncs_to_live = syncs
        host.wake()
        assert links(drifted) in (("c1", "c1"), ("c1", "c2"), ("c2", "c2"))
    assert links(drifted) == ("c2", "c2") and host.serves == drifted["d0"].has("c2")


def test_while_no_link_can_be_recorded_a_first_link_is_made_and_no_other_moves(drifted, monkeypatch):
    async def refuse(record):
        if isinstance(record, r.AdapterLink):
            raise StoreUnavailable("two nodes are down")
        drifted.propose(record)

    newcomer = drifted.enroll()
    drifted.work(RIGHT, {"d0": f"{OTHER}@c2"})
    drifted.judge(off=["d0", "d5"])
    drifted.propose(r.NameCluster("c2", "chat"))
    with monkeypatch.context() as outage:
        outage.setattr(drifted.downloads._ledger, "propose", refuse)
        assert newcomer.fetch().cluster == drifted["d0"].fetch().cluster == "c1"
    drifted.morning()
    assert links(drifted) == ("c2", "c2") and drifted.state.devices["d5"].linked_cluster == "c1"


@pytest.mark.parametrize("joins_again", [False, True])
@pytest.mark.parametrize("path", ["the same", "another"])
def test_an_old_disk_follows_the_ledger_wherever_it_is_put_back(fleet, path, joins_again):
    state, old = fleet["d0"].folder.in_use.parent, copy_of_disk(fleet, "old")
    move_to_a_named_task(fleet)
    shutil.rmtree(state)
    if joins_again:
        fleet.wipe("d0")
    fleet.devices["d0"] = Device(fleet, "d0", old.rename(state) if path == "the same" else old)
    fleet["d0"].wake()
    assert links(fleet) == ("c2", "c2") and fleet["d0"].has() == fleet.state.clusters["c2"].released.sha256


def test_a_coordinator_that_lags_does_not_move_the_link_back(fleet):
    old_hello = fleet["d0"].hello()
    move_to_a_named_task(fleet)
    fleet["d0"].adopting.fetch_if_due(old_hello, BASE)
    assert links(fleet) == ("c2", "c2")


def test_a_restore_to_before_a_move_is_told_of_it_again_though_it_has_undone_the_name(drifted):
    backup = back_up(drifted)
    drifted.propose(r.NameCluster("c2", "chat"))
    drifted.morning()
    restore(drifted, backup)
    assert links(drifted) == ("c2", "c1")
    drifted["d0"].wake()
    assert links(drifted) == ("c2", "c2")


def test_a_restore_to_before_a_cluster_was_founded_puts_the_link_back(fleet):
    backup = back_up(fleet)
    move_to_a_named_task(fleet)
    restore(fleet, backup)
    fleet["d0"].wake()
    assert links(fleet) == ("c1", "c1") and fleet["d0"].knows(RIGHT)


@pytest.mark.parametrize(("is_named_since", "link"), [(False, "c1"), (True, "c2")])
def test_a_link_that_release_0_3_0_had_lent_goes_back_before_it_is_recorded(drifted, is_named_since, link):
    as_release_0_3_0_left_it(drifted, "c2", formers={"c2": ["c1", 1]})
    unlearn(drifted)
    if is_named_since:
        drifted.propose(r.NameCluster("c2", "chat"))
    drifted["d0"].wake()
    assert links(drifted) == (link, link) and drifted.state.devices["d0"].linked_in
    assert drifted["d0"].knows(RIGHT) != is_named_since


@pytest.mark.parametrize(("is_wiped", "link"), [(False, "c1"), (True, "c2")])
def test_a_device_of_release_0_3_0_reports_its_link_once_or_else_gets_its_last_report(drifted, is_wiped, link):
    as_release_0_3_0_left_it(drifted, "c1", formers={})
    drifted.state.devices["d0"].linked_cluster = "c2"
    if is_wiped:
        drifted.wipe("d0")
    drifted.morning()
    drifted.morning()
    recorded_in = drifted.state.devices["d0"].linked_in
    drifted.night(RIGHT, {"d0": ""})
    assert links(drifted) == (link, link) and drifted.state.devices["d0"].linked_in == recorded_in > 0
