"""The first clusters are founded in one batch, and what fingerprints cannot show is left to the operator's word."""

from random import Random

import pytest

from fleettune.coordinator.clusters.clustering import awaits_census, centres_message, is_census_due
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.regrouping import HEARING_S, awaits_callers
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records
from fleettune.ops.status.unnamed_work import questions
from fleettune.wire import fingerprint as wire
from tests.support.fleets import SKETCHER, Day, Fleet, SimulatedDevice, desks, noised
from tests.support.servers import sums
from tests.support.tasks import day_of, declare, declaring, tokens

WORDS = "card cash lost late rate bill book flight hotel alarm song order status change cancel weather"


def labelled(labels: list[str], count: int, rng: Random, favour: float = 0.0) -> Day:
    """The first label is its favourite."""
    answers = (labels[0] if rng.random() < favour else rng.choice(labels) for _ in range(count))
    return [("kind", (f"Which kind is number {rng.randrange(10**6)}?", answer)) for answer in answers]


def stray(fleet: Fleet, name: str) -> None:
    fleet.write(records.BacklogReport(name, fleet.state.round.number, "", 200, None, is_stray=True))


@pytest.mark.parametrize("each", [1, 3, 5])
@pytest.mark.parametrize("tasks", [("damage", "chat", "route"), ("damage", "booking", "repair")], ids=", ".join)
def test_the_order_of_calling_does_not_change_the_first_clusters(tasks, each):
    days, found = [(f"van{row}", day_of(task, 200, row)) for row, task in enumerate(each * tasks)], []
    for seed in range(3):
        night = (fleet := Fleet()).night(dict(Random(seed).sample(days, len(days))))
        assert len(fleet.state.clusters) == len(tasks) and not night.misplaced and not night.unplaced
        found.append(fleet.state.centres)
    assert found[0] == found[1] == found[2]


def test_a_small_first_caller_does_not_draw_another_task_into_its_cluster():
    for seed in range(4):
        days = {f"first{seed}": day_of("damage", 40, seed), f"second{seed}": day_of("route", 150, seed)}
        night = Fleet().night(days | {f"third{seed}": day_of("damage", 100, seed + 9)})
        assert not night.misplaced and not night.unplaced


def test_a_small_device_of_two_tasks_trains_each_in_its_cluster_though_it_calls_first():
    for seed in range(4):
        days = {f"van{seed}": day_of("damage", 22, seed) + day_of("route", 23, seed)}
        night = Fleet().night(days | {f"{task}{seed}": day_of(task, 200, 9) for task in ("damage", "route")})
        assert night.misplaced < 0.01 and not night.unplaced


@pytest.mark.parametrize(
    ("called", "called_at", "now", "waits"),
    [
        (3, 0, 0, False),
        (2, 0, 19, True),
        (2, 0, 20, False),
        (2, 30, 39, True),
        (2, 30, 40, False),
        (2, 359, 360, False),
    ],
)
def test_the_first_census_waits_for_an_absent_device_only_so_long(called, called_at, now, waits):
    (fleet := Fleet()).begin_night("abc")
    census = FleetCensus(round=1, enrolled=3, reported=called, grew_at=called_at)
    assert awaits_callers(fleet.state, census, Settings(discover_tasks=True), now) == waits


def test_a_census_waits_to_hear_a_stray_but_only_once_for_one_that_has_gone():
    (fleet := Fleet()).begin_night(["here", "gone"])
    stray(fleet, "here"), stray(fleet, "gone")
    state, regrouper = fleet.state, fleet.regrouper
    reports = {"here": Report(noised(tokens(day_of("damage", 200)), 0), is_stray=True)}
    assert not regrouper.next_record(state, reports, 0) and awaits_census(state, state.devices["here"])
    fleet.write(regrouper.next_record(state, reports, HEARING_S))
    assert not regrouper.next_record(state, reports, HEARING_S)
    reports["here"] = reports["here"]._replace(grouping=state.grouping)
    fleet.write(regrouper.next_record(state, reports, HEARING_S))
    assert len(state.centres) == 1 and not awaits_census(state, state.devices["here"])


