"""Declares a task from a few examples, and retires a cluster."""

import asyncio
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.clusters.clustering import must_declare, takes_census
from fleettune.coordinator.clusters.proposing import MOST_CENTRES
from fleettune.device.examples.encoding import Examples
from fleettune.device.examples.files import NO_FIELDS, read_file, why_unreadable
from fleettune.device.training.gradient import Sketcher
from fleettune.errors import UserError
from fleettune.ledger.clusters import next_name
from fleettune.ledger.records import Declare, Retire, Start
from fleettune.ledger.state import State
from fleettune.model.adapter import VERSION_CODEC, at_rank, pack, unpack
from fleettune.model.base import BaseModel
from fleettune.model.export import import_peft
from fleettune.model.fields import Fields
from fleettune.model.probe import probe
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import session, versions
from fleettune.ops.operator.notes import Note
from fleettune.ops.operator.task_samples import Sample, count_answers
from fleettune.ops.status.unnamed_work import waiting_work
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.store.labels import VERSION, Label
from fleettune.wire import fingerprint as wire

FEWEST_EXAMPLES = 4
_ADVICE = "run the command again"


class Declared(NamedTuple):
    cluster: str
    examples: int
    is_new: bool
    dropped: float
    """The share of an imported adapter's norm for which the deployment's rank had no room."""
    answers: int
    """How many different ones of its file the ledger keeps."""
    kind: str
    """That of its `AnswerSet`."""


async def declare(
    deployment: Deployment,
    store: Store,
    ledger: Ledger,
    label: str,
    path: Path,
    adapter: Path | None = None,
    fields: Fields = NO_FIELDS,
    is_apart: bool = False,
    has_all_labels: bool | None = None,
) -> Declared:
    """A cluster that has this name, or that has none and already does such work, becomes the task.

    An imported adapter takes no cluster's place, since a few examples cannot tell a task from its twin.
    If noise leaves a doubt, only the operator can tell: by naming that cluster, or by saying that the task `is_apart`.
    """
    state, base = ledger.state, versions.base_of(deployment, ledger.state)
    fields = fields.ignoring(deployment.ignore_fields)
    mean_D, count, answer_set = _sample_of(path, fields, base, deployment.token_limit, state, has_all_labels)
    named = next((name for name, cluster in state.clusters.items() if cluster.label == label), None)
    unnamed = {} if is_apart else _unnamed(state)
    cluster = named or _nearest(mean_D, unnamed, wire.NEAR_DECLARED)
    may_be_another = cluster and (state.clusters[cluster].check or waiting_work(state))
    if may_be_another and not named and answer_set.kind != "any":
        raise UserError(
            f"{cluster} does work like this, but only you can tell whether it has these labels: `fleettune evaluate "
            f"{path} --task {cluster}` shows whether it has learnt them. If so, `fleettune name {cluster} {label}` and "
            "run this again. If not, add --apart."
        )
    if adapter and named:
        raise UserError(f"{label} has an adapter already: `fleettune retire {label}`, and choose another name.")
    if adapter and cluster:
        raise UserError(
            f"{cluster} does work like this, and has no name: `fleettune retire {cluster}` if the adapter is to take "
            f"its place, or else `fleettune name {cluster} NAME`. Then run this again."
        )
    successors = _successors(state, named, unnamed) if named else {}
    if successor := _nearest(mean_D, successors, wire.NEAR_DECLARED):
        raise UserError(
            f"{successor} has done work like this since {label} was retired: `fleettune retire {successor}` if {label} "
            f"is to take its place, or else `fleettune name {successor} NAME`. Then run this again."
        )
    if not state.is_private and (doubted := _in_doubt(mean_D, successors if cluster else unnamed)):
        which = "CLUSTER" if doubted[1:] else doubted[0]
        cure = f"`fleettune retire {which}`" if named or adapter else f"`fleettune name {which} {label}`"
        raise UserError(
            f"{' or '.join(doubted)} may do this work already, but its centre is too noisy to tell: `fleettune "
            f"evaluate {path} --task {which}` shows whether it has learnt it. If so, {cure} and run this again. "
            "If not, add --apart."
        )
    if not cluster and len(state.centres) >= MOST_CENTRES:
        raise UserError(f"There are {MOST_CENTRES} clusters already: `fleettune retire` one first.")
    grouping = state.grouping  # of the same moment as the name under which the weights are stored
    start, dropped = await _upload(deployment, store, base, adapter, next_name(state)) if adapter else (None, 0.0)
    parent = _nearest(
        mean_D, {name: own for name, own in state.centres.items() if state.clusters[name].released.number}
    )
    retired = {name: each.centres for name, each in state.clusters.items() if each.ended}
    like = [name for name, own in retired.items() if _nearest(mean_D, {name: own}, wire.NEAR_DECLARED)]
    record = Declare(
        grouping=grouping,
        label=label,
        centre=wire.encode_centre(mean_D),
        cluster=cluster,
        start=start,
        parent=parent,
        like=like,
        answer_set=answer_set,
    )
    await session.enact(ledger, record, _ADVICE)
    return Declared(
        cluster=versions.resolve(state, label),
        examples=count,
        is_new=cluster is None,
        dropped=dropped,
        answers=count_answers(answer_set),
        kind=answer_set.kind,
    )


