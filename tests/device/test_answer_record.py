"""After its first night, a cluster that is not declared takes labelling work only by a device's own record."""

import json
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from fleettune.coordinator.clusters.clustering import FEWEST_TO_DISCOVER
from fleettune.device.training.answer_record import AnswerRecord
from fleettune.ledger import records
from fleettune.ops.status.unnamed_work import questions
from fleettune.upgrade import from_rules_6
from fleettune.wire import fleet_pb2 as pb
from tests.support.fleets import Fleet
from tests.support.site import running_site
from tests.support.tasks import day_of, declare, labelled


def found(devices: int = 3, any_labels: bool = False) -> Fleet:
    """A fleet whose census has found `bank`, as c1."""
    fleet, dice = Fleet(any_labels=any_labels), Random(0)
    night = fleet.night({f"van{row}": labelled("bank", 120, dice) for row in range(devices)})
    assert night.trained == {("bank", "c1"): 120 * devices}
    return fleet


def upgraded() -> Fleet:
    """As `found`, but its devices have no record, and its ledger has been converted."""
    fleet = found()
    fields = msgspec.structs.asdict(fleet.state)
    fleet.state = from_rules_6.convert(SimpleNamespace(**fields))
    for name in fleet.state.devices:
        fleet.wipe(name)
    return fleet


@pytest.mark.parametrize("favour", [0.0, 0.8], ids=["even labels", "two favourites on each device"])
@pytest.mark.parametrize("devices", [3, FEWEST_TO_DISCOVER])
def test_founders_go_on_training_their_task_and_a_like_task_waits_on_old_and_new_devices(devices, favour):
    fleet, dice = found(devices), Random(1)
    for _ in range(2):
        tasks = {"van0": "bank", "van1": "bank", "van2": "trip", "new": "trip"}
        night = fleet.night({name: labelled(task, 90, dice, favour) for name, task in tasks.items()})
        assert {task for task, cluster in night.trained if cluster == "c1"} == {"bank"}
        assert night.trained["bank", "c1"] == 180


def test_an_upgraded_fleet_goes_on_with_no_step_and_then_keeps_a_like_task_out():
    fleet, dice = upgraded(), Random(2)
    first = fleet.night({"van0": labelled("bank", 90, dice), "new": labelled("trip", 90, dice)})
    assert first.trained == {("bank", "c1"): 90} and [*first.unplaced] == ["new"]
    second = fleet.night({"van0": labelled("trip", 90, dice), "van1": labelled("bank", 90, dice)})
    assert second.trained == {("bank", "c1"): 90} and [*second.unplaced] == ["van0"]


@pytest.mark.parametrize("word", ["its labels", "any labels"])
def test_a_new_or_wiped_device_waits_until_the_operator_answers_the_question_about_the_cluster(word):
    fleet, dice = found(), Random(3)
    fleet.wipe("van0")
    night = fleet.night({name: labelled("bank", 90, dice) for name in ("van0", "new")})
    asked = [each for each in questions(fleet.state) if each.startswith("Which labels does c1 have?")]
    assert not night.trained and len(asked) == 1 and "`fleettune name c1 NAME --any-labels`" in asked[0]
    if word == "its labels":
        declare(fleet, "bank", labelled("bank", 100, dice), "c1")
    else:
        fleet.write(records.NameCluster("c1", "bank", takes_any_answer=True))
    assert fleet.night(night.unplaced).trained == {("bank", "c1"): 180}


def test_a_new_device_does_not_wait_in_a_fleet_that_takes_any_labels():
    assert found(any_labels=True).night({"new": labelled("bank", 90, Random(4))}).trained == {("bank", "c1"): 90}


@pytest.mark.parametrize("task", ["chat", "route"])
def test_a_new_devices_free_text_joins_a_found_cluster(task):
    (fleet := Fleet(any_labels=False)).night({f"van{row}": day_of(task, 120, row) for row in range(3)})
    assert fleet.night({"new": day_of(task, 120, 9)}).trained == {(task, "c1"): 120}


def test_a_few_examples_that_went_astray_do_not_let_the_rest_of_their_task_follow():
    fleet, dice = found(), Random(5)
    assert fleet.night({"van0": labelled("trip", 12, dice)}).trained == {("trip", "c1"): 12}
    assert not fleet.night({"van0": labelled("trip", 90, dice)}).trained


def test_declaring_a_cluster_ends_the_ties_of_another_task_that_shared_it():
    fleet, dice = upgraded(), Random(6)
    assert fleet.night({"van0": labelled("trip", 90, dice)}).trained == {("trip", "c1"): 90}
    declare(fleet, "bank", labelled("bank", 100, dice), "c1")
    assert not fleet.night({"van0": labelled("trip", 90, dice)}).trained


def test_a_devices_ties_follow_its_cluster_into_the_one_that_it_is_retired_into():
    fleet, dice = found(), Random(7)
    declare(fleet, "home", labelled("home", 100, dice))
    fleet.write(records.Retire("c1", "they are one task", "c2"))
    night = fleet.night({"van0": labelled("bank", 90, dice), "van1": labelled("trip", 90, dice)})
    assert night.trained == {("bank", "c2"): 90}


@pytest.mark.parametrize("text", ["", "[1]", '{"c1": "x"}', '{"c1": [-1]}'])
def test_a_damaged_record_ties_nothing(tmp_path, caplog, text):
    (path := tmp_path / "record").write_text(text)
    centres = pb.Centres(answer_sets=[pb.AnswerSet(cluster="c1", source="c1")])
    assert not AnswerRecord(path).known(centres)[0].hashes and "is damaged" in caplog.text


def test_real_devices_wait_beside_a_found_cluster_and_train_once_each_question_is_answered(tmp_path):
    def write(path: str, task: str, seed: int) -> None:
        lines = ({"prompt": prompt, "completion": answer} for _, (prompt, answer) in labelled(task, 90, Random(seed)))
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text("".join(json.dumps(line) + "\n" for line in lines))

    with running_site(tmp_path, "coordinator.any_labels=false") as site:
        write("a/1.jsonl", "bank", 1)
        site.device("a")
        assert site.json("open", "--wait")["examples"] == 90
        write("a/2.jsonl", "bank", 2)
        write("b/1.jsonl", "trip", 3)
        site.device("b")
        assert site.json("open", "--wait")["examples"] == 90
        assert "Which labels does c1 have?" in site.run("status")
        write("sample/trip.jsonl", "trip", 4)
        assert "--apart" in site.run("task", "trip", "sample/trip.jsonl", "--labels", code=1)
        site.run("task", "trip", "sample/trip.jsonl", "--labels", "--apart")
        site.run("name", "c1", "bank", "--any-labels")
        assert site.json("open", "--wait")["examples"] == 90
        assert [{line["cluster"] for line in site.history(name, "sent")} for name in "ab"] == [{"c1"}, {"c2"}]
