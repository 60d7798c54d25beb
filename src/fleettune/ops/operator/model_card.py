"""The README of an export: what it is, and how to ask it and serve it."""

import datetime
from typing import NamedTuple

from fleettune.ledger.state import State
from fleettune.model import hub
from fleettune.model.base import BaseModel
from fleettune.model.parts import identity_of
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.versions import KeptVersion, caveat_in_words
from fleettune.ops.status.privacy import on_the_card

_VLLM_RANKS = (16, 32, 64, 128, 256, 320, 512)
"""What its `--max-lora-rank` may be, from its default up."""


class Form(NamedTuple):
    """What an export holds."""

    is_merged: bool = False
    with_gguf: bool = False
    base_name: str | None = None
    """Where an adapter's user will find the base model."""


def _trained_in(state: State, kept: KeptVersion) -> int | str:
    """By its weights, which a hold, a rollback or a restore gives a new number."""
    cluster, version = state.clusters[kept.cluster], kept.version
    if kept.review:
        return kept.review.round
    if not version.tokens or version.weights == cluster.founded_from.weights:
        return "none: these are the weights that the cluster began with"
    rounds = (number for number, each in cluster.kept.items() if each.weights == version.weights)
    return min(rounds, default=f"before {min(cluster.kept, default=state.round.number)}")


def model_card(deployment: Deployment, state: State, base: BaseModel, kept: KeptVersion, form: Form) -> str:
    config, version, review = base.config, kept.version, kept.review
    members = sum(device.cluster == kept.cluster and not device.revoked for device in state.devices.values())
    name = hub.name_of(base.folder) or base.folder.name
    limit = f"{review.token_limit} tokens" if review and review.token_limit else "not recorded"
    caveat = f"{caveat_in_words(review)}\n\n" if review and review.caveat else ""
    rank = version.rank or deployment.recipe.version_rank
    what = "A model, merged with a LoRA adapter" if form.is_merged else "A LoRA adapter"
    encoder = Encoder(base.folder, bare_pairs=state.bare_pairs)
    return f"""\
---
library_name: {"transformers" if form.is_merged else "peft"}
pipeline_tag: text-generation
tags: [lora, fleettune]
---

# Version {version.number} of cluster {state.title(kept.cluster)}

{what} that a fleet of devices trained with Fleettune, on examples that stayed on the devices.

| | |
| --- | --- |
| Base model | `{name}`: {config.layers} layers of width {config.width}, identity `{identity_of(base)}` |
| Rank | {rank}, on every projection |
| Last trained in round | {_trained_in(state, kept)} |
| Check | {f"{review.outcome}: {review.why}" if review else "none"} |
| Longest example allowed, at that check | {limit} |
| Devices in the cluster at export | {members} |
| Exported | {datetime.date.today()} |

## Use

{how_to_ask(encoder, config.auto_class, form.is_merged)}

## Serve

{how_to_serve(base, rank, form)}

## Limits

{caveat}{on_the_card(state.terms)}

`fleettune evaluate` measures it on examples of your own. The base model's licence applies.
"""


def how_to_serve(base: BaseModel, rank: int, form: Form) -> str:
    if form.is_merged:
        commands = ["vllm serve FOLDER"]
        if form.with_gguf:
            commands += ["llama-server -m FOLDER/model.gguf --jinja", "ollama create NAME -f FOLDER/Modelfile"]
        return "Any one of these serves this folder.\n\n```sh\n{}\n```".format("\n".join(commands))
    widest = rank * max(map(len, base.config.matrices.values()))
    if widest > _VLLM_RANKS[-1]:
        return f"vLLM takes no adapter of rank {widest}. Serve the folder that `fleettune export --merged` writes."
    repository, _, revision = (form.base_name or hub.name_of(base.folder) or "BASE").partition("@")
    model = f"{repository} --revision {revision}" if revision else repository
    return f"""\
vLLM refuses an adapter above rank 16 unless you raise its limit. Ask for the model `tuned`.

```sh
vllm serve {model} --enable-lora --lora-modules tuned=FOLDER \\
    --max-lora-rank {next(each for each in _VLLM_RANKS if each >= widest)}
```"""


def _how_to_load(auto_class: str, is_merged: bool) -> str:
    """Code that loads the model and its tokenizer. PEFT has a class of its own for only some of transformers'."""
    if is_merged:
        return f"""\
from transformers import {auto_class}, AutoTokenizer

model = {auto_class}.from_pretrained(model_folder)
tokenizer = AutoTokenizer.from_pretrained(model_folder)"""
    tokenizer = "AutoTokenizer.from_pretrained(model.name_or_path, revision=model.active_peft_config.revision)"
    if auto_class == "AutoModelForCausalLM":
        return f"""\
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer

model = AutoPeftModelForCausalLM.from_pretrained(adapter_folder)
tokenizer = {tokenizer}"""
    return f"""\
from peft import PeftConfig, PeftModel
from transformers import {auto_class}, AutoTokenizer

settings = PeftConfig.from_pretrained(adapter_folder)
base = {auto_class}.from_pretrained(settings.base_model_name_or_path, revision=settings.revision)
model = PeftModel.from_pretrained(base, adapter_folder)
tokenizer = {tokenizer}"""


def how_to_ask(encoder: Encoder, auto_class: str = "AutoModelForCausalLM", is_merged: bool = False) -> str:
    """Code that gives the model the tokens which `ask` does, and stops where `ask` does."""
    opening = f"{encoder.pair_start_ids} + " * bool(encoder.pair_start_ids)
    as_pair = f'ids = {opening}tokenizer.encode(prompt + "\\n", add_special_tokens=False)'
    folder = "model_folder" if is_merged else "adapter_folder"
    as_chat = (
        f'tokenizer.chat_template = Path({folder}, "chat_template.jinja").read_text("utf-8")\n'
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
{_how_to_load(auto_class, is_merged)}
{as_chat if encoder.chat else as_pair}
end_ids = {sorted(encoder.end_ids())}
written = model.generate(input_ids=torch.tensor([ids]), max_new_tokens=100, do_sample=False, eos_token_id=end_ids)
answer = tokenizer.decode([each for each in written[0, len(ids) :] if each not in end_ids], skip_special_tokens=True)
```"""
