"""A device's own decision: it replaces its adapter only with one that is no worse on its own examples."""

import errno
import shutil
from unittest.mock import Mock

import pytest

from fleettune.coordinator.releases.measurements import KEPT_ROUNDS
from fleettune.device.adapter_install import Installer
from fleettune.device.announcing import Announcer
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ops.status.adoption import adoptions
from tests.support.gate import BASE, OTHER, RIGHT, UNTRAINED, WRONG

EVERYONE = ["d0", "d1", "d2", "d3", "d4"]
RARE = "rare:right"


def night_that_forgets(fleet, work: str, but: dict) -> str:
    fleet.work(RIGHT, but)
    del fleet.knowledge[fleet.c1.head.sha256][work.split(":")[0]]
    return fleet.judge()


@pytest.mark.usefixtures("twenty_devices")
def test_a_device_keeps_its_adapter_for_as_long_as_releases_are_worse_at_its_work(fleet, caplog):
    fleet.night(RIGHT, {"d0": RARE})
    for _ in range(20):
        assert night_that_forgets(fleet, RARE, {"d0": RARE}) == "released" and fleet["d0"].knows(RARE)
    assert fleet["d1"].has() == fleet.c1.released.sha256 != fleet["d0"].has()
    assert "Nothing changed on d0" in fleet.warnings() and "The examples of d0 are answered badly" in fleet.warnings()
    assert "answers this device's own examples badly" in caplog.text
    assert fleet["d0"].fetch().version < fleet.c1.released.number, "nor does its application get the release"
    fleet.night(RIGHT, {"d0": RARE})
    assert fleet["d0"].has() == fleet.c1.released.sha256 and not fleet.warnings()


@pytest.mark.usefixtures("twenty_devices")
def test_a_device_whose_own_wrong_labels_ruined_a_release_refuses_it_night_after_night(fleet):
    fleet.night(RIGHT, {"d0": RARE})
    for _ in range(6):
        assert fleet.night(RIGHT, {"d0": "rare:wrong"}) == "released" and fleet["d0"].knows(RARE)
        assert "Nothing changed on d0" in fleet.warnings() and len(fleet["d0"].disk.held_back.nights) <= 6


@pytest.mark.usefixtures("twenty_devices")
def test_an_idle_device_is_judged_on_its_earlier_examples(fleet):
    fleet.night(RIGHT, {"d0": RARE})
    assert night_that_forgets(fleet, RARE, {"d0": ""}) == "released" and fleet["d0"].knows(RARE)


def test_a_device_with_wrong_labels_of_its_own_still_gets_the_release_and_is_named(fleet):
    assert fleet.night(RIGHT, {"d0": WRONG}) == "released" and fleet["d0"].has() == fleet.c1.released.sha256
    assert fleet.warnings().startswith("The examples of d0 are answered badly")


def test_a_newcomer_is_not_given_a_release_that_is_worse_than_the_base_model_at_its_work(fleet):
    newcomer = fleet.enroll()
    fleet.work(RIGHT, {"d5": RARE})
    fleet.knowledge[fleet.c1.head.sha256].pop("rare")
    fleet.loss, loss = lambda sha256, work: loss(sha256, work) + UNTRAINED * (work == RARE and bool(sha256)), fleet.loss
    assert fleet.judge() == "released" and not newcomer.has()
    assert newcomer.fetch().version == 0, "its application gets an adapter that does nothing"


def test_a_device_that_cannot_measure_keeps_what_it_has_says_so_and_measures_when_it_can(fleet):
    had = fleet["d4"].has()
    fleet.night(RIGHT, {"d4": None}), fleet.set_split_servers(False), fleet.morning()
    assert fleet["d4"].has() == had and "d4, which could not measure" in fleet.warnings()
    fleet.set_split_servers(True), fleet.morning()
    assert fleet["d4"].has() == fleet.c1.released.sha256 and not fleet.warnings()


def test_a_device_that_has_voted_needs_no_split_server_in_the_morning_and_makes_no_pass_twice(fleet):
    passes = fleet["d0"].passes
    fleet.work(RIGHT), [device.vote() for device in fleet.devices.values()]
    fleet.review(), fleet.set_split_servers(False), fleet.morning()
    assert fleet["d0"].has() == fleet.c1.released.sha256
    assert fleet["d0"].passes - passes == 8 + 4 + 4, "the new version on all, and the two others on tonight's"


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_new_device_has_the_last_release_just_after_it_has_trained(fleet, is_closed):
    newcomer, released = fleet.enroll(), fleet.c1.released
    fleet.open(), fleet.train_on("d0", RIGHT), fleet.train_on("d5", RIGHT)
    if is_closed:
        fleet.close()
    assert newcomer.fetch().version >= fleet.state.devices["d5"].highest_version > released.number
    assert newcomer.has() == released.sha256
    if not is_closed:
        fleet.train_on("d5", RIGHT), fleet.close()
    fleet.judge()
    assert not fleet.breaches()


