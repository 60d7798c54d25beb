"""Fetching the released adapter: in pieces, through failures, and never backwards."""

import asyncio
import hashlib
import json
import shutil
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import adapter_downloads
from fleettune.device.adapter import Adapters
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import Disk
from fleettune.device.limits import _SMALL_CALLS_BYTES, Limits
from fleettune.device.releases import FOLLOWED_NIGHTS, Subscription
from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.adapter import VERSION_CODEC, Factors, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from fleettune.wire import fleet_pb2 as pb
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

    def pretend_to_be_called(self, monkeypatch) -> None:
        """By `fetch_adapter`, on its folder."""
        (self.folder / "model").mkdir(exist_ok=True), (self.folder / "coordinators").touch()
        shutil.copy(SMALL_MODEL / "config.json", self.folder / "model")
        self.state.terms = Mock(model=Disk(self.folder).notes.model)
        for name, stand_in in (("Credentials", Mock()), ("GrpcLink", Mock()), ("Servers", Mock(return_value=self))):
            monkeypatch.setattr(f"fleettune.device.adapter.{name}", stand_in)

    def fetch(self) -> int:
        folder, _, version = Adapters(self, CONFIG, self.folder, Limits()).update("", Mock())
        assert all(np.allclose(b_RO, version) for _, b_RO in import_peft(folder, CONFIG).values())
        return version


def in_use(coordinator: Coordinator, link: str = "adapter") -> int:
    return json.loads((coordinator.folder / link / "release.json").read_text())["version"]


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


def test_a_device_that_asks_for_a_stand_in_which_it_was_not_using_gets_the_base_model(coordinator):
    coordinator.release("c1", 5)
    cluster = coordinator.state.clusters["c1"]
    cluster.parent, cluster.stands_in, cluster.reviews = "c2", True, [Mock()]
    assert coordinator.fetch() == coordinator.fetch() == 0 and not coordinator.offsets
    coordinator.release("c1", 6)
    cluster.stands_in = False
    assert coordinator.fetch() == in_use(coordinator) == 6


def test_a_damaged_download_never_replaces_the_adapter_in_use(coordinator):
    coordinator.release("c1", 5), coordinator.fetch(), coordinator.release("c1", 6)
    coordinator.meddle = lambda reply: setattr(reply, "data", bytes(len(reply.data)))
    with pytest.raises(UserError, match="did not arrive as it was released"):
        coordinator.fetch()
    assert in_use(coordinator) == 5
    coordinator.meddle = Mock()
    assert coordinator.fetch() == 6


def test_a_release_in_the_middle_of_a_download_is_the_one_that_arrives(coordinator):
    coordinator.release("c1", 5)
    coordinator.meddle = lambda _: coordinator.release("c1", 6)
    assert coordinator.fetch() == 6


def test_a_device_never_goes_back_to_an_older_version(coordinator):
    for number in (5, 6, 7):
        coordinator.release("c1", number), coordinator.fetch()
    assert len(list(coordinator.folder.glob("adapters/c1.*"))) == 2
    coordinator.state.devices["a"].cluster, coordinator.state.devices["a"].highest_version = "c2", 7
    assert coordinator.fetch() == 7
    coordinator.release("c2", 4)
    assert coordinator.fetch() == 7
    coordinator.release("c2", 9)
    assert coordinator.fetch() == 9


def test_a_version_older_than_one_that_it_trained_on_is_withheld_until_it_is_renumbered(coordinator):
    coordinator.release("c1", 5)
    coordinator.state.devices["a"].highest_version = 6
    with pytest.raises(UserError, match="try after the next round"):
        coordinator.fetch()
    assert not coordinator.offsets


def subscribed(coordinator: Coordinator, limits: Limits, *clusters: str):
    subscription = Subscription(coordinator, Disk(coordinator.folder), coordinator.folder, limits)
    for cluster in clusters:
        subscription.follow(cluster, 1)

    def wake(round: int = 1) -> None:
        released = {name: each.released.number for name, each in coordinator.state.clusters.items()}
        subscription.fetch(pb.HelloReply(round=round, cluster="c1", released=released), CONFIG)

    return wake


def test_a_device_fetches_each_of_its_clusters_in_16_bits_and_a_hold_costs_no_download(coordinator):
    wake = subscribed(coordinator, Limits(), "c1", "c2")
    coordinator.release("c1", 6), coordinator.release("c2", 5), wake()
    assert [in_use(coordinator, link) for link in ("adapter", "adapters/c1", "adapters/c2")] == [6, 6, 5]
    assert b'"F32"' not in (coordinator.folder / "adapter/adapter_model.safetensors").read_bytes()
    cluster, coordinator.offsets = coordinator.state.clusters["c1"], []
    cluster.released = replace(cluster.released, number=9)
    wake()
    assert in_use(coordinator) == 9 and not coordinator.offsets


