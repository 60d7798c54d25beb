"""A large fleet's first census checks its groups by the answers that their devices share."""

from functools import cache
from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters import checking, founding
from fleettune.coordinator.clusters.clustering import FEWEST_TO_DISCOVER, centres_message, is_census_due
from fleettune.coordinator.clusters.fingerprints import Report, Sighting, Witness
from fleettune.coordinator.clusters.regrouping import Regrouper, awaits_callers
from fleettune.coordinator.clusters.stored_centres import CentreCache, noisier
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.device.training.gradient import labels_of
from fleettune.device.training.sharing import shared_answers
from fleettune.ledger import records
from fleettune.ops.status.unnamed_work import questions
from fleettune.wire import fingerprint as wire
from tests.support.fleets import SKETCHER, Fleet, Night, SimulatedDevice, noised
from tests.support.tasks import LIKE_LABELS, day_of, declare, labelled, tokens

TASKS = tuple(LIKE_LABELS)


@cache
def first_night(tasks: tuple[str, ...], favour: float, any_labels: bool = False) -> tuple[Fleet, Night]:
    dice, fleet = Random(1), Fleet(discovers=None, any_labels=any_labels)
    sizes = [max(wire.TELLING, min(400, round(120 * dice.lognormvariate(0, 1)))) for _ in range(100)]
    days = {f"van{row}": labelled(tasks[row % len(tasks)], size, dice, favour) for row, size in enumerate(sizes)}
    return fleet, fleet.night(days)


@pytest.mark.parametrize("favour", [0.0, 0.8], ids=["even labels", "two favourites on each device"])
@pytest.mark.parametrize("tasks", [TASKS, TASKS[:1]], ids=["three tasks", "one task"])
def test_like_labelling_tasks_each_get_one_cluster_on_the_first_night(tasks, favour):
    fleet, night = first_night(tasks, favour)
    waiting = sum(map(len, night.unplaced.values()))
    assert len(fleet.state.centres) == len(night.trained) == len(tasks)
    assert waiting <= 0.02 * (waiting + night.trained.total())


@pytest.mark.parametrize("favour", [0.0, 0.8], ids=["even labels", "two favourites on each device"])
def test_a_labelling_task_that_turns_up_after_the_census_waits_until_it_is_declared(favour):
    fleet, dice = first_night.__wrapped__(TASKS[:2], favour, any_labels=True)[0], Random(8)
    days = {f"{task}{row}": labelled(task, 120, dice, favour) for task in TASKS for row in range(6)}
    night = fleet.night(days)
    assert [*night.unplaced] == [name for name in days if name.startswith("trip")]
    assert sorted(night.trained.values()) == [720, 720] and len(fleet.state.centres) == 2
    declare(fleet, "trip", labelled("trip", 100, dice))
    assert fleet.night(days).trained == night.trained | {("trip", "c3"): 720}


def test_a_large_fleets_first_census_is_checked_though_under_forty_of_its_devices_are_in_it():
    """Bug 2410: it was checked only if forty had called, though it may begin with half of a fleet of forty."""
    dice, fleet = Random(1), Fleet(discovers=None)
    days = {f"van{row}": labelled(TASKS[row % len(TASKS)], 120, dice) for row in range(60)}
    assert len(fleet.night(days, waves=[30]).trained) == len(fleet.state.centres) == len(TASKS)


def test_a_cluster_that_a_later_census_founds_does_not_take_in_a_like_task():
    fleet, dice = Fleet(discovers=None, any_labels=True), Random(9)
    fleet.night({f"van{row}": day_of("chat", 60, row) for row in range(FEWEST_TO_DISCOVER)})
    assert fleet.night({f"bank{row}": labelled("bank", 200, dice) for row in range(12)}).trained == {
        ("bank", "c2"): 2400
    }
    days = {f"{task}{row}": labelled(task, 120, dice) for task in ("bank", "trip") for row in range(12, 18)}
    night = fleet.night(days)
    assert night.trained["bank", "c2"] == 720 and not night.trained["trip", "c2"]


