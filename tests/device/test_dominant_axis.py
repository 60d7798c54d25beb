"""Sketches under a model whose common words all lie far along one axis, as SmolLM2's do."""

import shutil

import numpy as np
import pytest

from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads import long_tail
from fleettune.lab.workloads.fleet import Scenario
from fleettune.lab.workloads.task import Instructed
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.wire import fingerprint as wire
from tests.support.fleets import ENCODER, Fleet, Model, days_of


@pytest.fixture(scope="module")
def base(tmp_path_factory):
    embedding = BaseModel(folder := shutil.copytree(SMALL_MODEL, tmp_path_factory.mktemp("axis") / "model")).embedding
    rows_VD = embedding.values.copy()
    rows_VD[:, 0] += np.linalg.norm(rows_VD, axis=1).mean() * np.linspace(4, -4, len(rows_VD))
    with embedding.path.open("r+b") as file:
        file.seek(embedding.offset)
        file.write(rows_VD.astype("<f2").tobytes())
    return BaseModel(folder)


@pytest.mark.parametrize(("old_sketches", "are_parted"), [(False, True), (True, False)])
def test_the_default_workloads_damage_and_route_are_parted_once_the_axis_is_taken_out(base, old_sketches, are_parted):
    scenario = Scenario(devices=40, examples=100, drift=0, broken=0)
    tasks = {name: Instructed(long_tail.load(name, 0, 12), words) for name, words in long_tail.INSTRUCTIONS.items()}
    night = Fleet(model=Model(Sketcher(base, old_sketches), ENCODER)).night(days_of(scenario, tasks))
    assert (night.largest("damage") != night.largest("route")) == (not night.misplaced) == are_parted


def test_old_sketches_are_those_that_release_0_1_0_made(base):
    mean_D = Sketcher(base, old_sketches=True).mean([(np.arange(100, 4000, 300), 6)])
    assert mean_D[[0, 1, wire.PROMPTS.start]] == pytest.approx([-0.098, -0.0969, 0.1133], abs=1e-4)
