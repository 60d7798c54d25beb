"""A node with an empty disk does not begin a new folder of blobs where its peers' is yet to be mounted."""

from contextlib import nullcontext

import pytest

from fleettune.store.blobs.folder import Folder
from fleettune.store.blobs.node import FolderGone, _note_place, check_blobs_place
from fleettune.store.identity import note_identity
from fleettune.store.server import StoreNode


@pytest.mark.parametrize("case", ["not mounted", "mounted", "a new store", "the peer is moved aside"])
def test_an_empty_node_waits_for_the_blobs_folder_if_a_peer_beside_it_does(tmp_path, case):
    peer, empty = (
        StoreNode(name, tmp_path / name, tmp_path, 0, index, ("a:1", "a:4", "a:7"), "a", 1, blobs="folder")
        for index, name in enumerate(["store-1", "store-2"])
    )
    peer.data_folder.mkdir(parents=True)
    _note_place(peer)
    if case != "a new store":
        note_identity(peer.data_folder, "the-store")
    if case == "mounted":
        Folder(peer.shared_blobs_folder, peer.name).create()
    if case == "the peer is moved aside":
        peer.folder.rename(tmp_path / "store-1.old")
    with pytest.raises(FolderGone) if case == "not mounted" else nullcontext():
        check_blobs_place(empty)
