"""What release 0.1.0 had recorded of releases and of devices' adapters, in this release's state."""

import asyncio
from copy import deepcopy
from types import SimpleNamespace

import pytest

from fleettune.ledger import releases
from fleettune.ledger.records import Rollback
from fleettune.ledger.recovery import needed_blobs
from fleettune.ops.operator.versions import find
from fleettune.upgrade import from_rules_4
from fleettune.upgrade.frozen import RELEASES
from tests.upgrade.fixture import unpack


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    folder = unpack("0.1.0", tmp_path_factory.mktemp("stored"))
    return asyncio.run(RELEASES["0.1.0"].final_state(folder / "backup", folder / "state"))


@pytest.fixture
def old(stored):
    return deepcopy(stored)


def test_only_an_adapter_that_a_device_was_known_to_keep_is_carried_over_and_all_vote_on_the_next(old):
    cluster = old.clusters["c1"]
    keeper, user, *_ = cluster.served
    cluster.withheld[keeper] = SimpleNamespace(number=3, generation=1, weights=(kept := f"version-c1.1.{'a' * 64}"))
    state = from_rules_4.convert(old)
    assert state.devices[keeper].adapters["c1"].sha256 == "a" * 64 and kept in needed_blobs(state)
    assert not state.devices[user].adapters and {keeper, user} <= state.clusters["c1"].voters.keys()


def test_a_stand_in_is_no_release_and_can_still_be_measured_against(old):
    old.clusters["c1"].stands_in, weights = True, old.clusters["c1"].released.weights
    cluster = from_rules_4.convert(old).clusters["c1"]
    assert not cluster.released.number and weights in {each.weights for each in cluster.sound_releases}


def test_the_version_with_a_tail_that_was_cut_off_is_kept_and_can_be_exported_and_released(old):
    number, weights = old.clusters["c1"].released.number - 1, f"version-c1.99.{'b' * 64}"
    old.clusters["c1"].spare = SimpleNamespace(number=number, generation=99, weights=weights)
    state = from_rules_4.convert(old)
    assert weights in needed_blobs(state) and find(state, "c1", number).version.weights == weights
    assert releases.apply(state, Rollback("c1", number)) is None
    assert state.clusters["c1"].released.weights == state.clusters["c1"].head.weights == weights


def test_a_change_of_the_answers_stays_one_and_old_losses_keep_their_unit(old):
    old.clusters["c1"].reviews[-1].outcome = "changed"
    [review] = from_rules_4.convert(old).clusters["c1"].trusted_reviews
    assert (review.outcome, review.unit) == ("released", "nats per answer")


def test_an_unfinished_measurement_begins_again(old):
    trainers = [*old.clusters["c1"].served]
    old.clusters["c1"].measuring, old.clusters["c1"].unreviewed = SimpleNamespace(), dict.fromkeys(trainers, 8)
    measuring = from_rules_4.convert(old).clusters["c1"].measuring
    assert measuring.trainers == trainers and measuring.awaited and not measuring.reports
