"""Runs an earlier release in its own process, from an archive that `scripts/freeze.py` made. It is never imported."""

import asyncio
import hashlib
import json
import os
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.state import State
from fleettune.orphans import tied
from fleettune.upgrade import from_rules_4, from_rules_5, from_rules_6


@dataclass(frozen=True)
class Release:
    name: str
    rules: int
    folder_format: int
    convert: Callable[[SimpleNamespace], State]
    sha256: str
    """Of its archive."""

    @cached_property
    def environment(self) -> dict[str, str]:
        """The variables under which `python -m` finds the frozen release in place of this one."""
        archive = Path(__file__).with_name(f"{self.name}.zip")
        if not archive.is_file() or hashlib.sha256(archive.read_bytes()).hexdigest() != self.sha256:
            raise UserError(f"{archive} is missing or damaged: install Fleettune again.")
        return {"PYTHONPATH": str(archive), "PYTHONSAFEPATH": "1"}

    async def ask(self, *arguments: object) -> Any:
        """Returns the result of a command of `scripts/frozen/reader.py`, or raises its refusal as a `UserError`."""
        reader = await asyncio.create_subprocess_exec(
            *tied(sys.executable, "-m", "reader", *map(str, arguments)),
            env=os.environ | self.environment,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            process_group=0,
        )
        result, errors = await reader.communicate()
        if code := reader.returncode:
            why = errors.decode().strip().rpartition("\n")[2]
            raise UserError(why if code == os.EX_DATAERR else f"Release {self.name} failed ({why}): try again.")
        return json.loads(result)

    async def final_state(self, backup_folder: Path, scratch_file: Path) -> SimpleNamespace:
        """Returns the state at the end of its backup. Each struct is a namespace, and each tuple a list."""
        await self.ask("replay", backup_folder, scratch_file)
        return _decoded(scratch_file.read_bytes())


_ALL = (
    Release("0.1.0", 4, 1, from_rules_4.convert, "6f1c9c693f180d883bb9743d175986bf9828a895f7fa0aad8356fd2751b76788"),
    Release("0.2.0", 5, 2, from_rules_5.convert, "4656acbbca034a05d4c93a8ca9ddc5b7438d64e19545b4de4f1d8fdb807fd397"),
    Release("0.3.0", 6, 3, from_rules_6.convert, "f3c8facf9448c4b3602e190ac1723863c3e25ee2ec99a9307276395942bb6ff4"),
)
RELEASES = {each.name: each for each in _ALL}


def _decoded(data: bytes | memoryview) -> Any:
    return msgspec.msgpack.decode(data, ext_hook=lambda _, fields: SimpleNamespace(**_decoded(fields)))
