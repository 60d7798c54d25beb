"""A blob in a folder that cannot be read is never taken for one that is not there."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from fleettune.store.blobs import quorum, replica
from fleettune.store.blobs.node import blobs_health
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.identity import join_store
from tests.support.blob_nodes import STORE, running_blob_nodes
from tests.support.store import NODES


@pytest.fixture
def forbidden(monkeypatch):
    """Patterns of the folders that cannot be listed. Permissions would not stop root."""
    patterns, scandir = [], os.scandir

    def refusing(path):
        if not isinstance(path, int) and any(map(Path(path).match, patterns)):
            raise PermissionError(errno.EACCES, "Permission denied", os.fspath(path))
        return scandir(path)

    monkeypatch.setattr(os, "scandir", refusing)
    monkeypatch.setattr(replica, "_COMPARE_S", 0.1)
    return patterns


@pytest.mark.parametrize("place", ["nodes", "folder"])
@pytest.mark.parametrize("name", ["lost+found", "an-earlier-store"])
async def test_an_unreadable_folder_beside_the_blobs_hides_none(tmp_path, forbidden, place, name):
    async with running_blob_nodes(tmp_path, blobs=place) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        await nodes.stop(*NODES)
        for root in list(tmp_path.rglob("blobs")):
            (root / name).mkdir()
        forbidden.append(name)
        await nodes.start(*NODES)
        assert await blobs.keys() == [key] and await blobs.get(key) == b"kept" and await blobs.scrub() == []


@pytest.mark.parametrize("folder", ["blobs", f"blobs/{STORE}"])
async def test_nodes_that_cannot_read_their_blobs_say_so_and_serve_once_two_can(
    tmp_path, forbidden, monkeypatch, folder
):
    async with running_blob_nodes(tmp_path) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        join_store(nodes.nodes[0].data_folder, STORE)
        await nodes.stop(*NODES)
        forbidden.append(folder)
        await nodes.start(*NODES)
        with monkeypatch.context() as patch:
            patch.setattr(quorum, "PATIENCE_S", 0.2)
            for call in (blobs.keys, lambda: blobs.get(key), blobs.scrub):
                with pytest.raises(StoreUnavailable, match=f"{folder} .Permission denied") as failure:
                    await call()
                assert not isinstance(failure.value, BlobMissing)

        forbidden[:] = [f"n0/{folder}"]
        assert await blobs.get(key) == b"kept" and await blobs.keys() == [key]
        assert "Permission denied" in (await blobs_health(nodes.nodes[0])).text


async def test_a_blob_whose_copies_cannot_be_opened_can_be_put_again(tmp_path):
    async with running_blob_nodes(tmp_path) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        assert await blobs.scrub() == []
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(replica.Folder, "_open", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
            assert await blobs.put("half.1", b"kept") == key


@pytest.mark.parametrize("place", ["nodes", "folder"])
async def test_a_file_that_cannot_be_opened_is_mended_from_a_peer_or_else_named(tmp_path, monkeypatch, place):
    async with running_blob_nodes(tmp_path, blobs=place) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        assert await blobs.scrub() == []
        path = next(tmp_path.rglob(f"{key}*"))
        (loop := tmp_path / "loop").symlink_to(path.name)  # which not even root can open
        loop.replace(path)
        if place == "nodes":
            assert await blobs.scrub() == [] and path.read_bytes() == b"kept"
            return
        monkeypatch.setattr(quorum, "PATIENCE_S", 0.2)
        with pytest.raises(StoreUnavailable, match=f"cannot read {path}"):
            await blobs.get(key)
