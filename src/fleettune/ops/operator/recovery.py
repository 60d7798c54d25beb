"""Backups as the ledger sees them: what one holds, what it lacks, and the new epoch that follows a restore."""

import asyncio
import datetime
import secrets
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from fleettune.errors import UserError
from fleettune.ledger import records, rules
from fleettune.ledger.recovery import lost_updates, needed_blobs
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.backing_up import copy_ledger
from fleettune.ops.operator.fleet import ever_revoked
from fleettune.ops.operator.lost_keys import in_doubt, revoked_keys_since
from fleettune.ops.operator.retirements import retirements_since
from fleettune.ops.operator.rollbacks import rollbacks_since, set_aside_since
from fleettune.store import backup, snapshots
from fleettune.store.client import Store
from fleettune.store.labels import SNAPSHOT, Label
from fleettune.store.presence import LOST_AFTER_S, Roster
from fleettune.upgrade.backups import in_this_format
from fleettune.wire.files import replace_file

_FIRST_HOUR = datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)


@dataclass(frozen=True)
class Contents:
    until: str
    """Whatever was acknowledged after this time is not in the backup."""
    round: int
    devices: int
    versions: dict[str, int]
    lost_updates: dict[str, str]
    """Acknowledged before that time, but unreadable; each with its device."""
    lost_versions: list[int]
    bare_versions: list[int]
    """It has their weights, but not their lead."""
    lost_evaluation_sets: list[str]
    """By their tasks."""
    enroll_again: list[str] = field(default_factory=list)
    """After a restore: the devices that it shut out, since their keys may have been replaced."""

    def what_is_missing(self) -> list[str]:
        missing = [
            *(f"the acknowledged update {update}, from {device}" for update, device in self.lost_updates.items()),
            *(f"version {version}" for version in self.lost_versions),
            *(
                f"the evaluation set of {task}. Give it again, with `fleettune evaluation-set`"
                for task in self.lost_evaluation_sets
            ),
            *(f"the lead of version {version}. Its weights are there" for version in self.bare_versions),
        ]
        return [f"Not in the backup: {each}." for each in missing]


async def back_up(store: Store, folder: Path) -> Contents:
    try:
        await backup.back_up(store, folder, copy_ledger)
    except OSError as error:
        raise UserError(f"Cannot write {folder} ({error.strerror}): make room, or name another folder.") from None
    return contents_of(folder)


async def restore(deployment: Deployment, store: Store, folder: Path, gives_up: bool = False) -> tuple[Contents, int]:
    """Returns the new epoch too. The backup may be an earlier release's.

    It does without damaged files whose loss costs nothing, and if it `gives_up`, without the others too.
    """
    await backup.reserve_for_restore(store)
    if running := await running_servers(store):
        raise UserError(f"{running[0]} is running: stop every server, and start only the store, with empty folders.")
    with backup.sound_part(folder) as (sound, damaged):
        async with in_this_format(sound) as converted:
            state = _replay(converted, taken := backup.verified(converted))
            needed = {*needed_blobs(state), backup.MANIFEST}
            lacks_log = backup.manifest_in(sound).span != backup.manifest_in(folder).span
            if not gives_up and (costly := [path for path in damaged if lacks_log or path.name in needed]):
                raise UserError(
                    f"{costly[0]} is missing or damaged: restore from another copy of the backup, or go on without "
                    "its damaged files with --give-up."
                )
            return await _restore(deployment, store, converted, taken, state)


def contents_of(folder: Path) -> Contents:
    return _contents(_replay(folder, taken := backup.manifest_in(folder)), taken)


