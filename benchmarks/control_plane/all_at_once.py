"""The three moments at which a whole fleet calls together, each against fresh servers.

    python -m benchmarks.control_plane.all_at_once MOMENT DEVICES

At the `opening` all check in, at the `end` all hand in an update of one cluster, and in the `morning` all ask for
news and fetch a release. The devices are light, but dial, give up and retry as real ones do. There is one coordinator,
so give it its share of the devices, and the rest of the fleet as `--enrolled`.
"""

import json
import tempfile
import time
from pathlib import Path

import click
import msgspec
import uvloop

from benchmarks.control_plane.crowd import RECEIPTS, crowd, names
from benchmarks.control_plane.year import propose_all
from fleettune.ledger import records
from fleettune.model.codec import Codec
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.seal import Seal
from tests.support.light import check_in
from tests.support.rig import Rig, running_rig

DEEDS = {"opening": "report", "end": "hand_in", "morning": "fetch"}
IN_A_RECORD = 5000


async def train_one_leg(rig: Rig) -> pb.Ticket:
    leg = await rig.light("first").get_ticket(check_in(total=16, cluster="c1"))
    await leg.hand_in(leg.update(await leg.train()))
    await rig.until(lambda: not rig.ledger.state.clusters["c1"].pending)
    return leg.ticket


async def make_up_legs(rig: Rig, devices: list[str], like: pb.Ticket) -> None:
    """Gives each device a leg with one stored step, and writes the receipts where the crowd finds them."""
    state, plan = rig.ledger.state, records.Plan(1, 4, 8, 768, Codec.INT8.value, "by hand")
    terms = records.Assignment(
        "", 1, "c1", 0, 0, plan, like.server, like.server_boot, "rig", 0, examples=8, allowance=8.0
    )
    await propose_all(rig.ledger, [msgspec.structs.replace(terms, device=name) for name in devices])
    cluster, legs = state.clusters["c1"], {name: state.devices[name].leg for name in devices}
    for first in range(0, len(devices), IN_A_RECORD):
        steps = [records.LegSteps(legs[name], name, 8, (0,), 8) for name in devices[first : first + IN_A_RECORD]]
        head, sums = cluster.head, records.Arithmetic([], [], [], 0, 0)
        replica = records.ReplicaUpdate(state.number, steps, head.tokens, b"")
        same = records.Publish("c1", cluster.term, head.generation, head.weights, head.rank, {}, sums, replica)
        await propose_all(rig.ledger, [same])
    seal, work = Seal(rig.authority.seal_key), {"steps": 1, "examples": 8, "tokens": 200, "answer_tokens": 32}
    receipts = {name: seal.sign(pb.Receipt(leg=legs[name], device=name, **work)).SerializeToString() for name in legs}
    (rig.deployment.data / RECEIPTS).write_bytes(msgspec.msgpack.encode(receipts))


async def measure(folder: Path, moment: str, devices: int, enrolled: int, aggregators: int, **how: float) -> None:
    async with running_rig(folder, {"aggregator": aggregators}) as rig, crowd(rig, devices, DEEDS[moment], **how) as go:
        state, fleet = rig.ledger.state, names(max(devices, enrolled))
        await propose_all(
            rig.ledger, [records.Enroll(fleet[at : at + IN_A_RECORD]) for at in range(0, len(fleet), IN_A_RECORD)]
        )
        await rig.create_cluster()
        await rig.ledger.propose(records.RollCall("c1", await rig.open_round(["first"])))
        ticket = await train_one_leg(rig)
        if moment == "end":
            await make_up_legs(rig, names(devices), ticket)
        if moment == "morning":
            await rig.ledger.propose(records.CloseRound(1, "by hand"))
            await rig.until(lambda: state.reviewed)
        before, started = rig.cpu_s(), time.monotonic()
        figures = {"moment": moment, "devices": devices, "enrolled": len(fleet), **how, **await go()}
        figures["answered_s"] = round(time.monotonic() - started, 1)
        await rig.until(lambda: not state.clusters["c1"].pending, 3600)
        figures["merged_s"] = round(time.monotonic() - started, 1)
        figures |= {"cpu_s": rig.cpu_s_since(before), "peak_mb": rig.memory_mb("VmHWM"), "trouble": rig.trouble()[:3]}
        print(json.dumps(figures), flush=True)


@click.command(help=__doc__)
@click.argument("moment", type=click.Choice([*DEEDS]))
@click.argument("devices", type=int)
@click.option("--enrolled", default=0, help="The whole fleet, if it is larger.")
@click.option("--aggregators", default=1)
@click.option("--within-s", default=1.0, help="The devices first call over so long.")
@click.option("--limit-s", default=600.0, help="They are stopped after so long. A morning always lasts for it.")
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
