"""A cluster's stepper, with legs that the test scripts."""

import asyncio

from fleettune.wire.steps import FEW_ONE_IN, CountedPass, Outcome
from tests.support.light import CONFIG
from tests.support.states import Script
from tests.support.workers import PlainWorkers

OF_A_LARGE_CLUSTER = {f"earlier{number}": 0.01 for number in range(FEW_ONE_IN)}
"""The turnarounds of quick devices that have stepped already. No device of a small cluster is slow."""


class Cluster(Script, PlainWorkers):
    """A real stepper, whose one worker has a pass ready for each leg of a device that is not `silent`.

    A device that is `slow` is too slow for any step that can do without it.
    """

    def __init__(self, *devices: str, silent: tuple[str, ...] = (), slow: tuple[str, ...] = ()) -> None:
        Script.__init__(self, *devices)
        PlainWorkers.__init__(self, CONFIG)
        self.silent, self.calls, self.ended = set(silent), 0, set()
        self.stepper = self.new_stepper(self.state)
        self.stepper.pace.note_turnarounds(OF_A_LARGE_CLUSTER | dict.fromkeys(slow, 25.0))

    @property
    def steps(self) -> list[list[str]]:
        """The devices in each sum that has moved the weights."""
        return [sorted(self.state.legs[leg].assignment.device for leg in legs) for legs in self.applied]

    async def gather(self, step, callees):
        self.calls += 1
        if step.is_last:
            self.ended |= {self.state.legs[each.leg].assignment.device for callee in callees for each in callee.legs}
        return await super().gather(step, callees)

    def take_passes(self, step, callee):
        def has_pass(device: str) -> bool:
            return device not in self.silent and step.admits(self.stepper.pace.turnaround_s(device))

        legs = (each.leg for each in callee.legs if has_pass(self.state.legs[each.leg].assignment.device))
        return Outcome(passes=[CountedPass(leg, 8) for leg in legs])

    def has_weight(self, leg):
        return not self.state.legs[leg].assignment.is_replay

    async def until(self, condition) -> None:
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)