async def retire(ledger: Ledger, task: str, into: str | None = None, note: Note | None = None) -> str | None:
    """Ends a cluster, and returns the one that `into` names, which takes its centres and so its devices."""
    state, name = ledger.state, versions.resolve(ledger.state, task)
    heir = versions.resolve(state, into) if into else None
    if into and (heir == name or heir not in state.centres):
        raise UserError(f"{into} cannot take in the devices of {task}: choose another cluster that is in use.")
    await session.enact(ledger, Retire(name, "the operator retired it", heir), "see `fleettune versions`", note)
    return heir


def fate_of_unnamed_work(state: State, discover_tasks: bool | None) -> str:
    """Says what becomes of a retired cluster's work, if no other has taken it in."""
    if must_declare(state, discover_tasks):
        return "Its work waits on the devices until you declare a task for it, unless another task is like it."
    if takes_census(state, discover_tasks):
        return "Devices that go on with its work found a new cluster, unless another does that work already."
    return "With coordinator.discover_tasks off, devices that go on with its work train in the nearest cluster."


def _successors(state: State, name: str, unnamed: dict[str, list[bytes]]) -> dict[str, list[bytes]]:
    """Those that a retired cluster's devices may have founded, since it had no heir. Two would share one task."""
    cluster = state.clusters[name]
    if any(centre in cluster.centres for _, centre in state.all_centres):
        return {}
    names = list(state.clusters)
    return {other: own for other, own in unnamed.items() if names.index(other) > names.index(name)}


def _in_doubt(mean_D: np.ndarray, centres: dict[str, list[bytes]]) -> list[str]:
    """The clusters with a centre that may be near but for its noise.

    Noise adds a centre's blur to its squared distance, give or take a fifth, so hardly ever twice that.
    """

    def may_be_near(own: list[bytes]) -> bool:
        squares_C = np.square((wire.decode_centres(own) - mean_D)[:, wire.FORM]).sum(axis=1)
        return bool((squares_C < wire.NEAR_DECLARED**2 + 2 * wire.blurs(own)).any())

    return [name for name, own in centres.items() if may_be_near(own)]


def _sample_of(
    path: Path, fields: Fields, base: BaseModel, token_limit: int, state: State, has_all_labels: bool | None
) -> Sample:
    encoder = Encoder(base.folder, token_limit, state.bare_pairs)
    try:
        examples = Examples.of((record for _, record in read_file(path, fields)), encoder, fields.ignored)
    except OSError as error:
        raise UserError(f"{why_unreadable(str(path), error)}: check the path.") from None
    if len(examples) < FEWEST_EXAMPLES:
        raise UserError(
            f"{path} has {len(examples)} usable examples: give it at least {FEWEST_EXAMPLES}, and better twenty. "
            f"`fleettune check {path}` says what is wrong with any others."
        )
    return Sample.of(examples, Sketcher(base, state.old_sketches), encoder, has_all_labels)


def _unnamed(state: State) -> dict[str, list[bytes]]:
    """The centres of each cluster that has no name, less any that it took from a retired one."""
    taken = state.retired_centres
    return {
        name: [centre for centre in own if centre not in taken] or own
        for name, own in state.centres.items()
        if not state.clusters[name].label
    }


def _nearest(mean_D: np.ndarray, centres: dict[str, list[bytes]], within: float = np.inf) -> str | None:
    """The nearest cluster, by its centres and by their mean, since depots that favour labels lie far apart."""

    def distance(name: str) -> float:
        forms_CF = wire.decode_centres(centres[name])[:, wire.FORM]
        return float(np.linalg.norm(np.vstack([forms_CF, forms_CF.mean(axis=0)]) - mean_D[wire.FORM], axis=1).min())

    return min((name for name in centres if distance(name) < within), key=distance, default=None)


async def _upload(
    deployment: Deployment, store: Store, base: BaseModel, folder: Path, cluster: str
) -> tuple[Start, float]:
    config, rank = base.config, deployment.recipe.version_rank
    adapter, dropped = await asyncio.to_thread(lambda: at_rank(import_peft(folder, config), config, rank))
    if not all(np.abs(factors.b_RO).max() < np.finfo(np.float16).max for factors in adapter.values()):
        raise UserError(f"{folder} has weights too large for a sound adapter: check its lora_alpha.")
    packed = pack(adapter, VERSION_CODEC)
    stored = unpack(packed, config, range(config.layers), rank, VERSION_CODEC)
    return Start(await store.blobs.put(str(Label(VERSION + cluster, 0)), packed), rank, probe(stored).tolist()), dropped
