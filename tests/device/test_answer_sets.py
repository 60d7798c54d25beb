"""Work trains in a declared labelling task only if it gives the answers of that task's file."""

import asyncio
from random import Random

import pytest

from fleettune.coordinator.clusters.clustering import centres_message, why_wait
from fleettune.device.examples.encoding import Examples
from fleettune.device.training import voting
from fleettune.errors import UserError
from fleettune.lab.workloads import long_tail
from fleettune.ledger import records
from fleettune.ops.operator import task_samples
from fleettune.ops.operator.task_samples import Sample
from fleettune.ops.status.unnamed_work import questions
from tests.support import placing
from tests.support.fleets import ENCODER, SKETCHER, Day, Fleet, SimulatedDevice, declaration
from tests.support.servers import running_servers
from tests.support.tasks import LIKE_LABELS, day_of, declare, labelled


def declaring(*tasks: str, examples: int = 100) -> Fleet:
    fleet = Fleet(discovers=None)
    for task in tasks:
        declare(fleet, task, labelled(task, examples, Random(task)))
    return fleet


def clusters_of(fleet: Fleet, day: Day) -> set[str]:
    return set(SimulatedDevice(day, 0).chooser.clusters(centres_message(fleet.state)))


def pairs_of(day: Day) -> list:
    return [pair for _, pair in day]


def answered(day: Day, answer: str, every: int) -> Day:
    """Gives that answer to every so many of the examples."""
    return [(task, (prompt, own if row % every else answer)) for row, (task, (prompt, own)) in enumerate(day)]


@pytest.mark.parametrize("favour", [0.0, 0.8], ids=["even labels", "two favourites on each device"])
@pytest.mark.parametrize("examples", [20, 100])
def test_an_undeclared_labelling_task_waits_beside_like_ones_until_it_is_declared(examples, favour):
    fleet, dice = declaring("bank", "home", examples=examples), Random(0)
    days = {f"{task}{size}": labelled(task, size, dice, favour) for task in ("bank", "trip") for size in (60, 120, 400)}
    night = fleet.night(days)
    assert night.trained == {("bank", "c1"): 580} and sum(map(len, night.unplaced.values())) == 580
    declare(fleet, "trip", labelled("trip", examples, dice))
    assert fleet.night(night.unplaced).trained == {("trip", "c3"): 580}


def test_a_label_that_the_file_lacks_trains_beside_those_that_it_has():
    assert clusters_of(declaring("bank", "home"), answered(labelled("bank", 90, Random(1)), "lost song", 3)) == {"c1"}


def test_one_label_in_common_does_not_join_two_tasks():
    day = answered(labelled("trip", 120, Random(2)), LIKE_LABELS["bank"][0], every=4)
    assert clusters_of(declaring("bank", examples=300), day) == {""}


def test_a_sorted_file_of_declared_labels_trains_with_each_labels_task():
    fleet, dice = declaring("bank", "home", examples=300), Random(3)
    day = [each for task in ("bank", "home") for each in sorted(labelled(task, 900, dice), key=lambda x: x[1][1])]
    device = SimulatedDevice(day, 0)
    homes = {*zip(device.tasks, device.chooser.clusters(centres_message(fleet.state)), strict=True)}
    assert {("bank", "c1"), ("home", "c2")} <= homes <= {("bank", "c1"), ("home", "c2"), ("bank", ""), ("home", "")}


@pytest.mark.parametrize(("task", "cluster"), [("bank", "c1"), ("home", "c2"), ("trip", "c3")])
def test_a_few_examples_vote_for_the_task_that_has_their_labels(task, cluster):
    fleet = declaring(*LIKE_LABELS, examples=300)
    assert {name for seed in range(10) for name in clusters_of(fleet, labelled(task, 8, Random(seed)))} == {cluster}


def test_a_cluster_takes_the_labels_of_a_task_that_is_retired_into_it():
    fleet, day = declaring("bank", "home"), labelled("home", 120, Random(4))
    fleet.write(records.Retire("c2", "they are one task", "c1"))
    assert clusters_of(fleet, day) == {"c1"} and clusters_of(fleet, labelled("trip", 120, Random(4))) == {""}


