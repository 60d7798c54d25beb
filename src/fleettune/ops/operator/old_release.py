"""Asks the release before this one what its deployment file and its ledger mean, by running it."""

import asyncio
import json
from pathlib import Path
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment

_CHOSEN_SETTINGS = """
import json, pathlib, sys
from fleettune.errors import UserError
from fleettune.launch.cluster import Cluster

try:
    print(Cluster.load(pathlib.Path(sys.argv[1])).model_dump_json(exclude_defaults=True))
except UserError:
    print("null")
"""

_REPLAY = """
import asyncio, json, pathlib, sys, msgspec
from fleettune.store.client import Store
from fleettune.store.ledger import records, replica, rules

async def main(addresses, keys):
    store = await Store.connect(json.loads(addresses), pathlib.Path(keys))
    state, has_ended = await replica._newest_snapshot(store), False
    last, entries = await store.log.last_sequence(), store.log.follow(state.sequence)
    while state.sequence < last and not has_ended:
        entry = await anext(entries)
        try:
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))
        except msgspec.DecodeError:
            has_ended = True
    sys.stdout.buffer.write(msgspec.msgpack.encode([state, has_ended]))
    await store.close()

asyncio.run(main(*sys.argv[1:]))
"""


class OldRelease:
    def __init__(self, environment: Path) -> None:
        self._python = environment / "bin" / "python"

    async def chosen_settings(self, deployment_file: Path) -> dict[str, Any] | None:
        """Those that differ from its defaults. None if the file is not one of its own."""
        return json.loads(await self._run(_CHOSEN_SETTINGS, deployment_file))

    async def ledger(self, deployment: Deployment) -> tuple[dict[str, Any], bool]:
        """Its state, and whether its rules have ended already, as they have if an upgrade was interrupted."""
        output = await self._run(_REPLAY, json.dumps(deployment.store_addresses), deployment.operator_keys)
        state, has_ended = msgspec.msgpack.decode(output)
        return state, has_ended

    async def _run(self, program: str, *arguments: str | Path) -> bytes:
        advice = "give --from the virtual environment of the release that the deployment has been running"
        command, pipe = (self._python, "-P", "-c", program, *arguments), asyncio.subprocess.PIPE
        try:
            process = await asyncio.create_subprocess_exec(*command, stdout=pipe, stderr=pipe)
        except OSError as error:
            raise UserError(f"Cannot run {self._python} ({error.strerror}): {advice}.") from None
        output, errors = await process.communicate()
        if process.returncode:
            last_words = errors.decode(errors="replace").strip().rpartition("\n")[2]
            raise UserError(f"{self._python} failed ({last_words}): {advice}.")
        return output
