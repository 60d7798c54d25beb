"""A device deletes only what it made, leaves its application room, and holds no adapter that has been withdrawn."""

import errno
import shutil
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.coordinator.releases import adapter_downloads
from fleettune.device import adapter_install, download
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.adopting import Adopting
from fleettune.device.disk import Disk
from fleettune.device.holdings import holdings_in
from fleettune.device.limits import Limits
from fleettune.device.memo import Finding
from fleettune.device.state_folder import claim
from fleettune.device.trainer import Trainer
from fleettune.device.vouching import drop_undone
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.state import Cluster, State, Version
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import write_token
from fleettune.wire.identity import Authority
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.downloads import Coordinator, in_use, subscribed


@pytest.fixture
def coordinator(tmp_path):
    (tmp_path / "state").mkdir()
    return Coordinator(tmp_path / "state")


def plant(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("the only copy")
    return path


def enact(coordinator, record) -> None:
    state = coordinator.state
    assert rules.apply(state, state.sequence + 10, 0.0, r.Envelope(record, 0, 0.0)) is None


@pytest.mark.parametrize(
    "name", ["model/config.json", "adapter/notes.txt", "adapters/own/notes.txt", "notes.json", "strays"]
)
def test_a_folder_with_the_applications_files_under_its_names_is_refused(tmp_path, name):
    plant(tmp_path / name)
    with pytest.raises(UserError, match="is not this device's"):
        Trainer(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [name.partition("/")[0]]


def test_what_the_application_puts_there_later_is_left_alone(coordinator):
    names = "adapters/hand-tuned/notes.txt", "adapters/c7/notes.txt", "adapter/notes.txt", "model/model.safetensors"
    planted = [plant(coordinator.folder / name) for name in names]
    coordinator.release("c1", 5), subscribed(coordinator, Limits(), "c1")()
    disk = Disk(coordinator.folder)
    disk.use_model("old"), disk.use_model("new")
    assert in_use(coordinator, "adapters/c1") == 5 and all(path.exists() for path in planted)


@pytest.mark.parametrize("name", ["../../data", "c1/../../../data", "{tmp}/data"])
def test_a_servers_name_for_a_cluster_is_never_a_path(coordinator, tmp_path, name):
    examples = plant(tmp_path / "data/monday.jsonl")
    coordinator.release("c1", 5)
    clusters, name = coordinator.state.clusters, name.format(tmp=tmp_path)
    clusters[name], coordinator.state.devices["a"].cluster = clusters["c1"], name
    with pytest.raises(UserError, match="no real one"):
        coordinator.fetch()
    assert examples.exists() and sorted(path.name for path in tmp_path.iterdir()) == ["data", "state"]


def test_an_adapter_that_would_take_the_disks_last_room_is_not_begun(coordinator, monkeypatch):
    coordinator.release("c1", 5)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 30, 0, 10 << 20))
    with pytest.raises(OSError, match="No space"):
        coordinator.fetch()
    assert not coordinator.offsets


def test_a_download_that_fills_the_disk_all_the_same_gives_the_room_back(coordinator, monkeypatch):
    def half_export(_adapter, _config, folder, **_):
        plant(folder / "adapter_model.safetensors")
        raise OSError(errno.ENOSPC, "No space")

    coordinator.release("c1", 5), coordinator.fetch(), coordinator.release("c1", 6)
    before = sorted(coordinator.folder.rglob("*"))
    monkeypatch.setattr(adapter_install, "export_peft", half_export)
    with pytest.raises(OSError, match="No space"):
        coordinator.fetch()
    assert sorted(coordinator.folder.rglob("*")) == before and in_use(coordinator) == 5


def test_so_does_a_download_of_the_model(tmp_path, monkeypatch):
    servers = Mock(catalogue=lambda: Mock(hashes=[b""], sizes=[4], chat={}), fetch=lambda _: Mock(data=b"half"))
    monkeypatch.setattr(download, "os", Mock(fsync=Mock(side_effect=OSError(errno.EDQUOT, "Quota exceeded"))))
    with pytest.raises(OSError, match="Quota"):
        download.Download(servers, tmp_path).complete(0)
    assert not list(tmp_path.glob("*.draft"))


def test_an_abandoned_download_does_not_take_the_room_of_the_next(coordinator, monkeypatch):
    stale = plant(coordinator.folder / "adapters/c1.0123456789abcdef.draft")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 30, 0, 0 if stale.exists() else 1 << 30))
    coordinator.release("c1", 5)
    assert coordinator.fetch() == 5


def test_a_device_on_its_last_night_does_not_stay_for_a_round_that_a_restore_has_undone(coordinator):
    folder = coordinator.folder
    adopting = Adopting(Mock(), Mock(), Disk(folder), folder, Limits(), measures=True, fetches=True)
    adopting.subscription.follow("c1", 1)
    hellos = [pb.HelloReply(round=1, open=True, held_back=8, epoch=epoch) for epoch in (0, 7)]
    assert adopting.stay_for(1, Mock(side_effect=hellos), Mock(), in_turn=True) is False


async def test_an_empty_ledger_tells_no_device_that_it_is_not_enrolled():
    ledger = AsyncMock(state=State(), now=lambda: 0.0)
    with pytest.raises(TryAgain, match="empty"):
        await LedgerCatchUp(ledger).enrolled("van")
    ledger.state.epoch = 1
    with pytest.raises(Refused, match="not_enrolled"):
        await LedgerCatchUp(ledger).enrolled("van")


