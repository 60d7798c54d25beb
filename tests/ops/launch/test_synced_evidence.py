"""What an audit needs is on disk, and not only in the kernel's cache, when the power is cut."""

import asyncio
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from fleettune.device.disk import Disk
from fleettune.ops.launch.logs import LOG_FILE
from fleettune.ops.operator.machine import Machine


@pytest.fixture
def synced(monkeypatch) -> dict[str, bytes]:
    """What each file held when it was last synced."""

    def note(descriptor: int) -> None:
        path = Path(f"/proc/self/fd/{descriptor}").resolve()
        contents[path.name] = path.read_bytes()

    contents: dict[str, bytes] = {}
    monkeypatch.setattr(os, "fsync", note)
    return contents


def test_a_line_of_a_devices_history_is_synced_before_the_device_goes_on(tmp_path, synced):
    Disk(tmp_path).record(1, "acked", update="u7")
    assert b'"u7"' in synced["history.jsonl"]


async def test_a_machine_syncs_its_split_servers_logs(tmp_path, synced):
    (tmp_path / LOG_FILE).write_text("a leg ended")
    supervised = Mock(folder=tmp_path, server=Mock(role="split"), keep_running=asyncio.Event().wait)
    keeping = asyncio.create_task(Machine._keep(Mock(), Mock(), supervised))
    async with asyncio.timeout(30):
        while not synced:
            await asyncio.sleep(0.05)
    keeping.cancel()
    assert synced == {LOG_FILE: b"a leg ended"}
