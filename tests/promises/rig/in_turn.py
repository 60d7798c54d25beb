"""Nights in which one fault follows another, each once the store has recovered from the last."""

import asyncio
from collections.abc import Collection
from pathlib import Path

from fleettune.lab.emulator.faults.store_health import StoreHealth
from fleettune.ops.launch.deployment import Deployment
from tests.promises.calls.stalls import SERVER_FAULT_S, STALL_S
from tests.promises.rig import disks, faults
from tests.promises.rig.faults import Fault
from tests.promises.rig.network import HUBS
from tests.promises.rig.night import Night
from tests.promises.rig.shell import wait

LENGTHS_S = {
    faults.slow_disk: (70, 70),  # longer than any pause may last, so that waiting it out is not enough
    faults.wrong_clock: (0.01, 8),
    faults.power: (0.01, 8),
    faults.empty_disk: (0, 0),
    faults.kill: (0, 0),
    faults.pause: (1, 20),
    faults.freeze: (1, 20),
    faults.restart: (0, 0),
    faults.outage: (30, 30),
}
"""The least and the most for each fault."""
DEVICES_STRUCK = 0.15
"""With each fault, about this share of the devices is killed, and as many have a file rotated."""


def strike_until_the_close(night: Night, kinds: Collection[Fault]) -> None:
    """At least once. Each kind is dealt once in the run before any comes again."""
    fleet, dice, struck = night.fleet, night.dice, 0
    fleet.data.write_even(fleet.enrolled, night.finished_before)
    night.open("--window", "20m")
    while True:
        night.sleep(2, 6)
        leader = asyncio.run(store_leader())
        if struck and night.operator.status().get("open") is False:
            return
        for _ in fleet.enrolled:
            if (draw := dice.random()) < 2 * DEVICES_STRUCK:
                night.strike(faults.device_kill if draw < DEVICES_STRUCK else faults.rotate)
        fleet.deck = [each for each in fleet.deck if each in kinds] or dice.sample(list(kinds), len(kinds))
        fault = fleet.deck.pop()
        role = dice.choice(disks.ROLES) if fault in (faults.kill, faults.pause) else "store"
        host = leader if role == "store" else dice.choice(HUBS)
        night.strike(fault, dice.uniform(*LENGTHS_S[fault]), host=host, role=role)
        struck += 1


def strike_apart(night: Night, kinds: Collection[Fault]) -> None:
    """Each kind once, so far apart that a stall has one cause. A run's next such night goes on where this one ended."""
    fleet = night.fleet
    fleet.deck = [each for each in fleet.deck if each in kinds] or night.dice.sample(list(kinds), len(kinds))
    quick, calm_s = set(fleet.enrolled) - fleet.slow, 5
    while fleet.deck and not wait(lambda: fleet.has_finished(*quick), calm_s):
        night.strike(fleet.deck.pop(), STALL_S + 5)
        calm_s = SERVER_FAULT_S + 5


async def store_leader() -> str:
    """The host that leads the log, once every store node has caught up."""
    deployment = Deployment.load(Path("cluster.toml"))
    health = StoreHealth(deployment, deployment.operator_keys)
    try:
        async with asyncio.timeout(120):
            while (answer := await health.ask())[1]:
                await asyncio.sleep(0.5)
        return deployment.servers[answer[0].most_common(1)[0][0]].host
    finally:
        await health.close()