def test_short_free_answers_with_a_stock_one_train_with_their_task():
    def numbers(count: int, dice: Random) -> Day:
        day = [
            ("sum", (f"Count the parcels of load {dice.random()}.", str(dice.randrange(10**5)))) for _ in range(count)
        ]
        return answered(day, "none", every=2)

    declare(fleet := Fleet(discovers=None), "sum", numbers(40, Random(5)))
    assert clusters_of(fleet, numbers(200, Random(6))) == {"c1"}


@pytest.mark.parametrize("count", [16, 24, 100])
def test_work_whose_answers_seldom_repeat_trains_though_it_has_none_of_its_files(count):
    task = long_tail.load("damage", 0, 1)

    def day(count: int, seed: int) -> Day:
        return [("damage", pair) for pair in task.examples(Random(seed), 0, count)]

    declare(fleet := Fleet(discovers=None), "damage", day(96, 0))
    assert {name for seed in range(1, 21) for name in clusters_of(fleet, day(count, seed))} == {"c1"}


def test_work_that_only_lacks_a_tasks_labels_does_not_hold_the_round_open_for_founders():
    (fleet := declaring("bank")).begin_night(["desk"])
    request = SimulatedDevice(labelled("trip", 120, Random(0)), 0).check_in(centres_message(fleet.state))
    assert request.is_surely_stray and not why_wait(request, fleet.state.devices["desk"], fleet.state, True, 0)


def asked(count: int, is_copied: bool, dice: Random) -> Day:
    """Short answers that seldom repeat, and are either copied from their prompts or not."""
    words = [label.split()[0] for label in LIKE_LABELS["bank"]]
    phrases = [[f"{dice.choice(words)} {dice.randrange(1000)}" for _ in range(2)] for _ in range(count)]
    return [("", (f"Which of this is it: {own}?", own if is_copied else other)) for own, other in phrases]


def test_undeclared_labels_do_not_train_with_a_task_whose_answers_are_copied_from_their_prompts():
    declare(fleet := Fleet(discovers=None), "copy", asked(20, True, Random(0)))
    assert [clusters_of(fleet, asked(120, is_copied, Random(1))) for is_copied in (True, False)] == [{"c1"}, {""}]


def test_copied_answers_train_with_their_task_though_their_sketches_fit_another_as_well():
    declare(fleet := Fleet(discovers=None), "name", asked(20, False, Random(0)))
    declare(fleet, "copy", asked(20, True, Random(0)))
    fleet.state.clusters["c2"].centres = fleet.state.clusters["c1"].centres
    assert clusters_of(fleet, asked(120, True, Random(1))) == {"c2"}


def sample_of(day: Day, has_all_labels: bool | None = None) -> Sample:
    return Sample.of(Examples.of(pairs_of(day), ENCODER), SKETCHER, ENCODER, has_all_labels)


@pytest.mark.parametrize(("task", "kind"), [("damage", "labels"), ("chat", "any"), ("route", "any")])
def test_only_the_operator_says_that_a_file_has_all_labels_and_free_text_stores_no_answer(task, kind):
    sets = [sample_of(day_of(task, 20), word).answer_set for word in (None, True, False)]
    assert [each.kind for each in sets] == [kind, "all_labels", "any"]
    assert [bool(each.hashes) for each in sets] == [kind != "any", True, False]


def test_labels_that_every_prompt_lists_are_stored_and_words_copied_from_one_prompt_are_not_labels():
    words = [each.split()[0] + each.split()[1] for each in LIKE_LABELS["bank"]]
    listed = [("", (f"Is note {row} one of {', '.join(words[:4])}?", words[row % 4])) for row in range(20)]
    copied = [("", (f"Note {row} has the word {words[row]}. Which?", words[row])) for row in range(20)]
    assert sample_of(listed).answer_set.kind == "labels" and sample_of(copied).answer_set.copied_share == 1


