"""A backup of a store in use, restored into an empty one."""

import asyncio
import errno
import os
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.store import backup as backups
from fleettune.store.backup import restore
from tests.support.store import running_trio
from tests.support.store_traffic import back_up, read_log, traffic_on


async def test_a_restored_store_has_the_same_numbers_times_and_blobs(tmp_path):
    folder, version = tmp_path / "backup", os.urandom(2_500_000)
    async with running_trio(tmp_path / "old") as trio:
        store = await trio.connect()
        key = await store.blobs.put("version.1", version)
        await asyncio.gather(*(store.log.append(b"%d" % number) for number in range(500)))
        async with traffic_on(store):
            backup = await back_up(store, folder)
        log = (await read_log(store))[: backup.last_sequence]
        assert len(log) > 500 and backup.last_time == log[-1].time and key in backup.blobs
        with pytest.raises(UserError, match="already holds a backup"):
            await back_up(store, folder)
        with pytest.raises(UserError, match="another log"):
            await restore(store, folder)

    async with running_trio(tmp_path / "new") as trio:
        store = await trio.connect()
        (folder / "blobs" / key).write_bytes(version[:-1])
        with pytest.raises(UserError, match="damaged"):
            await restore(store, folder)
        assert await store.blobs.keys() == []
        (folder / "blobs" / key).write_bytes(version)

        for entry in log[:3]:  # as an interrupted restore leaves it
            await store.log.reinstate(entry)
        assert await restore(store, folder) == backup
        assert await read_log(store) == log
        assert await store.blobs.keys() == backup.blobs and await store.blobs.get(key) == version
        await store.log.append(b"a higher epoch")
        assert await store.log.last_sequence() == backup.last_sequence + 1


@pytest.mark.parametrize("failing", ["log.bin", "blobs", "a-blob"])
async def test_a_backup_whose_disk_fails_a_sync_is_not_finished(tmp_path, monkeypatch, failing):
    def sync(descriptor):
        if Path(f"/proc/self/fd/{descriptor}").readlink().name == failing:
            raise OSError(errno.EIO, "the write was lost")

    async def copy(draft):
        draft.begin_log(1)
        draft.wanted = {"a-blob"}
        await draft.copy_blobs(draft.wanted)

    store = AsyncMock(identity="store")
    store.blobs.get.return_value, store.history.return_value = b"weights", set()
    monkeypatch.setattr(os, "fsync", sync)
    with pytest.raises(OSError, match="was lost"):
        await backups.back_up(store, tmp_path, copy)
    assert not list(tmp_path.iterdir())
