"""What idle and dawdling devices cost the others, on one real split server.

    python -m benchmarks.robustness.idlers FOLDER idle|dawdling|none

Idle ones come first, open a leg and send nothing: it prints how long until every other device has a ticket. A dawdler
answers twice at once, and then takes nearly three times as long as the others: it prints how many passes those made.
"""

import asyncio
import json
import sys
import time
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.light import Light, check_in, fingerprint_of
from tests.support.rig import running_rig

IDLERS, BESIDE_IDLERS, BESIDE_A_DAWDLER, SECONDS, TURNAROUND_S = 21, 40, 12, 45, 0.5


async def idle(device: Light) -> None:
    while leg := await device.get_ticket(check_in(total=6000, fingerprint=fingerprint_of(0))):
        await leg.ask(calls.OPEN, leg.opening)
        await asyncio.Future()


async def work(device: Light, times: tuple[float, ...], tickets: dict[str, float], passes: list[str]) -> None:
    request, pattern = check_in(total=3000, fingerprint=fingerprint_of(0)), cycle(times)
    while leg := await device.get_ticket(request):
        tickets.setdefault(device.name, time.monotonic())
        leg.examples = 1
        with suppress(Refused):
            await leg.ask(calls.OPEN, leg.opening)
            while True:
                await leg.predict()
                await asyncio.sleep(TURNAROUND_S * next(pattern))
                await leg.ask(calls.BACKWARD, leg.backward())
                leg.stamp.step += 1
                passes.append(device.name)
        with suppress(Refused):
            await leg.hand_in(leg.update((await leg.ask(calls.CLOSE, pb.CloseRequest(stamp=leg.stamp))).receipt))


async def main(folder: Path, manner: str) -> None:
    folder.mkdir(parents=True)
    honest = [f"honest{n}" for n in range(BESIDE_IDLERS if manner == "idle" else BESIDE_A_DAWDLER)]
    others = [f"other{n}" for n in range({"idle": IDLERS, "dawdling": 1, "none": 0}[manner])]
    async with running_rig(folder) as rig:
        await rig.open_round(honest + others)
        await rig.create_cluster()
        troubles = [idle(x) if manner == "idle" else work(x, (0, 0, 2.9), {}, []) for x in map(rig.light, others)]
        troubling = asyncio.gather(*troubles)
        await asyncio.sleep(2 * (manner == "idle"))
        tickets, passes, started = {}, [], time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(SECONDS):
                await asyncio.gather(troubling, *(work(rig.light(name), (1,), tickets, passes) for name in honest))
        waited_s = round(max(tickets.values()) - started, 1) if len(tickets) == len(honest) else None
        print(json.dumps({"others": manner, "all_had_tickets_s": waited_s, "passes": len(passes)}))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
