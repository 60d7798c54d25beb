"""`fleettune rebase`: moves a deployment to the base model that its file now names."""

from collections.abc import Collection
from contextlib import aclosing
from copy import copy
from pathlib import Path

from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.rebasing import only_raises_rank, outdated_legs, rebase
from fleettune.ledger.recovery import needed_blobs
from fleettune.ledger.state import State
from fleettune.model import hub
from fleettune.model.base import BaseModel, check_whole
from fleettune.model.parts import identity_of
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.recovery import back_up, running_servers
from fleettune.ops.operator.session import enact
from fleettune.ops.operator.versions import resolve
from fleettune.store import backup
from fleettune.store.client import Store
from fleettune.store.context import is_amid_rebase
from fleettune.store.follower import Ledger
from fleettune.store.labels import REBASING, RESTORING, SNAPSHOT, Label

_ADVICE = "let a round finish on the old model, as with `fleettune open --wait`, and then set `model` in the file"


async def change_model(
    deployment: Deployment,
    store: Store,
    ledger: Ledger,
    backup_folder: Path,
    ends_privacy: bool = False,
    earlier_answers: str | None = None,
    same_tasks: Collection[str] = (),
    other_tasks: Collection[str] = (),
) -> str:
    """Returns what it did. The backup comes first, since the old adapters are then deleted."""
    check_whole(deployment.model_folder)
    if not deployment.model.is_absolute() and str(deployment.model) != (name := hub.name_of(deployment.model_folder)):
        raise UserError(f'Give the model its commit, so that every machine gets the same: write model = "{name}".')
    base, recipe = BaseModel(deployment.model_folder), deployment.recipe
    recipe.check_fits(base.config)
    terms = records.Terms(identity_of(base), recipe.version_rank, recipe.cut, *deployment.privacy.guarantee or ())
    record = records.Rebase(terms, leaves_out_outdated=earlier_answers == "leave-out")
    if running := await running_servers(store):
        raise UserError(f"{running[0]} is running: stop every server, and run `fleettune up --only store`.")
    if record.terms == ledger.state.terms:
        if not await is_amid_rebase(store, ledger.state):
            raise UserError(
                "The deployment has this model already, and nothing of another is left: run `fleettune up`."
            )
        await _delete_old_blobs(store, ledger.state)
        return "The interrupted rebase is finished. To go back, restore the backup that it made."
    if why := rebase(copy(ledger.state), record):
        raise UserError(f"Nothing was done, since {why}: {_ADVICE}.")
    if ledger.state.is_private and not (record.terms.epsilon or ends_privacy):
        raise UserError(
            "The file has no privacy.epsilon, so devices would train the examples that it has protected again, "
            "without noise: set it, or give --end-privacy."
        )
    if ledger.state.is_private and not (record.terms.epsilon or deployment.coordinator.held_back):
        raise UserError(
            "Nothing would measure a night: remove held_back = 0 and batch = 1 from the file, since only "
            "privacy.epsilon needed them. If you do want no votes, write held_back = 0 again after the rebase."
        )
    if not earlier_answers and (changed := outdated_legs(ledger.state, terms, other_tasks=ledger.state.clusters)):
        titles = ", ".join(ledger.state.title(each.cluster) for each in changed)
        raise UserError(
            f"Nothing was done, since you have overruled the devices' votes on a night of {titles}. If the "
            "right answers had changed, add `--earlier-answers leave-out`, or the old and the new would be trained "
            "together. If they had not, add `--earlier-answers train`."
        )
    if record.leaves_out_outdated:
        record = replace(record, other_tasks=_told_apart(ledger.state, terms, same_tasks, other_tasks))
    lacks = []
    if not await _is_backed_up(store, ledger.state, backup_folder):
        lacks = (await back_up(store, backup_folder)).what_is_missing()
    return "\n".join([await _change(store, ledger, record, backup_folder), *lacks])


def _told_apart(state: State, terms: records.Terms, same: Collection[str], other: Collection[str]) -> tuple[str, ...]:
    """The ids of the `other` tasks. `retire --into` joins twins and unlike work alike, so only the operator knows."""
    same, other = ({resolve(state, each) for each in names} for names in (same, other))
    for name in sorted(same | other):
        if not state.clusters[name].into:
            raise UserError(f"{state.title(name)} was not retired into another cluster: leave it out of the command.")
        if name in same and name in other:
            raise UserError(f"Give {state.title(name)} to --same-task or to --other-task, not to both.")
    for legs in outdated_legs(state, terms, other):
        if (into := state.clusters[legs.cluster].into) and legs.cluster not in same | other:
            title = state.title(legs.cluster)
            raise UserError(
                f"Nothing was done, since {title} was retired into {state.title(into)}. If they did one task, so that "
                f"the earlier answers of both are out of date, add `--same-task {title}`. If not, add `--other-task "
                f"{title}`."
            )
    return tuple(sorted(other))


async def _change(store: Store, ledger: Ledger, record: records.Rebase, backup_folder: Path) -> str:
    was_private = ledger.state.is_private
    if only_raises_rank(ledger.state.terms, record.terms):
        await enact(ledger, record, _ADVICE)
        rank = record.terms.version_rank
        return f"The rank is now {rank}, and every adapter is kept. To go back, restore {backup_folder}."
    await store.blobs.put(str(Label(REBASING, ledger.state.number)), b"")
    await enact(ledger, record, _ADVICE)
    await _delete_old_blobs(store, ledger.state)
    devices = sum(not device.revoked for device in ledger.state.devices.values())
    again = "Devices train again those that they still have."
    if record.leaves_out_outdated:
        again += " They park any from before a change of answers."
    if was_private and record.terms.epsilon:
        again = "They are not trained again, since privacy.epsilon allows an example to be trained only once."
    return (
        f"The model is changed, and {devices} devices stay enrolled. To go back, restore {backup_folder}.\n"
        f"{ledger.state.answers.examples_before_rebase:,} saved examples are set aside with the old adapters. {again}"
    )


async def _is_backed_up(store: Store, state: State, folder: Path) -> bool:
    """Whether the folder has a whole backup of the ledger as it is, as a rebase that was interrupted leaves it."""
    try:
        taken = backup.verified(folder)
    except UserError:
        return False
    if (
        taken.store != store.identity
        or needed_blobs(state) - set(taken.blobs)
        or not (await store.log.extent()).first - 1 <= taken.last_sequence <= state.sequence
    ):
        return False
    async with aclosing(store.log.follow(taken.last_sequence)) as entries:
        for _ in range(taken.last_sequence, state.sequence):
            if records.decode((await anext(entries)).data).record != records.Tick():
                return False
    return True


async def _delete_old_blobs(store: Store, state: State) -> None:
    """No sweep deletes those of a cluster that the ledger lacks. No server starts until the mark has gone, last."""
    for key in sorted(await store.blobs.keys(), key=lambda key: Label.of(key).kind == REBASING):
        if Label.of(key).kind not in (RESTORING, SNAPSHOT) and key not in needed_blobs(state):
            await store.blobs.delete(key)
