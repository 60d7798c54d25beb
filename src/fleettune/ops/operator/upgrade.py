"""Moves a deployment's file and its ledger from the release before to this one.

Only the old release can say what the old log adds up to, so it is asked, and no old rule is kept here. Its answer
becomes the first snapshot of the new rules, at a record that no old server can read past.
"""

from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.from_version_1 import converted
from fleettune.ledger.versioning import RULES, OtherRules
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.old_settings import carried_over
from fleettune.ops.launch.reading import read_toml, validated
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.old_release import OldRelease
from fleettune.ops.operator.session import store_of
from fleettune.store import snapshots
from fleettune.store.client import Store
from fleettune.wire.files import replace_file

NOTICE = f"The ledger follows rules version {RULES} from here on: install the new release on this machine"
_LAST_OLD_RECORD = msgspec.msgpack.encode([[NOTICE], 0, None])
"""A record of an unknown kind. Version 1 knows nothing of versions, but ends with an error that quotes the kind."""
_OLD_SNAPSHOTS = "snapshot"
_TRIES = 5


async def upgrade(deployment_file: Path, old_release: OldRelease) -> list[str]:
    """Says what it did. Safe while old servers run, and to run again after an interruption."""
    written = read_toml(deployment_file)
    chosen = await old_release.chosen_settings(deployment_file)
    settings, dropped = (written, []) if chosen is None else carried_over(written, chosen)
    deployment = Deployment.of(settings, deployment_file.parent, str(deployment_file))
    async with store_of(deployment) as store:
        report = [await _upgrade_ledger(deployment, store, old_release)]
    if chosen is not None:
        kept = deployment_file.with_name(f"{deployment_file.name}.old")
        replace_file(kept, deployment_file.read_bytes())
        replace_file(deployment_file, as_toml(validated(Deployment, settings, str(deployment_file))).encode())
        report += [f"The setting {name} no longer exists." for name in dropped]
        report.append(f"{deployment_file} is rewritten with your settings and the new defaults. The old one is {kept}.")
    return report


async def _upgrade_ledger(deployment: Deployment, store: Store, old_release: OldRelease) -> str:
    if await _is_upgraded(store):
        return f"The ledger follows rules version {RULES} already."
    for _ in range(_TRIES):
        old, has_ended = await old_release.ledger(deployment)
        state = converted(old)
        # Only if nothing has been written since, so that the state misses no record that an old server has acted on.
        if has_ended or await store.log.append_after(old["sequence"], _LAST_OLD_RECORD):
            await snapshots.save(store, state)
            for key in await store.blobs.chunk_counts(_OLD_SNAPSHOTS):
                await store.blobs.delete(key)
            return f"Rules version {RULES} begins at record {state.sequence:,}, with {len(state.devices):,} devices."
    raise UserError("The old servers keep writing to the ledger: stop all but the store, and run this again.")


async def _is_upgraded(store: Store) -> bool:
    try:
        await snapshots.starting_state(store)
    except OtherRules as error:
        if error.ledger_rules > RULES:
            raise
        return False
    return True
