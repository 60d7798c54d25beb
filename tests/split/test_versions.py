"""A leg's split server reads only the layers below the cut, where those are stored apart."""

from unittest.mock import Mock

from fleettune.aggregator.sweep import garbage
from fleettune.ledger.state import Cluster, State, Version
from fleettune.split.versions import VersionCache
from fleettune.store.labels import Label
from fleettune.store.versions import lower_key, write_version
from tests.support.store import lose_blobs, running_trio


async def test_the_lower_layers_are_read_alone_are_kept_with_their_version_and_can_be_done_without(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        old = await write_version(store, Label("version-c1", 1), b"old", b" upper")
        head = await write_version(store, Label("version-c1", 2), b"lower", b" upper")
        imported = await store.blobs.put("version-c2.0", b"in one piece")
        versions = VersionCache(Mock(store=store), Mock())
        assert await versions.from_below(head, 5) == b"lower" and head not in versions._loading
        assert await versions.from_below(imported, 6) == b"in one"
        assert await versions.from_below(head, 8) == b"lower up", "the cut has been raised since"

        state = State(clusters={"c1": Cluster(Version(2, 2, head))})
        assert set(garbage(state, await store.blobs.keys())) == {old, lower_key(old)}
        await lose_blobs(store, lower_key(old))
        assert await versions.from_below(old, 3) == b"old"
