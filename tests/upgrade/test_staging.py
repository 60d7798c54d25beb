"""The swap of an old store's files for a new one's, killed before each of its steps in turn."""

from itertools import count
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import session, upgrading
from fleettune.store.errors import StoreFull
from fleettune.upgrade.staging import KEPT, Staging, check_is_not_swapping
from tests.upgrade.fixture import unpack


class Killed(Exception):
    pass


def staged(data: Path) -> list[Path]:
    folders = [data / "store-1", data / "store-2"]
    for folder in folders:
        (folder / "data").mkdir(parents=True)
        (folder / "data/store-a1").write_text("old")
        (folder / "place").write_text("old")
    (links := data / "links").mkdir()
    Staging(data, folders).link_into(links)
    for folder in folders:
        (links / folder.name / "data").mkdir()
        (links / folder.name / "data/store-b2").write_text("new")
        (links / folder.name / "place").write_text("new")
    return folders


def test_a_swap_killed_at_any_step_keeps_servers_out_and_is_finished_by_the_next(tmp_path, monkeypatch):
    rename = Path.rename
    for last in count():
        folders, steps = staged(data := tmp_path / str(last)), iter(range(last))

        def rename_or_die(path, target, steps=steps):
            if next(steps, None) is None:
                raise Killed
            return rename(path, target)

        with monkeypatch.context() as patch:
            patch.setattr(Path, "rename", rename_or_die)
            try:
                Staging(data, folders).swap()
                break
            except Killed:
                pass
        with pytest.raises(UserError, match="An upgrade has not finished"):
            check_is_not_swapping(data)
        Staging(data, folders).swap()
        check_is_not_swapping(data)
        for folder in folders:
            files = {str(each.relative_to(folder)): each.read_text() for each in folder.rglob("*") if each.is_file()}
            old = {f"{KEPT}/store-a1/{name}": "old" for name in ("place", "data/store-a1")}
            assert files == old | {"place": "new", "data/store-b2": "new"}
    assert last == 10


@pytest.mark.parametrize("error", [ExceptionGroup("", [StoreFull("The disk is full.")]), OSError("The disk is full")])
def test_an_upgrade_onto_a_bad_disk_ends_with_advice_that_can_be_followed(tmp_path, monkeypatch, error):
    deployment = Deployment.load(unpack("0.2.0", tmp_path) / "cluster.toml")
    monkeypatch.setattr(upgrading, "_fill_new_store", AsyncMock(side_effect=error))
    with pytest.raises(UserError, match=r"^The disk is full. Mend that, and run `fleettune upgrade` again.$"):
        session.run(upgrading.upgrade(deployment, tmp_path / "cluster.toml", "127.0.0.1", None))
