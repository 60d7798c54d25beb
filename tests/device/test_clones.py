"""One name has one state folder. An earlier start is refused, and keeps its examples for a name of its own."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from threading import Event
from unittest.mock import Mock

import pytest

from fleettune.device.disk import Disk
from fleettune.device.folder_term import TERM_FILE, Fenced
from fleettune.device.queue import Queue
from fleettune.device.trainer import Trainer
from fleettune.device.training import fingerprint
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.status.data_health import problems
from fleettune.wire import calls
from tests.support.limited import limited
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums
from tests.support.site import running_site, until


async def test_a_clone_that_starts_in_anothers_leg_loses_no_leg_and_the_other_stays_refused(tmp_path):
    first_trains, second_has_finished = Event(), Event()

    def in_mid_leg(call, reply):
        if call is calls.BACKWARD:
            first_trains.set()
            assert second_has_finished.wait(300)
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(limited(servers, "a", 20)[0])
        shutil.copytree(tmp_path / "a", tmp_path / "clone" / "a")
        first = asyncio.create_task(night(limited(servers, "a", 90, in_mid_leg)[0]))
        await asyncio.to_thread(first_trains.wait, 300)
        try:
            await night(limited(elsewhere := replace(servers, folder=tmp_path / "clone"), "a", 60)[0])
        finally:
            second_has_finished.set()
        with pytest.raises(Fenced, match="fleettune enroll NEW-NAME"):
            await first
        with pytest.raises(Fenced):
            limited(servers, "a", 90)
        await servers.ledger.up_to_date()
        assert not history(elsewhere, "a", "abandoned") and servers.ledger.state.devices["a"].position == 60
        assert problems(servers.ledger.state)["fenced"].worst == {"a": 1}


async def test_of_clones_that_never_run_at_once_one_is_refused_at_its_second_start(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(limited(servers, "a", 20)[0])
        shutil.copytree(tmp_path / "a", tmp_path / "clone" / "a")
        await night(limited(servers, "a", 30)[0])
        await night(limited(elsewhere := replace(servers, folder=tmp_path / "clone"), "a", 40)[0])
        with pytest.raises(Fenced):
            await night(limited(servers, "a", 90)[0])
        await night(limited(elsewhere, "a", 50)[0])
        await servers.until(lambda: servers.ledger.state.devices["a"].position == 50)


async def test_a_running_device_takes_its_name_again_after_a_restore(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(device := limited(servers, "a", 20)[0])
        await servers.ledger.propose(records.Restored(epoch=1))
        assert not servers.ledger.state.devices["a"].folder_term
        await night(device)
        await servers.ledger.up_to_date()
        assert servers.ledger.state.devices["a"].folder_term == int((tmp_path / "a" / TERM_FILE).read_text())


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_a_disk_that_is_behind_puts_no_saved_example_in_a_second_fingerprint(tmp_path, monkeypatch, disk):
    described, noised = [], fingerprint.fingerprint
    monkeypatch.setattr(fingerprint, "fingerprint", lambda *both: described.append(len(both[1])) or noised(*both))
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(limited(servers, "a", 20)[0])
        if disk == "old":
            shutil.copytree(tmp_path / "a", tmp_path / "other" / "a")
        await night(limited(servers, "a", 50)[0])
        await servers.until(lambda: servers.ledger.state.devices["a"].position == 50)
        await night(limited(replace(servers, folder=tmp_path / "other"), "a", 90)[0])
        await servers.until(lambda: servers.ledger.state.devices["a"].position == 90)
    assert described == [20, 30, 40]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site"), "coordinator.discover_tasks=false") as site:
        Trainer(site.folder / "idle", site.run("enroll", "idle")).close()  # it keeps the round open
        site.run("open")
        yield site


def train(trainer: Trainer, new: int = 0, seed: int = 0) -> None:
    """Its queue, with so many new examples. None is held back."""
    trainer.queue.add(sums(new, seed))
    assert trainer.train("none", [], measure=False).may_delete


def saved_by(site, name: str) -> int:
    return site.json("status", "--device", name)["examples_saved"]


def fence(site, name: str, tmp_path: Path) -> Path:
    """Returns a folder that has saved 10 examples, and was fenced with 7 more by a clone that has saved 5."""
    with Trainer(first := tmp_path / "first/state", site.run("enroll", name)) as original:
        train(original, 10)
        with Trainer(shutil.copytree(first, tmp_path / "clone/state")) as clone:
            train(clone, 5, seed=100)
        with pytest.raises(Fenced):
            train(original, 7, seed=200)
    return first


def test_examples_that_both_clones_have_are_saved_under_one_name_only(site, tmp_path):
    lines = sums(30, seed=400)
    with Trainer(folder := tmp_path / "first/state", site.run("enroll", "buggy")) as original:
        assert original.train("day", lines[:10], measure=False).may_delete
        original.queue.add(sums(6, seed=500), batch="shared")
        with Trainer(shutil.copytree(folder, tmp_path / "clone/state")) as clone:
            clone.queue.add(sums(4, seed=600), batch="tuesday")
            assert clone.train("day", lines[:20], measure=False).may_delete
        with pytest.raises(Fenced):
            train(original)
    with Trainer(folder, site.run("enroll", "barrow")) as parted:
        parted.queue.add(sums(3, seed=700), batch="tuesday")
        assert parted.train("day", lines, measure=False).may_delete
        assert parted.queue.counts()["shared"] == {"saved": 6}
    assert (saved_by(site, "buggy"), saved_by(site, "barrow")) == (20 + 6 + 4, 10 + 3)
    assert not (folder / "keys.former").exists()


def test_what_a_clone_had_when_it_was_parted_is_parked_if_the_other_has_not_read_it_yet(site, tmp_path):
    with Trainer(folder := tmp_path / "first/state", site.run("enroll", "wagon")) as original:
        original.queue.add(sums(6, seed=500), batch="shared")
    copy = shutil.copytree(folder, tmp_path / "clone/state")
    with Trainer(copy, site.run("enroll", "sledge"), name="SN-9") as parted:
        parted.queue.add(sums(3, seed=700), batch="own")
        parted.train("none", [], measure=False)
        assert parted.queue.counts() == {"shared": {"parked": 6}, "own": {"saved": 3}}
    with Trainer(folder) as original:
        train(original)
    assert (saved_by(site, "wagon"), saved_by(site, "sledge")) == (6, 3)


def test_what_a_fenced_folder_had_is_parked_if_its_former_key_no_longer_works(site, tmp_path):
    folder = fence(site, "trolley", tmp_path)
    Trainer(tmp_path / "wiped", site.run("enroll", "trolley")).close()
    with Trainer(folder, site.run("enroll", "dolly")) as parted:
        parted.train("none", [], measure=False)
        assert parted.queue.counts()[""] == {"saved": 10, "parked": 7}


def test_a_fenced_folder_keeps_its_examples_and_trains_only_the_unsaved_ones_under_its_own_name(site, tmp_path):
    folder = fence(site, "van", tmp_path)
    assert "which was refused: van." in site.run("status")
    for command in "device", "fetch":
        assert "Another state folder has the name van" in site.run(command, "--state", folder, code=1)
    assert Queue(folder).counts()[""]["waiting"] == 7

    with Trainer(folder, site.run("enroll", "lorry")) as parted:
        train(parted)
    with Trainer(tmp_path / "clone/state") as clone:
        train(clone, 1, seed=300)
    assert (saved_by(site, "van"), saved_by(site, "lorry")) == (16, 7)
    assert "another state folder" not in site.run("status", "--device", "van")


def test_only_a_new_token_gives_a_fenced_folder_its_name_back(site, tmp_path):
    folder = fence(site, "bike", tmp_path)
    withdrawn = site.run("enroll", "cart")
    site.run("revoke", "cart")
    with pytest.raises(Fenced):
        Trainer(folder, withdrawn)
    with Trainer(folder, site.run("enroll", "bike")) as again:
        train(again)
    assert saved_by(site, "bike") == 22
    with Trainer(tmp_path / "clone/state") as clone, pytest.raises(UserError, match="has been replaced"):
        train(clone)


def test_a_change_of_name_that_was_interrupted_is_finished_at_the_next_start(site, tmp_path, monkeypatch):
    folder, token = fence(site, "truck", tmp_path), site.run("enroll", "trailer")
    with monkeypatch.context() as patch:
        patch.setattr(Disk, "leave_name", Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            Trainer(folder, token)
    with Trainer(folder) as parted:
        train(parted)
    assert saved_by(site, "trailer") == 7


def test_machines_made_from_one_image_each_get_a_name_by_their_serials(site, tmp_path):
    depot = site.run("enroll", "north", "--depot", 9)
    with Trainer(tmp_path / "image/state", depot, name="SN-0") as image:
        train(image, 10)

    def start(number: int) -> str:
        folder = shutil.copytree(tmp_path / "image", tmp_path / f"{number}") / "state"
        with Trainer(folder, depot, name=f"SN-{number}") as trainer:
            train(trainer, number, seed=100 * number)
        return trainer.name

    with ThreadPoolExecutor() as pool:
        names = list(pool.map(start, [1, 2, 3]))
    with Trainer(tmp_path / "image/state", depot, name="SN-0") as image:
        train(image, 1, seed=900)
    until(lambda: [saved_by(site, name) for name in (image.name, *names)] == [11, 1, 2, 3])
