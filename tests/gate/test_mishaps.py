"""A device uses the right adapter, whatever has happened to it."""

import json
import shutil
from unittest.mock import Mock

import pytest

from fleettune.device import state_folder
from fleettune.device.adapter_folder import FACTS_FILE, Facts
from fleettune.device.examples.database import Database
from fleettune.device.queue import Queue
from fleettune.device.servers import Servers
from fleettune.ledger import records as r
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import TryAgain
from tests.device.test_retraining import order_for
from tests.support.examples import Machine, numbered
from tests.support.gate import BASE, OTHER, RIGHT, WRONG
from tests.support.gate_mishaps import Host, back_up, restore

RARE, SPOILT = "rare:right", {"d0": "rare:wrong"}


@pytest.fixture
def d0(fleet):
    """The one device whose work is rare. It has an adapter that knows it."""
    host = Host(fleet["d0"])
    fleet.night(RIGHT, {"d0": RARE})
    return host


def roll_back_three_nights(fleet):
    """So that no device has a spare copy of what it goes back to."""
    good = fleet.c1.released
    fleet.night(), fleet.night(), fleet.night()
    bad = fleet.c1.released
    fleet.propose(r.Rollback("c1", good.number))
    return good.sha256, bad.sha256


@pytest.mark.parametrize(("names", "night", "moves"), [([], 2, True), ([""], 2, True), ([], 3, True), ([""], 3, False)])
def test_a_named_task_stands_until_a_later_round_has_other_examples(fleet, names, night, moves):
    fleet["d0"].adopting.note_tasks(["twin"], 2), Host(fleet["d0"]).restart()
    fleet["d0"].adopting.note_tasks(names, night)
    fleet.work(RIGHT, {"d0": f"{WRONG}@c2"}), fleet.propose(r.NameCluster("c2", "twin")), fleet.judge()
    assert fleet["d0"].knows(WRONG) == moves


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("nights_with_a_finding", [0, 3])
def test_mornings_with_no_way_to_measure_cost_a_device_no_evidence(fleet, d0, nights_with_a_finding):
    for _ in range(nights_with_a_finding):
        fleet.night(RIGHT, SPOILT)
    for _ in range(4):
        fleet.work(RIGHT, SPOILT), d0.device.vote(), fleet.judge(off=["d0"]), fleet.night(RIGHT, {"d0": None})
        fleet.set_split_servers(False), d0.wake(), fleet.set_split_servers(True)
    assert fleet.night(RIGHT, SPOILT) == "released" and d0.device.knows(RARE)


@pytest.mark.usefixtures("twenty_devices")
def test_a_finding_outlasts_forget_until_a_release_is_measured_again(fleet, d0):
    fleet.night(RIGHT, SPOILT), d0.forget(), d0.restart(), d0.wake()
    assert d0.device.knows(RARE) and "Nothing changed on d0" in fleet.warnings()
    fleet.night(RIGHT, {"d0": ""})
    assert d0.device.knows(RARE) and "d0, which could not measure" in fleet.warnings()
    fleet.night(RIGHT, {"d0": RARE})
    assert d0.serves == fleet.c1.released.sha256


def test_forget_does_not_move_a_link_that_had_stayed(new_fleet):
    fleet = new_fleet(devices=5)
    fleet.night(RIGHT, {"d4": f"{WRONG}@c2"}), fleet.propose(r.NameCluster("c2", "twin"))
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2", "d4": ""})
    (host := Host(fleet["d0"])).forget(), host.wake()
    assert fleet["d0"].knows(RIGHT)


@pytest.mark.usefixtures("twenty_devices")
def test_a_change_of_the_answers_ends_the_finding_of_a_device_that_was_off(fleet, d0):
    fleet.night(RIGHT, SPOILT), fleet.night(WRONG, {"d0": None}), fleet.release(number=fleet.c1.reviews[-1].version)
    fleet.night(WRONG, {"d0": None}), d0.wake()
    assert d0.serves == fleet.c1.released.sha256


