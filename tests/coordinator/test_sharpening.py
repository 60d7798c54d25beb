"""A blurred centre gets sharper with later nights' fingerprints, and with nothing else."""

import numpy as np
import pytest

from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.founding import Sighting
from fleettune.coordinator.clusters.proposing import centre_of
from fleettune.coordinator.clusters.sharpening import Sharpener
from fleettune.coordinator.clusters.stored_centres import noisier
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support.fleets import SKETCHER, Fleet, noised
from tests.support.tasks import day_of, tokens

EXAMPLES = tokens(day_of("damage", 60))
TRUE_D = SKETCHER.mean(EXAMPLES)
FOUNDERS, LATER = ([noised(EXAMPLES, seed) for seed in seeds] for seeds in (range(2), range(2, 8)))
CENTRE = centre_of(wire.decode(FOUNDERS))


def sharpened(fingerprints: list[bytes], centre: bytes = CENTRE, evidence: float = 3) -> bytes:
    fleet, sharpener = Fleet(), Sharpener()
    fleet.write(records.Regroup(0, {}, [records.NewCluster(centre, None)], "by hand"))
    sighting = Sighting(0, 60, wire.encode_evidence(np.array([evidence])))
    heard = {f"van{row}": Report(each, 1, sighting) for row, each in enumerate(fingerprints)}
    fleet.begin_night(heard)
    sharpener.note(fleet.state, heard), sharpener.note(fleet.state, heard)
    record = sharpener.sharpen(fleet.state, records.Regroup(1, {}, [], ""), founders=[], quorum=2)
    return record.kept.get("c1", [centre])[0]


def error(centre: bytes) -> float:
    return float(np.square(wire.decode_centres([centre])[0] - TRUE_D)[wire.FORM].sum())


def test_a_sharpened_centre_is_as_near_the_truth_as_it_says():
    before, after = wire.blurs([CENTRE, centre := sharpened(LATER)])
    assert after < before / 3 and error(centre) == pytest.approx(after, rel=0.4)


@pytest.mark.parametrize("centre", [CENTRE, noisier(CENTRE)], ids=["a new leader", "all have restarted"])
def test_the_fingerprints_that_a_centre_is_made_of_do_not_sharpen_it_again(centre):
    assert sharpened(FOUNDERS, centre) == centre


def test_neither_one_device_nor_its_clones_nor_devices_in_doubt_move_a_centre():
    large = noised(8 * EXAMPLES, 9)
    assert {sharpened([large]), sharpened([large] * 4), sharpened(LATER, evidence=-1)} == {CENTRE}


@pytest.mark.parametrize("distance", [0.1, 0.3, 0.5, 0.9])
def test_one_liar_leaves_a_centre_no_further_from_the_truth_than_it_was(distance):
    lie_D = wire.decode_centres([CENTRE])[0] * (np.arange(wire.WIDTH) < wire.LABELS.stop)
    away_F = (lie_D - TRUE_D)[wire.FORM]
    lie_D[wire.FORM] += distance * away_F / np.linalg.norm(away_F)
    assert error(sharpened([*LATER, wire.encode(512 * lie_D, 512)])) <= error(CENTRE)


def test_a_task_that_a_blurred_centre_let_in_mostly_leaves_its_cluster_on_later_nights():
    """Of 20 fleets, 5 are mixed on the first night. With centres that stay, 3, 3 and 4 are on the next."""
    mixed = np.zeros(4, int)
    for seed in range(20):
        fleet = Fleet()
        for number in range(len(mixed)):
            days = {f"damage{seed}.{row}": day_of("damage", 50, 10 * number + row) for row in range(3)}
            mixed[number] += bool(fleet.night(days | {f"route{seed}": day_of("route", 24, seed + number)}).misplaced)
    assert mixed[1:].max() < mixed[0] / 2
