"""Machines with one state folder take turns, however long their legs are."""

import asyncio
import shutil
from dataclasses import replace
from threading import Event

import pytest

from fleettune.coordinator.admission import check_in
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.timing import why_close
from fleettune.coordinator.settings import Settings
from fleettune.device import state_folder
from fleettune.device.disk import Disk
from fleettune.device.training import fingerprint
from fleettune.ledger import twins
from fleettune.ops.status.data_health import problems
from fleettune.ops.status.stages import stage_of
from fleettune.wire import calls
from tests.support.limited import limited
from tests.support.nights import history, night
from tests.support.servers import running_servers


async def test_a_clone_whose_leg_was_ended_by_the_others_waits_until_that_is_saved(tmp_path, monkeypatch):
    monkeypatch.setattr(check_in, "CLONE_SILENT_S", 300)
    first_trains, second_trains, first_has_asked_again, answers = Event(), Event(), Event(), []

    def of_the_first(call, reply):
        if call is calls.BACKWARD:
            first_trains.set()
            assert second_trains.wait(300)
        elif call is calls.CHECK_IN and second_trains.is_set():
            answers.append(reply)
            first_has_asked_again.set()
        return reply

    def of_the_second(call, reply):
        if call is calls.BACKWARD:
            second_trains.set()
            assert first_has_asked_again.wait(300)
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(limited(servers, "a", 20)[0])
        shutil.copytree(tmp_path / "a", tmp_path / "clone" / "a")
        first = asyncio.create_task(night(limited(servers, "a", 60, of_the_first)[0]))
        await asyncio.to_thread(first_trains.wait, 300)
        await night(limited(elsewhere := replace(servers, folder=tmp_path / "clone"), "a", 60, of_the_second)[0])
        await first
        assert answers[0].HasField("call_again_s") and not history(elsewhere, "a", "abandoned")
        assert servers.ledger.state.devices["a"].position == 60


async def cloned_after_a_night(servers):
    """Opens round 2 for the one device `a`. Returns the same servers, with the folder of its clone."""
    await servers.start_all()
    await servers.open_round(["a"])
    await night(limited(servers, "a", 20)[0])
    await servers.until(lambda: servers.ledger.state.settled)
    shutil.copytree(servers.folder / "a", servers.folder / "clone" / "a")
    await servers.open_round([])
    return replace(servers, folder=servers.folder / "clone")


async def test_a_clone_with_nothing_new_does_not_close_the_round_on_its_twin(tmp_path):
    trains, other_has_finished = Event(), Event()

    def in_mid_leg(call, reply):
        if call is calls.BACKWARD:
            trains.set()
            assert other_has_finished.wait(300)
        return reply

    async with running_servers(tmp_path) as servers:
        elsewhere, state = await cloned_after_a_night(servers), servers.ledger.state
        busy = asyncio.create_task(night(limited(servers, "a", 200, in_mid_leg)[0]))
        try:
            await asyncio.to_thread(trains.wait, 300)
            await night(limited(elsewhere, "a", 20)[0])
            await servers.ledger.up_to_date()
            assert FleetCensus.of(state).unfinished == 1
            assert twins.unsaved(state, state.devices["a"], state.time) == 180
        finally:
            other_has_finished.set()
        await busy
        await servers.until(lambda: state.settled)
        assert state.devices["a"].position == 200 and not problems(state)


async def test_a_clone_that_first_calls_after_the_close_is_reported_and_the_next_round_waits_for_it(tmp_path):
    async with running_servers(tmp_path) as servers:
        elsewhere, state = await cloned_after_a_night(servers), servers.ledger.state
        await night(limited(elsewhere, "a", 20)[0])
        await servers.until(lambda: state.settled)
        await night(limited(servers, "a", 60)[0])
        await servers.ledger.up_to_date()
        assert stage_of(state, state.devices["a"], state.time) != "done" and problems(state)["twin"].worst == {"a": 1}

        await servers.open_round([])
        await night(limited(elsewhere, "a", 20)[0], after=2)
        await servers.ledger.up_to_date()
        assert state.round.open and not why_close(state, FleetCensus.of(state), state.time, Settings())
        await night(limited(servers, "a", 60)[0], after=2)
        await servers.until(lambda: state.settled)
        assert state.devices["a"].position == 60 and not problems(state)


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


@pytest.mark.parametrize("change", ["restarted", "renamed", "copied", "imaged"])
def test_a_clone_that_is_made_in_mid_round_draws_its_own_nonce_and_a_restart_does_not(tmp_path, monkeypatch, change):
    def nonce_of(folder) -> int:
        (disk := Disk(folder)).draw_nonce(0, 1)
        return disk.notes.nonce[2]

    monkeypatch.setattr(state_folder, "MACHINE_ID", tmp_path / "machine-id")
    before = nonce_of(folder := tmp_path / "a")
    if change == "imaged":
        state_folder.MACHINE_ID.write_text("another")
    elif change != "restarted":
        folder = (shutil.copytree if change == "copied" else shutil.move)(folder, tmp_path / "b")
    assert (nonce_of(folder) != before) == (change in ("copied", "imaged"))
