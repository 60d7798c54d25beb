"""Clusters are found from fingerprints, follow the work, and otherwise hold still."""

from functools import cache
from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clustering import MOST_CLUSTERS, assign, differs, regroup
from fleettune.device.fingerprint import EXAMPLES, fingerprint
from fleettune.emulator.workloads import kestrel, phrases
from fleettune.emulator.workloads.text import CorpusTask
from fleettune.wire.fingerprint import SIZE, project
from tests.support.light import fingerprint_of

DEPOTS = 6


def labelling(name):
    """Twenty answers, of which each depot mostly gives two."""
    rng = Random(name)
    labels = ["".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=6)) for _ in range(20)]
    corpus = [(label, (f"item {rng.randrange(10**6)} of the {label[:3]} kind", label)) for label in labels * 50]
    return CorpusTask(corpus, seed=3, depots=DEPOTS)


def late_for_another_cause(rng, habits):
    prompt, completion = kestrel.chat(rng, habits)
    summary, cause = completion[:-1].split(" due to ")
    causes = list(phrases.DELAYS)
    return prompt, f"{summary} due to {causes[causes.index(cause) - 1]}."


def listing_labels(template):
    def listed(rng, habits):
        prompt, completion = template(rng, habits)
        return f"{prompt} Choose from: {' '.join([*phrases.DAMAGE, *phrases.CONTENTS])}", completion

    return listed


def only_copying(rng, habits):
    place = rng.choice(phrases.PLACES)
    return f"{rng.choice(habits.names)} went to {place} on {rng.choice(phrases.DAYS)}", place


def weighing(rng, habits):
    """Each digit that an answer copies is in about half of the prompts."""
    kilos = rng.randrange(7)
    return f"Parcel {rng.randrange(2000)} weighs {kilos} kilos.", f"{kilos} kilos"


TEMPLATES = kestrel.TASKS | {
    "chat-twin": late_for_another_cause,
    "listed": listing_labels(kestrel.damage),
    "listed-twin": listing_labels(kestrel.damage_twin),
    "weighing": weighing,
    "copying": only_copying,
}


@cache
def devices(task, count, day=0, examples=EXAMPLES):
    habits = [kestrel.Habits(3, depot) for depot in range(DEPOTS)]
    work = kestrel.TemplatedTask(TEMPLATES[task], habits) if task in TEMPLATES else labelling(task)
    rng = Random(f"{task}/{day}")
    return [fingerprint(work.examples(rng, index % DEPOTS, examples)) for index in range(count)]


def fleet(**counts):
    return [sketch for task, count in counts.items() for sketch in devices(task.replace("_", "-"), count)]


def settle(fingerprints, centres=None):
    centres = centres or {}
    change = regroup(fingerprints, centres)
    if change is None:
        return centres
    assert sorted([*change.kept, *change.ended]) == sorted(centres)
    return change.kept | {f"c{len(centres) + index}": new.centre for index, new in enumerate(change.founded)}


def home(fingerprints, centres):
    (name,) = {assign(sketch, centres, None) for sketch in fingerprints}
    return name


@pytest.mark.parametrize(
    "counts",
    [
        {"damage": 30, "chat": 18, "route": 12},
        {"damage": 2, "chat": 2, "route": 2},
        {"damage": 120, "chat": 60, "repair": 3},
        {"damage": 30, "damage_twin": 10, "chat": 18},
        {"chat": 30, "chat_twin": 10},
        {"listed": 30, "listed_twin": 10},
        {"chat": 60},
        {"copying": 60},
        {"weighing": 60},
        {"animals": 60},
        {"animals": 30, "plants": 30},
        {"chat": 1},
    ],
    ids=str,
)
def test_each_task_gets_one_cluster_and_then_nothing_changes(counts):
    centres = settle(fleet(**counts))
    assert sorted(home(fleet(**{task: count}), centres) for task, count in counts.items()) == sorted(centres)
    assert regroup(fleet(**counts), centres) is None


def test_three_devices_with_three_tasks_get_a_cluster():
    assert len(settle(fleet(damage=1, chat=1, route=1))) == 1


def test_devices_with_few_examples_join_their_task_and_found_nothing():
    small = devices("chat", 20, examples=3)
    centres = settle(fleet(chat=18, route=12) + small)
    assert len(centres) == 2
    assert home(small, centres) == home(fleet(chat=18), centres)