@pytest.mark.parametrize("answers_at", [1, 2 * HEARING_S], ids=["in the hearing", "after it"])
def test_two_strays_found_their_cluster_though_one_asks_as_the_census_begins_and_answers_last(answers_at):
    declare(fleet := Fleet(), "route", day_of("route", 100))
    fleet.begin_night(["quick", "slow"])
    devices = {name: SimulatedDevice(day_of("chat", 200, seed), seed) for seed, name in enumerate(fleet.state.devices)}

    def hear(names: list[str], now: float) -> None:
        for name in names:
            fleet.reports[name] = Report.of(devices[name].check_in(centres_message(fleet.state)), fleet.state.grouping)
        if record := fleet.regrouper.next_record(fleet.state, fleet.reports, now):
            fleet.write(record)

    stray(fleet, "quick")
    hear(["quick", "slow"], 0)
    assert fleet.state.proposed
    stray(fleet, "slow")
    hear(["quick"], 0), hear(["quick"], answers_at)
    for _ in range(3):
        hear(["quick", "slow"], answers_at)
    assert [*fleet.state.centres] == ["c1", "c2"]


def test_a_stray_that_calls_during_a_census_waits_for_the_next():
    (fleet := Fleet()).begin_night(["early", "late"])
    fleet.stray("early", noised(tokens(day_of("damage", 200)), 0))
    fleet.regroup(), stray(fleet, "late"), fleet.regroup()
    assert [awaits_census(fleet.state, each) for each in fleet.state.devices.values()] == [False, True]
    fleet.regroup()
    assert not awaits_census(fleet.state, fleet.state.devices["late"])


@pytest.mark.parametrize("seed", range(12))
def test_a_task_that_turns_up_during_a_census_is_not_joined_to_the_one_being_founded(seed):
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    firsts = [("chat", 79), ("chat", 60), ("damage", 114), ("chat", 164), ("damage", 428), ("chat", 66)]
    night = fleet.night(
        {f"{seed}.{row}": day_of(*first, row) + day_of("route", 100, row) for row, first in enumerate(firsts)}
    )
    assert len(fleet.state.centres) == len(night.trained) == 3 and not night.misplaced and not night.unplaced


def test_a_blurred_proposal_for_one_task_keeps_no_other_from_its_cluster():
    for seed in range(8):
        days = {f"damage{seed}.{row}": day_of("damage", 200, row) for row in range(3)}
        days |= {f"chat{seed}.{row}": day_of("chat", 24, row) for row in range(3)}
        night = Fleet().night(days | {f"route{seed}": day_of("route", 400, seed)})
        assert f"route{seed}" not in night.unplaced and night.largest("route") != night.largest("damage")


def test_two_strays_of_different_tasks_found_no_cluster_together():
    declare(fleet := Fleet(), "damage", day_of("damage", 200))
    night = fleet.night({task: day_of(task, 200) for task in ("chat", "route")})
    assert len(night.unplaced) == 2 and len(fleet.state.all_centres) == 1


def test_a_census_is_ended_though_the_stray_that_asked_for_it_has_found_a_cluster_meanwhile():
    declare(fleet := Fleet(), "damage", day_of("damage", 200))
    fleet.begin_night(["van"])
    stray(fleet, "van")
    fleet.write(records.BacklogReport("van", 1, "", 200, "c1"))
    assert is_census_due(fleet.state) and fleet.regroup() and not is_census_due(fleet.state)


@pytest.mark.parametrize("is_first_night", [True, False])
@pytest.mark.parametrize("count", [24, 64, 99])
@pytest.mark.parametrize("task", ["damage", "chat", "route", "booking", "repair"])
def test_a_task_with_too_few_examples_for_a_cluster_trains_in_no_other_tasks(task, count, is_first_night):
    fleet, others = Fleet(), sorted({"damage", "chat", "route"} - {task})
    days = {f"{other}{row}": day_of(other, 200, row) for other in others for row in range(3)}
    if not is_first_night:
        fleet.night(days)
    night = fleet.night(days | {"small": day_of(task, count)})
    assert night.unplaced.keys() == {"small"} and not night.misplaced
    night = fleet.night(days | {"small": day_of(task, 120)})
    assert not night.unplaced and not night.misplaced and len(fleet.state.centres) == len(others) + 1


