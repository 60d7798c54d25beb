"""An operator's command that cannot write says so in one line, and leaves no part of an adapter."""

import errno
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.errors import UserError
from fleettune.ledger.state import State
from fleettune.model.base import SMALL_MODEL
from fleettune.ops.operator import exporting, fleet, recovery
from fleettune.ops.operator.model_card import Form
from fleettune.wire.files import append_line

NO_ROOM = OSError(errno.ENOSPC, "No space left on device")


async def test_an_export_that_fills_the_disk_leaves_no_part_of_an_adapter(tmp_path, monkeypatch):
    def write_a_part(_adapter, _config, folder, _name):
        (folder / "adapter_model.safetensors").write_bytes(b"cut off")
        raise NO_ROOM

    monkeypatch.setattr(exporting, "base_of", lambda *_: Mock(folder=SMALL_MODEL))
    monkeypatch.setattr(exporting, "read", AsyncMock())
    monkeypatch.setattr(exporting, "export_peft", write_a_part)
    with pytest.raises(UserError, match="No space left"):
        await exporting.export(Mock(), Mock(), State(), Mock(), tmp_path, Form(base_name="small"))
    assert not list(tmp_path.iterdir())


def test_a_restore_that_cannot_note_its_epoch_says_so(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery, "replace_file", Mock(side_effect=NO_ROOM))
    with pytest.raises(UserError, match=r"epoch\.txt .* run this again"):
        recovery.next_epoch(SimpleNamespace(authority=tmp_path), State())


def test_a_revoked_name_that_does_not_fit_leaves_no_part_that_is_another_devices(tmp_path):
    append_line(path := tmp_path / "revoked.txt", "eve")
    room = path.stat().st_size + len("\nscanner-1")
    program = f"""
import pathlib, resource, sys
from fleettune.wire.files import append_line
resource.setrlimit(resource.RLIMIT_FSIZE, ({room}, {room}))
try:
    append_line(pathlib.Path(sys.argv[1]), "scanner-12")
except OSError:
    sys.exit(3)
"""
    assert subprocess.run([sys.executable, "-c", program, path], capture_output=True).returncode == 3
    assert fleet.ever_revoked(SimpleNamespace(authority=tmp_path)) == ["eve"]
