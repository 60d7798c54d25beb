"""The versions that the ledger keeps: finding one, reading it, and exporting it with its model card."""

import asyncio
import datetime
import json
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.ledger.records import Terms
from fleettune.ledger.review import Review
from fleettune.ledger.state import State, Version
from fleettune.model import hub
from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.export import export_peft
from fleettune.model.gguf_export import export_gguf
from fleettune.model.marking import Marker
from fleettune.model.parts import identity_of
from fleettune.model.tokenizer_settings import copy_templates
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.status.adoption import adoptions
from fleettune.ops.status.privacy import on_the_card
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


async def export(
    deployment: Deployment,
    store: Store,
    state: State,
    kept: KeptVersion,
    folder: Path,
    base_name: str | None,
    with_gguf: bool,
) -> None:
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise UserError(f"{folder} is in the way: remove it, or name a new folder.")
    base = base_of(deployment, state)
    adapter = await read(deployment, store, base, kept.version)
    end_ids = sorted(Encoder(base.folder).end_ids())
    try:
        export_peft(adapter, base.config, folder, base_name or hub.name_of(base.folder) or str(base.folder.resolve()))
        if with_gguf:
            export_gguf(folder, base.config, folder / "adapter.gguf")
        copy_templates(base.folder, folder)
        (folder / "generation_config.json").write_text(json.dumps({"eos_token_id": end_ids}) + "\n")
        (folder / "README.md").write_text(_model_card(deployment, state, base, kept))
    except OSError as error:
        with suppress(OSError):  # a part of an adapter would pass for one
            for name in "adapter_model.safetensors", "adapter_config.json", "adapter.gguf":
                (folder / name).unlink(missing_ok=True)
        advice = "make room, or name a folder that you may write to"
        raise UserError(f"Cannot write {folder} ({error.strerror}): {advice}.") from None


async def ask(
    deployment: Deployment, store: Store, state: State, kept: KeptVersion, question: str, most_tokens: int, plain: bool
) -> str:
    base = base_of(deployment, state)
    model = Marker(base, await read(deployment, store, base, kept.version))
    encoder = Encoder(base.folder, bare_pairs=state.bare_pairs)
    return encoder.answer_in(
        await asyncio.to_thread(model.answer, encoder.prompt(question, plain), most_tokens, encoder.end_ids())
    )


def _trained_in(state: State, kept: KeptVersion) -> int | str:
    """By its weights, which a hold, a rollback or a restore gives a new number."""
    cluster, version = state.clusters[kept.cluster], kept.version
    if kept.review:
        return kept.review.round
    if not version.tokens or version.weights == cluster.founded_from.weights:
        return "none: these are the weights that the cluster began with"
    rounds = (number for number, each in cluster.kept.items() if each.weights == version.weights)
    return min(rounds, default=f"before {min(cluster.kept, default=state.round.number)}")


def _model_card(deployment: Deployment, state: State, base: BaseModel, kept: KeptVersion) -> str:
    config, version, review = base.config, kept.version, kept.review
    members = sum(device.cluster == kept.cluster and not device.revoked for device in state.devices.values())
    name = hub.name_of(base.folder) or base.folder.name
    limit = f"{review.token_limit} tokens" if review and review.token_limit else "not recorded"
    caveat = f"{caveat_in_words(review)}\n\n" if review and review.caveat else ""
    return f"""\
---
library_name: peft
pipeline_tag: text-generation
tags: [lora, fleettune]
---

# Version {version.number} of cluster {state.title(kept.cluster)}

A LoRA adapter that a fleet of devices trained with Fleettune, on examples that stayed on the devices.

| | |
| --- | --- |
| Base model | `{name}`: {config.layers} layers of width {config.width}, identity `{identity_of(base)}` |
| Rank | {version.rank or deployment.recipe.version_rank}, on every projection |
| Last trained in round | {_trained_in(state, kept)} |
| Check | {f"{review.outcome}: {review.why}" if review else "none"} |
| Longest example allowed, at that check | {limit} |
| Devices in the cluster at export | {members} |
| Exported | {datetime.date.today()} |

## Use

{_how_to_ask(Encoder(base.folder, bare_pairs=state.bare_pairs), config.auto_class)}

## Limits

{caveat}{on_the_card(state.terms)}

`fleettune evaluate` measures it on examples of your own. The base model's licence applies.
"""


def _how_to_load(auto_class: str) -> str:
    """Code that loads the adapter on its base model. PEFT has a class of its own for only some of transformers'."""
    if auto_class == "AutoModelForCausalLM":
        return """\
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer

model = AutoPeftModelForCausalLM.from_pretrained(adapter_folder)"""
    return f"""\
from peft import PeftConfig, PeftModel
from transformers import {auto_class}, AutoTokenizer

settings = PeftConfig.from_pretrained(adapter_folder)
base = {auto_class}.from_pretrained(settings.base_model_name_or_path, revision=settings.revision)
model = PeftModel.from_pretrained(base, adapter_folder)"""


def _how_to_ask(encoder: Encoder, auto_class: str = "AutoModelForCausalLM") -> str:
    """Code that gives the model the tokens which `ask` does, and stops where `ask` does."""
    opening = f"{encoder.pair_start_ids} + " * bool(encoder.pair_start_ids)
    as_pair = f'ids = {opening}tokenizer.encode(prompt + "\\n", add_special_tokens=False)'
    as_chat = (
        'tokenizer.chat_template = Path(adapter_folder, "chat_template.jinja").read_text("utf-8")\n'
        'messages = [{"role": "user", "content": prompt}]\n'
        "ids = tokenizer.apply_chat_template(messages, add_generation_prompt=True).input_ids"
    )
    advice = (
        "Ask in the shape that the devices' examples had. Conversations and instructions went through the chat\n"
        f"template, as below. For plain prompts and completions, and labelled texts, use instead:\n`{as_pair}`."
    )
    return f"""\
{advice if encoder.chat else "The model has no chat template, so a prompt is followed by a new line, as in training."}

```python
from pathlib import Path

import torch
{_how_to_load(auto_class)}
tokenizer = AutoTokenizer.from_pretrained(model.name_or_path, revision=model.active_peft_config.revision)
{as_chat if encoder.chat else as_pair}
end_ids = {sorted(encoder.end_ids())}
written = model.generate(input_ids=torch.tensor([ids]), max_new_tokens=100, do_sample=False, eos_token_id=end_ids)
answer = tokenizer.decode([each for each in written[0, len(ids) :] if each not in end_ids], skip_special_tokens=True)
```"""
