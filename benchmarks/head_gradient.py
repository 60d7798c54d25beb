"""The probe's fingerprint against the other candidate: a sketch of the gradient of the model's head.

    python benchmarks/head_gradient.py

Each is clustered by k-means, told the true number of tasks, so that only the fingerprints are compared. The head is
fed by the first layer, which is all that a scanner holds, or by the last, which takes a split server's help.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from clustering import CALM, REAL, SCENARIOS, accuracy, load

from fleettune.device.fingerprint import EXAMPLES, fingerprint
from fleettune.emulator.workloads.fleet import Member
from fleettune.emulator.workloads.task import Example
from fleettune.emulator.workloads.writer import gathered
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.kernels.interface import Norm
from fleettune.model.kernels.portable import rms_norm
from fleettune.model.projection import Start
from fleettune.model.stack import Stack
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire

WIDTH = 1024
SEEDS = (101, 102)
CHOSEN = {
    "Kestrel": CALM,
    "twin tasks": SCENARIOS["twin tasks"],
    "real text": REAL,
    "real text, five tasks": replace(
        REAL, tasks=dict.fromkeys(("genus", "category", "define", "subject", "ending"), 1)
    ),
    "real text, 30 examples each": replace(REAL, examples=30),
}

BASE, ENCODER = BaseModel(SMALL_MODEL), Encoder(SMALL_MODEL)


def count_sketch(size: int, seed: int) -> np.ndarray:
    rng, matrix = np.random.default_rng(seed), np.zeros((size, WIDTH), np.float32)
    matrix[np.arange(size), rng.integers(WIDTH, size=size)] = rng.choice((-1, 1), size)
    return matrix


OF_TOKENS, OF_HIDDEN = count_sketch(BASE.config.vocab, 1), count_sketch(BASE.config.width, 2)
TOKEN_SLOTS, TOKEN_SIGNS = np.abs(OF_TOKENS).argmax(axis=1), OF_TOKENS.sum(axis=1)


def head_gradient(stack: Stack, examples: Sequence[Example]) -> np.ndarray:
    encoded = filter(None, (ENCODER.encode(*example) for example in examples))
    batch = Batch.of([(np.array(example.ids), example.answer) for example in encoded])
    hidden_TD, _ = stack.forward(BASE.embedding.rows(batch.inputs_T), batch.layout, False)
    hidden_AD = hidden_TD if len(hidden_TD) == len(batch.labels_A) else hidden_TD[batch.layout.answer_rows_A]
    hidden_AD = rms_norm(hidden_AD, Norm(BASE.final_norm, BASE.config.norm_epsilon))
    logits_AV = hidden_AD @ BASE.head.values.T
    errors_AV = np.exp(logits_AV - logits_AV.max(axis=1, keepdims=True))
    errors_AV /= errors_AV.sum(axis=1, keepdims=True)
    errors_AV[np.arange(len(errors_AV)), batch.labels_A] -= 1
    slots_VD = (TOKEN_SLOTS[:, None] + np.abs(OF_HIDDEN).argmax(axis=1)) % WIDTH
    signed_VD = errors_AV.T @ hidden_AD * TOKEN_SIGNS[:, None] * OF_HIDDEN.sum(axis=1)
    return wire.unit(np.bincount(slots_VD.ravel(), signed_VD.ravel(), WIDTH))


def probe(examples: Sequence[Example]) -> np.ndarray:
    return wire.points(wire.decode([fingerprint(examples)]))[0]


def k_means(points_ND: np.ndarray, k: int) -> np.ndarray:
    rng, tries = np.random.default_rng(0), []
    for _ in range(50):
        centres_KD = rng.choice(points_ND, k, replace=False)
        for _ in range(15):
            fits_NK = points_ND @ centres_KD.T
            centres_KD = wire.unit(np.eye(k)[fits_NK.argmax(axis=1)].T @ points_ND)
        tries.append(fits_NK)
    return max(tries, key=lambda fits_NK: fits_NK.max(axis=1).sum()).argmax(axis=1)


def main() -> None:
    start = Start(BASE, initial_adapter(BASE.config, 1), 1)
    methods = {
        "probe": probe,
        "head, from layer 1": partial(head_gradient, Stack(start, range(1), 0.0)),
        "head, from the last": partial(head_gradient, Stack(start, range(BASE.config.layers), 0.0)),
    }
    seconds, calls = defaultdict(float), Counter()
    for name, chosen in CHOSEN.items():
        rights = defaultdict(list)
        for scenario in (replace(chosen, devices=100, broken=0, seed=seed) for seed in SEEDS):
            tasks, members = load(scenario), [Member(scenario, row) for row in range(scenario.devices)]
            data = [gathered(member, 1, tasks)[:EXAMPLES] for member in members]
            for method, sketch in methods.items():
                started = time.process_time()
                points_ND = np.array([sketch(examples) for examples in data])
                seconds[method] += time.process_time() - started
                calls[method] += len(data)
                homes = dict(zip((m.id for m in members), map(str, k_means(points_ND, len(tasks))), strict=True))
                rights[method].append(f"{accuracy({m.id: m.task for m in members}, homes):.0%}")
        print(name, dict(rights), flush=True)
    print({method: f"{1000 * seconds[method] / calls[method]:.1f} ms" for method in methods})


if __name__ == "__main__":
    main()
