"""A device with labels of its own that trains alone, after the fleet has finished, on the small model."""

import random

import numpy as np
import pytest

from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.inference import Inference
from fleettune.model.replica import Replica
from fleettune.model.tokens import Encoded, Encoder

COMMON = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}
OWN = {"leaking": "hazard cage", "open": "security office"}
DEVICES, EXAMPLES = 40, 120


def notes(desks: dict[str, str], count: int, seed: int) -> list[Encoded]:
    draw, encoder = random.Random(seed), Encoder(SMALL_MODEL)
    states = draw.choices(list(desks), k=count)
    return [encoder.encode(f"Parcel {draw.randrange(9999)} arrived {s}. Send it to?", f" {desks[s]}") for s in states]


@pytest.fixture(scope="module")
def marks() -> dict[str, np.ndarray]:
    """The published adapter's mean loss, and its share of right answers, on each kind of label."""
    base = BaseModel(SMALL_MODEL)
    version = initial_adapter(base.config, 32)
    model, replica = WholeModel(base, version), Replica(base.config, version, 0, 0)

    def train(examples: list[Encoded], at_once: int, passes: int) -> None:
        corpus = Corpus.of(examples)
        for rows in np.arange(len(corpus)).reshape(-1, at_once):
            model.stack.parameters[:] = replica.parameters
            gradient = model.gradient(corpus, rows)
            replica.step(gradient / np.linalg.norm(gradient), int(corpus.scored[rows].sum()), passes)

    train(notes(COMMON, DEVICES * EXAMPLES, 0), DEVICES, DEVICES)
    train(notes(COMMON | OWN, EXAMPLES, 1), 8, 1)
    released = Inference(base, replica.published())
    asked = {"common": notes(COMMON, 16, 9), "own": notes(OWN, 16, 9)}
    return {kind: np.mean([released.mark(each[:2]) for each in examples], axis=0) for kind, examples in asked.items()}


def test_a_latecomer_teaches_most_of_its_labels_loss_away_and_the_fleets_are_kept(marks):
    """Untaught, that loss is over 10."""
    assert marks["own"][0] < 4 and marks["common"][1] == 1


@pytest.mark.xfail(strict=True, reason="A lone device's steps are kept short, since it may be a thief.")
def test_a_latecomers_labels_are_answered_as_if_it_had_come_on_time(marks):
    assert marks["own"][1] == 1
