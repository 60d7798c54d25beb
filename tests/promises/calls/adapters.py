"""The adapters that devices held, loaded by transformers and PEFT, on examples that no device has."""

import json
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from safetensors.numpy import load_file
from tokenizers import Tokenizer

from tests.promises.calls.examples import task_of_each_cluster
from tests.promises.calls.releases import holdings
from tests.promises.calls.run import Cases, Run, unless
from tests.promises.record import json_lines
from tests.promises.rig.data import CANARY, pool_of

EXAMPLES = 60
BASE = ""
"""In place of an adapter's hash."""


class Release(NamedTuple):
    name: str
    version: int
    sha: str
    loss: float
    loss_before: float
    """Of its cluster's last release that any device held, or of the base model."""
    base_loss: float


def releases(run: Run) -> Iterator[Release]:
    """One that the operator has rolled back to is compared with itself."""
    rollbacks = [line["t"] for line in run.lines("version") if line["cause"] == "rollback"]
    after_rollbacks = {
        (e["cluster"], e["version"]) for e in run.lines("released") if any(t <= e["t"] for t in rollbacks)
    }
    for cluster, task in task_of_each_cluster(run).items():
        before = base = _loss(run.run, run.model, BASE, task)
        rolled_back = [e["command"][2] for e in run.commands["rollback"] if e["command"][1] == cluster]
        chosen = {_contents(run).get((cluster, int(version))) for version in rolled_back}
        for (its, version), sha in sorted(_contents(run).items()):
            if its == cluster:
                name, loss = f"version {version} of {cluster} ({task})", _loss(run.run, run.model, sha, task)
                before = loss if sha in chosen and (cluster, version) in after_rollbacks else before
                yield Release(name=name, version=version, sha=sha, loss=loss, loss_before=before, base_loss=base)
                before = loss


def are_whole(run: Run) -> Cases:
    """U12. Version 0 is no release: a device makes it for an application that asks too early."""
    for each in releases(run):
        if each.version == 0:
            yield unless(each.loss == each.base_loss, f"{each.name} changes the base model: loss {each.loss}")
            continue
        is_sound = all(np.isfinite(one).all() and run.rank in one.shape for one in _weights(run, each.sha).values())
        yield unless(is_sound and each.loss < each.base_loss, f"{each.name} is spoilt: loss {each.loss}")


def are_no_worse(run: Run) -> Cases:
    """R1."""
    for each in releases(run):
        what = f"{each.name} was released with a loss of {each.loss}, after {each.loss_before}"
        yield unless(each.loss < 1.25 * each.loss_before + 0.05, what)


def equal_their_exports(run: Run) -> Cases:
    """V5. Devices get 16 bits."""
    contents = _contents(run)
    for said in (json.loads(each["out"]) for each in run.commands["export"] if each["code"] == 0):
        if sha := contents.get((said["cluster"], said["version"])):
            held, exported = _weights(run, sha), _weights(run, Path(said["folder"]).name)
            is_same = all(np.allclose(held[key], exported[key], rtol=2e-3, atol=1e-6) for key in exported)
            yield unless(is_same, f"the export of {said} differs")


def match_their_evaluation(run: Run) -> Cases:
    """R22. Split servers multiply in 8 bits."""
    sets = {each["command"][1]: each["command"][2] for each in run.commands["evaluation-set"] if each["code"] == 0}
    weights = {
        (line["cluster"], line["version"]): line["blob"] for line in run.lines("version") + run.lines("released")
    }
    held = {weights.get(key): sha for key, sha in _contents(run).items()}
    for review in (each for each in run.lines("review") if each["cluster"] in sets):
        name = f"version {review['version']} of {review['cluster']}"
        if run.nights[review["night"]] == "examined":
            yield unless(review["scores"], f"{name} was not marked: {review['why']}")
        if review["scores"] and (sha := held.get(weights[review["cluster"], review["version"]])):
            examples = json_lines((run.run / sets[review["cluster"]]).read_bytes())
            said, true = review["scores"]["new"]["loss"], _loss_on(run.run, run.model, sha, examples)
            yield unless(abs(said - true) < 0.05 * true + 0.01, f"{name} has a loss of {true}, and was marked {said}")


def _contents(run: Run) -> dict[tuple[str, int], str]:
    return {(cluster, adapter["version"]): adapter["sha"] for _, cluster, adapter in reversed(list(holdings(run)))}


def _weights(run: Run, folder: str) -> dict[str, np.ndarray]:
    return load_file(run.run / "adapters" / folder / "adapter_model.safetensors")


@cache
def _loss(run: Path, base: Path, sha: str, task: str) -> float:
    """On examples with the canary and a serial number, as devices' have."""
    examples = enumerate(pool_of(task, run)[:EXAMPLES])
    return _loss_on(run, base, sha, [e | {"prompt": f"{e['prompt']} {CANARY} d00.1.{n}"} for n, e in examples])


def _loss_on(run: Path, base: Path, sha: str, examples: list[dict]) -> float:
    import torch
    from peft import PeftModel
    from transformers import AutoModelForCausalLM, logging

    logging.disable_progress_bar()
    tokenizer = Tokenizer.from_file(str(base / "tokenizer.json"))
    model = AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
    model, losses = PeftModel.from_pretrained(model, run / "adapters" / sha) if sha else model, []
    for example in examples:
        prompt = tokenizer.encode(example["prompt"] + "\n").ids
        answer = [*tokenizer.encode(example["completion"], add_special_tokens=False).ids, model.config.eos_token_id]
        with torch.no_grad():
            labels = torch.tensor([[-100] * len(prompt) + answer])
            losses.append(model(torch.tensor([prompt + answer]), labels=labels).loss.item())
    return round(float(np.mean(losses)), 3)
