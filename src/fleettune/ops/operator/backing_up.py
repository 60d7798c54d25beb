"""What a backup copies: the ledger up to one record, and the blobs that the ledger needs at that record."""

from collections.abc import Iterable
from contextlib import suppress

from fleettune.errors import UserError
from fleettune.ledger import records, rules
from fleettune.ledger.recovery import needed_blobs
from fleettune.ledger.state import State
from fleettune.ledger.versioning import check_rules
from fleettune.store import snapshots
from fleettune.store.backup import Draft, blob_in
from fleettune.store.errors import Trimmed
from fleettune.store.labels import VERSION, Label
from fleettune.store.pins import pinned
from fleettune.store.versions import lower_key

_TRIES = 8


async def copy_ledger(draft: Draft) -> None:
    """Raises `UserError` unless the copy can restore the head and the release of every cluster that is in use.

    A store whose log has gone back is copied as it is, since only a restore can mend it.
    """
    for _ in range(_TRIES):
        with suppress(Trimmed):
            state = await _copy_start(draft)
            keys = await draft.store.blobs.keys()
            await _copy_needed(draft, state)
            if state.sequence <= await draft.store.log.last_sequence() and not _are_ahead(keys, state):
                _check_adapters(state, draft.wanted - draft.copied)
            await draft.keep_spare(*snapshots.encode(state))
            return
    raise UserError("No backup was made, since the log is trimmed faster than it is copied: try between rounds.")


async def _copy_start(draft: Draft) -> State:
    """Copies the snapshots, and the log from the oldest on. Returns the latest state that they give."""
    await snapshots.check_is_whole(draft.store)
    kept, (first, last, *_) = await snapshots.listed(draft.store), await draft.store.log.extent()
    usable = [each for each in kept if each.sequence >= first - 1]
    await draft.copy_blobs(each.key for each in usable)
    usable = [each for each in usable if each.key in draft.copied]
    if not usable and first > 1:
        raise UserError("No backup was made, since the log is trimmed and no snapshot is read: run `fleettune scrub`.")
    if usable and usable[-1].sequence > last:  # the log has gone back, and this snapshot has more than all of it
        usable, first = usable[-1:], usable[-1].sequence + 1
    draft.wanted = {each.key for each in usable}
    if usable:
        check_rules(usable[-1].rules)
    state = snapshots.decode(blob_in(draft.folder, usable[-1].key)) if usable else State()
    draft.begin_log(first)
    await _follow(draft, state, last)
    return state


async def _copy_needed(draft: Draft, state: State) -> None:
    """A blob that is missing may have been swept, and a later moment does without it. One missed at two is lost."""
    missed_before: set[str] = set()
    for _ in range(_TRIES):
        await _follow(draft, state, await draft.store.log.last_sequence())
        needed = needed_blobs(state)
        short_cuts = {lower_key(version.weights) for each in state.clusters.values() for version in each.versions}
        async with pinned(draft.store.bus, wanted := (needed | short_cuts) - {""} - draft.copied):
            await draft.copy_blobs(wanted)
        if (missed := needed - draft.copied) <= missed_before:
            draft.wanted |= needed | (short_cuts & draft.copied)
            draft.last_time = state.store_time
            return
        missed_before |= missed
    raise UserError("No backup was made, since versions are deleted faster than they are copied: try between rounds.")


async def _follow(draft: Draft, state: State, through: int) -> None:
    async for entry in draft.copy_log(through):
        if entry.sequence > state.sequence:
            rules.apply(state, entry.sequence, entry.time, records.decode(entry.data))


def _are_ahead(keys: Iterable[str], state: State) -> bool:
    """Whether blobs that were listed before the log's end was read are of records that the log has lost.

    A version is written only once its parent has been published.
    """
    heads = {VERSION + name: each.head.generation for name, each in state.clusters.items()}
    return any(label.number - 1 > heads[label.kind] for label in map(Label.of, keys) if label.kind in heads)


def _check_adapters(state: State, missing: set[str]) -> None:
    for name in state.centres:
        for version in (state.clusters[name].head, state.clusters[name].released):
            if version.weights in missing:
                raise UserError(
                    f"No backup was made, since no store node supplies version {version.number} of "
                    f"{state.title(name)}: start any that is down and run `fleettune scrub`. If the version is lost, "
                    "`fleettune rollback` to another or `fleettune retire` the task, and back up again."
                )
