"""Noise and lone voices neither found a cluster nor deny one, and what the operator has decided stands."""

from collections import ChainMap
from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters import founding
from fleettune.coordinator.clusters.fingerprints import Report, Sighting, Witness
from fleettune.coordinator.clusters.proposing import centre_of
from fleettune.coordinator.clusters.regrouping import HEARING_S
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.choosing import Chooser
from fleettune.lab.workloads import kestrel
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.support.fleets import ENCODER, SKETCHER, Day, Fleet, noised
from tests.support.tasks import LABELS, day_of, days, declare, favouring, tokens


@pytest.mark.parametrize("seed", range(4))
def test_a_few_devices_of_one_task_stay_in_one_cluster_night_after_night(seed):
    fleet = Fleet()
    for night in range(7):
        fleet.night({f"{seed}.{row}": day_of("damage", 60 + 10 * night, 10 * night + row) for row in range(2)})
    assert len(fleet.state.clusters) == 1


@pytest.mark.parametrize("seed", range(4))
def test_the_first_callers_noise_neither_cuts_its_task_in_two_nor_joins_it_to_another(seed):
    fleet = Fleet()
    fleet.night({f"first{seed}": day_of("damage", 40)})
    night = fleet.night(days(seed=seed))
    assert night.largest("damage") == "c1" and len(fleet.state.clusters) == 3 and night.misplaced < 0.01


@pytest.mark.parametrize("seed", range(6))
def test_a_centre_that_is_all_noise_takes_no_declared_tasks_devices_and_keeps_no_task_from_its_cluster(seed):
    fleet = Fleet()
    fleet.night({f"first{seed}": day_of("damage", 3)})
    fleet.write(records.NameCluster("c1", "named"))
    declare(fleet, "chat", day_of("chat", 20))
    night = fleet.night(days(seed=seed, devices=20))
    assert night.largest("chat") == "c2" and len(fleet.state.clusters) == 3 and night.misplaced < 0.01


def test_a_noisy_centre_beside_a_sharp_one_lets_no_other_task_into_their_cluster():
    fleet, damage = Fleet(), tokens(day_of("damage", 400))
    sharp, noisy = (centre_of(wire.decode([noised(damage[:count], 0)])) for count in (400, 16))
    fleet.write(records.Regroup(0, {}, [records.NewCluster(sharp, None, [noisy])], "by hand"))
    assert fleet.night({"van": day_of("route", 60)}).unplaced and fleet.state.centres == {"c1": [sharp]}


def witness(task: str, seed: int, nearest: int, *evidence: float) -> Witness:
    sighting = Sighting(nearest, 100, wire.encode_evidence(np.array(evidence)))
    return Witness(noised(tokens(day_of(task, 100)), seed), sighting)


def judged(fleet: Fleet, proposed: list[str], witnesses: list[Witness]) -> records.Regroup:
    centres = [wire.encode_centre(SKETCHER.mean(tokens(day_of(task, 100)))) for task in proposed]
    fleet.write(records.Regroup(fleet.state.grouping, {}, [], "by hand", centres))
    named = {f"van{row}": each for row, each in enumerate(witnesses)}
    return founding.judge(fleet.state, named, [], quorum=2).record


@pytest.mark.parametrize(("nearest", "honest"), [(0, 60), (1, 2)])
def test_one_device_cannot_give_a_new_task_to_a_cluster_whose_devices_are_away(nearest, honest):
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    witnesses = [witness("damage", seed, 1, -6, 6) for seed in range(honest)]
    assert judged(fleet, ["damage"], [*witnesses, witness("damage", 99, nearest, 99, 99)]).founded


def test_one_device_cannot_add_another_tasks_centre_to_a_cluster():
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    honest = [witness("chat", seed, 0, 6, -6) for seed in range(5)]
    assert not judged(fleet, ["damage"], [*honest, witness("damage", 99, 1, 99, 99)]).kept


class Dictionary:
    """Tasks whose prompts and answers are all single made-up words."""

    def __init__(self, seed: int) -> None:
        self._seed, self._rng = seed, Random(seed)
        syllables = [one + other for one in "bdfgklmnprstvz" for other in "aeiou"]
        self.words = ["".join(self._rng.choices(syllables, k=2)) for _ in range(3000)]

    def days(self, task: str, devices: int, answers: list[str], weights: list[float] | None = None) -> dict[str, Day]:
        def day() -> Day:
            drawn = self._rng.choices(answers, weights, k=120)
            return [(task, (f"What is {self._rng.choice(self.words)}?", each)) for each in drawn]

        return {f"{task}{self._seed}.{row}": day() for row in range(devices)}


@pytest.mark.parametrize(("labels", "seeds"), [(26, range(10)), (60, range(10)), (60, range(10, 32))], ids=str)
def test_a_small_task_with_many_labels_is_parted_from_one_with_short_free_answers(labels, seeds):
    for source in map(Dictionary, seeds):
        free, weights = source.days("free", 30, source.words), [1 / (1 + rank) for rank in range(labels)]
        night = Fleet().night(free | source.days("label", 10, source.words[:labels], weights))
        assert night.together == 1 and not night.misplaced