def test_a_checked_clusters_groups_are_stored_with_more_noise_and_handed_out_without():
    fleet, cache, own = Fleet(), CentreCache(), first_night(TASKS, 0.0)[0].state.clusters["c1"]
    record = records.Regroup(0, {}, [records.NewCluster(own.centres[0], None, groups=own.groups)], "")
    fleet.write(cache.to_store(record, fleet.state))
    assert fleet.state.clusters["c1"].groups == list(map(noisier, own.groups)) != own.groups
    assert centres_message(cache.restored(fleet.state)).groups[0].centres == own.groups


def test_the_ledger_has_what_each_cluster_was_checked_by():
    checks = [each.check for each in first_night(TASKS, 0.0)[0].state.clusters.values()]
    assert len(checks) == len(TASKS) and all(each.devices > 25 and each.odds <= -wire.SURE / 2 for each in checks)


def test_a_later_census_adds_no_centre_to_a_checked_cluster():
    (fleet := Fleet()).begin_night([])
    centre = wire.encode_centre(SKETCHER.mean(tokens(labelled("bank", 400, Random(5)))), blur=0.01)
    fleet.write(records.Regroup(0, {}, [records.NewCluster(centre, None, check=records.CensusCheck(40, -9.0))], ""))
    depot = tokens(labelled("bank", 400, Random(6), favour=0.8))
    fleet.write(records.Enroll(names := ["a", "b", "c"]))
    for seed, name in enumerate(names):
        fleet.stray(name, noised(depot, seed))
    fleet.regroup()
    sighting = Sighting(1, 400, wire.encode_evidence(np.ones(len(fleet.state.all_centres))))
    for name in names:
        fleet.reports[name] = fleet.reports[name]._replace(grouping=fleet.state.grouping, sighting=sighting)
    assert fleet.regroup() and fleet.state.centres == {"c1": [centre]}


def test_work_that_fits_two_checked_clusters_waits_until_they_have_releases():
    centres = centres_message(first_night(TASKS, 0.0)[0].state)
    centres.centres[1], centres.groups[1].centres[:] = centres.centres[0], centres.groups[0].centres
    task = next(task for task, cluster in first_night(TASKS, 0.0)[1].trained if cluster == "c1")
    day = labelled(task, 100, Random(2))
    assert set(SimulatedDevice(day, 0).chooser.clusters(centres)) == {""}

    def losses(clusters, examples):
        return {name: [0.0 if name == "c2" else 1.0] * len(examples) for name in clusters}

    centres.released.extend(centres.clusters)
    assert set(SimulatedDevice(day, 0, losses).chooser.clusters(centres)) == {"c2"}


@pytest.mark.parametrize("favour", [0.0, 0.8])
def test_a_run_shares_its_answers_with_its_own_tasks_centre_alone(favour):
    dice, own = Random(3), tokens(labelled("bank", 400, Random(4)))
    sent = ([noised(tokens(labelled(task, 400, dice, favour)), seed) for seed in range(4)] for task in TASKS)
    centres = [checking.even_centre(wire.decode(each)) for each in sent]
    odds_C = shared_answers(SKETCHER.forms(own), labels_of(own), wire.decode_centres(centres), wire.blurs(centres))
    assert odds_C[0] > wire.SURE and odds_C[1:].max() < 1


def witness(*odds: float) -> Witness:
    return Witness(wire.BLANK, Sighting(0, wire.MOST_EXAMPLES, wire.encode_evidence(np.array(odds))))


