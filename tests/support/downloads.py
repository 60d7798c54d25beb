"""A device's state folder and a coordinator's real downloads, behind a line that a test can cut or spoil."""

import asyncio
import hashlib
import json
import shutil
from unittest.mock import AsyncMock, Mock

import numpy as np

from fleettune.coordinator.releases import adapter_downloads
from fleettune.device.adapter import Adapters
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import Disk
from fleettune.device.limits import Limits
from fleettune.device.releases import Subscription
from fleettune.ledger.version import Version
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from fleettune.wire import fleet_pb2 as pb
from tests.support.states import Script

CONFIG = ModelConfig.load(SMALL_MODEL)


class Coordinator:
    """Its one device holds nothing back, and so follows every verdict."""

    def __init__(self, folder) -> None:
        self._script = Script("a")
        self.folder, self.state, self.blobs, self.offsets = folder, self._script.state, {}, []
        self.state.devices["a"].cluster = "c1"
        self.meddle, self.say_holdings, self.now = lambda reply: None, Mock(), lambda: 100.0 * self.state.sequence
        store = Mock(blobs=Mock(get=AsyncMock(side_effect=self.blobs.get)))
        self.service = adapter_downloads.AdapterDownloads(store, self, AsyncMock(side_effect=self.state.devices.get))

    def release(self, cluster: str, number: int) -> None:
        marked = {key: Factors(a_RI, b_RO + number) for key, (a_RI, b_RO) in initial_adapter(CONFIG, 4).items()}
        packed = pack(marked, VERSION_CODEC)
        self.blobs[key := f"version-{cluster}.1.{hashlib.sha256(packed).hexdigest()}"] = packed
        self.state.clusters[cluster].released = Version(number, 1, key, 4)

    async def propose(self, record) -> None:
        self.state.sequence = max(
            self.state.sequence, self.state.highest_release, self.state.devices["a"].highest_version
        )
        self._script.write(record)

    def hello(self, round: int = 1) -> pb.HelloReply:
        return self.service.announce(pb.HelloReply(round=round, era=self.state.era), "a", CONFIG, 1e9)

    def adapter(self, request):
        reply = asyncio.run(self.service.fetch("a", request))
        if reply.data:
            self.offsets.append(request.offset)
            self.meddle(reply)
        return reply

    def adapters(self, limits: Limits | None = None) -> Adapters:
        comparer = Mock(held=list, nights=lambda _: set())
        return Adapters(self, CONFIG, AdapterFolder(self.folder), limits or Limits(), comparer)

    def pretend_to_be_called(self, monkeypatch) -> None:
        """By `fetch_adapter`, on its folder."""
        if not (self.folder / "model").exists():
            shutil.copytree(SMALL_MODEL, self.folder / "model")
        (self.folder / "coordinators").touch()
        self.state.terms = Mock(model=Disk(self.folder).notes.model, version_rank=4)
        for name, stand_in in (("Credentials", Mock()), ("GrpcLink", Mock()), ("Servers", Mock(return_value=self))):
            monkeypatch.setattr(f"fleettune.device.adapter.{name}", stand_in)

    def fetch(self) -> int:
        """Returns the number under which the weights that it then has were first released."""
        folder = self.adapters().fetch("", Mock()).folder
        [mark] = {round(float(np.mean(b_RO))) for _, b_RO in import_peft(folder, CONFIG).values()}
        assert all(np.allclose(b_RO, mark) for _, b_RO in import_peft(folder, CONFIG).values())
        return mark


def in_use(coordinator: Coordinator, link: str = "adapter") -> int:
    return json.loads((coordinator.folder / link / "release.json").read_text())["version"]


def subscribed(coordinator: Coordinator, limits: Limits, *clusters: str):
    """Returns what has the device call, in some round."""
    subscription = Subscription(coordinator, Disk(coordinator.folder), coordinator.folder, limits)
    for cluster in clusters:
        subscription.follow(cluster, 1)

    def wake(round: int = 1) -> None:
        subscription.hear(hello := coordinator.hello(round))
        subscription.fetch(hello, coordinator.adapters(limits))

    wake.follow = subscription.follow
    return wake
