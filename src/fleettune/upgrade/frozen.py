"""Runs release 0.1.0 in a process of its own, from an archive that `scripts/freeze.py` made. It is never imported."""

import asyncio
import hashlib
import json
import os
import sys
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.orphans import die_with

RELEASE, RULES = "0.1.0", 4
ARCHIVE = Path(__file__).with_name(f"{RELEASE}.zip")
SHA256 = "355146a076365b915d8a54df5a2257d3577aed2a93c9bce7c62e97b7063858cf"


@cache
def environment() -> dict[str, str]:
    """Returns the variables under which `python -m` finds the frozen release in place of this one."""
    if not ARCHIVE.is_file() or hashlib.sha256(ARCHIVE.read_bytes()).hexdigest() != SHA256:
        raise UserError(f"{ARCHIVE} is missing or damaged: install Fleettune again.")
    return {"PYTHONPATH": str(ARCHIVE), "PYTHONSAFEPATH": "1"}


async def ask(*arguments: object) -> Any:
    """Returns the result of a command of `scripts/frozen/reader_0_1_0.py`, or raises its refusal as a `UserError`."""
    parent = os.getpid()
    reader = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "reader", *map(str, arguments)),
        env=os.environ | environment(),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
        process_group=0,
        preexec_fn=lambda: die_with(parent),
    )
    result, errors = await reader.communicate()
    if reader.returncode:
        why = errors.decode().strip().rpartition("\n")[2]
        raise UserError(why if reader.returncode == os.EX_DATAERR else f"Release {RELEASE} failed ({why}): try again.")
    return json.loads(result)


async def final_state(backup_folder: Path, scratch_file: Path) -> SimpleNamespace:
    """Returns the state at the end of that release's backup. Each struct is a namespace, and each tuple a list."""
    await ask("replay", backup_folder, scratch_file)
    return _decoded(scratch_file.read_bytes())


def _decoded(data: bytes | memoryview) -> Any:
    return msgspec.msgpack.decode(data, ext_hook=lambda _, fields: SimpleNamespace(**_decoded(fields)))
