"""Records when chosen functions run, in every process that has this folder on its path.

`timeline.py` and `machine_time.py` read that.
"""

import functools
import inspect
import os
import resource
import sys
import time
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType

TRACED = {
    "fleettune.split.worker.engine": (
        "Engine.forward Engine.backward Engine.step Engine.predict Engine.load_held Engine.store_held "
        "Engine.encode_gradient Engine.encode_held Engine.take_encoded"
    ),
    "fleettune.aggregator.stepper": "Stepper._gather Stepper._collect Stepper._take_step Stepper.snapshot",
    "fleettune.aggregator.holders": "Holders._found Holders.read Holders.apply Holders.supply",
    "fleettune.aggregator.owner": "Owner._load Owner._publish Owner._assemble Owner._write Owner._stack",
    "fleettune.device.training.leg": "Leg.open Leg.step Leg.close Leg.update",
    "fleettune.device.servers": "Servers.check_in Servers.hand_in",
    "fleettune.wire.link": "GrpcLink.call",
    "fleettune.lab.emulator.devices.links": "Slow.call",
}
DETAILS = {
    "Engine.forward": lambda engine, job, *_: job,
    "Engine.backward": lambda engine, job, *_: job,
    "GrpcLink.call": lambda link, address, call, *_: call.name,
    "Slow.call": lambda link, address, call, *_: call.name,
}
"""What tells one call of a function from another, given its arguments."""


@functools.cache
def trace_of(pid: int) -> int:
    return os.open(f"{os.environ['TIMELINE']}/{pid}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def clocks() -> tuple[float, ...]:
    used = resource.getrusage(resource.RUSAGE_THREAD)
    return time.time(), used.ru_utime, used.ru_stime


def note(name: str, before: tuple[float, ...], given: tuple) -> None:
    spent = (f"{now - then:.5f}" for now, then in zip(clocks(), before, strict=True))
    detail = DETAILS[name](*given) if name in DETAILS else "-"
    os.write(trace_of(os.getpid()), f"{name} {detail} {before[0]:.5f} {' '.join(spent)}\n".encode())


def traced(name: str, function: Callable) -> Callable:
    def plain(*given: object, **named: object) -> object:
        before = clocks()
        try:
            return function(*given, **named)
        finally:
            note(name, before, given)

    async def awaited(*given: object, **named: object) -> object:
        before = clocks()
        try:
            return await function(*given, **named)
        finally:
            note(name, before, given)

    return functools.wraps(function)(awaited if inspect.iscoroutinefunction(function) else plain)


class Finder:
    """Waits for each import, since a device has no memory for the servers' modules."""

    @staticmethod
    def find_spec(name: str, path: list[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name not in TRACED or not (spec := PathFinder.find_spec(name, path, target)):
            return None
        run = spec.loader.exec_module

        def run_and_trace(module: ModuleType) -> None:
            run(module)
            for each in TRACED[name].split():
                owner, method = getattr(module, each.split(".")[0]), each.split(".")[1]
                setattr(owner, method, traced(each, getattr(owner, method)))

        spec.loader.exec_module = run_and_trace
        return spec


sys.meta_path.insert(0, Finder)
