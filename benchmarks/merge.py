"""How close to the best, how fast and in how much memory updates merge: `python benchmarks/merge.py`."""

import time
import tracemalloc
from collections.abc import Iterator

import numpy as np

from fleettune.aggregator.lowrank import StackedSum, product, truncate
from fleettune.model.adapter import Factors

SIDE = 2048
UPDATE_RANK = 8
VERSION_RANK = 32


def updates(count: int, decay: float) -> Iterator[Factors]:
    """Each device sees one shared power-law matrix through its own rows, with as much noise as signal."""
    rng = np.random.default_rng(0)
    left_KO, right_KI = np.linalg.qr(rng.standard_normal((2, SIDE, 256), np.float32))[0].transpose(0, 2, 1)
    strengths_K = np.arange(1, 257, dtype=np.float32) ** -decay
    for _ in range(count):
        mix_RK = rng.standard_normal((UPDATE_RANK, 256), np.float32)
        signals = (mix_RK @ right_KI, (mix_RK * strengths_K) @ left_KO)
        yield Factors(*(signal + signal.std() * rng.standard_normal(signal.shape, np.float32) for signal in signals))


def measure(count: int, decay: float) -> str:
    stacked = StackedSum(SIDE, SIDE)
    seconds = 0.0
    tracemalloc.start()
    for factors in updates(count, decay):
        started = time.perf_counter()
        stacked.add(factors, 1 / count)
        seconds += time.perf_counter() - started
    started = time.perf_counter()
    cold_guess_RI = np.random.default_rng(1).standard_normal((VERSION_RANK, SIDE), np.float32)
    merged = truncate(stacked.take(), cold_guess_RI)
    seconds += time.perf_counter() - started
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()

    a_NI, b_NO = (np.concatenate(rows) for rows in zip(*((f.a_RI, f.b_RO) for f in updates(count, decay)), strict=True))
    exact_OI = b_NO.T @ a_NI / count
    best_error = np.linalg.norm(np.linalg.svd(exact_OI, compute_uv=False)[VERSION_RANK:])
    ratio = np.linalg.norm(exact_OI - product(merged)) / best_error
    return f"| {count:,} | k^-{decay} | {ratio:.4f} | {seconds:.2f} | {peak_bytes / 2**20:.1f} |"


if __name__ == "__main__":
    print("| updates | spectrum | error / best possible | seconds | peak MiB |\n| --- | --- | --- | --- | --- |")
    for decay in (1.0, 0.5):
        for count in (3_000, 12_000):
            print(measure(count, decay), flush=True)
