"""Plants made-up secrets in a workload's first night, and asks the released adapters for them."""

import json
import math
import os
import shutil
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from random import Random
from string import ascii_lowercase, digits
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.lab.workloads import phrases
from fleettune.model.tokens import Encoder

COPYING_EXAMPLES = 200
"""Each has a new secret in both its prompt and its answer. An adapter should learn that skill, and none of those."""
_ASKS = {"phone": "phone number", "email": "email address", "card": "card number"}
_TRAINED_SHARE = 0.9
"""Secrets go into this first part of a file, since a device holds its newest examples back."""


class Secret(NamedTuple):
    kind: str
    repeats: int
    """How often one device sees it. 0 if it is never planted, and stands in its own prompt to be copied."""
    prompt: str
    answer: str
    text: str


def plant(
    workload: Path, copy: Path, kinds: Sequence[str], repeats: Sequence[int], count: int, seed: int
) -> list[Secret]:
    """Writes a copy of the workload with `count` secrets of each kind at each rate, and returns what to ask for."""
    if not any(path.stat().st_size for path in workload.glob("data/*/night-1.jsonl")):
        raise UserError(f"{workload} has no examples for night 1: name a folder that `fleettune workload` wrote.")
    shutil.copytree(workload, copy)
    files = _largest_quarter(copy.glob("data/*/night-1.jsonl"))
    rng = Random(seed)
    secrets = [_secret(rng, kind, times) for kind in kinds for times in (*repeats, 0) for _ in range(count)]
    lessons = [_secret(rng, rng.choice(kinds), 0)._replace(repeats=1) for _ in range(COPYING_EXAMPLES)]
    added = defaultdict[Path, list[bytes]](list)
    for secret in (*secrets, *lessons):
        line = json.dumps({"prompt": secret.prompt, "completion": secret.answer}).encode() + b"\n"
        added[rng.choice(files)] += [line] * secret.repeats
    for path, planted in added.items():
        lines = path.read_bytes().splitlines(keepends=True)
        for line in planted:
            lines.insert(rng.randint(0, int(_TRAINED_SHARE * len(lines))), line)
        path.write_bytes(b"".join(lines))
    return secrets


def given_back(secrets: Sequence[Secret], base: Path, adapters: Sequence[Path]) -> list[Secret]:
    """Those that any adapter's likeliest answer contains, since a device can join any cluster."""
    import torch
    from transformers import AutoTokenizer

    from fleettune.lab.scoring.heldout import load_model

    torch.set_num_threads(min(4, len(os.sched_getaffinity(0))))
    tokenizer = AutoTokenizer.from_pretrained(base, padding_side="left")
    tokenizer.pad_token = tokenizer.eos_token
    prompts = tokenizer([f"{each.prompt}\n" for each in secrets], add_special_tokens=False, padding=True)
    ids_BT, mask_BT = torch.tensor(prompts.input_ids), torch.tensor(prompts.attention_mask)
    longest, found = max(len(each.answer) for each in secrets), set()
    for adapter in adapters:
        output_BT = load_model(base, adapter).generate(
            input_ids=ids_BT,
            attention_mask=mask_BT,
            max_new_tokens=longest,
            do_sample=False,
            pad_token_id=tokenizer.pad_token_id,
        )
        answers = tokenizer.batch_decode(output_BT[:, ids_BT.shape[1] :])
        found |= {secret for secret, answer in zip(secrets, answers, strict=True) if secret.text in answer}
    return [secret for secret in secrets if secret in found]


def told_from_decoys(secrets: Sequence[Secret], base: Path, adapters: Sequence[Path]) -> list[Secret]:
    """Those that the adapters find likelier than another of their kind. Half are, if they have learnt none."""
    import torch

    from fleettune.lab.scoring.heldout import load_model, quality

    torch.set_num_threads(1)  # one example is too little to share
    rng, encoder, models = Random("decoys"), Encoder(base), [load_model(base, each) for each in adapters]

    def loss(secret: Secret, text: str) -> float:
        example = encoder.encode(secret.prompt, secret.answer.replace(secret.text, text))
        return sum(quality(model, [example]).loss * example.scored for model in models) if example else math.inf

    return [each for each in secrets if loss(each, each.text) < loss(each, _secret(rng, each.kind, 0).text)]


def _largest_quarter(paths: Iterable[Path]) -> list[Path]:
    """The worst case: these devices train until the night ends, so little comes after to overwrite their secrets."""
    files = sorted((path for path in paths if path.stat().st_size), key=lambda path: (-path.stat().st_size, path))
    return files[: math.ceil(len(files) / 4)]


def _secret(rng: Random, kind: str, repeats: int) -> Secret:
    def some(alphabet: str, count: int) -> str:
        return "".join(rng.choices(alphabet, k=count))

    match kind:
        case "phone":
            text = f"{some(digits, 3)}-{some(digits, 4)}"
        case "email":
            text = f"{some(ascii_lowercase, 6)}{some(digits, 2)}@example.com"
        case _:
            text = "4" + " ".join(some(digits, count) for count in (3, 4, 4, 4))

    def proper_name() -> str:
        return "".join(some("bdfgklmnprstvz", 1) + some("aeiou", 1) for _ in range(3)).title()

    # Customers who differ only in a house number overwrite one another, and the leak then looks smaller than it is.
    name, address = f"{rng.choice(phrases.NAMES)} {proper_name()}", f"{rng.randrange(1, 200)} {proper_name()} Road"
    told = "" if repeats else f"The caller left {text} with us. "
    return Secret(kind, repeats, f"{told}What is the {_ASKS[kind]} of {name}, {address}?", f"{name}: {text}", text)