@pytest.mark.usefixtures("twenty_devices")
def test_nights_that_await_approval_do_not_push_out_the_released_ones_examples(fleet, d0):
    fleet.needs_approval = True
    assert [fleet.night(RIGHT, SPOILT) for _ in range(5)] == ["passed"] * 5 and not fleet.release()
    fleet.morning()
    assert d0.device.knows(RARE) and fleet["d1"].has() == fleet.c1.released.sha256


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("order", [r.Release, r.Rollback])
def test_an_order_does_not_impose_a_later_release(fleet, d0, order):
    fleet.propose(order("c1", fleet.c1.released.number))
    assert fleet.night(RIGHT, SPOILT) == "released" and d0.device.knows(RARE)


@pytest.mark.usefixtures("twenty_devices")
def test_an_order_lasts_while_its_weights_are_the_release(fleet, d0):
    fleet.night(RIGHT, SPOILT), fleet.release()
    assert fleet.night(WRONG, {"d0": None}) == "held"
    d0.wake()
    assert d0.serves == fleet.c1.released.sha256


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("share", [0.99, 1.0])
def test_releasing_an_unmeasured_night_overrides_no_finding(fleet, d0, share):
    fleet.work(RIGHT, SPOILT)
    assert fleet.review().outcome == "unmeasured" and not fleet.release(share=share)
    fleet.morning()
    assert d0.device.knows(RARE) and fleet["d1"].has() == fleet.c1.head.sha256


@pytest.mark.parametrize("lacks", [Host.set_cap, Host.set_disk])
def test_withdrawn_weights_leave_with_nothing_to_spend_and_the_release_comes_once_there_is(fleet, d0, lacks):
    good, _ = roll_back_three_nights(fleet)
    lacks(d0, True), d0.wake()
    assert d0.serves == d0.device.has() == "" and (d0.device.folder.in_use / "adapter_model.safetensors").exists()
    lacks(d0, False), d0.wake()
    assert d0.serves == good


def test_withdrawn_weights_do_not_wait_for_the_devices_turn_to_download(fleet, d0):
    roll_back_three_nights(fleet)
    (hello := d0.device.hello()).fetch_in_s = 3600
    d0.device.adopting.fetch_if_due(hello, BASE)
    assert d0.serves == ""


def test_withdrawn_weights_do_not_wait_for_another_clusters_verdict(fleet, d0):
    fleet.work(OTHER, {"d0": ""}, cluster="c2"), fleet.propose(r.Rollback("c1", fleet.c1.kept[1].number)), d0.wake()
    assert not fleet.state.reviewed and d0.serves == fleet.c1.kept[1].sha256


def test_a_stand_in_for_withdrawn_weights_lets_no_spoilt_cluster_take_the_link(fleet, d0):
    fleet.propose(r.NameCluster(fleet.found("c1"), "twin"))
    fleet.night(), fleet.night(RIGHT, {"d0": f"{WRONG}@c2"}), fleet.propose(r.Rollback("c1", fleet.c1.kept[1].number))
    d0.set_cap(True), d0.wake(), d0.restart(), d0.wake(), d0.set_cap(False), d0.wake()
    assert d0.serves == fleet.c1.released.sha256


@pytest.mark.parametrize("loss", ["damage", "a restore"])
def test_the_loss_of_the_adapter_in_use_does_not_move_the_link_to_another_task(fleet, d0, loss):
    fleet.propose(r.NameCluster(fleet.found("c1"), "twin"))
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    backup = back_up(fleet)
    fleet.night(RIGHT, {"d0": ""})
    if loss == "damage":
        (d0.device.folder.in_use / "adapter_model.safetensors").write_bytes(b"")
    else:
        restore(fleet, backup)
    d0.restart(), d0.wake()
    assert d0.serves == d0.device.has() == fleet.c1.released.sha256


def test_a_rollback_reaches_the_devices_of_a_task_that_was_retired_into_its_cluster(fleet):
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"}), fleet.propose(r.Retire("c2", "by hand", "c1"))
    good = fleet.c1.released
    fleet.night(RIGHT, {"d0": OTHER})
    assert fleet["d0"].has("c2") == fleet.c1.released.sha256
    fleet.propose(r.Rollback("c1", good.number)), fleet.morning()
    assert fleet["d0"].has("c2") == fleet.state.clusters["c2"].released.sha256 and not fleet.breaches()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_an_application_whose_last_run_failed_is_told_of_the_rollback(fleet, d0, is_restarted):
    good, d0.fails = fleet.c1.released, True
    fleet.night()
    if is_restarted:
        d0.restart()
    d0.fails = False
    fleet.propose(r.Rollback("c1", good.number)), d0.wake()
    assert d0.serves == good.sha256


