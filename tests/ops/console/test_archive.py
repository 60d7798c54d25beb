"""A file that `archive` has reported stays whole, through a second command and a power cut."""

import asyncio
import gzip
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.versioning import RULES
from fleettune.ops.console.archive import archive
from fleettune.store.labels import SNAPSHOT
from fleettune.store.log import Entry, Extent


def store_of(count, reading=lambda: asyncio.sleep(0)):
    async def follow(after):
        await reading()
        for number in range(after + 1, count + 1):
            yield Entry(number, 0.0, records.encode(records.Envelope(records.Enroll([f"d{number}"]), number, None)))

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
