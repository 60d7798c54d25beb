"""Runs a server with hooks for faults: it can stop at a named point, and have a wrong clock or a slow disk.

The server's code is unchanged. The points are the moments just before and after its calls to the store and the merge.
"""

import json
import mmap
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.aggregator.merge import Merge
from fleettune.lab.emulator.faults.slow_disk import delay_syncs
from fleettune.ledger import records
from fleettune.ops.launch.serve import Wiring, serve
from fleettune.split.orders import Orders
from fleettune.split.step import ServerStep
from fleettune.store.blobs import Blobs
from fleettune.store.follower import Ledger
from fleettune.store.labels import HALF
from fleettune.wire.steps import AnyOrder, Outcome

_SWITCHES = np.dtype([("point", "S16"), ("skew_s", np.float64), ("sync_s", np.float64), ("slows_disk", np.bool_)])
_AROUND_PROPOSAL: dict[type, tuple[str | None, str | None]] = {
    records.Update: (None, "acknowledging"),
    records.Publish: ("publishing", "published"),
    records.Assignment: ("assigning", "assigned"),
    records.Regroup: (None, "regrouped"),
    records.CloseRound: ("closing", "closed"),
}


def switches(path: Path) -> np.void:
    """A record that the emulator sets and the server reads, in a file that both have mapped."""
    with path.open("a+b") as file:
        file.truncate(_SWITCHES.itemsize)
        return np.frombuffer(mmap.mmap(file.fileno(), 0), _SWITCHES)[0]


def _are_updates(blobs: list[tuple[str, bytes]]) -> bool:
    return any(label.startswith(HALF) for label, _ in blobs)


def _rig(switch: np.void) -> None:
    def reach(point: str | None) -> None:
        if point and switch["point"] == point.encode():
            switch["point"] = b""
            os.kill(os.getpid(), signal.SIGSTOP)  # the emulator sees this, and does the rest

    def surround(owner: type, name: str, points: Callable[[Any], tuple[str | None, str | None]]) -> None:
        method = getattr(owner, name)

        async def surrounded(self: object, *arguments: object) -> object:
            before, after = points(next(iter(arguments), None))
            reach(before)
            result = await method(self, *arguments)
            reach(after)
            return result

        setattr(owner, name, surrounded)

    def add_then_stop(*arguments: Any, **named: Any) -> float:
        weight = add(*arguments, **named)
        reach("merging")
        return weight

    async def step_then_stop(orders: Orders, request: AnyOrder) -> Outcome:
        summed = await step(orders, request)
        reach("summed" if summed.passes else None)
        return summed

    add, step, true_time = Merge.add, Orders.obey, time.time
    surround(ServerStep, "_backward", lambda slot: ("stepping", None))
    Orders.obey = step_then_stop  # type: ignore[method-assign, assignment]
    surround(Ledger, "propose", lambda record: _AROUND_PROPOSAL.get(type(record), (None, None)))
    surround(Blobs, "put_all", lambda blobs: ("saving", "saved") if _are_updates(blobs) else (None, None))
    surround(Blobs, "delete", lambda key: (None, "deleting" if key else None))
    Merge.add = add_then_stop  # type: ignore[method-assign]
    time.time = lambda: true_time() + float(switch["skew_s"])
    if switch["slows_disk"]:
        delay_syncs(lambda: float(switch["sync_s"]))


if __name__ == "__main__":
    deployment_file, name, wiring, switch_file = sys.argv[1:]
    _rig(switches(Path(switch_file)))
    serve(Path(deployment_file), name, Wiring(**json.loads(wiring)))