def test_a_rollback_to_the_initial_adapter_replaces_the_one_in_use(coordinator):
    wake = subscribed(coordinator, Limits(), "c1")
    coordinator.release("c1", 5), wake()
    coordinator.state.clusters["c1"].released = Version(7, 2)
    wake()
    assert in_use(coordinator) == 7
    assert not any(b_RO.any() for _, b_RO in import_peft(coordinator.folder / "adapter", CONFIG).values())
    coordinator.release("c1", 8), wake()
    assert coordinator.fetch() == 8


def test_a_release_that_the_cap_put_off_is_not_shut_out_by_a_later_number_of_another_task(coordinator):
    limits = Limits(bytes_a_night=1 << 20)
    wake = subscribed(coordinator, limits, "c1", "c2")
    coordinator.release("c2", 4), wake()
    limits.count_from(1, spent=1_000_000)
    coordinator.release("c1", 5)
    other = coordinator.state.clusters["c2"]
    other.released = replace(other.released, number=6)
    wake()
    limits.count_from(2), wake(round=2)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 6)


def test_nor_is_one_that_a_full_disk_put_off(coordinator):
    wake = subscribed(coordinator, Limits(), "c1", "c2")
    coordinator.release("c1", 4), wake()
    coordinator.release("c1", 5), coordinator.release("c2", 6)
    coordinator.meddle = Mock(side_effect=[OSError("No space left on device"), *[None] * 1000])
    wake(), wake(round=2)
    assert in_use(coordinator) == 5


def test_a_number_that_comes_later_in_the_round_waits_too_and_both_are_fetched_in_the_next(coordinator):
    wake = subscribed(coordinator, Limits(), "c1", "c2")
    coordinator.release("c1", 5), coordinator.release("c2", 6)
    coordinator.meddle = Mock(side_effect=[OSError("No space left on device"), *[None] * 1000])
    wake(), coordinator.release("c2", 7), wake(), wake(round=2)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 7)


def test_two_tasks_take_turns_under_a_cap_that_has_room_for_one_download_a_night(coordinator):
    limits, fetched = Limits(bytes_a_night=1 << 20), []
    wake = subscribed(coordinator, limits, "c1", "c2")
    coordinator.meddle = lambda reply: setattr(limits.traffic, "down", limits.traffic.down + len(reply.data))
    for round in range(1, 5):
        coordinator.release("c1", 10 * round), coordinator.release("c2", 10 * round + 1)
        limits.count_from(round)
        limits.bytes_a_night = _SMALL_CALLS_BYTES + 3 * max(map(len, coordinator.blobs.values())) // 2
        wake(round), wake(round)
        fetched.append([AdapterFolder(coordinator.folder).version_of(name) for name in ("c1", "c2")])
    assert fetched == [[10, 0], [10, 21], [30, 21], [30, 41]]


def test_a_release_that_is_later_than_was_announced_shuts_out_a_lower_one_that_was_due(coordinator):
    coordinator.release("c1", 7), coordinator.release("c2", 6)
    hello = pb.HelloReply(round=1, cluster="c1", released={"c1": 5, "c2": 6}, serving=["c2"])
    Subscription(coordinator, Disk(coordinator.folder), coordinator.folder, Limits()).fetch(hello, CONFIG)
    assert [AdapterFolder(coordinator.folder).version_of(name) for name in ("c1", "c2")] == [7, 0]


def test_a_cap_with_room_for_both_passes_neither_over(coordinator):
    wake = subscribed(coordinator, Limits(bytes_a_night=1 << 30), "c1", "c2")
    coordinator.release("c2", 3), coordinator.release("c1", 4), wake()
    coordinator.release("c1", 5), coordinator.release("c2", 6), wake(round=2)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 6)


@pytest.mark.parametrize("label", ["route", ""])
def test_a_named_task_is_kept_and_followed_however_long_it_has_no_examples(coordinator, label):
    disk, clusters = Disk(coordinator.folder), coordinator.state.clusters
    subscription, clusters["c2"].label = Subscription(coordinator, disk, coordinator.folder, Limits()), label
    subscription.follow("c2", 1)
    for round in range(1, 3 + FOLLOWED_NIGHTS):
        subscription.follow("c1", round)
        coordinator.release("c2", 10 * round), coordinator.release("c1", 10 * round + 1)
        released = {name: each.released.number for name, each in clusters.items()}
        subscription.fetch(pb.HelloReply(round=round, cluster="c1", released=released), CONFIG)
    assert AdapterFolder(coordinator.folder).version_of("c2") == (released["c2"] if label else 0)


