"""Which faults are due, and whom they strike."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from random import Random
from typing import get_args

from fleettune.lab.emulator.messages import Injection
from fleettune.lab.workloads.spec import POINTS, Action, Fault, ServerRole
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment

_RARE_POINTS = ("regrouped", "closing", "closed")
_RANDOM_ACTIONS = [action for action in get_args(Action) if action != "slow_disk"]  # not every kernel allows that


def random_faults(count: int, seed: int, nights: int) -> list[Fault]:
    """Every one ends, and the store suffers one at a time: three nodes promise no more."""
    random, faults = Random(f"faults/{seed}"), []
    for index in range(count):
        role = random.choice(get_args(ServerRole))
        unfit = ("clock_skew",) if role == "store" else ("full_disk", "old_disk")  # the others keep nothing on disk
        points = [point for point in POINTS[role] if point not in _RARE_POINTS]
        faults.append(
            Fault(
                night=1 + index % nights,
                at=round(random.uniform(0, 0.8), 3),
                role=role,
                action=random.choice([action for action in _RANDOM_ACTIONS if action not in unfit]),
                for_s=round(random.uniform(0.5, 12), 1),
                point=random.choice(points) if points and random.random() < 0.4 else None,
                direction=random.choice(("both", "both", "in", "out")),
                by_s=random.choice((-86400, -60, 60, 86400)),
                alone=role == "store",
            )
        )
    return faults


def load_by_server(state: State) -> Counter[str]:
    """How much each server would be missed now, by the ledger."""
    load: Counter[str] = Counter()
    for leg in state.legs.values():
        load.update(
            filter(
                None, (leg.assignment.server, leg.assignment.coordinator, state.clusters[leg.assignment.cluster].owner)
            )
        )
    load.update(cluster.owner for cluster in state.clusters.values() if cluster.owner)
    return load


def victims(fault: Fault, deployment: Deployment, load: Mapping[str, int], ailing: Collection[str]) -> Sequence[str]:
    """The busiest that are not under another fault. None if the fault has to wait.

    A worker goes by the name of its first split server, and an engine by that of the one that brought it.
    """
    if fault.role == "worker":
        nodes = [[server.name for server in servers] for servers in deployment.workers.values()]
    elif fault.role == "engine":
        nodes = [[server.name] for server in deployment.of_role("split") for _ in range(server.cores)]
    else:
        nodes = [[server.name] for server in deployment.of_role(fault.role)]
    well = [names for names in nodes if not any(name in ailing for name in names)]
    if fault.alone and well != nodes:
        return []
    well.sort(key=lambda names: -sum(load.get(name, 0) for name in names))
    return [names[0] for names in well[: fault.count]]


def afflicted(fault: Fault, deployment: Deployment, victim: str) -> list[str]:
    """The servers that are under the fault once it has struck one of `victims`. An engine's leaves them all at work."""
    if fault.role == "worker":
        return [server.name for server in deployment.workers[deployment.worker_of(deployment.servers[victim])]]
    return [] if fault.role == "engine" else [victim]


def due(faults: Sequence[Fault], night: int, trained: float, struck: Collection[Injection]) -> list[int]:
    done = {injection.fault for injection in struck}
    waiting = [n for n, fault in enumerate(faults) if fault.night == night and fault.at <= trained and n not in done]
    return sorted(waiting, key=lambda n: faults[n].at)
