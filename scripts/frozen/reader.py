"""What a later release asks of an earlier one. It is packed into that release's archive, and imports only its code.

    python -m reader take DEPLOYMENT_FILE FOLDER RECORDS   backs up the store under FOLDER, and archives its records
    python -m reader close DEPLOYMENT_FILE SEQUENCE        ends the ledger, and says whether that is its last record
    python -m reader replay BACKUP FILE                    writes the backup's final state, with its fields' names

Each prints its result as JSON. A refusal is one line on the standard error, with the status `os.EX_DATAERR`.
"""

import asyncio
import json
import os
import sys
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.ledger import records, rules
from fleettune.ledger.versioning import RULES, OtherRules, version_of
from fleettune.ops.console.archive import archive
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import recovery
from fleettune.store import backup, snapshots
from fleettune.store.client import Store
from fleettune.store.context import is_amid_rebase
from fleettune.store.errors import StoreFull

CLOSING_ENTRY = bytes([RULES + 1])
"""Every reader of these rules stops at it, so nothing that lands later is acknowledged."""
STRUCT = 1
TOO_OLD = (
    "This ledger is from a commit that was no release, and nothing converts it: with the code that began it, "
    "`fleettune export` each adapter, and import them into a new deployment with `fleettune task --from`."
)


async def last_record(store: Store) -> tuple[int, bool]:
    """Returns the sequence of the ledger's last record, and whether a closing entry follows it."""
    state, last = await snapshots.starting_state(store), await store.log.last_sequence()
    async with aclosing(store.log.follow(state.sequence)) as entries:
        while state.sequence < last:
            if (entry := await anext(entries)).data == CLOSING_ENTRY:
                break
            if version_of(entry.data) != RULES:
                raise OtherRules(version_of(entry.data))
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))
    if await is_amid_rebase(store, state):
        raise UserError("A rebase has not finished: run it again, with the old release.")
    return state.sequence, state.sequence < last


def end_log_at(store: Store, last: int) -> None:
    """Hides the closing entry. Release 0.1.0 has a `span` of two numbers, and later ones an `extent`."""
    whole = getattr(store.log, name := "span" if RULES == 4 else "extent")

    async def shortened() -> Any:
        found = await whole()
        return (found[0], last) if RULES == 4 else found._replace(last=last)

    async def last_sequence() -> int:
        return last

    setattr(store.log, name, shortened)
    store.log.last_sequence = last_sequence


async def take(store: Store, folder: str, records_folder: str) -> str:
    if running := await recovery.running_servers(store):
        raise UserError(f"{running[0]} is running: stop `fleettune up` on every machine.")
    last, _ = await last_record(store)
    end_log_at(store, last)
    if not ((taken := Path(folder) / f"backup-{store.identity}-{last}") / "manifest.json").exists():
        await recovery.back_up(store, taken)
    await archive(store, Path(records_folder))
    return str(taken)


async def close(store: Store, sequence: str) -> bool:
    if not (await last_record(store))[1]:
        with suppress(StoreFull):  # then it takes no record either
            await store.log.append(CLOSING_ENTRY)
    return (await last_record(store))[0] == int(sequence)


def named(value: Any) -> Any:
    if isinstance(value, msgspec.Struct):
        return msgspec.msgpack.Ext(STRUCT, msgspec.msgpack.encode(named(msgspec.structs.asdict(value))))
    if isinstance(value, dict):
        return {key: named(each) for key, each in value.items()}
    return [named(each) for each in value] if isinstance(value, list | tuple) else value


def replay(folder: str, file: str) -> None:
    state = recovery._replay(Path(folder), backup.verified(Path(folder)))
    Path(file).write_bytes(msgspec.msgpack.encode(named(state)))


async def on_store(verb: str, deployment_file: str, *arguments: str) -> object:
    deployment = Deployment.load(Path(deployment_file))
    store = await Store.connect(deployment.store_addresses, deployment.operator_keys)
    try:
        return await {"take": take, "close": close}[verb](store, *arguments)
    finally:
        await store.close()


def main(verb: str, *arguments: str) -> None:
    try:
        print(json.dumps(replay(*arguments) if verb == "replay" else asyncio.run(on_store(verb, *arguments))))
    except (UserError, msgspec.DecodeError, OSError) as error:
        print(TOO_OLD if isinstance(error, OtherRules | msgspec.DecodeError) else error, file=sys.stderr)
        sys.exit(os.EX_DATAERR)


if __name__ == "__main__":
    main(*sys.argv[1:])
