"""What a device reports: the loss of whole answers, on the examples that bear on the cluster's task."""

import codecs
from functools import partial
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.device.examples.held_back import HeldBack, how_many
from fleettune.device.training import measuring
from fleettune.lab.workloads import kestrel
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_handover import told
from tests.coordinator.test_releases import Fleet
from tests.support.servers import sums


def test_a_long_answer_reports_its_whole_loss(tmp_path, monkeypatch):
    def a_tenth_a_token(link, base, ticket, examples, positions, counts, known):
        return [[0.1] * count for count in counts]

    monkeypatch.setattr(measuring, "losses_under", a_tenth_a_token)
    monkeypatch.setattr(measuring, "measuring_bytes", Mock())
    disk = Mock(held_back=HeldBack(tmp_path / "held"))
    disk.held_back.add(1, 0, [(np.arange(50), 40), (np.arange(1, 9), 2)], [7])
    disk.held_back.note_leg(1, 0, {7}, "c1")
    ticket = pb.Sealed(body=pb.EvaluationTicket(versions=[pb.FixedVersion(number=5)] * 3).SerializeToString())
    asked = pb.MeasureReply(ticket=ticket, cluster="c1", counted=[pb.HeldBack(night=1, cluster="c1")])
    servers = Mock(measure=Mock(side_effect=[asked, pb.MeasureReply()]))
    measuring.measure(servers, Mock(), Mock(), disk, 1, 192, Mock(traffic=Mock(report=dict)))
    (report,) = servers.measure.call_args.args
    assert report.losses == report.released_losses == report.swapped_losses == pytest.approx([4.0, 0.2])


@pytest.mark.parametrize("count", [4, 8])
def test_only_other_prompts_make_other_work(count):
    encoder, tasks = Encoder(SMALL_MODEL), {name: kestrel.load(name, 0, 1) for name in kestrel.TASKS}

    def some(task: str, seed: int) -> list:
        encoded = (encoder.encode(*pair) for pair in tasks[task].examples(Random(seed), 0, count))
        return [(np.array(each.ids), each.answer) for each in encoded]

    def share_unlike(one: str, other: str) -> float:
        return np.mean([measuring.asks_otherwise(some(one, seed), some(other, 100 + seed)) for seed in range(40)])

    assert max(share_unlike("damage", "damage-twin"), *(share_unlike(task, task) for task in tasks)) < 0.1
    assert min(share_unlike("booking", task) for task in ("damage", "chat", "repair")) > 0.9


def test_a_device_with_a_few_examples_has_one_to_measure_with():
    assert [how_many(count, 8) for count in (4, 5, 29, 30, 400)] == [0, 1, 1, 2, 8]
    assert not how_many(400, 0)


def test_another_days_serial_numbers_make_no_other_work():
    encoder = Encoder(SMALL_MODEL)
    days = ([encoder.encode(*pair) for pair in sums(8, seed)] for seed in (1492, 2492))
    assert not measuring.asks_otherwise(*([(np.array(each.ids), each.answer) for each in day] for day in days))


def report_on_a_new_cluster(tonight, reformat, tmp_path, monkeypatch, respell=str) -> pb.MeasureRequest:
    """Of a device that did `damage` in c1 on its first night, and something in c2 on its second."""
    monkeypatch.setattr(measuring, "losses_under", lambda *given, known: [[0.1] * count for count in given[-1]])
    monkeypatch.setattr(measuring, "measuring_bytes", Mock())
    disk, encoder = Mock(held_back=HeldBack(tmp_path / "held")), Encoder(SMALL_MODEL)
    for night, task, form, spell in (1, "damage", str, str), (2, tonight, reformat, respell):
        pairs = kestrel.load(task, 0, 1).examples(Random(night), 0, 8)
        examples = [encoder.encode(form(prompt), spell(answer))[:2] for prompt, answer in pairs]
        disk.held_back.add(night, 0, examples, [night])
        disk.held_back.note_leg(night, 0, {night}, f"c{night}")
    ticket = pb.Sealed(body=pb.EvaluationTicket(versions=[pb.FixedVersion(number=5)] * 3).SerializeToString())
    counted = [pb.HeldBack(night=night, cluster=f"c{night}") for night in (1, 2)]
    asked = pb.MeasureReply(ticket=ticket, cluster="c2", counted=counted)
    servers = Mock(measure=Mock(side_effect=[asked, pb.MeasureReply()]))
    measuring.measure(servers, Mock(), Mock(folder=SMALL_MODEL), disk, 2, 192, Mock(traffic=Mock(report=dict)))
    return servers.measure.call_args.args[0]


@pytest.mark.parametrize(
    ("tonight", "reformat", "is_new_work"),
    [
        ("damage", str.upper, False),
        ("damage", "[scanner firmware 2: give one label and no more] {} -- over, and thank you".format, False),
        ("booking", str, True),
    ],
    ids=["capitals", "a template", "another task"],
)
def test_the_same_prompts_in_another_form_are_not_new_work(tonight, reformat, is_new_work, tmp_path, monkeypatch):
    report = report_on_a_new_cluster(tonight, reformat, tmp_path, monkeypatch)
    assert set(report.nights) == ({2} if is_new_work else {1, 2})
    assert report.is_new_work == is_new_work


@pytest.mark.parametrize(("tonight", "is_new"), [("damage", False), ("damage-twin", False), ("booking", True)])
def test_only_another_tasks_answers_are_new(tonight, is_new, tmp_path, monkeypatch):
    report = report_on_a_new_cluster(
        tonight, partial(codecs.encode, encoding="rot13"), tmp_path, monkeypatch, str.upper
    )
    assert report.is_new_work and report.has_new_answers == is_new


def test_wrong_labels_whose_prompts_are_wholly_rewritten_reach_no_device_on_their_first_night(tmp_path, monkeypatch):
    report = report_on_a_new_cluster("damage", partial(codecs.encode, encoding="rot13"), tmp_path, monkeypatch)
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    fleet.work("other" if report.is_new_work else "wrong")
    for name in fleet.kinds:
        fleet.measure(name, has_new_answers=report.has_new_answers)
    fleet.review()
    assert {told(fleet, name) for name in fleet.kinds} == {"c1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first version is judged on its own night alone")
def test_wrong_labels_whose_prompts_are_wholly_rewritten_are_not_released_as_a_new_task(tmp_path, monkeypatch):
    report = report_on_a_new_cluster("damage", partial(codecs.encode, encoding="rot13"), tmp_path, monkeypatch)
    fleet = Fleet()
    fleet.night("right")
    fleet.home = fleet.found("c1")
    assert fleet.night("other" if report.is_new_work else "wrong") not in ("released", "changed")
