"""A depot's newcomer finds the bookmark of its former name, and nobody else's."""

import asyncio
import shutil
from collections.abc import Iterable
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator.forerunners import ForerunnerService
from fleettune.device.examples import saving
from fleettune.device.examples.bookmark import Bookmark
from fleettune.ledger.state import Device, State
from fleettune.wire.bookmark_label import TAG_BYTES
from tests.support.examples import Ledger, Machine


class Depot:
    def __init__(self, folder: Path, is_private: bool = False) -> None:
        self.folder, self.state, self._is_private = folder / "machine", State(), is_private

    def newcomer(self, *files: Iterable[int], most: int = 1000, depot: str = "north", order: int = 1) -> list[int]:
        """Returns what it trains, in one leg. With an `order` of -1, the last file is the oldest."""
        device = self.state.devices[name := f"{depot}-{len(self.state.devices):016x}"] = Device()
        service = ForerunnerService(Mock(state=self.state), Mock(enrolled=AsyncMock(return_value=device)))
        shutil.rmtree(self.folder, ignore_errors=True)
        self.machine = machine = Machine(self.folder, Ledger(is_private=self._is_private), leg_size=most)
        machine.forerunners = lambda request: asyncio.run(service.find(name, request))
        for index, lines in [*enumerate(files)][::order]:
            machine.write(f"{index}.jsonl", lines)
        trained = machine.night(most_legs=1)
        device.position, device.bookmark = machine.ledger.position, machine.ledger.bookmark
        return trained


@pytest.mark.parametrize("most", [1, 15, 16, 41, 70])
@pytest.mark.parametrize("lines_a_file", [1, 7, 1000])
def test_each_example_is_trained_once_wherever_the_former_names_stopped(tmp_path, most, lines_a_file):
    def files(count: int) -> list[range]:
        return [range(first, min(first + lines_a_file, count)) for first in range(0, count, lines_a_file)]

    depot = Depot(tmp_path)
    trained = depot.newcomer(*files(70), most=most) + depot.newcomer(*files(90), most=9) + depot.newcomer(*files(120))
    assert sorted(trained) == list(range(120))
    depot.machine.wipe()
    assert (depot.machine.night(), depot.machine.counts) == ([], {})


def test_under_privacy_epsilon_a_newcomer_parks_the_files_that_its_former_name_may_have_begun(tmp_path):
    depot, files = Depot(tmp_path, is_private=True), (range(20), range(20, 50))
    assert depot.newcomer(*files, most=20) == list(range(20))
    assert (depot.newcomer(*files), depot.machine.counts["unsure"]) == ([], 30)


def test_neighbours_with_lines_in_common_are_not_taken_for_one_another(tmp_path):
    depot = Depot(tmp_path)
    for files in [range(50), range(100, 150)], [range(50), range(200, 250)], [[1, 2] * 30], [[1, 2] * 30]:
        assert len(depot.newcomer(*files)) == sum(map(len, files)) and not depot.machine.former_names
    assert len(depot.newcomer(range(100, 150), depot="south")) == 50


def test_a_neighbour_that_copies_a_tag_does_not_pass_for_the_former_name(tmp_path):
    depot = Depot(tmp_path)
    depot.newcomer(range(50)), depot.newcomer(range(100, 150))
    (name, former), (_, thief) = depot.state.devices.items()
    thief.bookmark = former.bookmark[: 2 * TAG_BYTES] + thief.bookmark[2 * TAG_BYTES :]
    assert depot.newcomer(range(50), range(100, 150)) == list(range(100, 150))
    assert depot.machine.former_names == [name]


def test_a_neighbour_that_has_trained_since_the_newcomer_joined_is_not_its_former_name(tmp_path):
    (depot := Depot(tmp_path)).newcomer(range(30))
    next(iter(depot.state.devices.values())).saved_leg = 1
    assert depot.newcomer(range(30)) == list(range(30))


def test_a_thief_who_knows_one_of_a_newcomers_files_does_not_keep_it_from_training_later_ones(tmp_path, monkeypatch):
    depot = Depot(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(saving, "whole_bookmark", lambda _: Bookmark.of_anything(1))
        depot.newcomer(range(16))
    assert depot.newcomer(range(16), range(100, 150))[-50:] == list(range(100, 150))


@pytest.mark.parametrize("order", [1, -1])
def test_a_small_newest_file_does_not_hide_the_former_name_once_an_older_file_has_grown(tmp_path, order):
    depot = Depot(tmp_path)
    depot.newcomer(range(50), range(100, 105))
    assert depot.newcomer(*[range(60), range(100, 105)][::order]) == list(range(50, 60))


def test_neighbours_that_share_a_file_are_told_apart_by_their_small_ones(tmp_path):
    depot = Depot(tmp_path)
    for own in range(100, 105), range(200, 205):
        assert len(depot.newcomer(range(50), own)) == 55 and not depot.machine.former_names


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("grown", [0, 1, 2, 3])
def test_a_former_name_is_found_by_small_files_of_which_one_has_grown(tmp_path, grown, order):
    depot, files = Depot(tmp_path), [[*range(first, first + 5)] for first in range(0, 20, 5)]
    depot.newcomer(*files)
    files[grown] += [100, 101]
    assert depot.newcomer(*files, order=order) == [100, 101]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 788: nothing says how long each file was")
def test_a_former_name_is_found_by_small_files_of_which_several_have_grown(tmp_path):
    depot, files = Depot(tmp_path), [[*range(first, first + 5)] for first in range(0, 20, 5)]
    depot.newcomer(*files)
    assert depot.newcomer(*([*lines, 100 + at] for at, lines in enumerate(files))) == [100, 101, 102, 103]