def test_a_device_with_no_release_to_fetch_is_told_so(new_fleet):
    fleet = new_fleet()
    fleet.work(RIGHT)
    with pytest.raises(UserError, match="No version of c1 has been released"):
        fleet["d0"].fetch()


def test_a_wiped_device_gets_the_release_of_each_of_its_tasks_under_numbers_that_do_not_go_back(fleet):
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"}), fleet.night(RIGHT, {"d0": RIGHT})
    fleet.wipe("d0")
    assert adoptions(fleet.state, "c1")[0].taken == 4, "status does not count what it has lost"
    fleet["d0"].wake()
    assert fleet["d0"].knows(RIGHT) and fleet["d0"].knows(OTHER, "c2") and not fleet.breaches()


def test_the_link_moves_to_a_confirmed_cluster_on_the_third_night_there(new_fleet):
    fleet = new_fleet(devices=5)
    fleet.night(RIGHT, {"d4": f"{WRONG}@c2"})
    fleet.propose(r.NameCluster("c2", "twin"))
    for _ in range(2):
        fleet.night(RIGHT, {"d0": f"{WRONG}@c2", "d4": ""})
        assert fleet["d0"].knows(RIGHT) and fleet["d0"].knows(WRONG, "c2")
        assert "`adapter` is still another task's on d0" in fleet.warnings("c2")
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2", "d4": ""})
    assert fleet.who_knows(WRONG) == ["d0", "d4"]


def test_the_link_moves_at_once_to_a_confirmed_release_that_does_the_earlier_work_too(fleet):
    fleet.propose(r.NameCluster(fleet.found("c1"), "chat"))
    fleet.night(RIGHT, {"d0": f"{OTHER}@c2"})
    assert fleet["d0"].folder.preferred() == "c2" and fleet["d0"].knows(RIGHT) and fleet["d0"].knows(OTHER)


def test_an_unconfirmed_cluster_that_unlearns_a_devices_task_does_not_have_its_link(fleet):
    fleet.work(RIGHT, {"d0": f"{OTHER}@c2"})
    fleet.judge()
    fleet.night(RIGHT, {"d0": f"{WRONG}@c2"})
    assert fleet["d0"].knows(RIGHT)


def test_a_spoilt_night_that_founds_a_cluster_changes_nothing_once_the_devices_are_back(fleet):
    assert fleet.night(WRONG, cluster="c2") == "released" and fleet.who_knows(RIGHT) == EVERYONE
    assert fleet.night() == "released" and fleet.who_knows(RIGHT) == EVERYONE and not fleet.warnings()


@pytest.mark.parametrize("who", ["application", "operator"])
def test_the_link_moves_at_once_if_the_application_names_the_task_or_the_operator_releases_it(fleet, who):
    fleet["d0"].adopting.note_tasks(["twin"] * (who == "application"), 2)
    fleet.work(RIGHT, {"d0": f"{WRONG}@c2"}), fleet.propose(r.NameCluster("c2", "twin")), fleet.judge()
    if who == "operator":
        assert fleet["d0"].knows(RIGHT) and not fleet.release("c2")
        fleet.morning()
    assert fleet.who_knows(WRONG) == ["d0"]


def test_a_device_whose_adapter_the_servers_have_lost_compares_the_release_with_the_base_model(fleet):
    for _ in range(16):
        fleet.night(RIGHT, {"d4": None})
        fleet.c1.former_releases = []
    fleet["d4"].folder._memo.unlink(), fleet.morning()
    assert fleet["d4"].has() == fleet.c1.released.sha256


def test_the_store_keeps_a_former_release_only_while_some_device_has_it(fleet):
    first = fleet.c1.released.weights
    for _ in range(16):
        fleet.night(RIGHT, {"d4": None})
    assert first in fleet.blobs
    fleet.night(), fleet.night()
    assert first not in fleet.blobs


def test_a_withdrawn_adapter_is_taken_out_of_use_even_if_the_disk_has_no_room_for_another(fleet, monkeypatch):
    good = fleet.c1.released
    fleet.night(), fleet.night(), fleet.propose(r.Rollback("c1", good.number))
    with monkeypatch.context() as disk:
        disk.setattr(shutil, "disk_usage", lambda _: (1 << 30, 1 << 30, 0))
        fleet["d0"].wake()
        assert (fleet["d0"].folder.in_use / "adapter_model.safetensors").exists() and not fleet["d0"].has()
        with pytest.raises(OSError, match=str(errno.ENOSPC)):
            fleet["d0"].fetch()
    fleet.open(), fleet["d0"].wake()
    assert fleet["d0"].has() == good.sha256


