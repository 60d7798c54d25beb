"""Moves a ledger from the last version of the rules to this one.

Only the old release can say what the old log adds up to, so it is asked, and no old rule is kept here. Its answer
becomes the first snapshot of the new rules, at a record that no old server can read past.
"""

import asyncio
import json
from pathlib import Path
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.launch.cluster import Cluster
from fleettune.store.client import Store
from fleettune.store.ledger import snapshots
from fleettune.store.ledger.from_version_1 import converted
from fleettune.store.ledger.state import State
from fleettune.store.ledger.versioning import RULES, OtherRules

NOTICE = f"The ledger follows rules version {RULES} from here on: install the new release on this machine"
_LAST_OLD_RECORD = msgspec.msgpack.encode([[NOTICE], 0, None])
"""A record of an unknown kind. Version 1 knows nothing of versions, but ends with an error that quotes the kind."""
_OLD_SNAPSHOTS = "snapshot"
_TRIES = 5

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
"""Run by the old release. Its rules have already ended if an earlier upgrade was interrupted."""


async def upgrade(cluster: Cluster, store: Store, old_release: Path) -> State | None:
    """None if there was nothing to do. Safe while old servers run, and to run again after an interruption."""
    if await _is_upgraded(store):
        return None
    for _ in range(_TRIES):
        old, has_ended = await _ask_old_release(cluster, old_release)
        state = converted(old)
        # Only if nothing has been written since, so that the state misses no record that an old server has acted on.
        if has_ended or await store.log.append_after(old["sequence"], _LAST_OLD_RECORD):
            await snapshots.save(store, state)
            for key in await store.blobs.chunk_counts(_OLD_SNAPSHOTS):
                await store.blobs.delete(key)
            return state
    raise UserError("The old servers keep writing to the ledger: stop all but the store, and run this again.")


async def _is_upgraded(store: Store) -> bool:
    try:
        await snapshots.starting_state(store)
    except OtherRules as error:
        if error.ledger_rules > RULES:
            raise
        return False
    return True


async def _ask_old_release(cluster: Cluster, old_release: Path) -> tuple[dict[str, Any], bool]:
    python, pipe = old_release / "bin" / "python", asyncio.subprocess.PIPE
    advice = "give --from the virtual environment of the release that the cluster has been running"
    arguments = "-P", "-c", _REPLAY, json.dumps(cluster.store_addresses), cluster.operator_keys
    try:
        process = await asyncio.create_subprocess_exec(python, *arguments, stdout=pipe, stderr=pipe)
    except OSError as error:
        raise UserError(f"Cannot run {python} ({error.strerror}): {advice}.") from None
    output, errors = await process.communicate()
    if process.returncode:
        last_words = errors.decode(errors="replace").strip().rpartition("\n")[2]
        raise UserError(f"{python} cannot read the ledger ({last_words}): {advice}.")
    old, has_ended = msgspec.msgpack.decode(output)
    return old, has_ended
