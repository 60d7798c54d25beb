"""Redoes every merge on the probes, which are linear: what holds for the matrices must hold for them.

An update's probe is taken as it arrives, a version's from the matrices that were published, and an exported
adapter's here from its file. So the chain runs from each acknowledgement to the files that the user takes away.
"""

from collections import defaultdict
from pathlib import Path

import numpy as np
from numpy.linalg import norm

from fleettune.errors import UserError
from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from fleettune.model.probe import SIZE, probe
from fleettune.ops.transcript import lines

EMPTY = 1e-25
"""An update whose probe is smaller than this changes nothing, whatever its weight."""
ROUNDING = 1e-4
"""The share of a version's probe by which float32 may miss it."""

_NOTHING = np.zeros(SIZE)


def check_run(evidence: Evidence) -> Findings:
    probes: dict[tuple[str, int] | None, np.ndarray] = {None: _NOTHING}
    for line in evidence.ledger.of(lines.Version):
        source = evidence.renumbered.get(line.origin, line.origin)
        if (before := probes.get(source)) is None:
            yield Breach(f"{_name(line)} starts from a version that does not exist", [line])
            before = _NOTHING
        if sums := line.arithmetic:
            after = np.array(sums.version, float)
            yield from _check_merge(evidence, line, sums, before, after)
        elif line.imported and line.cause == "start":
            after = np.array(line.imported, float)
        else:
            after = before
            if line.updates and not (line.why and line.weights == [0] * len(line.updates)):
                yield Breach(f"{_name(line)} names updates that it neither merges nor mutes with a reason", [line])
            if line.blob != (origin.blob if source and (origin := evidence.versions.get(source)) else ""):
                yield Breach(f"{_name(line)} has new weights but no updates", [line])
        probes[line.cluster, line.version] = after
    yield from _check_moved(evidence)
    yield from _check_sums_arrive(evidence)
    yield from _check_exports(evidence, probes)


def _check_merge(
    evidence: Evidence, line: lines.Version, sums: lines.Arithmetic, before: np.ndarray, after: np.ndarray
) -> Findings:
    """Devices' updates are summed, and that sum gives the step of the lower layers. The replica's moves the rest."""
    if any(name not in evidence.all_updates for name in line.updates):
        return  # already a breach by its ids
    if not line.updates:
        yield Breach(f"{_name(line)} is a merge that names no update", [line])
        return
    weights_U = np.array(line.weights, float)
    probes_US = np.array([np.frombuffer(evidence.all_updates[name].probe, "<f4") for name in line.updates])
    is_replicas_U = np.array([name in evidence.replica_updates for name in line.updates])
    if not ((weights_U > 0) | (norm(probes_US, axis=1) < EMPTY)).all():
        yield Breach(f"{_name(line)} names an update but gives it no weight", [line])
        return
    if (weights_U[is_replicas_U] != 1).any():
        yield Breach(f"{_name(line)} does not count its replica's update exactly once", [line])
    terms_US = (weights_U[:, None] * probes_US)[~is_replicas_U]
    total, step = np.array(sums.sum, float), np.array(sums.step, float)
    sum_tolerance, tolerance = sums.sum_tolerance or 0.0, (sums.state_tolerance or 0.0) + ROUNDING * norm(after)
    identities = [
        ("its sum is not that of the updates that it names", total - terms_US.sum(axis=0), sum_tolerance),
        ("its lower layers moved with no device's update", step * is_replicas_U.all(), tolerance),
        (
            "it is not its parent plus its steps",
            after - before - step - probes_US[is_replicas_U].sum(axis=0),
            tolerance,
        ),
    ]
    for what, error, allowed in identities:
        if not norm(error) <= allowed:
            yield Breach(f"{_name(line)}: {what} (off by {norm(error):.3g}, where {allowed:.3g} is allowed)", [line])
    if norm(total) > 2 * sum_tolerance and not step.any():
        yield Unchecked("sums whose step was lost in a version's rounding")
    # The aggregator states its own tolerance, so say where that is too wide to prove anything.
    for _ in range(np.count_nonzero(norm(terms_US, axis=1) <= 2 * sum_tolerance)):
        yield Unchecked("updates too small, beside the rest of their version, for a probe to show their absence")
    yield Checked("merges redone on probes", 1)


def _check_moved(evidence: Evidence) -> Findings:
    """An optimizer's step cannot be redone on probes, and one may be lost in rounding. But not all of them can be."""
    changes: dict[str, list[bool]] = defaultdict(list)
    for update in evidence.replica_updates.values():
        if _had_gradient(update):
            changes[f"the server half of {update.cluster}"].append(bool(np.frombuffer(update.probe, "<f4").any()))
    for line in evidence.ledger.of(lines.Version):
        if line.arithmetic and any(line.arithmetic.sum):
            changes[f"the device half of {line.cluster}"].append(any(line.arithmetic.step))
    for half, moved in changes.items():
        if not any(moved):
            yield Breach(f"{half} is the same after all its {len(moved)} merges", [])


def _check_sums_arrive(evidence: Evidence) -> Findings:
    """A device's update comes of the same gradients as its passes. One device may lie, but not all of a night's."""
    taught = {(each.cluster, each.night) for each in evidence.replica_updates.values() if _had_gradient(each)}
    unheard: dict[tuple[str, int], dict[str, lines.Update]] = defaultdict(dict)
    for saved in evidence.updates.values():
        for update, _ in evidence.stored_steps.get(saved.leg, [])[:1]:
            if (update.cluster, update.night) not in taught and np.frombuffer(saved.probe, "<f4").any():
                unheard[update.cluster, update.night][saved.device] = saved
    for (cluster, night), updates in unheard.items():
        if len(updates) > 1 and evidence.has_whole_night(night):
            yield Breach(
                f"no gradient reached {cluster} in round {night}, though its devices had some", [*updates.values()]
            )


def _had_gradient(update: lines.ReplicaUpdate) -> bool:
    return not update.lead or update.lead.had_gradient


def _check_exports(evidence: Evidence, probes: dict[tuple[str, int] | None, np.ndarray]) -> Findings:
    exports = list(evidence.run.glob("adapters/night-*/*/adapter_model.safetensors"))
    if not exports:
        yield Unchecked("the exported adapters: the run has none")
        return
    if not (evidence.run / "base/config.json").is_file():
        yield Unchecked("the exported adapters: the run's base model is gone")
        return
    config = ModelConfig.load(evidence.run / "base")
    by_blob = {line.blob: probes[key] for key, line in evidence.versions.items()}
    releases = evidence.ledger.of(lines.Released)
    for path in exports:
        night = int(path.parents[1].name.removeprefix("night-"))
        latest = [line for line in releases if line.cluster == path.parent.name and line.night <= night][-1:]
        released = by_blob.get(latest[0].blob) if latest else None
        if released is None or not norm(_probe_of_export(path.parent, config) - released) <= 1e-4 * norm(released):
            yield Breach(f"{path.parent.relative_to(evidence.run)} is not the version released that night", [*latest])
    yield Checked("exported adapters", len(exports))


def _probe_of_export(folder: Path, config: ModelConfig) -> np.ndarray:
    """Not a number, for a folder that is no sound adapter of this model."""
    try:
        return probe(import_peft(folder, config))
    except UserError:
        return np.full(SIZE, np.nan)


def _name(line: lines.Version) -> str:
    return f"version {line.version} of {line.cluster}"
