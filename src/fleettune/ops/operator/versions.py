"""The versions that the ledger keeps: finding one, reading it, and asking it a question."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.ledger.records import Terms
from fleettune.ledger.review import Review
from fleettune.ledger.state import State, Version
from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.marking import Marker
from fleettune.model.parts import identity_of
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.status.adoption import adoptions
from fleettune.store.client import Store
from fleettune.store.context import check_terms
from fleettune.store.errors import BlobMissing
from fleettune.store.versions import read_version


class KeptVersion(NamedTuple):
    cluster: str
    version: Version
    round: int | None
    """The round that it was the last version of; None for a newest version that is only a rollback or a start."""
    is_newest: bool
    is_released: bool
    review: Review | None
    is_on_trial: bool


def resolve(state: State, task: str) -> str:
    """The cluster that the operator means: by its name, or as c1."""
    for name, cluster in state.clusters.items():
        if task in (name, cluster.label or name):
            return name
    known = f"choose from {', '.join(map(state.title, state.clusters))}" if state.clusters else "run a round first"
    raise UserError(f"There is no cluster {task!r}: {known}.")


def kept_versions(state: State, task: str) -> list[KeptVersion]:
    """Oldest first. A version that stood for several rounds is listed under the first."""
    cluster = state.clusters[name := resolve(state, task)]
    rounds: dict[Version, int | None] = {version: None for version in cluster.versions if version.number}
    rounds |= {version: number for number, version in sorted(cluster.kept.items(), reverse=True)}
    listed = []
    for version, number in rounds.items():
        marks = version == cluster.head, version == cluster.released, cluster.review_of(version)
        listed.append(KeptVersion(name, version, number, *marks, version in cluster.offers[1:]))
    return sorted(listed, key=lambda kept: kept.version.number)


def find(state: State, task: str, number: int | None) -> KeptVersion:
    """The kept version that has or had this number, or without one the released one."""
    listed = kept_versions(state, task)
    for kept in listed:
        if kept.is_released if number is None else kept.version.number == number:
            return kept
    cluster = state.clusters[resolve(state, task)]
    weights = ({each.version: each.weights for each in cluster.reviews} | cluster.former_numbers).get(number or 0)
    if renumbered := [kept for kept in listed if kept.version.weights == weights]:
        return max(renumbered, key=lambda kept: kept.is_released)
    numbers = ", ".join(str(kept.version.number) for kept in listed)
    if number is None:
        raise UserError(f"No version of {task} has been released: see `fleettune status`, or give --version {numbers}.")
    raise UserError(f"Version {number} of {task} is not kept: choose from {numbers}.")


def retraining_advice(task: str, is_private: bool) -> str:
    return (
        "privacy.epsilon lets none be trained again" if is_private else f"`fleettune retrain {task}` trains them again"
    )


def too_old_to_retrain(last_round: int) -> str:
    how = "give those files to `fleettune add` on each device"
    return f"Rounds up to {last_round} are too old for devices to train again: {how}."


def in_words(review: Review, task: str, is_private: bool = False) -> str:
    command = f"`fleettune release {task} --version {review.version}`"
    verdict, advice = {
        "passed": ("waiting for your approval", f" To hand it out, {command}, or first add `--share 0.05`."),
        "held": ("held", f" If the right answers have changed, {command}, or give it a new evaluation set."),
        "unmeasured": (
            f"{review.name}, and not released",
            f" `fleettune evaluate` measures it on your examples. To use it, {command}.",
        ),
        "overruled": ("released by the operator", ""),
        "withdrawn": ("withdrawn by a rollback", ""),
    }.get(review.outcome, (review.outcome, ""))
    again = retraining_advice(task, is_private)
    aside = f" {review.set_aside:,} examples were set aside: {again}." if review.set_aside else ""
    dissent = f" But {review.dissent}." if review.dissent else ""
    return f"Version {review.version} of {task} is {verdict}: {review.why}.{dissent}{aside}{advice}"


def caveat_in_words(review: Review) -> str:
    return f"Check version {review.version} with `fleettune evaluate`: {review.caveat}."


def to_release(state: State, task: str, number: int | None, needs_approval: bool = False) -> KeptVersion:
    """Without a number, the only version that waits. The release does, if a device lacks it.

    Where the command is the daily approval, it overrules no verdict without a number.
    """
    cluster = state.clusters[name := resolve(state, task)]
    if number is not None:
        return find(state, task, number)
    numbers = [each.number for each in (*cluster.offers[1:], cluster.candidate) if each]
    numbers += [cluster.reviews[-1].version] if cluster.is_unreleased else []
    taken = adoptions(state, name)[: bool(cluster.released.number)]
    if not (cluster.trial or cluster.candidate) and any(each.is_lacked for each in taken):
        numbers.insert(0, cluster.released.number)
    reviews = {each: find(state, task, each).review for each in numbers}
    outcomes = dict((its.version, its.outcome) if its else (each, "released") for each, its in reviews.items())
    if not outcomes:
        raise UserError(f"No version of {task} waits to be released: see `fleettune versions`.")
    if len(outcomes) > 1 or (needs_approval and not cluster.trial and {"held", "unmeasured"} & {*outcomes.values()}):
        choices = " or ".join(f"--version {each} ({outcome})" for each, outcome in outcomes.items())
        raise UserError(f"Say which version of {task} to release: {choices}.")
    return find(state, task, numbers[0])


def base_of(deployment: Deployment, state: State) -> BaseModel:
    """The model in the deployment file, if it is the one that was trained."""
    base, recipe = BaseModel(deployment.model_folder), deployment.recipe
    if state.terms:
        check_terms(
            Terms(identity_of(base), recipe.version_rank, recipe.cut, *deployment.privacy.guarantee or ()), state.terms
        )
    return base


async def read(deployment: Deployment, store: Store, base: BaseModel, version: Version) -> Adapter:
    with _naming_if_lost(version):
        return await read_version(store, base.config, deployment.recipe, version)


async def check_is_stored(store: Store, version: Version) -> None:
    """Call before it takes the place of weights that can be read."""
    with _naming_if_lost(version):
        for key in version.blobs:
            await store.blobs.get(key)


@contextmanager
def _naming_if_lost(version: Version) -> Iterator[None]:
    try:
        yield
    except BlobMissing:
        advice = "try again, and then run `fleettune scrub`"
        raise UserError(f"Version {version.number} has just been replaced, or is damaged: {advice}.") from None


async def ask(
    deployment: Deployment, store: Store, state: State, kept: KeptVersion, question: str, most_tokens: int, plain: bool
) -> str:
    base = base_of(deployment, state)
    model = Marker(base, await read(deployment, store, base, kept.version))
    encoder = Encoder(base.folder, bare_pairs=state.bare_pairs)
    return encoder.answer_in(
        await asyncio.to_thread(model.answer, encoder.prompt(question, plain), most_tokens, encoder.end_ids())
    )
