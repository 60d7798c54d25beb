"""Wraps an engine's jobs, so that a fault can be timed to one, and so that what each computed with is written down."""

import hashlib
import inspect
import json
import os
import secrets
import time
from contextlib import suppress
from functools import partial, wraps
from pathlib import Path

import numpy as np

from fleettune.split.worker.engine import Engine

HELD_S = 0.5
"""How long an engine stands at a tripwire, for the rig to strike."""
SAMPLE = 2048


def install() -> None:
    if folder := os.getenv("WITNESS"):
        witness = Witness(Path(folder))
        for name in (each for each in vars(Witness) if not each.startswith("_")):
            _wrap(name, partial(_witnessed, getattr(witness, name)))
    if "TRIPWIRES" in os.environ:
        for name, _ in inspect.getmembers(Engine, inspect.isfunction):
            if not name.startswith("_"):
                _wrap(name, _between_tripwires)


def digest(data: bytes) -> str:
    """As the tap's."""
    return hashlib.sha256(data).hexdigest()[:12]


def sampled(values_N) -> str:
    return digest(values_N[:: len(values_N) // SAMPLE | 1].tobytes())


class Witness:
    """Each public method runs the job of its name, and adds a line to the worker's file before the job is answered.

    It is given those of the job's arguments that it names.
    """

    def __init__(self, folder: Path) -> None:
        self._file = os.open(folder / f"{secrets.token_hex(4)}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self._graphs, self._sums = {}, {}

    def forward(self, job, engine, number, weights, passes):
        self._graphs[number] = weights, _layers(engine, weights), [digest(each.hidden) for each in passes]
        return job()

    def backward(self, job, engine, number, weights, new_sum):
        prepared, predicted_at, passes = self._graphs.pop(number)
        into = self._sums[prepared.block] = new_sum or self._sums[prepared.block]
        self._write(adding=into.offset, is_new=bool(new_sum))
        results = [*job()]
        replies = [got and not isinstance(got, Exception) for got, _ in results]
        added = [each for each, w, got in zip(passes, weights, replies, strict=True) if w and got]
        length = float(np.linalg.norm(engine.memory[into]))
        self._write(added=into.offset, passes=added, at=[predicted_at, _layers(engine, prepared)], length=length)
        return results

    def encode_gradient(self, job, engine, gradient):
        self._write(sum=digest(encoded := job()), **_parts(gradient))
        return encoded

    def step(self, job, engine, weights, shard, gradient):
        probe, row = job(), gradient.layer - shard.first
        self._write(stepped=sampled(engine.memory[shard.values][row, 0]), **_parts(gradient))
        self._prepared(engine, weights, gradient.layer, sampled(engine.memory[shard.spare][row, 0]))
        return probe

    def take_held(self, job, engine, weights, layer, shard):
        job()
        self._prepared(engine, weights, layer, sampled(engine.memory[shard.values][layer - shard.first, 0]))

    def encode_held(self, job, engine, values, row):
        encoded = job()
        self._write(made=digest(encoded), of=sampled(engine.memory[values][row, 0]))
        return encoded

    def take_encoded(self, job, engine, weights, layer, encoded):
        job()
        self._prepared(engine, weights, layer, digest(encoded))

    def _prepared(self, engine, weights, layer: int, source: str) -> None:
        self._write(made=sampled(engine.memory[weights.block][layer]), of=source)

    def _write(self, **line) -> None:
        os.write(self._file, json.dumps(line).encode() + b"\n")


def _layers(engine, weights) -> list[str]:
    return list(map(sampled, engine.memory[weights.block]))


def _parts(gradient) -> dict:
    own = [block.offset for block in gradient.sums]
    return {"layer": gradient.layer, "own": own, "others": list(map(digest, gradient.encoded))}


def _wrap(name: str, around) -> None:
    """Jobs are pickled by their names, which therefore stay."""
    job = getattr(Engine, name)
    setattr(Engine, name, wraps(job)(lambda *given: around(job, *given)))


def _witnessed(method, job, engine, *given):
    named = inspect.signature(job).bind(engine, *given).arguments
    wanted = named.keys() & inspect.signature(method).parameters
    return method(partial(job, engine, *given), engine, **{name: named[name] for name in wanted})


def _between_tripwires(job, *given):
    _trip(f"before {job.__name__}")
    result = job(*given)
    _trip(f"after {job.__name__}")
    return result


def _trip(phase: str) -> None:
    with suppress(FileNotFoundError):
        (wire := Path(os.environ["TRIPWIRES"], phase)).rename(wire.with_name(f"{os.getpid()}.caught"))
        time.sleep(HELD_S)
