"""Open bugs of backups, restores and a device's own guards. Each test asserts what is right, and fails today."""

import os

import pytest

from fleettune.errors import UserError
from fleettune.ops.operator import recovery
from tests.support.backups import Night
from tests.support.site import restore, running_site
from tests.support.store import running_trio


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 921")
def test_a_night_that_was_rolled_back_is_not_trained_again_after_a_restore(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/monday.jsonl", 40)
        site.device("a")
        site.run("open", "--wait")
        monday = site.json("versions")[-1]["version"]
        site.run("backup", "monday")
        site.write("a/tuesday.jsonl", 24)
        site.run("open", "--wait")
        site.run("rollback", "c1", monday)

        restore(site, "monday")
        if again := site.json("open", "--wait")["examples"]:
            pytest.fail(f"{again} examples were trained again")  # a command that fails is an AssertionError


@pytest.mark.xfail(strict=True, raises=UserError, reason="bug 945")
async def test_a_log_that_has_gone_back_within_a_night_is_backed_up(tmp_path):
    """The blobs are ahead of the log: they hold a later version, and the log's own head has been swept."""
    async with running_trio(tmp_path) as trio:
        await (night := Night(store := await trio.connect())).new_version()
        head = await night.new_version()
        await store.blobs.put(f"version-c1.{night.state.clusters['c1'].head.generation + 50}", os.urandom(30_000))
        await store.blobs.delete(head)
        assert (await recovery.back_up(store, tmp_path / "backup")).lost_versions
