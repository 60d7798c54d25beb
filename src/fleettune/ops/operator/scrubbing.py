"""`fleettune scrub`: checks that every node holds all of the log, and every blob that the ledger needs."""

from collections.abc import Sequence
from contextlib import aclosing, suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.ledger.records import Restored, decode
from fleettune.ledger.recovery import lost_updates, needed_blobs
from fleettune.ledger.state import State
from fleettune.ledger.versioning import RULES
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import recovery
from fleettune.ops.operator.session import LEDGER_PATIENCE_S, enact
from fleettune.store import backup, snapshots
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing
from fleettune.store.follower import Ledger
from fleettune.store.layout import NODES_PER_GROUP
from fleettune.store.versions import lower_key


async def scrub(_: Deployment, store: Store) -> list[str]:
    if len(findings := await store.log.scrub()) == NODES_PER_GROUP:  # so the ledger may never be read to its end
        return [*findings, *await store.blobs.scrub()]
    try:
        state = await snapshots.latest_state(store)
    except (BlobMissing, UserError) as error:
        return [*findings, str(error), *await store.blobs.scrub()]

    async def needed() -> set[str]:
        await snapshots.catch_up(store, state)
        return needed_blobs(state) | await _derived_blobs(store, state)

    return [*findings, *await store.blobs.scrub(needed)]


async def mend(deployment: Deployment, store: Store, backups: Sequence[Path], gives_up: bool) -> list[str]:
    """Puts back each lost blob that a backup has. If it `gives_up`, the ledger goes on without the others, as after a
    restore that lacked them. Returns what it did."""
    kept = {key for folder in backups for key in backup.manifest_in(folder).blobs}
    done, state = await _put_back_a_snapshot(store, backups), None
    for _ in range(2):  # the ledger may be readable only once a snapshot is back
        with suppress(BlobMissing):
            state = state or await snapshots.latest_state(store)
        wanted = await _derived_blobs(store, state or State()) | (needed_blobs(state) if state else set())
        for key in await _lost_among(store, wanted & kept):
            kept.remove(key)
            if source := next((folder for folder in backups if backup.has_sound_blob(folder, key)), None):
                await store.blobs.put(key.rpartition(".")[0], backup.blob_in(source, key))
                done.append(f"{key} is back, from {source}.")
            elif gives_up:
                raise UserError(f"The backup's {key} is damaged or unreadable: name another, or leave out --from.")
            else:
                done.append(f"The backup's {key} is damaged or unreadable: name another.")
    if not gives_up:
        return done
    if running := await recovery.running_servers(store):
        raise UserError(f"{running[0]} is running: stop every server, and run `fleettune up --only store` first.")
    async with Ledger.following(store, LEDGER_PATIENCE_S) as ledger:
        if lost := await _lost_among(store, needed_blobs(ledger.state)):
            updates = [each for cluster in ledger.state.clusters.values() for each in lost_updates(cluster, set(lost))]
            bereft = [name for name, each in ledger.state.clusters.items() if each.released.weights in lost]
            await enact(ledger, Restored(recovery.next_epoch(deployment, ledger.state), lost), "try again")
            done += [f"{key} is given up." for key in lost]
            done += [f"The acknowledged update {each.leg.update_id}, from {each.device}, is lost." for each in updates]
            done += [_what_is_released(ledger.state, name) for name in bereft]
        await ledger.save_snapshot()
    await store.blobs.delete(*await _lost_among(store, await _derived_blobs(store, ledger.state)))
    return done


async def _put_back_a_snapshot(store: Store, backups: Sequence[Path]) -> list[str]:
    """If the log is trimmed and the store lists none to begin from. Nothing names one that was deleted."""
    first, last, *_ = await store.log.extent()
    if first == 1 or any(each.sequence >= first - 1 for each in await snapshots.listed(store)):
        return []
    for folder in [each for each in backups if await _is_of_this_log(store, backup.manifest_in(each))]:
        for key, data in backup.sound_snapshots(folder):
            if first - 1 <= (snapshot := snapshots.Snapshot.of(key)).sequence <= last and snapshot.rules == RULES:
                await store.blobs.put(key.rpartition(".")[0], data)
                return [f"{key} is back, from {folder}."]
    return []


async def _is_of_this_log(store: Store, taken: backup.Backup) -> bool:
    """Whether it is this store's, or the log has the record of its restore, right after its end."""
    first, last, *_ = await store.log.extent()
    if taken.store == store.identity or not first <= taken.last_sequence + 1 <= last:
        return taken.store == store.identity
    async with aclosing(store.log.follow(taken.last_sequence)) as entries:
        record = decode((await anext(entries)).data).record
    return isinstance(record, Restored) and record.store == taken.store


async def _derived_blobs(store: Store, state: State) -> set[str]:
    """Snapshots, and versions' lower layers. The ledger names none, but servers read those that are there."""
    lower = set(map(lower_key, needed := needed_blobs(state))) - needed
    return lower.intersection(await store.blobs.keys()) | {each.key for each in await snapshots.listed(store)}


def _what_is_released(state: State, name: str) -> str:
    number = (cluster := state.clusters[name]).released.number
    now = f"goes back to an earlier release, as version {number}" if number else "has no release"
    waits = " Its next night waits for `fleettune release`." * (cluster.baseline.weights == cluster.stand_in)
    return f"{state.title(name)} {now}.{waits}"


async def _lost_among(store: Store, keys: set[str]) -> list[str]:
    lost = []
    for key in sorted(keys):
        try:
            await store.blobs.get(key)
        except BlobMissing:
            lost.append(key)
    return lost