def test_so_is_one_that_the_device_keeps_because_a_release_failed_it(coordinator):
    kept, limits = coordinator.state.clusters["c2"], Limits()
    subscription, kept.label = Subscription(coordinator, Disk(coordinator.folder), coordinator.folder, limits), "route"
    coordinator.state.round.open, coordinator.state.terms = True, None
    subscription.follow("c2", 1)
    for round in range(1, 3 + FOLLOWED_NIGHTS):
        subscription.follow("c1", round)
        coordinator.release("c2", 10 * round), coordinator.release("c1", 10 * round + 1)
        subscription.fetch(coordinator._service.announce(pb.HelloReply(round=round), "a", CONFIG, 1), CONFIG)
        kept.withheld.setdefault("a", kept.released)
    assert [AdapterFolder(coordinator.folder).version_of(name) for name in ("c1", "c2")] == [10 * round + 1, 10]


@pytest.mark.parametrize("to_base", [False, True])
@pytest.mark.parametrize("has_tried", [False, True])
def test_a_rollback_that_needs_no_room_does_not_wait_behind_a_release_that_lacks_it(coordinator, has_tried, to_base):
    wake, clusters = subscribed(coordinator, Limits(), "c1", "c2"), coordinator.state.clusters
    coordinator.release("c1", 2), coordinator.release("c2", 3), wake()
    good = Version(0, 0) if to_base else clusters["c2"].released
    coordinator.release("c2", 4), wake()
    coordinator.meddle = Mock(side_effect=OSError("No space left on device"))
    coordinator.release("c1", 5)
    if has_tried:
        wake()
    clusters["c2"].released = replace(good, number=6)
    wake()
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (2, 6)
    coordinator.meddle = Mock()
    wake(round=2)
    assert in_use(coordinator) == 2  # promise 2
    clusters["c1"].released = replace(clusters["c1"].released, number=7)
    wake(round=2)
    assert in_use(coordinator) == 7


def rolled_back_past_what_it_has(coordinator: Coordinator):
    """c1's release 6 waits for room, and c2 is rolled back as 7 to weights that the device no longer has."""
    wake, cluster, had = subscribed(coordinator, Limits(), "c1", "c2"), coordinator.state.clusters["c2"], []
    coordinator.release("c1", 2)
    for number in (3, 4, 5):
        coordinator.release("c2", number), wake(), had.append(cluster.released)
    coordinator.meddle = Mock(side_effect=OSError("No space left on device"))
    coordinator.release("c1", 6), wake()
    cluster.released = replace(had[0], number=7)
    cluster.reviews = [Mock(outcome="withdrawn", weights=each.weights) for each in had[1:]]
    return wake


def test_nor_does_one_whose_download_has_room(coordinator):
    wake = rolled_back_past_what_it_has(coordinator)
    coordinator.meddle = Mock()
    wake()
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (2, 7)


def test_a_rollback_that_finds_no_room_either_shuts_out_no_release(coordinator, monkeypatch):
    wake = rolled_back_past_what_it_has(coordinator)
    with monkeypatch.context() as disk:
        disk.setattr(shutil, "disk_usage", lambda _: (1 << 30, 1 << 30, 0))
        wake()
    coordinator.meddle = Mock()
    wake(round=2)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (6, 7)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the weights that it is to have do not fit")
def test_a_rollback_reaches_a_device_whose_disk_stays_full(coordinator, monkeypatch):
    wake = rolled_back_past_what_it_has(coordinator)
    coordinator.meddle = Mock()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 30, 1 << 30, 0))
    wake(), wake(round=2)
    assert in_use(coordinator, "adapters/c2") == 7


def test_a_fetched_version_counts_as_one_that_the_device_has_had(coordinator):
    coordinator.release("c1", 5), subscribed(coordinator, Limits(), "c1")()
    assert Disk(coordinator.folder).notes.highest_version == 5


def test_a_download_that_would_pass_the_cap_is_not_begun_until_the_next_rounds_allowance(coordinator):
    limits = Limits(bytes_a_night=1 << 20)
    limits.count_from(1, spent=1_000_000)
    wake = subscribed(coordinator, limits, "c1")
    coordinator.release("c1", 5), wake()
    assert not coordinator.offsets
    limits.count_from(2), wake(round=2)
    assert in_use(coordinator) == 5


@pytest.mark.parametrize("when", ["tonight", "earlier"])
def test_a_device_that_has_lost_its_notes_fetches_the_release_of_each_task_that_it_did(coordinator, when):
    coordinator.release("c1", 5), coordinator.release("c2", 6)
    if when == "tonight":
        coordinator.state.devices["a"].pulls["c2"] = 1.0
    else:
        coordinator.state.clusters["c2"].served["a"] = 1
    hello = coordinator._service.announce(pb.HelloReply(), "a", CONFIG, 1.0)
    Subscription(coordinator, Disk(coordinator.folder), coordinator.folder, Limits()).fetch(hello, CONFIG)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 6)
    assert "c2" in Disk(coordinator.folder).notes.clusters