def test_a_device_that_has_lost_its_notes_fetches_its_clusters_release(coordinator):
    coordinator.release("c1", 5), subscribed(coordinator, Limits())()
    assert in_use(coordinator) == 5


def test_a_restore_takes_a_later_release_away_and_gives_the_backups_again(coordinator):
    coordinator.release("c1", 5)
    backed_up = coordinator.state.clusters["c1"].released
    coordinator.release("c1", 6), coordinator.fetch()
    coordinator.state.clusters["c1"].released = backed_up
    enact(coordinator, r.Restored(1))
    folder, _, version = coordinator.adapters().fetch("", Mock())
    assert version > 6 and folder.resolve().suffix[1:] == backed_up.weights[-64:-48]


def test_weights_that_a_restore_leaves_released_are_kept_even_while_their_number_is_withheld(coordinator):
    coordinator.release("c1", 5), coordinator.fetch()
    enact(coordinator, r.Restored(1))
    coordinator.state.devices["a"].highest_version, coordinator.offsets = coordinator.state.number + 1, []
    assert coordinator.fetch() == 5 and not coordinator.offsets


@pytest.mark.parametrize("terms", [r.Terms("new", 4), r.Terms("old", 2)])
def test_after_a_rebase_an_old_adapter_is_not_given_for_a_new_cluster_of_its_name(coordinator, terms):
    state = coordinator.state
    state.terms, state.round = r.Terms("old", 4), replace(state.round, open=False)
    coordinator.release("c1", 5), coordinator.fetch()
    enact(coordinator, r.Rebase(terms))
    state.clusters["c1"] = Cluster(Version(state.number, 0), label="chat")
    with pytest.raises(UserError):
        coordinator.adapters().fetch("chat", Mock())
    assert {path.name for path in coordinator.folder.rglob("*")} == {"adapters", "lock", "fleettune-memo-1.json"}


def test_a_process_that_withdraws_an_adapter_spares_the_one_that_another_has_just_fetched(coordinator):
    def answer_after_the_other_has_fetched(request):
        coordinator.fetch()
        return coordinator.adapter(request)

    coordinator.release("c1", 5), coordinator.fetch(), coordinator.release("c1", 7)
    coordinator.state.era = 6
    drop_undone(AdapterFolder(coordinator.folder), Mock(adapter=answer_after_the_other_has_fetched), 6)
    assert in_use(coordinator) == 7


def test_a_fetch_that_the_devices_training_overtakes_goes_on_under_a_new_number(coordinator, monkeypatch):
    monkeypatch.setattr(adapter_downloads, "PIECE_BYTES", 4096)
    coordinator.release("c1", 5), coordinator.fetch(), coordinator.release("c1", 6)
    coordinator.meddle = lambda _: setattr(coordinator.state.devices["a"], "highest_version", 7)
    assert (coordinator.fetch(), in_use(coordinator)) == (6, 8)


def test_a_device_that_lost_all_of_its_keys_trusts_nothing_that_it_was_told_under_them(coordinator, monkeypatch):
    (coordinator.folder / "fleettune.lock").touch()
    coordinator.release("c1", 5), subscribed(coordinator, Limits())()
    credentials = Authority.create(coordinator.folder.parent / "authority").issue("device", "a")
    monkeypatch.setattr("fleettune.device.former_name.join", lambda *_, **__: credentials)
    Trainer(coordinator.folder, write_token(bytes(16), ["h:1"], ["h:2"], credentials.servers_ca_pem, b"", "a")).close()
    assert not (coordinator.folder / "adapter").exists() and not Disk(coordinator.folder).notes.highest_version


def test_a_folder_that_was_wiped_but_for_the_devices_history_is_still_its_own(tmp_path):
    Disk(tmp_path / "wiped").record(1, "finished")
    claim(tmp_path / "wiped").close()
    plant(tmp_path / "other/history.jsonl")
    with pytest.raises(UserError, match="is not this device's"):
        claim(tmp_path / "other")


def test_a_release_for_which_a_quota_has_no_room_is_downloaded_ever_more_rarely(coordinator, monkeypatch):
    monkeypatch.setattr(adapter_install, "export_peft", Mock(side_effect=OSError(errno.EDQUOT, "Quota exceeded")))
    coordinator.release("c1", 5)
    wake = subscribed(coordinator, Limits())
    for _ in range(31):
        wake()
    assert coordinator.offsets.count(0) == 5


def test_a_download_that_is_cut_and_keeps_its_progress_goes_on_at_each_call(coordinator, monkeypatch):
    def cut_every_second_piece(_reply):
        if len(coordinator.offsets) % 2 == 0:
            raise UserError("The adapter does not arrive.")

    monkeypatch.setattr("fleettune.coordinator.releases.adapter_downloads.PIECE_BYTES", 1000)
    coordinator.release("c1", 5)
    coordinator.meddle, wake = cut_every_second_piece, subscribed(coordinator, Limits())
    for _ in range(6):
        wake()
    assert coordinator.offsets[-1] == 6000


def test_a_device_with_more_adapters_than_it_can_report_names_those_that_need_the_operator(tmp_path):
    with (folder := AdapterFolder(tmp_path)).changing_memo() as memo:
        memo.findings = {f"c{number}": Finding(is_worse=number == 9) for number in range(1, 50)}
        memo.unmeasured = {"c8": "ab" * 32}
    assert {"c8", "c9"} <= {each.cluster for each in holdings_in(folder, 0).holdings}