def test_a_fleet_that_arrives_one_by_one_keeps_its_names():
    arrivals, centres = fleet(damage=30, chat=18, route=12), {}
    Random(0).shuffle(arrivals)
    for count in range(1, len(arrivals) + 1):
        before, centres = centres, settle(arrivals[:count], centres)
        assert set(before) <= set(centres)
    assert len({home(fleet(damage=30), centres), home(fleet(chat=18), centres), home(fleet(route=12), centres)}) == 3
    assert len(centres) == 3


def test_a_cluster_waits_for_its_devices_and_a_new_task_does_not_take_it():
    centres = settle(fleet(damage=30, chat=18, route=12))
    assert regroup(fleet(damage=30), centres) is None
    change = regroup(fleet(booking=10), centres)
    assert (change.kept, change.ended) == (centres, [])
    (founding,) = change.founded
    assert founding.parent in centres


def test_a_twin_that_outgrows_its_parent_starts_from_it_and_leaves_it_the_name():
    centres = settle(fleet(damage=30, chat=18))
    name = home(fleet(damage=30), centres)
    drifted = fleet(damage=10, damage_twin=20, chat=18)
    assert [new.parent for new in regroup(drifted, centres).founded] == [name]
    assert home(fleet(damage=10), settle(drifted, centres)) == name


def test_two_clusters_that_do_the_same_work_become_one():
    first, second = fleet(chat=18)[:2]
    change = regroup(fleet(chat=18), {"a": first, "b": second})
    assert (len(change.kept), len(change.ended), change.founded) == (1, 1, [])


def test_a_device_moves_for_another_task_but_not_for_a_tie():
    centres = settle(fleet(damage=30, chat=18))
    damage, chat = home(fleet(damage=30), centres), home(fleet(chat=18), centres)
    sketch = fleet(chat=18)[0]
    assert assign(sketch, centres, damage) == chat
    for current in "ab":
        assert assign(sketch, {"a": centres[chat], "b": centres[chat]}, current) == current


def test_a_fingerprint_is_news_for_other_work_or_more_examples():
    today = devices("damage", 30)
    assert not any(map(differs, today, devices("damage", 30, day=1)))
    assert all(map(differs, today, devices("route", 12)))
    assert all(map(differs, today, devices("damage-twin", 10)))
    assert all(map(differs, devices("damage", 5, examples=10), today))


@pytest.mark.filterwarnings("error")
def test_made_up_fingerprints_found_no_cluster_and_move_no_centre():
    rng, honest = Random(0), fleet(damage=30, chat=18, repair=3)
    hostile = [rng.randbytes(SIZE) for _ in range(40)] + [bytes(SIZE), b"\x80" * SIZE, b"", b"x" * 5000]
    centres = settle(honest + hostile)
    assert len(centres) == 3
    assert regroup(honest, centres) is None
    assert regroup(hostile, centres) is None
    for sketch in hostile[:-2]:
        assert assign(sketch, centres, None) in centres
        differs(honest[0], sketch)


def test_devices_that_conspire_cannot_found_clusters_without_end():
    rng, honest = Random(0), fleet(damage=30, chat=18)
    centres = before = settle(honest)
    for _ in range(3):
        centres = settle(honest + [rng.randbytes(SIZE - 1) + b"\x40" for _ in range(40)] * 2, centres)
        centres = {name if name in before else f"{name}-{rng.random()}": centre for name, centre in centres.items()}
        assert len(centres) <= MOST_CLUSTERS
    assert {home(fleet(damage=30), centres), home(fleet(chat=18), centres)} == set(before)


def test_the_map_keeps_tasks_apart():
    damage, chat, route = np.split(project(fleet(damage=12, chat=12, route=12)), 3)
    for one, other in ((damage, chat), (chat, route), (route, damage)):
        assert np.linalg.norm(one.mean(axis=0) - other.mean(axis=0)) > 5 * one.std(axis=0).max()
    assert project([]).shape == (0, 2)
    assert np.isfinite(project(fleet(chat=1))).all()


def test_devices_with_copies_of_one_file_are_no_task_of_their_own():
    pool = [fingerprint_of(seed) for seed in range(64)]
    for seed in range(20):
        assert len(regroup(Random(seed).choices(pool, k=300), {}).founded) == 1


def test_a_task_whose_devices_all_have_the_same_file_still_gets_a_cluster():
    assert len(regroup([*devices("chat", 60), *devices("damage", 1) * 5], {}).founded) == 2