def test_a_few_liars_join_no_two_tasks():
    witnesses = {f"a{row}": witness(6, -3) for row in range(20)} | {f"b{row}": witness(-3, 6) for row in range(20)}
    witnesses |= dict.fromkeys(("a0", "a1", "b0", "b1"), witness(6, 6))
    groups = [[name for name in witnesses if name.startswith(task)] for task in "ab"]
    assert [sorted(task.devices) for task in checking.tasks_of(groups, witnesses)] == list(map(sorted, groups))


def test_a_group_whose_devices_have_all_gone_or_talk_nonsense_is_no_task():
    witnesses = {"a": witness(6, -3, -3), "b": witness(6)}
    assert [task.devices for task in checking.tasks_of([["a"], ["b"], ["gone"]], witnesses)] == [["a"]]
    assert not checking.tasks_of([["gone"]], {})


def test_depots_whose_favourite_answers_pair_in_opposite_ways_are_no_twins():
    dice, fleet, witnesses = np.random.default_rng(0), Fleet(), {}
    task_D, pairing_P = SKETCHER.mean(tokens(labelled("bank", 400, Random(7)))), dice.normal(0, 0.005, 120)
    for depot in range(16):
        depot_D = task_D.copy()
        depot_D[wire.ANSWERS] += dice.normal(0, 0.03, 40)
        depot_D[wire.PAIRING] = pairing_P if depot % 2 else -pairing_P
        for row in range(8):
            sent = wire.encode(dice.normal(400 * depot_D, wire.noise(400)), 400)
            witnesses[f"{depot}.{row}"] = witness(6)._replace(fingerprint=sent)
    fleet.state.is_checking, fleet.state.proposed = True, [wire.encode_centre(task_D)]
    assert len(founding.judge(fleet.state, witnesses, [], 2, [list(witnesses)]).record.founded) == 1


class Calling:
    """A fleet of three tasks whose census is taken one hearing at a time."""

    def __init__(self) -> None:
        self.fleet, tasks = Fleet(), ("damage", "chat", "route")
        self.devices = {f"van{n}": SimulatedDevice(day_of(tasks[n % 3], 100, n), n) for n in range(FEWEST_TO_DISCOVER)}
        self.fleet.begin_night(self.devices)
        for name in self.devices:
            self.fleet.stray(name, b"")

    def hear(self) -> None:
        state = self.fleet.state
        for name, device in self.devices.items():
            self.fleet.reports[name] = Report.of(device.check_in(centres_message(state)), state.grouping)
        self.fleet.regroup()

    def finish(self) -> None:
        while self.fleet.state.proposed:
            self.hear()


@pytest.mark.parametrize("hearings", range(1, checking.HEARINGS + 1))
@pytest.mark.parametrize("mishap", ["a new leader", "a declaration", "half go silent"])
def test_a_check_that_is_disturbed_still_gives_each_task_one_cluster(mishap, hearings):
    calling = Calling()
    for _ in range(hearings):
        calling.hear()
    if mishap == "a new leader":
        calling.fleet.regrouper = Regrouper()
    elif mishap == "a declaration":
        declare(calling.fleet, "chat", day_of("chat", 20, 999))
    else:
        calling.devices = dict(list(calling.devices.items())[::2])
    calling.finish()
    centres = centres_message(calling.fleet.state)
    homes = {(each.tasks[0], each.check_in(centres).cluster) for each in calling.devices.values()}
    assert len(homes) == len({cluster for _, cluster in homes}) == len(calling.fleet.state.centres) == 3


@pytest.mark.parametrize(("called", "now", "waits"), [(19, 300, True), (20, 300, False), (19, 360, False)])
def test_a_large_fleets_first_census_waits_for_half_of_it_for_a_tenth_of_the_window(called, now, waits):
    fleet = Fleet()
    fleet.begin_night(f"van{row}" for row in range(FEWEST_TO_DISCOVER))
    census = FleetCensus(round=1, enrolled=FEWEST_TO_DISCOVER, reported=called)
    assert awaits_callers(fleet.state, census, Settings(), now) == waits
    fleet.write(
        records.Regroup(
            fleet.state.grouping, {}, [records.NewCluster(wire.encode_centre(np.zeros(wire.WIDTH)), None)], ""
        )
    )
    assert not awaits_callers(fleet.state, census, Settings(), now)