def test_a_file_with_too_many_answers_is_a_sample_and_cannot_be_called_labels(monkeypatch):
    monkeypatch.setattr(task_samples, "MOST_LABELS", 10)
    day = labelled("bank", 300, Random(7))
    assert sample_of(day).answer_set.kind == "sample"
    with pytest.raises(UserError, match="at most 10 labels, not 30"):
        sample_of(day, has_all_labels=True)


def with_all_labels(task: str) -> Fleet:
    """Its file has each label once."""
    fleet, pairs = Fleet(discovers=None), {pair[1]: pair for pair in pairs_of(labelled(task, 300, Random(0)))}
    fleet.write(declaration(fleet.state, task, [*pairs.values()], has_all_labels=True))
    return fleet


def test_several_labels_in_common_do_not_join_a_task_whose_labels_are_all_declared():
    day = labelled("trip", 120, Random(2))
    for label, every in zip(LIKE_LABELS["bank"], (5, 7, 11), strict=False):
        day = answered(day[1:], label, every)
    assert clusters_of(with_all_labels("bank"), day) == {""}


def test_other_labels_that_never_repeat_do_not_join_a_task_whose_labels_are_all_declared():
    def each_once(task: str) -> Day:
        return [*{pair[1]: (task, pair) for pair in pairs_of(labelled(task, 300, Random(1)))}.values()]

    assert [clusters_of(with_all_labels("bank"), each_once(task)) for task in ("bank", "trip")] == [{"c1"}, {""}]


def test_a_depot_with_a_few_unusual_labels_of_a_declared_task_trains_there():
    unusual = ["the parcel was left out in the rain all night", "the driver could not find the door of the shop"]
    usual = labelled("bank", 300, Random(0))
    declare(fleet := Fleet(discovers=None), "bank", answered(answered(usual, unusual[0], 97), unusual[1], 101))
    day = answered(answered(labelled("bank", 60, Random(1)), unusual[0], 1), unusual[1], 2)
    assert clusters_of(fleet, day) == {"c1"}


def test_corrections_to_a_label_that_the_file_lacks_train_where_the_device_has_trained_that_label():
    fleet, dice = declaring("bank"), Random(4)
    assert not fleet.night({"desk": answered(labelled("bank", 90, dice), "a new one", every=9)}).unplaced
    corrections = answered(labelled("bank", 16, dice), "a new one", every=1)
    night = fleet.night({"desk": corrections, "till": corrections})
    assert night.trained == {("bank", "c1"): 16} and [*night.unplaced] == ["till"]


async def test_a_real_device_keeps_undeclared_labels_and_status_asks_until_a_file_has_them(tmp_path):
    bank, trip = (pairs_of(labelled(task, 120, Random(8))) for task in ("bank", "trip"))
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start_all(discover_tasks=None)
        await placing.declare(servers, "bank", bank)
        await servers.open_round(["desk"])
        await asyncio.to_thread(servers.device("desk", trip).night)
        await servers.until(lambda: not state.round.open)
        assert not state.clusters["c1"].trained and "120 examples waiting on desk" in questions(state)[0]
        await placing.declare(servers, "bank", bank + trip, cluster="c1")
        await servers.open_round([])
        await asyncio.to_thread(servers.device("desk", trip).night)
        assert state.clusters["c1"].trained == 120


async def test_a_few_examples_with_undeclared_labels_wait_and_train_with_the_next_few_once_they_are_declared(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(voting, "DICE", Random(0))
    bank, trip = (pairs_of(labelled(task, 300, Random(9))) for task in ("bank", "trip"))
    async with running_servers(tmp_path) as servers:
        state = servers.ledger.state
        await servers.start_all(discover_tasks=None)
        await placing.declare(servers, "bank", bank)
        await servers.open_round(["desk", "till"])
        for name, pairs in ("desk", trip[:7]), ("till", bank[:7]):
            await asyncio.to_thread(servers.device(name, pairs).night)
        await servers.until(lambda: not state.round.open and state.reviewed)
        assert state.clusters["c1"].trained == 7 and "7 examples waiting on desk" in questions(state)[0]
        await placing.declare(servers, "trip", trip)
        await servers.open_round([])
        await asyncio.to_thread(servers.device("desk", trip[:14]).night)
        assert state.clusters["c2"].trained == 14
