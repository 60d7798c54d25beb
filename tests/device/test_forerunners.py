"""A depot's newcomer finds the bookmark of its former name, and nobody else's."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.aggregator.intake import MAX_BOOKMARK_BYTES
from fleettune.coordinator.forerunners import ForerunnerService
from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.bookmark import Bookmark
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.sources import Source
from fleettune.device.forerunners import Bookmarks
from fleettune.ledger.state import Device, State
from fleettune.wire.bookmark_label import TAG_BYTES
from tests.device.test_inventory import KEY, Numbers, run

BOOKMARKS = Bookmarks(KEY, Path("/var/lib/fleettune-device"))


class Depot:
    def __init__(self) -> None:
        self.state = State()

    def newcomer(self, *files: list[int], most: int = 10**9, depot: str = "north") -> list[int]:
        """Returns what it trains, in one leg."""
        name, self.inventory = f"{depot}-{len(self.state.devices):016x}", Inventory()
        device = self.state.devices[name] = Device()
        service = ForerunnerService(Mock(state=self.state), Mock(enrolled=AsyncMock(return_value=device)))
        servers = Mock(forerunners=lambda request: asyncio.run(service.find(name, request)))
        sources = [Source("file", lambda file=file: [(str(n), "x") for n in file]) for file in files]
        Backlog(self.inventory, sources, Numbers())
        self.found = BOOKMARKS.of_forerunners(self.inventory, servers)
        self.inventory.inherit(self.found.values())
        examples = Backlog(self.inventory, sources, Numbers()).examples
        if leg := [int(examples[index][0][0]) for index in range(min(most, len(examples)))]:
            device.position, device.bookmark = len(leg), BOOKMARKS.write(self.inventory, len(leg))
        return leg


@pytest.mark.parametrize("most", [1, 15, 16, 40, 41, 55, 70])
@pytest.mark.parametrize("lines_a_file", [1, 7, 40, 1000])
def test_each_example_is_trained_once_wherever_the_former_names_stopped(most, lines_a_file):
    def files(count: int) -> list[list[int]]:
        return [run(first, min(first + lines_a_file, count)) for first in range(0, count, lines_a_file)]

    depot = Depot()
    trained = depot.newcomer(*files(70), most=most) + depot.newcomer(*files(90), most=9) + depot.newcomer(*files(120))
    assert sorted(trained) == run(0, 120)


def test_the_longest_bookmark_still_fits_with_its_label():
    depot = Depot()
    depot.newcomer(*(run(first, first + 5) for first in range(0, 5000, 5)))
    assert 1400 < len(next(iter(depot.state.devices.values())).bookmark) <= MAX_BOOKMARK_BYTES


def test_neighbours_with_lines_in_common_are_not_taken_for_one_another():
    depot = Depot()
    for files in [run(0, 50), run(100, 150)], [run(0, 50), run(200, 250)], [[1, 2] * 30], [[1, 2] * 30]:
        assert len(depot.newcomer(*files)) == sum(map(len, files)) and not depot.found
    assert len(depot.newcomer(run(100, 150), depot="south")) == 50


def test_a_neighbour_that_copies_a_tag_does_not_pass_for_the_former_name():
    depot = Depot()
    depot.newcomer(run(0, 50)), depot.newcomer(run(100, 150))
    (name, former), (_, thief) = depot.state.devices.items()
    thief.bookmark = former.bookmark[: 2 * TAG_BYTES] + thief.bookmark[2 * TAG_BYTES :]
    assert depot.newcomer(run(0, 50), run(100, 150)) == run(100, 150) and [*depot.found] == [name]


def test_a_neighbour_that_has_trained_since_the_newcomer_joined_is_not_its_former_name():
    depot = Depot()
    depot.newcomer(run(0, 30) + run(500, 520))
    next(iter(depot.state.devices.values())).saved_leg = 1
    assert depot.newcomer(run(100, 130) + run(500, 520)) == run(100, 130) + run(500, 520) and not depot.found


@pytest.mark.parametrize("forged", [Bookmark([], 0, 1, b"\xff" * 32).encrypt(KEY), AESSIV(KEY).encrypt(b"\x09", None)])
def test_a_thief_who_knows_one_of_a_newcomers_files_does_not_keep_it_from_training_the_others(monkeypatch, forged):
    depot = Depot()
    with monkeypatch.context() as patch:
        patch.setattr(Bookmark, "encrypt", lambda *_: forged)
        depot.newcomer(run(0, 16))
    assert depot.newcomer(run(0, 16), run(100, 150))[-50:] == run(100, 150)


def test_what_was_only_inherited_is_asked_for_again_after_a_restore(tmp_path):
    depot, disk = Depot(), Disk(tmp_path)
    depot.newcomer(run(0, 50)), depot.newcomer(run(0, 50))
    disk.inventory = Inventory.from_bytes(depot.inventory.to_bytes())
    disk.train_in(era=0, era_positions={})
    assert disk.inventory.has_inherited
    disk.train_in(era=1, era_positions={0: 0})
    assert not disk.inventory.has_inherited and not disk.inventory.files


@pytest.mark.xfail(strict=True, reason="so few lines could as well be a neighbour's")
def test_a_newcomer_with_a_few_lines_trains_none_twice():
    depot = Depot()
    assert depot.newcomer(run(0, 10)) + depot.newcomer(run(0, 10)) == run(0, 10)
