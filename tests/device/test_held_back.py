"""What a device holds back is never trained, whatever happens to its files and notes, and the rest is trained once."""

import asyncio
import shutil

import numpy as np
import pytest

from fleettune.coordinator.settings import Settings
from fleettune.device.disk import Disk
from fleettune.device.examples import backlog
from fleettune.device.examples.held_back import how_many
from fleettune.device.examples.holding_again import hold_again
from fleettune.ledger.records import Restored
from fleettune.model.tokens import Encoder
from tests.support.examples import Machine, held_back_in, hold_back, numbered
from tests.support.servers import running_servers, sums


async def test_a_few_are_kept_out_of_training_through_nights_and_a_wiped_disk(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=4)
        state, pairs = servers.ledger.state, []

        async def night(new: int) -> tuple[int, int]:
            """How many were trained, and how many measured with."""
            pairs.extend(sums(new, seed=len(pairs)))
            await servers.open_round(["a"])
            before, device = state.devices["a"].position, servers.device("a", pairs)
            await asyncio.to_thread(device.night)
            await servers.until(lambda: state.reviewed)
            ((acknowledged, usable),) = device.progress.values()
            assert acknowledged == usable  # so the application may delete them
            return state.devices["a"].position - before, state.clusters["c1"].reviews[-1].losses["all"].examples

        assert await night(200) == (196, 4)
        (held,) = held_back_in(tmp_path / "a")
        encoder = Encoder(servers.base.folder)
        assert [ids for ids, *_ in held.examples] == [list(encoder.encode(*pair).ids) for pair in pairs[98:102]]
        assert await night(40) == (38, 6)
        Disk(tmp_path / "a").held_back.erase()  # as another model does, or three later releases
        await servers.ledger.propose(Restored(state.epoch + 1))
        assert await night(20) == (19, 7)
        shutil.rmtree(tmp_path / "a")
        assert await night(60) == (57, 3)


def test_a_device_keeps_the_nights_that_were_not_dropped(tmp_path):
    disk = Disk(tmp_path)
    for night in range(1, 8):
        hold_back(disk, night, "c1", [(np.arange(night + 1), 1)])
    disk.held_back.drop([(1, "c1"), (2, "c2"), (4, "c1"), (5, "c1")])
    every = [(night, "c1") for night in range(1, 8)]
    assert [night for night, _ in disk.held_back.within(99, every)] == [2, 3, 6, 7]


@pytest.mark.parametrize(
    ("answer", "ignored", "cut"),
    [(2, [], ([0, 1, 6, 7, 8, 9], 2, [])), (9, [], ([*range(6)], 5, [])), (6, [1, 4], ([0, 2, 3, 4, 5, 6], 3, [1]))],
)
def test_examples_that_were_held_back_under_a_higher_token_limit_are_cut_to_it(tmp_path, answer, ignored, cut):
    hold_back(disk := Disk(tmp_path), 1, "c1", [(np.arange(10), answer, ignored)])
    [(_, (ids, *rest))] = disk.held_back.within(6, [(1, "c1")])
    assert (ids.tolist(), *rest) == cut


def by_thousands(examples, _tasks):
    return [f"c{examples[index][0][0] // 1000}" for index in range(len(examples))]


def held_by(machine) -> dict[str, list[int]]:
    return {night.cluster: [ids[0] for ids, *_ in night.examples] for night in held_back_in(machine.state)}


