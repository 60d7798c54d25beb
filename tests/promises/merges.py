"""The arithmetic of each merge, redone on the ledger's probes with tolerances that are not the aggregator's own."""

from base64 import b64decode

import numpy as np
from numpy.linalg import norm

from tests.promises.record import Record
from tests.promises.safety import Breaches

ROUNDING = 1e-4  # of all that a merge summed


def sums_add_up(record: Record) -> Breaches:
    """1e."""
    probes = {line["update"]: np.frombuffer(b64decode(line["probe"]), "<f4") for line in record.lines("update")}
    for version in record.lines("version"):
        weights = dict(zip(version["updates"], version["weights"], strict=False))
        if version["why"]:
            continue
        if terms := [(weight or 0) * probes[update] for update, weight in weights.items() if update in probes]:
            error = norm(np.array(version["arithmetic"]["sum"], float) - sum(terms))
            if not error <= ROUNDING * sum(map(norm, terms)):
                yield f"version {version['version']} is not the weighted sum of the updates that it names"


def replicas_are_averaged(record: Record) -> Breaches:
    """1b: a weight of next to nothing would lose an update, and one of two would double it."""
    replicas, servers = {line["update"] for line in record.replica_updates()}, record.by("leg", "server")
    for version in record.lines("version"):
        for update, weight in zip(version["updates"], version["weights"], strict=False):
            if update in replicas and not version["why"] and not (weight or 0) * len(servers) >= 1 - ROUNDING:
                yield f"{update} has less than a replica's share of version {version['version']}"
            elif update in replicas and weight > 1 + ROUNDING:
                yield f"{update} counts more than once in version {version['version']}"


def versions_follow_their_updates(record: Record) -> Breaches:
    """1h: before recompression a version is its parent, plus its whole sum, plus a fading share of earlier sums."""
    probes, velocities = {}, {}
    for line in record.lines("version"):
        cluster, parent = line["cluster"], probes.get(tuple(line["origin"] or ()), 0.0)
        probes[cluster, line["version"]] = parent
        if not (sums := line["arithmetic"]):
            continue
        total, velocity, residual, version = (
            np.array(sums[name], float) for name in ("sum", "velocity", "residual", "version")
        )
        momentum, inherited = sums["momentum"], velocity - total
        step, allowed = total + momentum * velocity, ROUNDING * (norm(total) + norm(velocity))
        # A new owner begins without the velocity.
        if min(norm(inherited), norm(inherited - momentum * velocities.get(cluster, 0.0))) > allowed:
            yield f"version {line['version']} has a velocity that no earlier updates explain"
        if not (0 <= momentum < 1 and norm(version + residual - parent - step) <= allowed + ROUNDING * norm(parent)):
            yield f"version {line['version']} is not its parent plus its updates"
        if not (version - parent) @ step > 0:
            yield f"version {line['version']} does not move the way that its updates point"
        probes[cluster, line["version"]], velocities[cluster] = version, velocity
