"""`fleettune rebase`: moves a deployment to the base model, rank, cut or guarantee that its file now names."""

from contextlib import aclosing
from pathlib import Path

from fleettune.coordinator.admission.planning import LEAST_RANK
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.rebasing import keeps_adapters, why_not_rebase, why_not_train_again
from fleettune.ledger.recovery import needed_blobs
from fleettune.ledger.state import State
from fleettune.model import hub
from fleettune.model.base import BaseModel, check_whole
from fleettune.model.config import ModelConfig
from fleettune.model.end_token import check_end_tokens
from fleettune.model.footprint import device_bytes
from fleettune.model.parts import identity_of
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.recovery import back_up, running_servers
from fleettune.ops.operator.session import enact
from fleettune.ops.status.adoption import Some
from fleettune.ops.status.words import plural
from fleettune.store import backup
from fleettune.store.client import Store
from fleettune.store.context import is_amid_rebase
from fleettune.store.follower import Ledger
from fleettune.store.labels import REBASING, RESTORING, SNAPSHOT, Label
from fleettune.wire.tensors import SHORT_EXAMPLE, max_positions

_ADVICE = "let a round finish on the old model, as with `fleettune open --wait`, and then set `model` in the file"


async def change_model(
    deployment: Deployment,
    store: Store,
    ledger: Ledger,
    backup_folder: Path,
    *,
    ends_privacy: bool = False,
    from_round: int = 0,
    allows_unfit: bool = False,
) -> str:
    """Takes a backup, changes the terms, and returns what it did. Raises `UserError` before it has done anything."""
    check_whole(deployment.model_folder)
    check_end_tokens(BaseModel(deployment.model_folder))
    if not deployment.model.is_absolute() and str(deployment.model) != (name := hub.name_of(deployment.model_folder)):
        raise UserError(f'Give the model its commit, so that every machine gets the same: write model = "{name}".')
    base, recipe, state = BaseModel(deployment.model_folder), deployment.recipe, ledger.state
    recipe.check_fits(base.config)
    terms = records.Terms(identity_of(base), recipe.version_rank, recipe.cut, *deployment.privacy.guarantee or ())
    record = records.Rebase(terms, from_round)
    if running := await running_servers(store):
        raise UserError(f"{running[0]} is running: stop every server, and run `fleettune up --only store`.")
    if terms == state.terms:
        if not await is_amid_rebase(store, state):
            raise UserError(
                "The deployment has this model already, and nothing of another is left: run `fleettune up`."
            )
        await _delete_old_blobs(store, state)
        return "The interrupted rebase is finished. To go back, restore the backup that it made."
    if why := why_not_rebase(state, record):
        raise UserError(f"Nothing was done, since {why}: {_ADVICE}.")
    if why := why_not_train_again(state, record):
        raise UserError(f"Nothing was done, since {why}: leave out --from-round, or give another.")
    if state.is_private and not terms.epsilon:
        _check_end_of_privacy(deployment, ends_privacy)
    notices = _check_devices_fit(state, base.config, terms, allows_unfit)
    if not await _is_backed_up(store, state, backup_folder):
        notices += (await back_up(store, backup_folder)).what_is_missing()
    return "\n".join([await _change(store, ledger, record, backup_folder), *notices])


def _check_end_of_privacy(deployment: Deployment, ends_privacy: bool) -> None:
    if not ends_privacy:
        raise UserError(
            "The file has no privacy.epsilon, so devices would train without noise, also on any examples that it has "
            "protected and that they train again: set it, or give --end-privacy."
        )
    if not deployment.coordinator.devices_vote:
        raise UserError(
            "Nothing would measure a night: remove held_back = 0 and batch = 1 from the file, since only "
            "privacy.epsilon needed them. If you do want no votes, write held_back = 0 again after the rebase."
        )


def _check_devices_fit(state: State, config: ModelConfig, terms: records.Terms, allows_unfit: bool) -> list[str]:
    """Refuses terms under which some device could not train even one short example. Returns what else to say of it."""
    rank = min(LEAST_RANK, terms.version_rank)
    needed = device_bytes(config, terms.cut, rank, terms.version_rank, max_positions(1, SHORT_EXAMPLE))
    memories = {name: device.memory_bytes for name, device in state.devices.items() if not device.revoked}
    unfit = Some.of(name for name, memory in memories.items() if 0 < memory < needed)
    unknown = Some.of(name for name, memory in memories.items() if not memory)
    need = f"At cut {terms.cut}, a device needs {needed / 1e6:,.0f} MB to train"
    too_small = f"{need}, which is more than {plural(unfit.devices, 'device')} last had: {unfit}."
    if unfit.devices and not allows_unfit:
        raise UserError(
            f"Nothing was done. {too_small} Choose a lower cut or a smaller model, give them more memory and run a "
            "round, or add --allow-unfit to go on without their training."
        )
    notices = [too_small] if unfit.devices else []
    if unknown.devices:
        notices.append(f"{need}. These have not yet said how much they have: {unknown}.")
    return notices


async def _change(store: Store, ledger: Ledger, record: records.Rebase, backup_folder: Path) -> str:
    terms, was_private, way_back = record.terms, ledger.state.is_private, f"To go back, restore {backup_folder}."
    if keeps_adapters(ledger.state.terms, terms):
        await enact(ledger, record, _ADVICE)
        return f"The rank is now {terms.version_rank} and the cut {terms.cut}, and every adapter is kept. {way_back}"
    await store.blobs.put(str(Label(REBASING, ledger.state.number)), b"")
    await enact(ledger, record, _ADVICE)
    await _delete_old_blobs(store, ledger.state)
    if record.from_round:
        again = f"Devices train again those of round {record.from_round} and later that they still have."
    elif was_private and terms.epsilon:
        again = "They are not trained again, since privacy.epsilon allows an example to be trained only once."
    else:
        again = "Only new examples are trained. To train these too, go back, and rebase with --from-round."
    devices = sum(not device.revoked for device in ledger.state.devices.values())
    return (
        f"The model is changed, and {devices} devices stay enrolled. {way_back}\n"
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
