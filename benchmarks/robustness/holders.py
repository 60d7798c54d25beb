"""What devices that hold their slots cost the others, on one split server with as many slots as there are holders.

    python -m benchmarks.robustness.holders FOLDER none|slow|pinging

Slow ones take 2 s over each gradient. Pinging ones open a leg and then only repeat that request.
"""

import asyncio
import json
import sys
import time
from contextlib import suppress
from pathlib import Path

from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.light import Leg, Light, check_in, fingerprint_of
from tests.support.rig import running_rig

HONEST, HOLDERS, SECONDS, PASSES = 48, 16, 180, 16


async def work(device: Light, manner: str, passes: list[float]) -> None:
    request = check_in(total=3000, fingerprint=fingerprint_of(0))
    while leg := await device.get_ticket(request):
        with suppress(Refused):
            await leg.ask(calls.OPEN, leg.opening)
            while manner == "pinging":
                await asyncio.sleep(5)
                await leg.ask(calls.OPEN, leg.opening)
            with suppress(Refused):
                await train(leg, 2.0 * (manner == "slow"), passes)
            receipt = (await leg.ask(calls.CLOSE, pb.CloseRequest(stamp=leg.stamp))).receipt
            await leg.hand_in(leg.update(receipt))


async def train(leg: Leg, turnaround_s: float, passes: list[float]) -> None:
    leg.examples = min(leg.examples, leg.ticket.max_positions // leg.positions)
    while leg.stamp.step < PASSES:
        with suppress(Refused):
            await leg.predict()
            await asyncio.sleep(turnaround_s)
            await leg.ask(calls.BACKWARD, leg.backward())
            leg.stamp.step += 1
            passes.append(time.monotonic())
            continue
        await leg.predict()


async def main(folder: Path, manner: str) -> None:
    folder.mkdir(parents=True)
    manners = {f"honest{n}": "honest" for n in range(HONEST)}
    manners |= {f"holder{n}": manner for n in range(HOLDERS * (manner != "none"))}
    passes: dict[str, list[float]] = {each: [] for each in manners.values()}
    async with running_rig(folder, split={"slots": HOLDERS}) as rig:
        await rig.open_round(list(manners))
        await rig.create_cluster()
        started = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(SECONDS):
                await asyncio.gather(*(work(rig.light(name), each, passes[each]) for name, each in manners.items()))
        thirds = {
            each: [sum(int(3 * (t - started) / SECONDS) == third for t in times) for third in range(3)]
            for each, times in passes.items()
        }
        print(json.dumps({"holders": manner, "passes_a_minute": thirds, "trouble": rig.trouble()}))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
