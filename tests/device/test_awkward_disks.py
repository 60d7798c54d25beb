"""A device's examples stay private and usable on a disk that is full, shared or mostly read-only."""

import os
import sqlite3
from unittest.mock import patch

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.database import Database, one
from fleettune.errors import UserError
from tests.support.examples import Machine, numbered


def test_other_users_cannot_read_a_rule_that_spells_out_a_secret(tmp_path):
    Disk(tmp_path).note_own_rules(["(?:Ada Byron)"])
    assert not (tmp_path / "notes.json").stat().st_mode & 0o077


def test_the_draft_of_a_forget_that_was_killed_goes_at_the_next_write(tmp_path):
    (machine := Machine(tmp_path)).queue.add(numbered([1]))
    (draft := machine.state / "examples.db.draft").write_bytes((machine.state / "examples.db").read_bytes())
    assert (machine.night(), draft.exists()) == ([1], False)


def test_sqlite_spills_into_the_state_folder_only_if_no_temporary_folder_is_writable(tmp_path):
    def chosen() -> str | None:
        with Database(tmp_path).reading() as db:
            return one(db, "PRAGMA temp_store_directory")

    assert chosen() is None
    try:
        with patch.object(os, "access", return_value=False):
            assert chosen() == str(tmp_path)
    finally:
        sqlite3.connect(":memory:").execute("PRAGMA temp_store_directory = ''").connection.close()


def test_an_sqlite_that_is_too_old_is_refused_before_anything_is_written(tmp_path, monkeypatch):
    machine = Machine(tmp_path)
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 32, 3))
    with pytest.raises(UserError, match=r"needs SQLite 3\.33"):
        machine.queue.add([("a", "b")])
    assert not [*machine.state.glob("examples.db*")]