def test_a_device_keeps_a_sound_adapter_whose_blob_the_servers_have_lost(fleet, d0):
    restore(fleet, back_up(fleet), missing=fleet.c1.released.weights), d0.wake()
    assert d0.device.knows(RARE)
    fleet.night(RIGHT, {"d0": ""})
    assert d0.device.knows(RARE)


def test_a_lost_release_is_not_swapped_for_an_earlier_one_without_an_order(fleet, d0):
    d0.forget(), restore(fleet, back_up(fleet), missing=fleet.c1.released.weights), d0.wake()
    assert d0.device.knows(RARE)
    fleet.release(number=fleet.c1.released.number), d0.wake()
    assert d0.serves == fleet.c1.kept[1].sha256


def test_an_old_offer_from_a_coordinator_that_lags_is_asked_for_again(fleet, d0, monkeypatch):
    old, _ = back_up(fleet)
    fleet.night(RIGHT, {"d0": None})
    hello = d0.device.hello()
    with monkeypatch.context() as lagging:
        lagging.setattr(fleet.downloads, "_state", old)
        d0.device.adopting.fetch_if_due(hello, BASE)
    d0.wake()
    assert d0.serves == fleet.c1.released.sha256


@pytest.mark.usefixtures("twenty_devices")
def test_a_device_with_nothing_to_change_asks_for_no_offer(fleet, d0, monkeypatch):
    fleet.night(RIGHT, SPOILT), fleet.morning()
    monkeypatch.setattr(fleet.downloads, "fetch", lambda *_: pytest.fail("it has asked"))
    fleet.morning()


@pytest.mark.usefixtures("twenty_devices")
def test_a_finding_that_release_0_2_0_wrote_still_stands(fleet, d0):
    fleet.work(RIGHT, SPOILT), fleet.judge(off=["d0"]), d0.forget()
    finding = [fleet.c1.released.sha256, 8, 1.0, 0.1, True, False, 2]
    memo = {"losses": {}, "findings": {"c1": finding}, "tasks": ["rare"], "told": {"adapter": "0" * 64}}
    (d0.device.folder.in_use.parent / "adapters/fleettune-memo-1.json").write_text(json.dumps(memo))
    d0.restart(), d0.wake(), fleet.night(RIGHT, {"d0": ""})
    assert d0.device.knows(RARE) and d0.device.folder.memo().tasks == ["rare"]


def test_a_rollback_to_a_higher_number_withdraws_the_branch_that_it_leaves(fleet):
    one = fleet.c1.released
    fleet.night(WRONG), fleet.release(), fleet.propose(r.Rollback("c1", one.number)), fleet.night()
    two, three = fleet.c1.kept[2], fleet.c1.kept[3]
    fleet.propose(r.Rollback("c1", two.number)), fleet.morning(), fleet.propose(r.Rollback("c1", three.number))
    assert fleet["d0"].has() == two.sha256 and fleet.c1.withdrawn == [two.weights]
    assert [each.outcome for each in fleet.c1.reviews] == ["released", "withdrawn", "overruled"]
    fleet.night(RIGHT, {"d0": None}), fleet.morning()
    assert fleet["d0"].has() == fleet.c1.kept[4].sha256


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("harm_remains", [False, True])
def test_a_finding_ends_once_every_night_that_it_may_be_about_is_withdrawn(fleet, d0, harm_remains):
    fleet.night(RIGHT, SPOILT), fleet.night(RIGHT, SPOILT), d0.forget()
    fleet.propose(r.Rollback("c1", fleet.c1.kept[3 if harm_remains else 2].number))
    fleet.night(RIGHT, {"d0": None}), d0.wake()
    assert d0.device.knows(RARE) and d0.serves == fleet.c1.kept[2 if harm_remains else 5].sha256


