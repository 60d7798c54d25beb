"""The records of a night of Kestrel's, with no training behind them. Each has the size of a real one."""

import math
import os
from collections.abc import Iterator, Sequence

import numpy as np

from fleettune.ledger import records as r
from fleettune.ledger.state import Leg, State
from fleettune.model.probe import SIZE
from fleettune.wire import fingerprint

CLUSTERS = ("c1", "c2", "c3")
DEVICES_A_SERVER, LEGS_A_SERVER = 312, 55
LEGS_A_DEVICE, EXAMPLES_A_LEG = 4, 750
CYCLES_A_LEG = 70
"""Of 1.5 s, which makes a night of 40,000 devices 40 minutes long."""

_PLAN = r.Plan(1, 4, 8, 768, 2, "cut 1 at rank 4: one layer is all that fits in its memory, and it finishes in time")
_WORK = r.Work(94, EXAMPLES_A_LEG, 36_000, 6_000, 105.0)
_ARITHMETIC = r.Arithmetic(*[[math.pi] * SIZE] * 3, 1e-3, 1e-3)
_PROBE, _HASH = bytes(4 * SIZE), "f" * 64

Batches = Iterator[list[r.AnyRecord]]
"""The state must include each before the next is asked for. The records of one may land in any order."""


def device_name(number: int) -> str:
    return f"depot-{number:016x}"


def device_names(devices: int) -> list[str]:
    return [*map(device_name, range(devices))]


def enrollment(names: Sequence[str]) -> Batches:
    """A token for each device, which is the costliest way."""
    for first in range(0, len(names), 5000):
        tokens = {name: os.urandom(32).hex() for name in names[first : first + 5000]}
        yield [r.Invite(token, name, False, 1, 3600) for name, token in tokens.items()]
        yield [r.Join(token, name, token) for name, token in tokens.items()]
    founding = r.NewCluster(fingerprint.encode_centre(np.zeros(fingerprint.WIDTH)), None)
    yield [r.Regroup(0, {}, [founding] * len(CLUSTERS), "made up")]


def night(state: State, names: Sequence[str], cycles_a_leg: int = CYCLES_A_LEG) -> Batches:
    """With fewer cycles there are fewer versions, and the state at the end is the same size."""
    number, servers = state.round.number + 1, max(1, len(names) // DEVICES_A_SERVER)
    at_once = servers * LEGS_A_SERVER
    yield [r.OpenRound(number, 4 * 3600)]
    waves = [range(first, min(first + at_once, len(names))) for first in range(0, len(names), at_once)]
    for wave in waves:
        yield [_report(state, names[index], _cluster_of(index % servers)) for index in wave]
    for wave in waves * LEGS_A_DEVICE:
        yield [assignment(state, names[index], index % servers) for index in wave]
        legs = [state.legs[state.devices[names[index]].leg] for index in wave]
        yield from _training(state, legs, cycles_a_leg)
        yield [update(leg) for leg in legs]
        yield versions(state, {})
    yield [r.CloseRound(number, "every device is done")]


def _cluster_of(server: int) -> str:
    return CLUSTERS[server % len(CLUSTERS)]


def _report(state: State, name: str, cluster: str) -> r.BacklogReport:
    total = state.devices[name].position + LEGS_A_DEVICE * EXAMPLES_A_LEG
    return r.BacklogReport(device=name, round=state.round.number, kind="scanner", total=total, cluster=cluster)


def assignment(state: State, name: str, server: int) -> r.Assignment:
    return r.Assignment(
        device=name,
        round=state.round.number,
        cluster=_cluster_of(server),
        position=state.devices[name].position,
        floor=0,
        plan=_PLAN,
        server=f"machine-{server}-split-1",
        server_boot=2**62 + server,
        coordinator="machine-1-coordinator-1",
        seen=state.sequence,
    )


def _training(state: State, legs: list[Leg], cycles: int) -> Batches:
    for cycle in range(cycles):
        steps, examples = (total * (cycle + 1) // cycles - total * cycle // cycles for total in (94, EXAMPLES_A_LEG))
        stored: dict[str, list[r.LegSteps]] = {}
        for leg in legs:
            taken = r.LegSteps(leg.number, leg.assignment.device, examples, tuple(range(1000, 1000 + steps)), examples)
            stored.setdefault(leg.assignment.cluster, []).append(taken)
        yield versions(state, {name: r.ReplicaUpdate(state.number, each, 1, _PROBE) for name, each in stored.items()})


def update(leg: Leg, work: r.Work = _WORK) -> r.Update:
    return r.Update(leg.number, f"half.{leg.number}.{_HASH}", work, 1.0, _PROBE)


def versions(state: State, replicas: dict[str, r.ReplicaUpdate]) -> list[r.AnyRecord]:
    return [
        r.Publish(
            cluster=name,
            term=cluster.term,
            parent=cluster.head.generation,
            weights=f"version-{name}.{cluster.head.generation + 1}.{_HASH}",
            rank=32,
            updates=dict.fromkeys(cluster.pending, 0.01),
            arithmetic=_ARITHMETIC,
            replica=replicas.get(name),
        )
        for name, cluster in state.clusters.items()
        if cluster.pending or name in replicas
    ]