@pytest.mark.parametrize("run", [1, 4, 100])
def test_each_cluster_has_its_own_examples_held_back_however_their_runs_alternate(tmp_path, run):
    machine = Machine(tmp_path, held_back=8, place=by_thousands)
    machine.queue.add(numbered(1000 * (1 + index // run % 3) + index for index in range(600)))
    assert len(machine.night()) == 600 - 24
    assert {name: [f"c{each // 1000}" for each in own] for name, own in held_by(machine).items()} == {
        name: [name] * 8 for name in ("c1", "c2", "c3")
    }


def test_a_task_behind_more_examples_than_fit_in_memory_has_examples_held_back(tmp_path, monkeypatch):
    monkeypatch.setattr(backlog, "WINDOW_ROWS", 100)
    machine = Machine(tmp_path, held_back=8, place=by_thousands)
    machine.write("day.jsonl", [*range(1000, 1450), *range(2000, 2060)])
    assert len(machine.night()) == 510 - 11
    assert {name: len(own) for name, own in held_by(machine).items()} == {"c1": 8, "c2": 3}


def test_a_task_that_turns_up_after_a_restart_in_mid_round_has_examples_held_back(tmp_path):
    machine = Machine(tmp_path, held_back=8, place=by_thousands)
    machine.write("first.jsonl", range(1000, 1300))
    machine.night(most_legs=1)
    machine.append("first.jsonl", [1300])
    machine.write("second.jsonl", range(2000, 2200))
    machine.ledger.night -= 1
    machine.night()
    assert {name: {each // 1000 for each in own} for name, own in held_by(machine).items()} == {"c1": {1}, "c2": {2}}
    assert len(machine.ledger.held_back) == 16 and len(machine.ledger.trained) == 501 - 16


@pytest.mark.parametrize("killed", ["in mid-leg", "before sending"])
def test_nothing_is_held_back_until_the_ledger_knows(tmp_path, killed):
    machine = Machine(tmp_path, held_back=8)
    machine.queue.add(numbered(range(200)))
    machine.night(most_legs=1, killed=killed)
    assert not held_by(machine)
    machine.night()
    assert sorted(machine.ledger.trained + machine.ledger.held_back) == list(range(200))


@pytest.mark.parametrize(
    ("setting", "is_small_fleet", "held"),
    [(None, True, [4, 16]), (None, False, [2, 8]), (8, True, [2, 8]), (0, True, [0, 0])],
)
def test_a_small_fleet_holds_back_twice_as_many_unless_the_operator_says_how_many(setting, is_small_fleet, held):
    most = Settings(held_back=setting).most_held_back(is_small_fleet)
    assert [how_many(new, most) for new in (40, 3000)] == held


@pytest.mark.parametrize("a_night", [2, 3, 4])
def test_a_device_with_a_few_examples_a_night_soon_holds_one_back_and_then_about_one_in_twenty(a_night):
    trained, held = 0, []
    for _ in range(200 // a_night):
        held.append(how_many(a_night, 8, trained))
        trained += a_night - held[-1]
    assert any(held[:3]) and 10 <= sum(held) <= 20


@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.parametrize("is_added", [False, True])
def test_after_a_restore_the_backups_nights_are_held_back_again_unless_forgotten(tmp_path, is_added, is_forgotten):
    machine = Machine(tmp_path, held_back=8)
    machine.queue.add(numbered(range(200))) if is_added else machine.write("monday.jsonl", range(200))
    machine.night()
    held, backup = held_back_in(machine.state), machine.ledger.backup()
    machine.write("tuesday.jsonl", range(200, 300)), machine.night()
    machine.queue.erase() if is_forgotten else Disk(machine.state).held_back.erase()
    machine.ledger.restore(backup), machine.night(most_legs=0)
    for _ in range(2):
        hold_again(Disk(machine.state).database, machine.ledger.era, machine.ledger.night, machine.backlog.to_hold)
        assert held_back_in(machine.state) == ([] if is_forgotten else held)


def test_examples_that_come_after_forget_hold_back_only_their_own_share(tmp_path):
    """A device that may hold back 32 holds back one in ten."""
    machine = Machine(tmp_path, held_back=32)
    for numbers, trained in (range(200), 180), (range(200, 220), 18):
        machine.queue.add(numbered(numbers))
        machine.ledger.night = 0
        assert len(machine.night()) == trained
        machine.queue.erase()


def test_after_a_restore_lines_are_held_back_again_from_a_later_export(tmp_path):
    (machine := Machine(tmp_path, held_back=8)).write("all.jsonl", range(200))
    machine.night()
    held, backup = held_back_in(machine.state), machine.ledger.backup()
    Disk(machine.state).held_back.erase()
    (machine.data / "all.jsonl").unlink()
    machine.ledger.restore(backup), machine.night(most_legs=0)
    database, ledger = Disk(machine.state).database, machine.ledger
    sought = hold_again(database, ledger.era, ledger.night, machine.backlog.to_hold)
    machine.write("all.jsonl", [200, *range(200)]), machine.night(most_legs=0)
    assert not hold_again(database, 0, ledger.night, machine.backlog.to_hold, sought)
    assert held and held_back_in(machine.state) == held