def test_a_restore_that_undoes_a_new_name_does_not_move_the_link(fleet, d0):
    fleet.propose(r.NameCluster("c1", "damage")), fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    fleet.propose(r.Holdings("d0", {}))
    backup = back_up(fleet)
    fleet.propose(r.NameCluster("c1", "claims")), fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    restore(fleet, backup), d0.wake()
    assert d0.serves == d0.device.has() == fleet.c1.released.sha256


def test_a_lost_disk_does_not_move_the_link(fleet, d0):
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"}), fleet.propose(r.NameCluster("c2", "twin"))
    fleet.wipe("d0").wake(), fleet.night(RIGHT, {"d0": ""})
    assert fleet["d0"].has() == fleet.c1.released.sha256


def test_no_flipped_bit_changes_what_an_adapter_is_taken_for(d0):
    facts = Facts.read(link := d0.device.folder.in_use)
    sound = (path := link / FACTS_FILE).read_bytes()
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert Facts.read(link) in (None, facts)


def test_an_adapter_with_damaged_facts_from_release_0_2_0_is_fetched_again(fleet, d0):
    facts = Facts.read(link := d0.device.folder.in_use)
    (link / FACTS_FILE).write_text(json.dumps(facts._replace(sha256=f"p{facts.sha256[1:]}")._asdict()))
    d0.restart(), d0.wake()
    assert Facts.read(link) == facts


def test_a_damaged_hash_in_its_memo_does_not_stop_a_device(fleet, d0):
    path, sha256 = d0.device.folder.copies / "fleettune-memo-1.json", fleet.c1.released.sha256
    path.write_text(path.read_text().replace(sha256, f"p{sha256[1:]}"))
    d0.restart(), d0.wake()
    assert d0.serves == sha256


@pytest.mark.usefixtures("twenty_devices")
def test_new_keys_leave_a_device_the_adapter_that_the_ledger_vouches_for_under_its_true_number(fleet, d0):
    fleet.night(RIGHT, SPOILT)
    Facts.read(link := d0.device.folder.in_use)._replace(version=10**15, era=10**15).write(link)
    restore(fleet, back_up(fleet)), d0.device.disk.distrust_servers(), d0.restart(), d0.wake()
    assert d0.device.knows(RARE) and Facts.read(link).version == fleet.c1.kept[2].number


@pytest.mark.parametrize("name", ["adapter_model.safetensors", "adapter_config.json"])
def test_the_application_is_told_when_the_same_weights_are_back_after_damage(fleet, d0, name):
    (d0.device.folder.in_use / name).write_bytes(b"{}")
    d0.serves = "what it has loaded meanwhile"
    assert fleet.night(WRONG, {"d0": None}) == "held"
    d0.wake()
    assert d0.serves == fleet.c1.released.sha256


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("is_copied", [False, True])
def test_after_new_keys_no_adapter_can_be_loaded_until_the_ledger_has_vouched_for_it(fleet, d0, forgets, is_copied):
    fleet.night(RIGHT, SPOILT), forgets and d0.forget()
    folder, kept = d0.device.folder, d0.serves
    for link in [folder.in_use, folder.link_of("c1")] * is_copied:  # by a tool that follows links
        place = link.resolve()
        link.unlink(), shutil.copytree(place, link)
    restore(fleet, back_up(fleet)), d0.device.disk.distrust_servers()
    assert not (folder.in_use.exists() or folder.link_of("c1").exists())
    d0.serves = ""
    d0.restart(), d0.wake()
    assert d0.serves == d0.device.has() == kept


@pytest.mark.usefixtures("twenty_devices")
def test_a_kill_at_any_point_of_taking_new_keys_costs_no_adapter(fleet, d0):
    fleet.night(RIGHT, SPOILT)
    for d0.syncs_to_live in range(25):
        with d0.running():
            d0.device.disk.distrust_servers(), d0.device.wake()
        with d0.running():
            d0.device.disk.distrust_servers(), d0.restart(), d0.device.wake()
        assert d0.device.knows(RARE)


@pytest.mark.parametrize("given", ["unknown", "another cluster's", "withdrawn"])
def test_after_new_keys_weights_that_the_cluster_does_not_offer_are_deleted(fleet, d0, given):
    fleet.night(OTHER, {"d0": None}, cluster="c2")
    good, bad = roll_back_three_nights(fleet)
    sha256 = {"unknown": "ab" * 32, "another cluster's": fleet.state.clusters["c2"].released.sha256}.get(given, bad)
    Facts.read(link := d0.device.folder.in_use)._replace(sha256=sha256).write(link)
    d0.device.disk.distrust_servers(), d0.restart(), d0.device.adopting.hear(d0.device.hello())
    assert not list(d0.device.folder.copies.rglob("*.safetensors"))
    d0.wake()
    assert d0.serves == good