async def _restore(
    deployment: Deployment, store: Store, folder: Path, taken: backup.Backup, state: State
) -> tuple[Contents, int]:
    """All that must change is in one record, so no interruption leaves half of it."""
    missing, epoch = sorted(needed_blobs(state) - set(taken.blobs)), next_epoch(deployment, state)
    restored = records.Restored(
        epoch=epoch,
        missing=missing,
        revoked=ever_revoked(deployment),
        store=taken.store,
        rollbacks=rollbacks_since(deployment, state),
        retirements=retirements_since(deployment, state),
        enrolled_again=in_doubt(deployment, state),
        revoked_keys=revoked_keys_since(deployment, state),
        set_aside=set_aside_since(deployment, state),
    )
    closing_entry = records.encode(records.Envelope(restored, secrets.randbits(63), None))
    earlier = _note_stores(deployment, await store.history())
    try:
        await backup.restore(store, folder, closing_entry, earlier)
    except backup.LogDoesNotFit:  # a snapshot stands in for it
        await snapshots.save(store, state)
        await store.log.trim(state.sequence)
        await backup.restore(store, folder, closing_entry, earlier)
    return replace(_contents(state, taken), enroll_again=restored.enrolled_again), epoch


async def running_servers(store: Store) -> list[str]:
    rosters = [await Roster.of(store, role) for role in ("coordinator", "aggregator", "split")]
    await asyncio.sleep(LOST_AFTER_S)
    return [member.name for roster in rosters for member in roster.alive()]


def next_epoch(deployment: Deployment, state: State) -> int:
    """Above every epoch that the lost records can have had, which the backup cannot know.

    Each is noted beside the authority before it is used. Should that folder be an old copy too, the hour decides.
    """
    path, latest = deployment.authority / "epoch.txt", state.epoch
    with suppress(FileNotFoundError, ValueError):
        latest = max(latest, int(path.read_text()))
    epoch = max(latest + 1, (datetime.datetime.now(datetime.UTC) - _FIRST_HOUR) // datetime.timedelta(hours=1))
    _write_note(path, b"%d\n" % epoch)
    return epoch


def _note_stores(deployment: Deployment, stores: set[str]) -> set[str]:
    """Every store that a restore has begun to fill. A backup does not know of those that came after it."""
    if (path := deployment.authority / "restored-stores.txt").exists():
        stores = stores.union(path.read_text().split())
    _write_note(path, "\n".join(sorted(stores)).encode())
    return stores


def _write_note(path: Path, content: bytes) -> None:
    try:
        replace_file(path, content)
    except OSError as error:
        raise UserError(f"Cannot write {path} ({error.strerror}): make room there, and run this again.") from None


def _snapshots_in(taken: backup.Backup) -> list[snapshots.Snapshot]:
    return [snapshots.Snapshot.of(key) for key in taken.blobs if Label.of(key).kind == SNAPSHOT]


def _replay(folder: Path, taken: backup.Backup) -> State:
    usable = [each for each in _snapshots_in(taken) if taken.first_sequence - 1 <= each.sequence <= taken.last_sequence]
    if not usable and taken.first_sequence > 1:
        raise UserError(f"{folder} has a trimmed log and no snapshot: run `fleettune scrub`, and use another backup.")
    state = snapshots.decode(backup.blob_in(folder, max(usable).key)) if usable else State()
    for entry in backup.entries_in(folder):
        if entry.sequence > state.sequence:
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))
    return state


def _contents(state: State, taken: backup.Backup) -> Contents:
    missing, clusters = needed_blobs(state) - set(taken.blobs), state.clusters.values()
    lost = [saved for cluster in clusters for saved in lost_updates(cluster, missing)]
    versions = [version for cluster in clusters for version in cluster.versions if version.blobs & missing]
    return Contents(
        until=datetime.datetime.fromtimestamp(state.store_time).astimezone().isoformat(" ", "seconds"),
        round=state.round.number,
        devices=len(state.devices),
        versions={name: cluster.head.number for name, cluster in state.clusters.items() if not cluster.ended},
        lost_updates={saved.leg.update_id: saved.leg.assignment.device for saved in lost},
        lost_versions=sorted({version.number for version in versions if version.weights in missing}),
        lost_evaluation_sets=[
            state.title(name) for name, each in state.clusters.items() if each.evaluation_set in missing
        ],
        bare_versions=sorted({version.number for version in versions if version.weights not in missing}),
    )
