"""A server's log: one JSON object a line."""

import asyncio
import json
import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

LOG_FILE = "server.log"
LONGEST_LOG_BYTES = 64 << 20

_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message"}


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        line = {"t": record.created, "level": record.levelname.lower(), "logger": record.name}
        line["message"] = record.getMessage()
        line |= {name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS}
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def sync_log(path: Path) -> None:
    """An audit needs it after a power cut. Its server leaves this to others, so that a slow disk holds up no step."""
    with path.open("rb") as file:
        os.fsync(file.fileno())


def trim_log(path: Path) -> None:
    """A full log replaces the one before it. It is emptied in place, since its server has it open."""
    if path.stat().st_size > LONGEST_LOG_BYTES:
        shutil.copyfile(path, path.with_suffix(".old"))
        os.truncate(path, 0)


async def keep_log(path: Path, is_evidence: bool) -> NoReturn:
    """Syncs only what an audit reads, and only if it has changed, since the store may share a slow disk."""
    synced = 0
    while True:
        await asyncio.sleep(1)
        with suppress(OSError):
            if is_evidence and (size := (await asyncio.to_thread(path.stat)).st_size) != synced:
                await asyncio.to_thread(sync_log, path)
                synced = size
            await asyncio.to_thread(trim_log, path)


def log_to_stderr() -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=logging.INFO, handlers=[handler])