def test_a_centre_that_blends_two_tasks_founds_no_empty_cluster():
    declare(fleet := Fleet(), "chat", day_of("chat", 20))
    blend = wire.encode_centre(SKETCHER.mean(tokens(day_of("damage", 100) + day_of("route", 100))))
    fleet.write(records.Regroup(fleet.state.grouping, {}, [], "two devices have called", [blend]))
    night = fleet.night({f"{task}{row}": day_of(task, 100, row) for task in ("damage", "route") for row in range(4)})
    assert not night.misplaced and len(fleet.state.centres) == 3


@pytest.mark.parametrize("others", [12, 2])
def test_two_depots_of_a_new_task_found_one_cluster_though_only_one_often_gives_a_stock_answer(others):
    def inspections(stock_share: float) -> Day:
        dice, goods = Random(stock_share), ["apples", "bricks", "candles", "drills", "engines", "forks", "gloves"]
        parcels = [
            (f"{dice.choice(goods)} of van {dice.randrange(99)}", dice.random() < stock_share) for _ in range(400)
        ]
        return [
            ("inspection", (f"Inspect the {what}.", " No damage." if is_whole else f" Send the {what} back."))
            for what, is_whole in parcels
        ]

    (fleet := Fleet()).night({f"van{row}": day_of("route", 60, row) for row in range(others)})
    assert fleet.night({"calm": inspections(0.6), "busy": inspections(0.1)}).trained == {("inspection", "c2"): 800}


def test_a_small_fleet_that_grows_by_depots_with_favourite_labels_stays_in_one_cluster():
    labels = [one + other for one in ("act", "food", "place", "thing", "plant") for other in ("", "s", "ed", "ing")]

    def day(rng: Random, own: str) -> Day:
        answers = (own if rng.random() < 0.6 else rng.choice(labels) for _ in range(60))
        return [("kind", (f"Which kind is number {rng.randrange(10**6)}?", answer)) for answer in answers]

    for seed in range(8):
        fleet, rng = Fleet(), Random(seed)
        owns = rng.choices(labels[:4], k=8)
        for count in range(2, 9):
            night = fleet.night({f"{seed}.{row}": day(rng, own) for row, own in enumerate(owns[:count])})
        assert len(fleet.state.centres) == 1 and not night.unplaced


@pytest.mark.parametrize("seed", range(4))
def test_a_small_device_with_labels_of_its_own_trains_with_the_fleet(seed):
    rng, common = Random(seed), ["drying room", "claims desk", "repacking line", "express van"]
    days = {f"big{seed}.{row}": labelled(common, 400, rng) for row in range(3)}
    night = Fleet().night(days | {f"small{seed}": labelled(["warm store", "spill bay"], 48, rng)})
    assert night.trained == {("kind", "c1"): 1248}


@pytest.mark.parametrize(("count", "trained"), [(48, {}), (300, {("kind", "c2"): 300})])
def test_other_labels_for_other_prompts_wait_or_found_a_cluster_of_their_own(count, trained):
    for seed in range(8):
        (fleet := Fleet()).night({f"{seed}.{row}": [("sum", each) for each in sums(400, row)] for row in range(2)})
        day = labelled(["drying room", "claims desk", "spill bay"], count, Random(seed))
        assert fleet.night({f"desk{seed}": day}).trained == trained


@pytest.mark.parametrize("tasks", [("sums", "desks"), ("desks", "sums")], ids=" then ".join)
def test_a_devices_second_labelling_task_gets_its_own_cluster_in_99_draws_of_100(tasks):
    first, second = ([(task, pair) for pair in {"sums": sums, "desks": desks}[task](300)] for task in tasks)
    parted = 0
    for seed in range(100):
        (fleet := Fleet()).night({f"van{seed}": first})
        parted += fleet.night({f"van{seed}": second}).trained == {(tasks[1], "c2"): 300}
    assert parted >= 99


def test_a_small_fleets_second_labelling_task_waits_until_it_is_declared_in_every_draw():
    for seed in range(130, 150):
        fleet, day = Fleet(discovers=None), {f"v{seed}": [("desks", pair) for pair in desks(300)]}
        declare(fleet, "sums", [("sums", pair) for pair in sums(20, seed)])
        assert fleet.night(day).unplaced == day
        declare(fleet, "desks", [("desks", pair) for pair in desks(20)])
        assert fleet.night(day).trained == {("desks", "c2"): 300}


