"""The processor time of each walk over all split servers or all legs, as the servers grow to a thousand.

    python -m benchmarks.control_plane.thousand_servers [COUNTS]

Heartbeats and workers' answers are made up. The code that is timed is the coordinator's and the owner's own.
"""

import asyncio
import json
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import click
import msgspec

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.year import pass_by
from fleettune.aggregator.merge import Merge
from fleettune.coordinator.admission.scheduler import place
from fleettune.coordinator.admission.vacancies import Vacancies
from fleettune.coordinator.admission.wait_queue import CAPACITY, WaitingDevice
from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.ledger.versioning import with_version
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.recipe import Recipe
from fleettune.store.presence import Member, Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire import steps
from fleettune.wire.tree import branches
from tests.support.light import CONFIG
from tests.support.workers import PlainWorkers

LEGS_A_SERVER = 20
CLUSTER = made_up_nights.CLUSTERS[0]


class AnsweringTree(PlainWorkers):
    """Encodes each branch's request as the real one does, and says that every leg made a pass."""

    async def gather(self, step: steps.Step, callees: list[steps.Callee]) -> list[steps.Outcome]:
        for branch in branches(callees):
            msgspec.msgpack.encode(msgspec.structs.replace(step, callees=branch))
        turnarounds_s = {each.leg: 0.05 for callee in callees for each in callee.legs}
        return [*await super().gather(step, callees), steps.Outcome(turnarounds_s=turnarounds_s)]


async def measure(servers: int) -> dict[str, float]:
    figures: dict[str, float] = {"servers": servers, "legs_of_one_cluster": servers * LEGS_A_SERVER}

    @contextmanager
    def timed(name: str) -> Iterator[None]:
        started = time.process_time()
        yield
        figures[f"{name}_ms"] = round(1000 * (time.process_time() - started), 2)

    state, names = State(), made_up_nights.device_names(servers * LEGS_A_SERVER)
    pass_by(state, made_up_nights.enrollment(names))
    pass_by(state, iter([[records.OpenRound(1, 3600)]]))
    for index, name in enumerate(names):
        assignment = made_up_nights.assignment(state, name, index % servers)
        pass_by(state, iter([[msgspec.structs.replace(assignment, cluster=CLUSTER)]]))
    boots = {leg.assignment.server: leg.assignment.server_boot for leg in state.legs.values()}
    members = [
        Member("split", name, "nowhere:1", boot, worker=worker, wants=8, opened=[1, 2])
        for worker, (name, boot) in enumerate(boots.items(), 1)
    ]
    beats, roster, vacancies = [with_version(msgspec.msgpack.encode(each)) for each in members], Roster(), Vacancies()
    recipe, plan = Recipe(), assignment.plan
    version = initial_adapter(CONFIG, recipe.version_rank)
    (tree := AnsweringTree(CONFIG, rank=recipe.version_rank)).members = {each.name: each for each in members}
    stepper = tree.new_stepper(state, CLUSTER, state.number, roster)
    vacancies.count(state, members, state.time + 60)
    waiting = [WaitingDevice(str(each), CLUSTER, plan, 1.0, pb.CheckInRequest()) for each in range(CAPACITY)]

    with timed("a_beat_from_each"):
        for data in beats:
            roster._hear(data)
    with timed("roster"):
        roster.serving()
    with timed("vacancies"):
        vacancies.count(state, members, state.time + 60)
    with timed("placing_a_full_queue"):
        list(place(waiting, Counter(dict.fromkeys(boots, 8)), {each.name: each.worker for each in members}))
    stepper.legs.admit_new()
    for _ in range(3):
        with timed("a_step"):
            await stepper._fill_step()
            await stepper._take_step(await stepper._collect())
    with timed("naming_a_versions_legs"):
        snapshot = await stepper.snapshot()
        (publish,) = made_up_nights.versions(
            state, {CLUSTER: records.ReplicaUpdate(state.number, snapshot.update.legs, 1, b"")}
        )
        data = records.encode(records.Envelope(publish, 0, 0.0))
    with timed("replaying_that_record"):
        pass_by(state, iter([[records.decode(data).record]]))
    merge, update = Merge(CONFIG, of_layers(version, range(1))), of_layers(initial_adapter(CONFIG, 16), range(1))
    with timed("stacking_100_updates"):
        for _ in range(100):
            merge.add({key: each._replace(b_RO=each.b_RO + 1) for key, each in update.items()}, 1000)
    return figures | {"record_kb": len(data) >> 10}


@click.command(help=__doc__)
@click.argument("counts", type=int, nargs=-1)
def main(counts: tuple[int, ...]) -> None:
    for servers in counts or (8, 128, 1000):
        print(json.dumps(asyncio.run(measure(servers))), flush=True)


if __name__ == "__main__":
    main()
