"""Fetching the released adapter: in pieces, through failures, and never backwards."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases import adapter_downloads
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import Disk
from fleettune.device.limits import _SMALL_CALLS_BYTES, Limits
from fleettune.errors import UserError
from fleettune.ledger.state import Version
from fleettune.model.export import import_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import FOLLOWED_NIGHTS
from tests.support.downloads import CONFIG, Coordinator, in_use, subscribed


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(adapter_downloads, "PIECE_BYTES", 4096)
    monkeypatch.setattr("fleettune.device.adapter_install.PIECE_BYTES", 4096)
    monkeypatch.setattr(adapter_downloads, "REISSUE_GATHER_S", 0)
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
    assert in_use(coordinator) == 5
    coordinator.meddle = Mock()
    assert coordinator.fetch() == 6


def test_a_release_in_the_middle_of_a_download_is_the_one_that_arrives(coordinator):
    coordinator.release("c1", 5)
    coordinator.meddle = lambda _: coordinator.release("c1", 6)
    assert coordinator.fetch() == 6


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


def test_a_cap_with_room_for_both_passes_neither_over(coordinator):
    wake = subscribed(coordinator, Limits(bytes_a_night=1 << 30), "c1", "c2")
    coordinator.release("c2", 3), coordinator.release("c1", 4), wake()
    coordinator.release("c1", 5), coordinator.release("c2", 6), wake(round=2)
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 6)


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


def test_a_release_that_is_larger_than_the_cap_comes_over_several_days(coordinator):
    coordinator.release("c1", 5)
    limits = Limits(bytes_a_night=_SMALL_CALLS_BYTES + 2 * len(*coordinator.blobs.values()) // 3)
    coordinator.meddle = lambda reply: setattr(limits.traffic, "down", limits.traffic.down + len(reply.data))
    wake = subscribed(coordinator, limits, "c1")
    for round in 1, 2:
        limits.count_from(round), wake(round)
        assert 0 < limits.spending[1] < limits.bytes_a_night
    assert in_use(coordinator) == 5


def test_a_fetch_waits_for_a_new_number_that_is_refused_at_first(coordinator):
    coordinator.release("c1", 5)
    coordinator.state.devices["a"].highest_version, coordinator.back_off = 6, Mock()
    coordinator.service._limiter = Mock(take=Mock(side_effect=[False, False, True]))
    assert coordinator.fetch() == 5


def test_a_device_keeps_two_copies_of_a_clusters_adapter_at_most(coordinator):
    for number in (5, 6, 7):
        coordinator.release("c1", number), coordinator.fetch()
    assert len(list(coordinator.folder.glob("adapters/c1.*"))) == 2


def test_a_release_older_than_a_version_that_it_trained_on_comes_only_under_a_new_number(coordinator):
    coordinator.release("c1", 5)
    coordinator.state.devices["a"].highest_version = 6
    asked = pb.AdapterRequest(sha256=bytes.fromhex(coordinator.state.clusters["c1"].released.sha256))
    assert not (reply := coordinator.adapter(asked)).version and not reply.data
    assert (coordinator.fetch(), in_use(coordinator)) == (5, 7)


@pytest.mark.parametrize("lacks", ["bytes", "disk"])
def test_a_release_that_had_no_room_neither_holds_up_another_tasks_nor_is_shut_out_by_it(coordinator, lacks):
    limits = Limits(bytes_a_night=1 << 20)
    wake, other = subscribed(coordinator, limits, "c1", "c2"), coordinator.state.clusters["c2"]
    coordinator.release("c2", 4), wake()
    limits.count_from(1, spent=1_000_000 * (lacks == "bytes"))
    coordinator.meddle = Mock(side_effect=OSError("No space left on device"))
    coordinator.release("c1", 5)
    other.released = replace(other.released, number=6)
    wake()
    assert in_use(coordinator, "adapters/c2") == 6 and not (coordinator.folder / "adapter").exists()
    coordinator.meddle = Mock()
    limits.count_from(2), wake(round=2)
    assert (in_use(coordinator), coordinator.fetch()) == (7, 5)


@pytest.mark.parametrize("label", ["route", ""])
def test_a_named_task_is_kept_and_followed_however_long_it_has_no_examples(coordinator, label):
    wake, coordinator.state.clusters["c2"].label = subscribed(coordinator, Limits(), "c2"), label
    for round in range(1, 3 + FOLLOWED_NIGHTS):
        wake.follow("c1", round)
        coordinator.release("c2", 10 * round), coordinator.release("c1", 10 * round + 1), wake(round)
    assert AdapterFolder(coordinator.folder).version_of("c2") == (10 * round if label else 0)


def test_a_device_that_has_lost_its_notes_fetches_the_release_of_each_task_that_it_trained_tonight(coordinator):
    coordinator.release("c1", 5), coordinator.release("c2", 6)
    coordinator.state.devices["a"].pulls["c2"] = 1.0
    subscribed(coordinator, Limits())()
    assert (in_use(coordinator), in_use(coordinator, "adapters/c2")) == (5, 6)
