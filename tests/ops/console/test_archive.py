"""A file that `archive` has reported stays whole, through a second command and a power cut."""

import asyncio
import gzip
import os
import re
from dataclasses import astuple
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from fleettune.errors import UserError
from fleettune.lab.audit.sources import Sources
from fleettune.ledger import records
from fleettune.ledger.state import EPOCH, State
from fleettune.ledger.versioning import RULES
from fleettune.ops.console.archive import Archived, archive
from fleettune.store.labels import SNAPSHOT
from fleettune.store.log import Entry, Extent


def store_of(count, reading=lambda: asyncio.sleep(0), restores=()):
    """`restores` has the epoch that begins at each of some sequences."""

    async def follow(after):
        await reading()
        for number in range(after + 1, count + 1):
            record = records.Restored(restores[number]) if number in restores else records.Enroll([f"d{number}"])
            yield Entry(number, 0.0, records.encode(records.Envelope(record, number, None)))

    extent, last = AsyncMock(return_value=Extent(1, count, 0, 1)), AsyncMock(return_value=count)
    log = SimpleNamespace(follow=follow, extent=extent, last_sequence=last)
    return SimpleNamespace(log=log, blobs=SimpleNamespace(keys=AsyncMock(return_value=[])), identity="store")


async def test_a_second_archive_into_one_folder_is_refused_before_it_writes(tmp_path):
    async def second_command():
        with pytest.raises(UserError, match="Another `fleettune archive`"):
            await archive(store_of(3), tmp_path)

    (tmp_path / "unfinished").write_bytes(b"left by a command that was killed")
    assert (await archive(store_of(2, reading=second_command), tmp_path)).records == 2
    assert (await archive(store_of(3), tmp_path)).records == 1
    lines = b"".join(gzip.decompress(path.read_bytes()) for path in tmp_path.iterdir())
    assert [lines.count(b'"d%d"' % number) for number in (1, 2, 3)] == [1, 1, 1]


async def test_an_archives_new_file_and_folders_are_synced_under_their_names(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced.update(Path(f"/proc/self/fd/{file}").glob("*")))
    added = await archive(store_of(2), tmp_path / "new" / "archive")
    assert {each.name for each in synced} >= {"new", "archive", Path(added.file).name}


@pytest.mark.parametrize("end", [-9, 0])
async def test_an_archive_whose_last_file_is_damaged_is_not_called_up_to_date(tmp_path, end):
    file = Path((await archive(store_of(2), tmp_path)).file)
    file.write_bytes(file.read_bytes()[:end])
    with pytest.raises(UserError, match="is damaged"):
        await archive(store_of(2), tmp_path)
    file.unlink()
    assert (await archive(store_of(2), tmp_path)).records == 2


async def test_an_archive_of_a_log_that_has_gone_back_is_not_called_up_to_date(tmp_path):
    await archive(store := store_of(2), tmp_path)
    store.blobs.keys.side_effect = lambda kind: [f"{SNAPSHOT}.3.1.{RULES}.9.word.hash"] * (kind == SNAPSHOT)
    with pytest.raises(UserError, match="has gone back from record 3 to 2"):
        await archive(store, tmp_path)


def enrolled_in(folder):
    lines = b"".join(gzip.decompress(path.read_bytes()) for path in sorted(folder.iterdir()))
    return [*map(int, re.findall(rb'"d(\d+)"', lines))]


@pytest.mark.parametrize("older", [2, 4, 6])
async def test_a_newer_backups_records_are_archived_though_an_older_one_was_restored_first(tmp_path, older):
    await archive(store_of(4), tmp_path)
    await archive(store_of(older + 1, restores={older + 1: 1}), tmp_path)
    assert not (await archive(newer := store_of(10, restores={9: 2}), tmp_path)).gap
    assert sorted(enrolled_in(tmp_path)) == [1, 2, 3, 4, 5, 6, 7, 8, 10]
    assert await archive(newer, tmp_path) == Archived(None, 0, False)
    audited = Sources.of(tmp_path)
    assert [line.sequence for line in audited.ledger.lines] == [*range(1, 11)] and len(audited.gaps) == 1
    assert not any(first < number <= last for first, last in audited.undone for number in range(1, 9))
    assert any(first < EPOCH + older + 1 <= last for first, last in audited.undone)


async def test_a_newer_backups_trimmed_records_are_a_gap_though_an_older_one_was_restored_first(tmp_path):
    await archive(store_of(9, restores={3: 1}), tmp_path)
    store = store_of(10, restores={9: 2})
    store.log.extent.return_value = Extent(7, 10, 0, 1)
    store.blobs.keys.side_effect = lambda kind: [f"{SNAPSHOT}.6.1.{RULES}.9.word.hash"] * (kind == SNAPSHOT)
    store.blobs.get = AsyncMock(return_value=msgspec.msgpack.encode(State(sequence=6)))
    assert astuple(await archive(store, tmp_path))[1:] == (4, True)
    assert await archive(store, tmp_path) == Archived(None, 0, False)
    audited = Sources.of(tmp_path)
    assert [line.sequence for line in audited.ledger.lines] == [1, 2, 7, 8, 9, 10] and audited.gaps[:-1] == [(2, 6)]


async def test_a_damaged_file_before_the_last_is_named_and_then_written_again(tmp_path):
    file = [Path((await archive(store_of(count), tmp_path)).file) for count in (2, 4, 6)][1]
    file.write_bytes(file.read_bytes()[:-9])
    with pytest.raises(UserError, match=f"{file.name} is damaged"):
        await archive(store_of(7), tmp_path)
    file.unlink()
    assert (await archive(store_of(7), tmp_path)).records == 3
    assert enrolled_in(tmp_path) == [*range(1, 8)]
