"""An upgrade swaps in no ledger but the old store's, whatever else runs meanwhile."""

import shutil
import signal

import psutil
import pytest

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.operator import session
from fleettune.ops.operator.upgrading import OtherLedger, _holds_the_ledger_of
from fleettune.store.follower import Ledger
from fleettune.upgrade.staging import KEPT
from tests.support.site import Site, until
from tests.support.store import running_trio
from tests.upgrade.fixture import FROZEN, assert_is_as_reported, stored_site


def test_no_command_of_either_release_writes_to_the_new_store_before_it_holds_the_ledger(tmp_path):
    with stored_site("0.2.0", tmp_path / "site") as site:
        left_out = shutil.ignore_patterns("servers", ".fleettune")
        laptop = Site(shutil.copytree(site.folder, tmp_path / "laptop", ignore=left_out))
        upgrading = site.start("upgrade", "upgrade")
        site.wait_for("upgrade", "Backing up")
        upgrading.send_signal(signal.SIGSTOP)  # the nodes of both stores go on
        until(lambda: psutil.Process(upgrading.pid).status() == psutil.STATUS_STOPPED)
        (outdated := Site(laptop.folder, FROZEN["0.2.0"], site.processes)).start("outdated", "enroll", "scanner-9")
        for command in ("versions", "enroll scanner-9", "restore backup", "trim --yes", "backup second"):
            assert "An upgrade has not finished" in laptop.run(*command.split(), code=1)
        outdated.wait_for("outdated", "An upgrade has not finished")
        upgrading.send_signal(signal.SIGCONT)
        assert upgrading.wait(300) == 0
        site.up()
        assert_is_as_reported(site, "store")


async def test_only_a_ledger_that_was_restored_from_the_old_store_is_taken_for_its_ledger(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        assert not await _holds_the_ledger_of({"old"}, store)
        async with Ledger.following(store) as ledger:
            for old_stores in (set(), {"old"}):
                with pytest.raises(OtherLedger):
                    await _holds_the_ledger_of(old_stores, store)
            await ledger.propose(records.Restored(epoch=1, store="other"))
        await store.replace(["other"])
        with pytest.raises(OtherLedger):
            await _holds_the_ledger_of({"old"}, store)
        assert await _holds_the_ledger_of({"other"}, store)


def test_the_nodes_old_files_are_upgraded_again_where_no_backup_was_left(tmp_path):
    """As docs/upgrading.md says, for a ledger that release 0.2.0's upgrade emptied."""
    with stored_site("0.1.0", tmp_path) as site:
        site.run("upgrade")
        shutil.rmtree(tmp_path / "servers" / KEPT)
        aside = (tmp_path / "servers").rename(tmp_path / "servers.emptied")
        for old in aside.glob(f"*store-*/{KEPT}/store-*"):
            shutil.copytree(old, tmp_path / "servers" / old.parent.parent.name)
        site.run("upgrade")
        site.up()
        assert_is_as_reported(site, "store")


@pytest.mark.parametrize("release", FROZEN)
def test_a_command_from_another_machine_says_that_running_servers_need_the_upgrade(tmp_path, release, monkeypatch):
    with stored_site(release, tmp_path) as site:
        site.command = FROZEN[release]
        site.up("--only", "store")
        site.edit('data = "servers"', 'data = "elsewhere"')
        if release == "0.1.0":  # whose store never answers
            monkeypatch.setattr(session, "PATIENCE_S", 1)
        with pytest.raises(UserError, match="stop every server and run `fleettune upgrade`"):
            session.on_ledger(tmp_path / "cluster.toml", None)
