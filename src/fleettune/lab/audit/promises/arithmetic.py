"""Redoes every merge on the probes, which are linear: what holds for the matrices must hold for them.

An update's probe is taken as it arrives, a version's from the matrices that were published, and an exported
adapter's here from its file. So the chain runs from each acknowledgement to the files that the user takes away.
"""

import re
from pathlib import Path

import numpy as np
from numpy.linalg import norm
from safetensors.numpy import load_file

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.model.adapter import Factors
from fleettune.model.probe import SIZE, probe
from fleettune.ops.transcript import lines

PROBE_SPREAD = 4.0
"""How far the norm of a probe may stray from the norm of its matrices."""
STORAGE_ERROR = 2e-3
"""The share of a version's norm that rounding may change, beyond what recompression reports."""
MOST_MOMENTUM = 0.99

_NOTHING = np.zeros(SIZE)


def check_run(evidence: Evidence) -> Findings:
    probes: dict[tuple[str, int] | None, np.ndarray] = {None: _NOTHING}
    velocities: dict[str, np.ndarray] = {}
    for line in evidence.ledger.of(lines.Version):
        if (before := probes.get(line.origin)) is None:
            yield Breach(f"{_name(line)} starts from a version that does not exist", [line])
            before = _NOTHING
        if sums := line.arithmetic:
            after = np.array(sums.version, float)
            yield from _check_merge(evidence, line, sums, before, after, velocities.get(line.cluster, _NOTHING))
            velocities[line.cluster] = np.array(sums.velocity, float)
        elif line.imported and line.cause == "start":
            after = np.array(line.imported, float)
        else:
            after = before
            if line.why:
                velocities.pop(line.cluster, None)
            if line.updates and not (line.why and line.weights == [0] * len(line.updates)):
                yield Breach(f"{_name(line)} names updates that it neither merges nor mutes with a reason", [line])
            if line.blob != (origin.blob if line.origin and (origin := evidence.versions.get(line.origin)) else ""):
                yield Breach(f"{_name(line)} has new weights but no updates", [line])
        probes[line.cluster, line.version] = after
    yield from _check_exports(evidence, probes)


def _check_merge(
    evidence: Evidence,
    line: lines.Version,
    sums: lines.Arithmetic,
    before: np.ndarray,
    after: np.ndarray,
    last_velocity: np.ndarray,
) -> Findings:
    weights_U, total = np.array(line.weights, float), np.array(sums.sum, float)
    if any(name not in evidence.all_updates for name in line.updates):
        return  # already a breach by its ids
    if not (weights_U > 0).all():
        yield Breach(f"{_name(line)} names an update but gives it no weight", [line])
        return
    for name, weight in zip(line.updates, weights_U, strict=True):
        if name in evidence.replica_updates and weight > 1:
            yield Breach(f"{_name(line)} counts a replica's update more than once", [line])
    probes_US = np.array([np.frombuffer(evidence.all_updates[name].probe, "<f4") for name in line.updates])
    terms_US = weights_U[:, None] * probes_US
    momentum, velocity, residual = sums.momentum or 0.0, np.array(sums.velocity, float), np.array(sums.residual, float)
    step = total + momentum * velocity
    # An aggregator that begins a merge afresh has no velocity.
    unexplained = min(
        velocity - total, velocity - total - momentum * last_velocity, key=lambda error: float(norm(error))
    )
    target = after + residual
    cut_off = PROBE_SPREAD * ((line.dropped or 0.0) + STORAGE_ERROR) * norm(target)
    sum_tolerance, tolerance = sums.sum_tolerance or 0.0, sums.state_tolerance or 0.0
    identities = [
        ("its sum is not that of the updates that it names", total - terms_US.sum(axis=0), sum_tolerance),
        ("its velocity is not that of the sums so far", unexplained, tolerance),
        ("it is not its parent plus its step", target - before - step, tolerance),
        ("recompression cut off more than it reports", residual, cut_off + tolerance),
    ]
    for what, error, allowed in identities:
        if not norm(error) <= allowed:
            yield Breach(f"{_name(line)}: {what} (off by {norm(error):.3g}, where {allowed:.3g} is allowed)", [line])
    if not 0 <= momentum <= MOST_MOMENTUM:
        yield Breach(f"{_name(line)}: its momentum is {momentum}", [line])
    # The aggregator states its own tolerance, so say where that is too wide to prove anything.
    for _ in range(np.count_nonzero(norm(terms_US, axis=1) <= 2 * sum_tolerance)):
        yield Unchecked("updates too small, beside the rest of their version, for a probe to show their absence")
    yield Checked("merges redone on probes", 1)


def _check_exports(evidence: Evidence, probes: dict[tuple[str, int] | None, np.ndarray]) -> Findings:
    exports = list(evidence.run.glob("adapters/night-*/*/adapter_model.safetensors"))
    if not exports:
        yield Unchecked("the exported adapters: the run has none")
        return
    by_blob = {line.blob: probes[key] for key, line in evidence.versions.items()}
    releases = evidence.ledger.of(lines.Released)
    for path in exports:
        night = int(path.parents[1].name.removeprefix("night-"))
        latest = [line for line in releases if line.cluster == path.parent.name and line.night <= night][-1:]
        released = by_blob.get(latest[0].blob) if latest else None
        if released is None or not norm(_probe_of_export(path) - released) <= 1e-4 * norm(released):
            yield Breach(f"{path.parent.relative_to(evidence.run)} is not the version released that night", [*latest])
    yield Checked("exported adapters", len(exports))


def _probe_of_export(path: Path) -> np.ndarray:
    tensors = load_file(path)
    adapter = {
        (int(match[1]), match[2]): Factors(a_RI, tensors[name.replace("lora_A", "lora_B")].T)
        for name, a_RI in tensors.items()
        if (match := re.search(r"layers\.(\d+)\.\w+\.(\w+)_proj\.lora_A", name))
    }
    return probe(adapter)


def _name(line: lines.Version) -> str:
    return f"version {line.version} of {line.cluster}"
