from collections import Counter
from dataclasses import replace
from functools import cache
from random import Random

import numpy as np
import pytest

from fleettune.coordinator.clusters.clustering import MOST_CENTRES, centres_for, cluster_for, regroup
from fleettune.coordinator.clusters.fingerprints import FingerprintCache
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.fingerprint import WINDOW, choose
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.writer import gathered
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.support.states import Script

SKETCHER, ENCODER = Sketcher(BaseModel(SMALL_MODEL)), Encoder(SMALL_MODEL)
CALM = Scenario(devices=60, examples=120, drift=0, broken=0, tasks=kestrel.SHARES)


def tokens(pairs) -> list:
    examples = Examples.of(pairs, ENCODER)
    return [examples[index] for index in range(len(examples))]


def noised(examples: list, seed: int) -> bytes:
    noise_D = np.random.default_rng(seed).normal(0, wire.noise(len(examples)))
    return wire.encode(SKETCHER.total(examples, noise_D), len(examples))


def fleet_of(scenario: Scenario) -> list[tuple[str, bytes, list]]:
    """Each device's last task, its fingerprint and its last examples."""
    tasks = {name: kestrel.load(name, scenario.seed, scenario.depots) for name in scenario.task_names}
    members = [Member(scenario, row) for row in range(scenario.devices)]
    days = [tokens(gathered(member, 1, tasks))[: wire.MOST_EXAMPLES] for member in members]
    return [(m.day(1).last_task, noised(day, m.row), day[-WINDOW:]) for m, day in zip(members, days, strict=True)]


@cache
def calm() -> list[tuple[str, bytes, list]]:
    return fleet_of(CALM)


def regrouped(fleet: list, centres: dict | None = None) -> dict[str, list[bytes]]:
    centres = centres or {}
    if (change := regroup([fingerprint for _, fingerprint, _ in fleet], centres)) is None:
        return centres
    return change.kept | {f"c{len(centres) + index}": [new.centre] for index, new in enumerate(change.founded, 1)}


def homes(fleet: list, centres: dict) -> dict[str, Counter]:
    """The tasks of the devices that choose each cluster."""
    message = pb.Centres(centres=[own for (own,) in centres.values()], clusters=centres)
    found: dict[str, Counter] = {}
    for task, _, examples in fleet:
        found.setdefault(choose(SKETCHER, examples, message), Counter())[task] += 1
    return found


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"tasks": {"chat": 1}},
        {"devices": 12},
        {"devices": 200, "examples": 25},
        {"devices": 100, "tasks": {**kestrel.SHARES, "repair": 0.03}},
        {"examples": 300, "tasks": {"damage": 1, "damage-twin": 1}},
        {"examples": 200, "drift": 0.3},
    ],
    ids=str,
)
def test_devices_choose_their_tasks_cluster(changes):
    scenario = replace(CALM, **changes)
    fleet = fleet_of(scenario)
    found = homes(fleet, regrouped(fleet))
    assert {tasks.most_common(1)[0][0] for tasks in found.values()} == set(scenario.tasks)
    assert len(found) <= len(scenario.tasks) + 1
    assert sum(max(tasks.values()) for tasks in found.values()) >= 0.95 * len(fleet)


def test_a_new_task_parts_from_the_cluster_that_had_its_devices_and_the_rest_hold_still():
    centres = regrouped(calm())
    assert len(centres) == 3 and regroup([fingerprint for _, fingerprint, _ in calm()], centres) is None
    newcomers = fleet_of(replace(CALM, devices=6, tasks={"booking": 1}))
    change = regroup([fingerprint for _, fingerprint, _ in calm() + newcomers], centres)
    assert change.kept.keys() == centres.keys()
    assert [new.parent in homes(newcomers, centres) for new in change.founded] == [True]


def test_a_cluster_whose_devices_are_away_keeps_its_centre():
    centres = regrouped(calm())
    after = regrouped([device for device in calm() if device[0] == "chat"], centres)
    assert after.keys() == centres.keys() and homes(calm(), after) == homes(calm(), centres)


def test_devices_with_too_little_to_tell_found_nothing_and_go_to_the_likeliest_cluster():
    centres, booking = regrouped(calm()), kestrel.load("booking", 0, 1)
    few = [("", noised(tokens(booking.examples(Random(seed), 0, wire.TELLING - 1)), seed), []) for seed in range(200)]
    assert regrouped(calm() + few, centres).keys() == centres.keys()

    def places(examples: int, sizes: dict, last: str | None = None) -> Counter:
        requests = (pb.CheckInRequest(fingerprint=noised(day[:examples], 7)) for t, _, day in calm() if t == "chat")
        return Counter(cluster_for(request, centres, sizes, last) for request in requests)

    (chat,) = homes([device for device in calm() if device[0] == "chat"], centres)
    other = min(centres.keys() - {chat})
    assert places(1, {other: 9}).keys() == places(1, {}, last=other).keys() == {other}
    assert places(40, {other: 9}, last=other).keys() == {chat}


def test_copies_of_a_fingerprint_are_no_task_of_their_own():
    centres = regrouped(calm())
    assert len(regrouped(Random(0).choices(calm(), k=1000), centres)) == len(centres)


def test_no_fleet_gets_more_centres_than_the_most():
    rng = np.random.default_rng(0)
    means = wire.NORMS_D * rng.normal(0, 0.07, (3 * MOST_CENTRES, wire.WIDTH))
    sums = [500 * mean_D + rng.normal(0, wire.noise(500)) for mean_D in means for _ in range(4)]
    centres = regrouped([("", wire.encode(sum_D, 500), []) for sum_D in sums])
    assert MOST_CENTRES / 2 < len(centres) <= MOST_CENTRES


def test_a_device_that_chooses_is_given_the_centres_until_it_has_the_latest():
    state = Script("a").state
    assert centres_for(pb.CheckInRequest(), state) is None
    centres = centres_for(pb.CheckInRequest(grouping=0), state).centres
    assert centres.clusters == ["c1", "c2"]
    assert centres_for(pb.CheckInRequest(grouping=centres.grouping), state) is None


def test_only_the_latest_fingerprint_of_an_enrolled_device_is_held_and_no_record_has_room_for_one():
    script, held = Script("a", "b"), FingerprintCache()
    held.note("a", b"old"), held.note("a", b"new"), held.note("b", b"any")
    script.write(records.Revoke("b"))
    assert held.of_enrolled(script.state) == {"a": b"new"}
    assert "fingerprint" not in records.BacklogReport.__struct_fields__ + script.state.devices["a"].__struct_fields__
