"""Made-up examples, and the sketcher of their fingerprints."""

from random import Random

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoded

SKETCHER = Sketcher(BaseModel(SMALL_MODEL))


def made_up(rng: Random, count: int) -> list[tuple[np.ndarray, int]]:
    lengths = [(rng.choice((1, 2, 30, 150)), rng.choice((1, 2, 3, 40))) for _ in range(count)]
    return [(np.array(rng.choices(range(4096), k=sum(pair)), np.int32), pair[1]) for pair in lengths]


def held(examples: list[tuple[np.ndarray, int]]) -> Examples:
    store = Examples()
    for ids, answer in examples:
        store.add(Encoded(ids.tolist(), answer, trimmed=False))
    return store