@pytest.mark.parametrize(("answers", "cluster"), [(3000, "c1"), (20, "c2")])
def test_labels_and_short_free_answers_of_the_same_form_are_two_tasks(answers, cluster):
    for source in map(Dictionary, range(10)):
        (fleet := Fleet()).night(source.days("free", 5, source.words))
        assert fleet.night(source.days("new", 5, source.words[:answers])).trained == {("new", cluster): 600}


def test_a_third_tasks_devices_do_not_join_labels_to_the_free_answers_that_they_are_nearest():
    """Devices at work are silent, so those that wait may be all that is heard of a centre."""
    for source in map(Dictionary, range(10)):
        (fleet := Fleet()).night(source.days("free", 5, source.words))
        night = fleet.night(source.days("label", 5, source.words[:20]) | favouring(LABELS, 3))
        assert night.largest("label") != "c1" and night.trained["label", night.largest("label")] == 600


@pytest.mark.parametrize("overlap", [True, False])
def test_labels_that_could_be_a_clusters_found_their_own_only_if_their_depots_overlap(overlap):
    """Each depot has a favourite. The new ones' rare labels are one another's favourites, or as rare as the rest."""
    founded = 0
    for source in map(Dictionary, range(20)):
        fleet, many, own = Fleet(), source.words[:300], source.words[300:309]
        for favourites, rare in (many[:9], many), (own, own if overlap else many):
            depots = (source.days(word, 1, [word, *rare], [4 * len(rare)] + [1] * len(rare)) for word in favourites)
            before = len(fleet.state.centres)
            assert not fleet.night(dict(ChainMap(*depots))).unplaced
        founded += len(fleet.state.centres) > before
    assert founded >= 18 if overlap else not founded


def test_twins_are_not_joined_by_the_labels_that_they_share():
    for seed in range(4):
        (fleet := Fleet()).night(days(seed=seed, devices=15, examples=300, tasks={"damage": 1}))
        for number in 2, 3:
            night = fleet.night(
                days(number, seed=seed, devices=30, examples=300, tasks={"damage": 1, "damage-twin": 1})
            )
        assert [*map(night.largest, ("damage", "damage-twin"))] == ["c1", "c2"]


def test_one_devices_fingerprint_does_not_withdraw_a_proposal_before_its_own_devices_have_called():
    for seed in range(10):
        (fleet := Fleet()).night({f"d{seed}.{row}": day_of("damage", 200, row) for row in range(4)})
        new = {f"chat{seed}.{row}": day_of("chat", 100, row) for row in range(2)}
        fleet.begin_night(new)
        for row, (name, day) in enumerate(new.items()):
            fleet.stray(name, noised(tokens(day), 2 * seed + row))
        assert fleet.regroup() and fleet.state.proposed
        fleet.reports[f"d{seed}.0"] = Report(fleet.reports[f"d{seed}.0"].fingerprint, fleet.state.grouping)
        assert not fleet.regrouper.next_record(fleet.state, fleet.reports, HEARING_S - 1)
        assert fleet.night(new).trained == {("chat", "c2"): 200}


@pytest.mark.parametrize("task", ["repair", "route"])
def test_declaring_another_task_undoes_no_retirement(task):
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    declare(fleet, task, day_of(task, 20), route if task == "route" else None)
    declare(fleet, "booking", day_of("booking", 20))
    assert fleet.night(days(2)).largest("chat") == route


def test_declaring_a_retired_clusters_work_under_a_new_name_takes_its_devices():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    fleet.write(records.Retire(chat, "by hand", route))
    centre = wire.encode_centre(SKETCHER.mean(tokens(day_of("chat", 20))))
    fleet.write(records.Declare(fleet.state.grouping, "talk", centre, None, like=[chat]))
    night = fleet.night(days(2))
    assert night.largest("chat") == "c4" and night.together == 1


def test_twins_that_are_declared_from_twenty_examples_are_parted():
    tasks, dice, choosers = {name: kestrel.load(name, 0, 4) for name in ("damage", "damage-twin")}, Random(0), []
    for name, task in tasks.items():
        queues = (Examples.of(task.examples(dice, depot, 200), ENCODER) for depot in range(4))
        choosers += [(name, Chooser(SKETCHER, queue, [""] * 200)) for queue in queues]
    is_right = []
    for _ in range(12):
        means = (SKETCHER.mean(Examples.of(task.heldout(dice, 20), ENCODER).some(0, 20)) for task in tasks.values())
        centres = pb.Centres(grouping=1, centres=map(wire.encode_centre, means), clusters=tasks)
        for name, chooser in choosers:
            chooser.describe(request := pb.CheckInRequest(), centres, 0)
            is_right.append(request.cluster == name)
    assert np.mean(is_right) >= 0.98


@pytest.mark.parametrize("are_declared", [False, True])
def test_twins_on_a_few_devices_share_a_cluster_until_they_are_declared(are_declared):
    fleet, twins = Fleet(), {"damage": 1, "damage-twin": 1}
    for task in twins if are_declared else ():
        declare(fleet, task, day_of(task, 40))
    night = fleet.night(days(devices=12, examples=200, tasks=twins))
    assert len({*map(night.largest, twins)}) == 1 + are_declared and night.together == 1