def test_two_tasks_are_not_joined_on_the_word_of_one_that_the_other_outweighs():
    witnesses = {f"a{row}": witness(6, 3.75) for row in range(20)} | {f"b{row}": witness(-5.5, 6) for row in range(10)}
    groups = [[name for name in witnesses if name.startswith(task)] for task in "ab"]
    assert [sorted(task.devices) for task in checking.tasks_of(groups, witnesses)] == list(map(sorted, groups))


class HalfLate:
    """Half of a fleet has called. Its devices give these odds to every centre, whatever their tasks."""

    def __init__(self, odds: float, close_at_share: float = 1.0) -> None:
        self.fleet, self._odds = Fleet(), odds
        self.fleet.regrouper = Regrouper(close_at_share=close_at_share)
        self.fleet.begin_night(f"van{row}" for row in range(2 * FEWEST_TO_DISCOVER))
        self.call(range(FEWEST_TO_DISCOVER))

    def call(self, rows: range) -> None:
        for row in rows:
            self.fleet.stray(f"van{row}", noised(tokens(labelled("bank", 100, Random(row))), row))

    def hear(self, now: float) -> None:
        """Takes as many steps as a whole check has, and one more."""
        state, reports = self.fleet.state, self.fleet.reports
        for _ in range(checking.HEARINGS + 2):
            for row, name in enumerate(reports):
                odds_C = np.full(len(state.all_centres), self._odds + row % 2 / 2)
                sighting = Sighting(0, 100, wire.encode_evidence(odds_C))
                reports[name] = reports[name]._replace(grouping=state.grouping, sighting=sighting)
            if record := self.fleet.regrouper.next_record(state, reports, now):
                self.fleet.write(record)

    @property
    def founders(self) -> list[int]:
        return [each.check.devices for each in self.fleet.state.clusters.values()]


def test_a_first_census_that_is_in_doubt_is_taken_again_once_the_rest_of_the_fleet_has_called():
    (late := HalfLate(odds=0.5)).hear(now=0)
    late.hear(now=359)
    assert not late.founders and is_census_due(late.fleet.state)
    late.call(range(FEWEST_TO_DISCOVER, 2 * FEWEST_TO_DISCOVER))
    late.hear(now=359)
    assert late.founders == [2 * FEWEST_TO_DISCOVER]


def test_a_first_census_that_is_in_doubt_waits_for_a_tenth_of_the_window_at_most():
    (late := HalfLate(odds=0.5)).hear(now=0)
    late.hear(now=360)
    assert late.founders == [FEWEST_TO_DISCOVER]


@pytest.mark.parametrize(("odds", "close_at_share"), [(5, 1), (0.5, 0.5)], ids=["no doubt", "the rest are not needed"])
def test_a_first_census_does_not_wait_for_devices_that_it_can_do_without(odds, close_at_share):
    (late := HalfLate(odds, close_at_share)).hear(now=0)
    assert late.founders == [FEWEST_TO_DISCOVER]


def test_status_asks_about_a_cut_that_the_census_was_not_sure_of_until_it_is_mended():
    fleet, centre = Fleet(), wire.encode_centre(np.zeros(wire.WIDTH))
    founded = [records.NewCluster(centre, None, check=records.CensusCheck(20, odds)) for odds in (-1.0, -9.0, -1.0)]
    fleet.write(records.Regroup(0, {}, founded, ""))
    question = questions(fleet.state)[-1]
    assert question.startswith("Are c1 and c3 different tasks?") and "`fleettune retire c3 --into c1`" in question
    fleet.write(records.Retire("c3", "", nearest="c1"))
    assert not any("different tasks" in each for each in questions(fleet.state))
