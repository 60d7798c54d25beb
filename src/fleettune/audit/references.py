"""What PEFT learns from a task's examples in one place: *central*, and *blind* with the prompts shuffled.

Each training runs in a process of its own, and its result is cached under a hash of all that it depends on.
"""

import hashlib
import json
import os
import random
import subprocess
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import torch
from peft import LoraConfig, get_peft_model

from fleettune.audit.heldout import Quality, answer_logits, load_model, quality, similar_lengths
from fleettune.audit.truth import Example, encoded
from fleettune.errors import UserError
from fleettune.model.tokens import Encoded, Encoder

RATES = (0.002, 0.005, 0.01)
RANK, ALPHA, BATCH = 16, 32, 64


class TaskExamples(NamedTuple):
    pooled: Sequence[Example]  # in the order in which to train them
    heldout: Sequence[Example]


class Reference(NamedTuple):
    loss: float
    exact_match: float
    rate: float  # the best of RATES


class References(NamedTuple):
    central: Reference
    blind: Reference


class _Training(NamedTuple):
    examples: list[Encoded]
    heldout: list[Encoded]
    rate: float


def references(base: Path, tasks: Mapping[str, TaskExamples]) -> dict[str, References]:
    """Uses all the cores that this process may."""
    encoder = Encoder(base)
    trainings: dict[tuple[str, str, float], _Training] = {}
    for task, (pooled, heldout) in tasks.items():
        tests = encoded(encoder, heldout)
        for kind, examples in (("central", pooled), ("blind", with_shuffled_prompts(pooled))):
            lessons = encoded(encoder, examples)
            trainings |= {(task, kind, rate): _Training(lessons, tests, rate) for rate in RATES}
    results = dict(zip(trainings, _run_all(base, list(trainings.values())), strict=True))

    def best(task: str, kind: str) -> Reference:
        return min(Reference(*results[task, kind, rate], rate) for rate in RATES)

    return {task: References(best(task, "central"), best(task, "blind")) for task in tasks}


def with_shuffled_prompts(examples: Sequence[Example]) -> list[Example]:
    prompts = [example.prompt for example in examples]
    random.Random(1).shuffle(prompts)
    return [Example(prompt, example.completion) for prompt, example in zip(prompts, examples, strict=True)]


def train(base: Path, examples: Sequence[Encoded], rate: float) -> torch.nn.Module:
    """One pass of AdamW, at a rate that falls in a line to zero."""
    torch.manual_seed(0)
    model = get_peft_model(load_model(base), LoraConfig(r=RANK, lora_alpha=ALPHA, target_modules="all-linear"))
    optimizer = torch.optim.AdamW([weight for weight in model.parameters() if weight.requires_grad], rate, fused=True)
    for start in range(0, len(examples), BATCH):
        batch = examples[start : start + BATCH]
        answer_tokens = sum(example.answer for example in batch)
        for group in similar_lengths(batch):
            loss = torch.nn.functional.cross_entropy(*answer_logits(model, group), reduction="sum")
            (loss / answer_tokens).backward()
        optimizer.param_groups[0]["lr"] = rate * (1 - start / len(examples))
        optimizer.step()
        optimizer.zero_grad()
    return model


def _run_all(base: Path, trainings: Sequence[_Training]) -> list[Quality]:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fleettune" / "references"
    cache.mkdir(parents=True, exist_ok=True)
    setting = _digest_of_setting(base)
    paths = [cache / hashlib.sha256(setting + json.dumps(training).encode()).hexdigest() for training in trainings]
    missing = {path: training for path, training in zip(paths, trainings, strict=True) if not path.exists()}
    cores = len(os.sched_getaffinity(0))

    def run(path: Path) -> None:
        # Threads that spin while they wait make a training many times slower on cores that others use too.
        threads = {"OMP_NUM_THREADS": str(max(1, cores // len(missing))), "OMP_WAIT_POLICY": "PASSIVE"}
        worker = subprocess.run(
            [sys.executable, "-m", __name__, base],
            input=json.dumps(missing[path]).encode(),
            env=threads | os.environ,
            stdout=subprocess.PIPE,
        )
        if worker.returncode:
            raise UserError("Training a reference failed: if memory ran out, use fewer cores or a smaller --sample.")
        draft = path.with_suffix(f".{os.getpid()}")
        draft.write_bytes(worker.stdout)
        draft.replace(path)

    with ThreadPoolExecutor(cores) as pool:
        list(pool.map(run, sorted(missing, key=lambda path: -len(missing[path].examples))))
    return [Quality(*json.loads(path.read_bytes())) for path in paths]


def _digest_of_setting(base: Path) -> bytes:
    digest = hashlib.sha256(repr((RANK, ALPHA, BATCH)).encode())
    for path in [base / "config.json", *sorted(base.glob("*.safetensors"))]:
        with path.open("rb") as file:
            digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.digest()


def _work(base: Path) -> None:
    examples, heldout, rate = json.load(sys.stdin)
    model = train(base, [Encoded(*example) for example in examples], rate)
    json.dump(quality(model, [Encoded(*example) for example in heldout]), sys.stdout)


if __name__ == "__main__":
    _work(Path(sys.argv[1]))
