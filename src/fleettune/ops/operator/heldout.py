"""The operator's own examples, as a check on each version that the fleet makes."""

import asyncio
import sys
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.device.examples.encoding import Examples, encoder
from fleettune.device.examples.sources import jsonl_source
from fleettune.device.training.choosing import choose
from fleettune.device.training.gradient import Sketcher
from fleettune.errors import UserError
from fleettune.ledger.state import State, Version
from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.inference import Inference
from fleettune.model.shapes import SHAPES
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import versions
from fleettune.store.client import Store
from fleettune.wire.fingerprint import MOST_EXAMPLES

LEAST_RISE, MOST_NOISE = 0.01, 0.25


@dataclass(frozen=True)
class Evaluation:
    file: str
    cluster: str
    examples: int
    base_loss: float
    losses: dict[int, float]
    """Each version's loss for a token of an answer, as a mean over the examples. Oldest first."""
    warning: str | None


async def evaluate(deployment: Deployment, store: Store, state: State, path: Path, name: str | None) -> Evaluation:
    """Measures a cluster's kept versions. Without a name, that which a device with these examples would join."""
    base = versions.base_of(deployment, state)
    try:
        examples = Examples.of(jsonl_source(path).read(), encoder(base.folder, deployment.token_limit))
    except OSError as error:
        raise UserError(f"Cannot read {path} ({error.strerror}): check the path.") from None
    if not len(examples):
        raise UserError(f"{path} has no usable example: give each line {SHAPES}.")
    if not state.centres:
        raise UserError("Nothing has been trained yet: run a round first.")
    if not name and not any(state.centres.values()):
        raise UserError("The clusters have had no round yet: name the one to evaluate.")
    some = [examples[index] for index in range(min(len(examples), MOST_EXAMPLES))]
    name = versions.resolve(state, name) if name else choose(Sketcher(base), some, centres_message(state))
    listed = versions.kept_versions(state, name)
    kept = [each.version for each in listed]
    held = {each.version.number for each in listed if each.review and each.review.outcome == "held"}
    newest = next(each.version.number for each in listed if each.is_newest)  # the release may have a higher number
    losses = {}
    for version in (*reversed(kept), Version(0, 0)):  # the newest first, before a running round replaces it
        if version.weights not in losses:
            adapter = await versions.read(deployment, store, base, version)
            label = f"Measuring version {version.number}" if version.weights else "Measuring the base model"
            losses[version.weights] = await asyncio.to_thread(_losses, base, adapter, examples, label)
    by_version = {version.number: losses[version.weights] for version in kept}
    means = {number: float(losses_E.mean()) for number, losses_E in by_version.items()}
    return Evaluation(
        str(path),
        state.title(name),
        len(examples),
        float(losses[""].mean()),
        means,
        _warn(state.title(name), newest, by_version, losses[""], held),
    )


def _warn(name: str, newest: int, by_version: dict[int, np.ndarray], base_E: np.ndarray, held: set[int]) -> str | None:
    """A rollback to a version that was held is refused, so it is never advised."""
    better = [number for number in by_version if is_worse(by_version[newest], by_version[number])]
    if better:
        best = min(better, key=lambda number: (number in held, by_version[number].mean()))
        advice = f": to go back, `fleettune rollback {name} {best}`"
        if best in held:
            advice = ", which was held: `fleettune release` takes it until a later night has trained"
        return f"Version {newest} of {name} is worse than version {best}{advice}."
    if is_worse(by_version[newest], base_E):
        return f"Version {newest} of {name} is worse than the base model: check that the fleet has examples like these."
    return None


def is_worse(new_E: np.ndarray, old_E: np.ndarray) -> bool:
    """By enough to matter, and by more than chance."""
    error = np.std(new_E - old_E) / np.sqrt(max(1, len(new_E) - 1))
    return bool(np.mean(new_E - old_E) > np.clip(2 * error, LEAST_RISE, MOST_NOISE))


def _losses(base: BaseModel, adapter: Adapter, examples: Examples, label: str) -> np.ndarray:
    losses = Inference(base, adapter).each_loss([examples[index] for index in range(len(examples))])
    with click.progressbar(losses, len(examples), label, show_pos=True, file=sys.stderr) as counted:
        return np.fromiter(counted, float)
