"""Fetching the released adapter: in pieces, through failures, and never backwards."""

import asyncio
import hashlib
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.coordinator.releases import adapter_downloads
from fleettune.device.adapter import bring_up_to_date
from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from tests.support.states import Script

CONFIG = ModelConfig.load(SMALL_MODEL)


class Coordinator:
    """The real service, behind a line that the test can cut or spoil."""

    def __init__(self, folder) -> None:
        self.folder, self.state, self.blobs, self.offsets = folder, Script("a").state, {}, []
        self.state.devices["a"].cluster = "c1"
        self.meddle = lambda reply: None
        store = Mock(blobs=Mock(get=AsyncMock(side_effect=self.blobs.get)))
        self._service = adapter_downloads.AdapterDownloads(store, self, AsyncMock(side_effect=self.state.devices.get))

    def release(self, cluster: str, number: int) -> None:
        marked = {key: Factors(a_RI, b_RO + number) for key, (a_RI, b_RO) in initial_adapter(CONFIG, 4).items()}
        packed = pack(marked, VERSION_CODEC)
        self.blobs[key := f"version-{cluster}.1.{hashlib.sha256(packed).hexdigest()}"] = packed
        self.state.clusters[cluster].released = Version(number, 1, key, 4)

    def adapter(self, request):
        reply = asyncio.run(self._service.fetch("a", request))
        if reply.data:
            self.offsets.append(request.offset)
            self.meddle(reply)
        return reply

    def fetch(self) -> int:
        folder, _, version = bring_up_to_date(self, CONFIG, self.folder, None)
        assert all(np.allclose(b_RO, version) for _, b_RO in import_peft(folder, CONFIG).values())
        return version


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(adapter_downloads, "PIECE_BYTES", 4096)
    return Coordinator(tmp_path)


def test_a_download_resumes_where_it_stopped(coordinator):
    with pytest.raises(UserError, match="No version of c1 has been released"):
        coordinator.fetch()
    coordinator.release("c1", 5)
    coordinator.meddle = Mock(side_effect=[None, None, KeyboardInterrupt])
    with pytest.raises(KeyboardInterrupt):
        coordinator.fetch()
    coordinator.meddle = Mock()
    assert coordinator.fetch() == 5
    assert coordinator.offsets[:5] == [0, 4096, 8192, 8192, 12288]


def test_a_damaged_download_never_replaces_the_adapter_in_use(coordinator):
    coordinator.release("c1", 5), coordinator.fetch(), coordinator.release("c1", 6)
    coordinator.meddle = lambda reply: setattr(reply, "data", bytes(len(reply.data)))
    with pytest.raises(UserError, match="did not arrive as it was released"):
        coordinator.fetch()
    assert (coordinator.folder / "adapter").resolve().name == "5"
    coordinator.meddle = Mock()
    assert coordinator.fetch() == 6


def test_a_release_in_the_middle_of_a_download_is_the_one_that_arrives(coordinator):
    coordinator.release("c1", 5)
    coordinator.meddle = lambda _: coordinator.release("c1", 6)
    assert coordinator.fetch() == 6


def test_a_device_never_goes_back_to_an_older_version(coordinator):
    for number in (5, 6, 7):
        coordinator.release("c1", number), coordinator.fetch()
    assert sorted(path.name for path in (coordinator.folder / "adapters").iterdir()) == ["6", "7"]
    coordinator.state.devices["a"].cluster = "c2"
    assert coordinator.fetch() == 7
    coordinator.release("c2", 4)
    assert coordinator.fetch() == 7
    coordinator.release("c2", 9)
    assert coordinator.fetch() == 9
