"""A split server and its worker, called as a device and an owner would."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from fleettune.device.training.leg import Leg
from fleettune.model.adapter import VERSION_CODEC, Adapter, pack, unpack
from fleettune.model.codec import Codec, encode
from fleettune.store.context import Context
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.support.models import random_adapter
from tests.support.owner import ScriptedOwner
from tests.support.reference import Reference
from tests.support.servers import Servers, running_servers

_legs = itertools.count(1)


@dataclass
class Bench:
    servers: Servers
    split: Context
    version: Adapter
    weights: str

    def ticket(self, device: str, **changes) -> pb.Ticket:
        split = changes.pop("split", self.split)
        fields = {
            "leg": next(_legs), "device": device, "cluster": f"c{next(_legs)}", "version": 7, "weights": self.weights,
            "version_rank": self.servers.recipe.version_rank, "server": split.name, "server_address": split.address,
            "server_boot": split.boot, "cut": 1, "rank": 4, "batch": 4, "max_positions": 192, "codec": Codec.EXACT,
            "weight": 1, "max_examples": 100, "seconds": 600,
            "expires_at": self.servers.ledger.now() + 600,
        }  # fmt: skip
        return pb.Ticket(**fields | changes)

    def leg(self, device: str, **changes) -> Leg:
        return Leg(self.servers.link(device), self.servers.base, self.servers.seal.sign(self.ticket(device, **changes)))

    async def call(self, device: str, call, request, role: str = "device", at: Context | None = None):
        address = (at or self.split).address
        return await asyncio.to_thread(self.servers.link(device, role).call, address, call, request, 30)

    async def step(self, device: str, request: pb.ForwardRequest) -> pb.BackwardReply:
        return await self.call(device, calls.BACKWARD, backward(await self.call(device, calls.FORWARD, request)))

    def owner(self, *servers: Context, cluster: str = "", role: str = "aggregator") -> ScriptedOwner:
        credentials = self.servers.trio.authority.issue(role, "owner")
        return ScriptedOwner(credentials, self.version, servers or [self.split], cluster or f"c{next(_legs)}")

    async def opened(self, device: str, **changes) -> Leg:
        await asyncio.to_thread((leg := self.leg(device, **changes)).open)
        return leg

    def expected(self, passes) -> tuple[list[float], np.ndarray, list]:
        """PEFT's losses, the sum of its upper gradients as a worker weighs them, and its lower gradients."""
        reference = Reference(self.servers.base.folder, self.version, 1)
        losses, uppers, lowers = zip(*map(reference.one_pass, passes), strict=True)
        shares = [(len(examples) / self.servers.recipe.batch) ** 0.5 for examples in passes]
        return [*losses], sum(share * upper for share, upper in zip(shares, uppers, strict=True)), [*lowers]

    async def refusal(self, device: str, call, request) -> Reason:
        with pytest.raises(Refused) as refusal:
            await self.call(device, call, request)
        return refusal.value.reason


@asynccontextmanager
async def running_bench(folder: Path) -> AsyncIterator[Bench]:
    async with running_servers(folder) as servers:
        _, split = await asyncio.gather(servers.start("coordinator", "coordinator"), servers.start("split", "split"))
        config, rank = servers.base.config, servers.recipe.version_rank
        packed = pack(random_adapter(config, rank), VERSION_CODEC)
        version = unpack(packed, config, range(config.layers), rank, VERSION_CODEC)
        yield Bench(servers, split, version, await servers.store.blobs.put("test.0", packed))


def forward(leg: Leg, /, step: int = 0, fill: float = 0.5, lengths=(5,), answers=(2,), **stamp) -> pb.ForwardRequest:
    own = {"leg": leg.ticket.leg, "version": leg.ticket.version, "step": step}
    hidden = encode(np.full((sum(lengths), 128), fill, np.float32), Codec.EXACT)
    return pb.ForwardRequest(stamp=pb.Stamp(**own | stamp), lengths=lengths, answers=answers, hidden=hidden)


def backward(asked: pb.ForwardRequest | pb.ForwardReply, fill: float = 0.01) -> pb.BackwardRequest:
    gradient = np.full((2, 128), fill, np.float32)
    return pb.BackwardRequest(stamp=asked.stamp, gradient=encode(gradient, Codec.EXACT))
