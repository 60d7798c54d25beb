"""What a step costs its owner for each open leg, when only some legs have a pass in it.

    python -m benchmarks.control_plane.open_legs [--legs 20000] [--passes 800]

The owner's code is real, and encodes its orders. The workers' answers are made up, and cost next to nothing.
"""

import asyncio
import itertools
import json
import time
from collections import defaultdict

import click
import msgspec

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.year import pass_by
from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.store.presence import Member
from fleettune.wire.steps import Apply, Callee, CountedPass, Outcome, Step
from tests.support.light import CONFIG
from tests.support.workers import PlainWorkers

SERVERS, STEPS = 32, 20
CLUSTER = made_up_nights.CLUSTERS[0]


class TakingTurns(PlainWorkers):
    """Each split server takes a pass of its next few legs."""

    def __init__(self, state: State, passes: int) -> None:
        super().__init__(CONFIG)
        legs, boots = defaultdict(list), {}
        for leg in state.legs.values():
            legs[leg.assignment.server].append(leg.number)
            boots[leg.assignment.server] = leg.assignment.server_boot
        self.members = {name: Member("split", name, "nowhere:1", boot, worker=1) for name, boot in boots.items()}
        self._turns = {name: itertools.cycle(own) for name, own in legs.items()}
        self._passes, self._sum = passes // SERVERS, []
        self.order_bytes = 0

    async def gather(self, step: Step, callees: list[Callee]) -> list[Outcome]:
        self.order_bytes = len(msgspec.msgpack.encode(msgspec.structs.replace(step, callees=callees)))
        legs = [leg for each in callees for leg in itertools.islice(self._turns[each.name], self._passes)]
        passes = [CountedPass(leg, 8, tokens=640, worker=1) for leg in legs]
        self._sums = {(name, step.sum, step.weights): {(leg, step.number) for leg in legs} for name in self.members}
        outcome = Outcome(done=[1], passes=passes, turnarounds_s=dict.fromkeys(legs, 0.3))
        if "informed" in Outcome.__struct_fields__:  # so that earlier commits can be timed too
            outcome.informed = [(each.name, self.members[each.name].boot) for each in callees]
        return [outcome]

    def _apply(self, order: Apply) -> list[float]:
        self._weights += 1
        return [0.0]


async def step_s(legs: int, passes: int) -> tuple[float, int]:
    """Returns the processor time of a step, and the bytes of its order."""
    state, names = State(), made_up_nights.device_names(legs)
    pass_by(state, made_up_nights.enrollment(names))
    pass_by(state, iter([[records.OpenRound(1, 3600)]]))
    for index, name in enumerate(names):
        assignment = made_up_nights.assignment(state, name, index % SERVERS)
        pass_by(state, iter([[msgspec.structs.replace(assignment, cluster=CLUSTER)]]))
    workers, times_s = TakingTurns(state, passes), []
    stepper = workers.new_stepper(state, CLUSTER, state.number)
    for _ in range(STEPS):
        started = time.thread_time()
        await stepper._fill_step()
        await stepper._take_step(await stepper._collect())
        times_s.append(time.thread_time() - started)
    return sorted(times_s)[STEPS // 2], workers.order_bytes


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--legs", default=20_000)
@click.option("--passes", default=800, help="In each step.")
def main(legs: int, passes: int) -> None:
    (few_s, _), (many_s, order_bytes) = (asyncio.run(step_s(count, passes)) for count in (passes, legs))
    figures = {
        "a_step_ms": round(1000 * many_s, 1),
        "for_each_further_leg_us": round(1e6 * (many_s - few_s) / (legs - passes), 2),
        "order_kb": order_bytes >> 10,
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
