"""Makes a backup that this release can restore from one that an earlier release took."""

import hashlib
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import replace
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.versioning import RULES, version_of
from fleettune.store import backup
from fleettune.store.labels import SNAPSHOT, Label
from fleettune.store.snapshots import Snapshot
from fleettune.upgrade.frozen import RELEASES


@asynccontextmanager
async def in_this_format(folder: Path) -> AsyncIterator[Path]:
    """Yields the backup's own folder if this release took it, and otherwise a temporary one. It changes neither.

    The converted backup has one snapshot, of the old log's end, and links to the old blobs. The same backup always
    gives the same one, so an interrupted restore can go on.
    """
    taken = backup.manifest_in(folder)
    if (rules := _rules_of(folder, taken)) == RULES:
        yield folder
        return
    if not (release := next((each for each in RELEASES.values() if each.rules == rules), None)):
        advice = "install the later release that took it" if rules > RULES else "see docs/upgrading.md"
        raise UserError(f"{folder} follows rules version {rules}, which this release cannot read: {advice}.")
    with tempfile.TemporaryDirectory() as scratch:
        state = release.convert(await release.final_state(folder, Path(scratch, "state")))
        state.origin = state.origin or taken.store
        data = msgspec.msgpack.encode(state)
        key = f"{SNAPSHOT}.{state.sequence}.{state.round.number}.{RULES}.{len(data)}.{hashlib.sha256(data).hexdigest()}"
        kept = [each for each in taken.blobs if Label.of(each).kind != SNAPSHOT]
        converted = replace(taken, first_sequence=state.sequence + 1, blobs=kept)
        backup.write_as_links(Path(scratch), converted, source=folder, more_blobs={key: data})
        yield Path(scratch)


def _rules_of(folder: Path, taken: backup.Backup) -> int:
    if snapshots := [Snapshot.of(key) for key in taken.blobs if Label.of(key).kind == SNAPSHOT]:
        return max(snapshots).rules
    first = next(backup.entries_in(folder), None)
    return version_of(first.data) if first else RULES
