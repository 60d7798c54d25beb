"""A version, and random updates to merge into it."""

import numpy as np

from fleettune.model.adapter import Factors, of_layers
from fleettune.model.config import PROJECTIONS, ModelConfig
from tests.support.models import random_adapter

CONFIG = ModelConfig(layers=3, width=64, mlp_width=96, heads=4, kv_heads=1, head_dim=16, vocab=50, eos_id=0)
CUT, RANK, RATE = 2, 8, 1e-5
START = of_layers(random_adapter(CONFIG, RANK), range(CUT))


def random_change(rng, rank, config=CONFIG, cut=CUT):
    shapes = {(layer, name): config.shape(name) for layer in range(cut) for name in PROJECTIONS}
    return {
        key: Factors(rng.standard_normal((rank, inputs), np.float32), rng.standard_normal((rank, outputs), np.float32))
        for key, (outputs, inputs) in shapes.items()
    }