def test_status_asks_whether_two_tasks_of_free_text_with_the_same_lengths_and_words_share_a_cluster():
    """They are hardly further apart than one task's depots, so only the operator can tell."""
    rng, forms = Random(0), {"Sort": "the {} {} is at the {} {}", "Find": "the {} {} is on the {} {}"}

    def day(task: str) -> Day:
        return [(task, (f"{task} box {n}.", forms[task].format(*rng.choices(WORDS.split(), k=4)))) for n in range(100)]

    (fleet := Fleet()).night({f"{task}{row}": day(task) for task in forms for row in range(20)})
    (question,) = questions(fleet.state)
    assert question.startswith("Which task is c1?") and "If two tasks share it, declare both" in question


def test_depots_of_a_task_with_so_many_labels_that_they_share_no_favourite_get_one_cluster():
    for seed in range(4):
        rng = Random(seed)
        labels = [" ".join(rng.choices(WORDS.split(), k=rng.randrange(1, 4))) for _ in range(300)]
        days = {f"{seed}.{row}": labelled(rng.sample(labels, 300), 120, rng, favour=0.8) for row in range(6)}
        assert Fleet().night(days).trained == {("kind", "c1"): 720}


TWICE_AS_LONG = ["wrong rate of exchange for money sent abroad", "change the personal details on an old account"]


@pytest.mark.parametrize(
    ("own", "may_wait"),
    [(["wrong rate of exchange", "change my old details"], False), (TWICE_AS_LONG, True)],
    ids=["as long", "twice as long"],
)
def test_a_depot_whose_labels_are_also_words_of_its_prompts_trains_with_its_task_or_is_asked_about(own, may_wait):
    def day(labels: list[str], count: int) -> Day:
        rng = Random(count + seed)
        asked = ((label, rng.sample(label.split(), rng.randrange(4))) for label in rng.choices(labels, k=count))
        return [("kind", (f"Help, {' '.join(words)} {rng.randrange(999)}?", label)) for label, words in asked]

    common = ["card not working now", "cash was not given", "lost my new phone"]
    for seed in range(20):
        (fleet := Fleet()).night({f"big{seed}": day(common, 400)})
        night = fleet.night({f"small{seed}": day(own, 60)})
        is_asked_about = not night.trained and f"waiting on small{seed}" in questions(fleet.state)[0]
        assert night.trained == {("kind", "c1"): 60} or (may_wait and is_asked_about)


@pytest.mark.parametrize("counts", [(20, 20, 20), (300, 40, 300), (150, 30, 150, 30, 150)], ids=str)
def test_another_task_in_the_middle_of_a_queue_trains_in_its_own_cluster(counts):
    fleet, tasks = Fleet(), ["damage", "route"]
    for task in tasks:
        declare(fleet, task, day_of(task, 20, 999))
    for seed in range(20):
        day = [each for at, count in enumerate(counts) for each in day_of(tasks[at % 2], count, 10 * seed + at)]
        trained = fleet.night({"van": day}).trained
        assert trained["damage", "c1"] + trained["route", "c2"] > len(day) - len(counts)


def test_a_few_dozen_examples_train_in_no_other_tasks_cluster_of_a_small_fleet():
    for seed in range(20):
        days = {f"damage{seed}.{row}": day_of("damage", 50, row) for row in range(3)}
        night = declaring("damage", "route").night(days | {f"route{seed}": day_of("route", 24, seed)})
        assert night.trained == {("damage", "c1"): 150, ("route", "c2"): 24}


@pytest.mark.parametrize("are_declared", [False, True])
def test_devices_that_all_have_a_few_examples_a_night_share_a_cluster_until_their_tasks_are_declared(are_declared):
    fleet, tasks = Fleet(), ["damage", "chat"] * 6
    for task in tasks[:2] if are_declared else ():
        declare(fleet, task, day_of(task, 20, 99))
    night = fleet.night({f"van{row}": day_of(task, 8, row) for row, task in enumerate(tasks)})
    assert night.trained == {("damage", "c1"): 48, ("chat", "c2" if are_declared else "c1"): 48}


def test_a_small_caller_that_comes_long_before_the_fleet_draws_no_other_task_into_its_cluster():
    for seed in range(4):
        days = {f"first{seed}": day_of("damage", 24, seed), f"second{seed}": day_of("route", 200, seed)}
        assert declaring("damage", "route").night(days, waves=[1]).trained == {
            ("damage", "c1"): 24,
            ("route", "c2"): 200,
        }