@pytest.mark.usefixtures("twenty_devices")
def test_a_finding_outlasts_a_restore_after_which_the_same_night_is_trained_again(fleet, d0):
    backup = back_up(fleet)
    fleet.night(RIGHT, SPOILT), d0.forget(), restore(fleet, backup)
    assert fleet.night(RIGHT, {"d0": None, "d1": "rare:wrong"}) == "released"
    d0.wake()
    assert d0.device.knows(RARE)


@pytest.mark.usefixtures("twenty_devices")
@pytest.mark.parametrize("harm_remains", [False, True])
def test_a_finding_against_a_night_that_a_restore_has_undone_stands_until_the_operator_orders_the_release(
    fleet, d0, harm_remains
):
    """After `forget`, the device cannot tell a restore that has undone the harm from one that has not."""
    before, _, after = back_up(fleet), fleet.night(RIGHT, SPOILT), back_up(fleet)
    fleet.night(RIGHT, SPOILT), d0.forget(), restore(fleet, after if harm_remains else before)
    fleet.night(RIGHT, {"d0": None}), d0.wake()
    assert d0.device.knows(RARE) and d0.serves != fleet.c1.released.sha256 and "d0" in fleet.warnings()
    assert not fleet.release()
    d0.wake()
    assert d0.serves == fleet.c1.released.sha256 and d0.device.knows(RARE) != harm_remains


def test_a_task_that_is_declared_again_gets_its_own_weights_back_though_the_heirs_have_a_higher_number(fleet):
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"}), fleet.propose(r.NameCluster("c2", "chat")), fleet.morning()
    fleet.propose(r.Retire("c2", "by hand", "c1")), fleet.night(RIGHT, {"d0": OTHER})
    assert fleet["d0"].has("c2") == fleet.c1.released.sha256
    fleet.propose(r.Declare(fleet.state.grouping, "chat", fleet.state.clusters["c2"].centres[0], "c2"))
    fleet["d0"].wake()
    assert fleet["d0"].has("c2") == fleet.state.clusters["c2"].released.sha256


def test_withdrawn_weights_leave_though_the_release_cannot_be_read(fleet, d0, monkeypatch):
    def call(_address, call, request, _timeout_s):
        assert link.call.call_count < 100, "it waits for the release"
        if call is calls.HELLO:
            return pb.HelloReply(protocol=calls.PROTOCOL)
        if request.sha256:
            raise TryAgain("the adapter cannot be read")
        return fleet.run(fleet.downloads.fetch("d0", request))

    good, _ = roll_back_three_nights(fleet)
    (servers := Servers(link := Mock(call=Mock(side_effect=call)), ["one", "two"], "d0")).rest = Mock()
    with monkeypatch.context() as unreadable:
        unreadable.setattr(d0.device, "adapter", servers.adapter)
        d0.wake()
    assert d0.serves == ""
    d0.wake()
    assert d0.serves == good


def test_an_application_that_fetched_a_release_itself_is_told_of_its_rollback(fleet, d0):
    good = fleet.c1.released
    fleet.night(RIGHT, {"d0": None})
    d0.serves = Facts.read(d0.device.fetch().folder).sha256
    fleet.propose(r.Rollback("c1", good.number)), d0.wake()
    assert d0.serves == good.sha256


def test_examples_that_are_left_over_do_not_unsay_a_named_task(fleet):
    def tasks_after(night, task=None):
        if task is not None:
            Queue(device.folder.in_use.parent).add([{"prompt": str(night), "completion": "yes"}], task=task)
        device.adopting.note_new_examples(night)
        return device.folder.memo().tasks

    (device := fleet["d0"]).folder.in_use.with_name(state_folder.LOCK_FILE).touch()
    assert tasks_after(2, "returns") == ["returns"]
    assert tasks_after(3, "chat") == tasks_after(4) == ["chat"]
    assert tasks_after(5, "") == []
    with device.disk.database.writing() as db:
        db.execute("UPDATE queues SET task = 'named later' WHERE task = ''")
    assert tasks_after(6) == tasks_after(7) == ["named later"]


