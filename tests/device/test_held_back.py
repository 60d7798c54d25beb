"""What a device holds back is never trained, whatever happens to its files and notes, and the rest is trained once."""

import asyncio
import shutil

import numpy as np
import pytest

from fleettune.device.examples.held_back import HeldBack, neighbours_in, places_in_runs
from fleettune.device.training.runs import runs_of, tasks_of
from fleettune.model.tokens import Encoder
from tests.support.servers import running_servers, sums


async def test_the_newest_few_are_kept_out_of_training_through_nights_and_a_wiped_disk(tmp_path):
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
        (held,) = HeldBack(tmp_path / "a" / "held-back.json").nights
        encoder = Encoder(servers.base.folder)
        assert [ids for ids, *_ in held.examples] == [list(encoder.encode(*pair).ids) for pair in pairs[-4:]]
        assert await night(40) == (38, 6)
        shutil.rmtree(tmp_path / "a")
        assert await night(60) == (57, 3)


def test_it_keeps_tonights_and_the_last_three_trusted_nights(tmp_path):
    held = HeldBack(tmp_path / "held")
    for night in range(1, 8):
        held.add(night, night, [(np.arange(night + 1), 1)], [night])
        held.note_leg(night, night, {night}, "c1")
        held.drop([(earlier, "c1") for earlier in (4, 5) if earlier < night])
    every = [(night, "c1") for night in range(1, 8)]
    assert [night for night, _ in HeldBack(tmp_path / "held").within(99, every)] == [2, 3, 6, 7]
    assert [night for night, _ in held.within(4, every)] == [2, 3]


def test_each_of_a_nights_tasks_has_its_share():
    runs = [range(200), range(200, 209), range(209, 400), range(400, 600)]
    assert places_in_runs(runs, 8) == {runs[0]: range(100, 102), runs[2]: range(304, 306), runs[3]: range(500, 502)}
    assert places_in_runs([runs[0], range(200, 204)], 8) == {runs[0]: range(100, 108)}


@pytest.mark.parametrize("are_named", [True, False])
@pytest.mark.parametrize("turns", [[0, 1, 0, 1, 0], [0, 1, 2, 3]])
def test_so_has_one_whose_runs_are_all_shorter_than_three_others(turns, are_named):
    task_E = np.repeat(turns, [120, 80, 120, 70, 120][: len(turns)])
    forms_EF = np.eye(4)[task_E] + np.random.default_rng(0).normal(0, 0.05, (len(task_E), 4))
    runs = runs_of(forms_EF, [str(task) * are_named for task in task_E])
    tasks = {range(run.start, run.stop): task for run, task in zip(runs, tasks_of(runs, forms_EF), strict=True)}
    held = [task_E[index] for place in places_in_runs([*tasks], 8, tasks).values() for index in place]
    assert {*held} == {*turns} and len(held) <= 8


@pytest.mark.parametrize("length", [1, 2, 4])
def test_and_so_has_one_whose_runs_are_too_short_to_give_an_example_each(tmp_path, length):
    task_E = np.tile(np.repeat([0, 1], [length, 12]), 8)
    runs = runs_of(np.eye(2)[task_E], list(map(str, task_E)))
    tasks = {range(run.start, run.stop): int(run.task) for run in runs}
    places = places_in_runs([*tasks], 8, tasks)
    lines = [index for place in places.values() for index in place]
    queue = [index for index in range(len(task_E)) if index not in lines]
    (held := HeldBack(tmp_path / "held")).add_runs(1, 0, [([index], 1) for index in sorted(lines)], places, queue)
    for task in (1, 0):
        held.note_leg(1, 0, {index for index in queue if task_E[index] == task}, f"c{task}")
    assert {(task_E[ids[0]], each.cluster) for each in held.nights for ids, _ in each.examples} == {
        (0, "c0"),
        (1, "c1"),
    }


def test_lines_that_two_tasks_share_tie_no_examples_to_the_other(tmp_path):
    held, queue = HeldBack(tmp_path / "held"), [1, 2, 3, 2, 4, 2**64 - 1]
    held.add(1, 0, [([1, 2], 1)], neighbours_in(queue, range(3, 6), range(3, 6)))
    held.note_leg(1, 0, {1, 2, 3}, "c1")
    assert not held.nights[0].cluster
    held.note_leg(1, 3, {2, 4, 2**64 - 1}, "c2")
    held.note_leg(1, 6, {4}, "c3")
    assert held.nights[0].cluster == "c2"


def test_examples_wait_with_their_run_for_as_long_as_its_lines_are_there(tmp_path):
    held = HeldBack(tmp_path / "held")
    for neighbour in (7, 8):
        held.add(1, 0, [([neighbour, 2], 1)], [neighbour])
    held.drop_forsaken([7, 9])
    assert held.waits_for([7]) and not held.waits_for([8])
    held.note_leg(3, 50, {7}, "c2")
    assert [(each.number, each.position, each.cluster) for each in held.nights] == [(3, 50, "c2")]