def test_the_application_is_told_of_a_rollback_though_the_disk_has_no_room_for_a_stand_in(fleet, monkeypatch):
    good, d0, told = fleet.c1.released, fleet["d0"], []
    fleet.night(), fleet.night(), Announcer(d0.folder, told.append).tell(), told.clear()
    fleet.propose(r.Rollback("c1", good.number))
    with monkeypatch.context() as disk:
        disk.setattr(shutil, "disk_usage", lambda _: (1 << 30, 1 << 30, 0))
        disk.setattr(Installer, "install_base", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
        for _ in range(2):
            d0.wake(), Announcer(d0.folder, told.append).tell()
        assert not d0.folder.in_use.exists() and told == [(d0.folder.in_use, "c1", 0)]
    fleet.open(), d0.wake(), Announcer(d0.folder, told.append).tell()
    assert len(told) == 2 and d0.has() == good.sha256


def test_a_full_disk_costs_a_device_no_adapter_that_is_only_out_of_date(fleet, monkeypatch):
    had = fleet["d0"].has()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 30, 1 << 30, 0))
    fleet.night(WRONG), fleet.release(), fleet.morning()
    assert fleet["d0"].has() == had


@pytest.mark.parametrize("word", [r.NameCluster("c2", "twin"), r.EvaluationSet("c2", "set"), "release"])
def test_spoilt_work_that_founds_a_cluster_becomes_no_devices_adapter_without_the_operators_word(fleet, word):
    fleet.night(WRONG, cluster="c2")
    assert "until you name or release it" in fleet.state.clusters["c2"].reviews[-1].why
    for _ in range(KEPT_ROUNDS + 1 if word == "release" else 3):
        fleet.night(WRONG, cluster="c2")
    assert fleet.who_knows(RIGHT) == EVERYONE and "`fleettune release c2 --version" in fleet.warnings("c2")
    fleet.release("c2") if word == "release" else fleet.propose(word)
    fleet.night(WRONG, cluster="c2")
    assert fleet.who_knows(WRONG) == EVERYONE


def test_a_device_measures_before_its_turn_to_download_so_the_split_servers_may_go(fleet):
    had = fleet["d4"].has()
    fleet.night(RIGHT, {"d4": None})
    (hello := fleet["d4"].hello()).fetch_in_s = 3600
    fleet["d4"].adopting.fetch_if_due(hello, BASE)
    assert fleet["d4"].has() == had and not fleet.warnings()
    fleet.set_split_servers(False), fleet.morning()
    assert fleet["d4"].has() == fleet.c1.released.sha256


def test_a_device_that_has_an_adapter_asks_for_no_new_number_in_mid_round(fleet):
    fleet.night(RIGHT, {"d4": None}), fleet.open(), fleet.train_on("d0", RIGHT), fleet.train_on("d4", RIGHT)
    released = fleet.c1.released
    fleet.morning()
    assert fleet.c1.released == released and fleet["d4"].has() != released.sha256
    fleet.close(), fleet.review(), fleet.morning()
    assert fleet["d4"].has() == released.sha256 and not fleet.breaches()


def test_a_device_that_calls_only_in_rounds_gets_a_release_that_was_approved_late(fleet):
    fleet.needs_approval = True
    fleet.night(), fleet.open(), fleet.train_on("d1", RIGHT), fleet.train_on("d0", RIGHT), fleet.close(), fleet.judge()
    fleet.release(number=fleet.c1.kept[2].number), fleet.open(), fleet["d0"].wake()
    assert fleet["d0"].has() == fleet.c1.kept[2].sha256


def test_an_application_gets_the_latest_release_of_the_cluster_that_its_link_points_at(fleet):
    fleet.work(RIGHT, {"d0": f"{WRONG}@c2"}), fleet.judge(off=["d0"])
    assert fleet["d0"].fetch().cluster == "c1" and fleet["d0"].has() == fleet.c1.released.sha256
    fleet.propose(r.Retire("c2", "by hand")), fleet.morning()
    assert fleet["d0"].fetch().cluster == "c1"


def test_a_device_keeps_no_examples_of_a_task_that_it_has_long_left(fleet):
    for _ in range(KEPT_ROUNDS):
        fleet.night(OTHER, dict.fromkeys(EVERYONE[1:]), cluster="c2")
    assert {each.cluster for each in fleet["d0"].disk.held_back.nights} == {"c2"}