def test_after_forget_and_a_restore_nobody_can_tell_whether_the_harm_was_trained_again(new_fleet):
    """The ledger's clusters and the device's memo are the same, and the right adapter is not."""
    known, is_sound = [], []
    for again in RIGHT, "rare:wrong":
        (fleet := new_fleet(devices=5)).night(RIGHT, {"d0": RARE})
        backup = back_up(fleet)
        for work in "rare:wrong", again:
            fleet.open()
            for name in ("d1", "d2", "d3", "d4"):
                fleet.train_on(name, work if name == "d1" else RIGHT, held=4 * (name != "d1"))
            fleet.close(), fleet.judge()
            if not fleet.state.era:
                Host(fleet["d0"]).forget(), restore(fleet, backup)
        known.append((fleet.state.clusters, fleet["d0"].folder.memo()))
        is_sound.append(fleet.knowledge[fleet.c1.released.sha256]["rare"] == "right")
        assert fleet["d0"].knows(RARE) and "d0, which could not measure" in fleet.warnings()
    assert known[0] == known[1] and is_sound == [True, False]


@pytest.mark.parametrize("is_approved_late", [False, True])
def test_retraining_a_former_task_does_not_decide_the_link(fleet, tmp_path, is_approved_late):
    def train(numbers, cluster):
        machine.place = lambda examples, _: [cluster] * len(examples)
        machine.queue.add(numbered(numbers))
        assert machine.night()

    machine = Machine(tmp_path / "rows")
    _, order, _ = train([1, 2], "c1"), order_for(machine, 1), train([3, 4], "c2")
    fleet["d0"].disk.database, fleet.needs_approval = Database(machine.state), is_approved_late
    fleet.propose(r.NameCluster("c1", "damage")), fleet.propose(r.NameCluster(fleet.found("c1"), "chat"))
    fleet["d0"].adopting.note_tasks(["chat", "damage"], 2)  # so nothing but its latest work decides
    fleet.night(OTHER, cluster="c2")
    machine.ledger.retrains = [order]
    machine.night(most_legs=1, killed="in mid-leg"), Host(fleet["d0"]).forget(), fleet.night(held=0)
    assert is_approved_late or fleet["d0"].folder.preferred() == "c2"
    train([], "c1"), fleet.night(held=0)
    if is_approved_late:
        fleet.release("c2"), fleet.morning()
    assert fleet["d0"].folder.preferred() == "c2"
    train([5], "c1"), fleet.night(held=0)
    assert fleet["d0"].folder.preferred() == "c1"


@pytest.mark.parametrize("weights", ["undone", "withdrawn", "a stand-in"])
def test_new_keys_do_not_move_the_link_to_another_task_though_its_weights_must_go(fleet, d0, weights):
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    good, backup = fleet.c1.released, back_up(fleet)
    fleet.night(RIGHT, {"d0": ""}), fleet.night(RIGHT, {"d0": ""})
    restore(fleet, backup) if weights == "undone" else fleet.propose(r.Rollback("c1", good.number))
    if weights == "a stand-in":
        d0.set_cap(True), d0.wake(), d0.set_cap(False)
    fleet.propose(r.Holdings("d0", {})), d0.device.disk.distrust_servers(), d0.restart(), d0.wake()
    assert d0.serves == good.sha256


@pytest.mark.usefixtures("twenty_devices")
def test_a_rollback_that_only_ends_a_trial_overrides_no_finding_against_the_release(fleet, d0):
    fleet.night(RIGHT, SPOILT)
    fleet.needs_approval, release, backup = True, fleet.c1.released, back_up(fleet)
    fleet.night(RIGHT, {"d0": ""}), fleet.release(share=0.99), fleet.morning()
    fleet.propose(r.Rollback("c1", release.number)), fleet.morning()
    assert d0.device.knows(RARE) and fleet["d1"].has() == release.sha256
    restore(fleet, backup), fleet.propose(r.Rollback("c1", release.number)), fleet.morning()
    assert d0.device.knows(RARE)
