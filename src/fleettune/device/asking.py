"""Answers a question on the device, with an adapter that it has fetched."""

import sys
from pathlib import Path

import numpy as np

from fleettune.device.adapter import calling
from fleettune.device.adapter_files import Facts, is_damaged
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.asking_memory import SomeKept, layers_to_keep, limit_bytes
from fleettune.device.download import Download, is_whole
from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from fleettune.model.heap import return_freed_memory
from fleettune.model.tokens import Encoder
from fleettune.model.writing import likeliest, read_prompt, write_next


def ask(
    state: Path | str,
    question: str,
    task: str = "",
    most_tokens: int = 100,
    plain: bool = False,
    memory_mb: int | None = None,
) -> str:
    """The greedy answer of the adapter in use, or of that task's. The question stays on the device.

    The first call downloads the layers that training does not need. Later ones need no network. The whole process
    keeps within `memory_mb`, by default the device's own limit. If it cannot, this raises before that download.
    """
    state = Path(state)
    (folder, facts), model = adapter_for(state, task), state / "model"
    is_here = is_whole(model, facts.model)
    if not is_here:
        download(state, layers=1)
    config, encoder = ModelConfig.load(model), Encoder(model)
    prompt, adapter = encoder.prompt(question, plain), import_peft(folder, config)
    return_freed_memory()
    kept = layers_to_keep(config, len(prompt), most_tokens, limit_bytes(state, memory_mb))
    if not is_here:
        download(state, layers=sys.maxsize)
    layers = SomeKept(model, adapter, kept)
    return encoder.answer_in(_written(layers, prompt, most_tokens, {config.eos_id, *encoder.end_ids()}))


def link_for(state: Path, task: str) -> Path:
    """Returns the link to that task's adapter, or to the one in use."""
    folder = AdapterFolder(state)
    if task:
        links = [link for link, facts in folder.links().items() if task in (facts.cluster, link.name)]
    else:
        links = [folder.in_use] if folder.in_use.exists() else []
    if not links:
        raise UserError(f"{state} has no adapter{f' of {task}' if task else ''}: run `fleettune fetch`.")
    return links[0]


def adapter_for(state: Path, task: str) -> tuple[Path, Facts]:
    """Returns the folder to which that link leads and what it has, once its weights are checked."""
    adapter = link_for(state, task).resolve()
    if is_damaged(adapter) or not (facts := Facts.read(adapter)):
        raise UserError(f"{adapter} is damaged: run `fleettune fetch`.")
    return adapter, facts


def download(state: Path, layers: int) -> None:
    """Fetches whatever is missing or damaged of the model, up to so many layers."""
    with calling(state) as (servers, _, disk, _):
        Download(servers, state / "model").complete(layers, disk.notes.model)


def _written(layers: SomeKept, prompt: list[int], most_tokens: int, end_ids: set[int]) -> list[int]:
    base, written = layers.base, list[int]()
    hidden_ED, caches = read_prompt(layers, base.embed(np.array(prompt)), room=most_tokens)
    while True:
        [token] = likeliest(base, layers.run, hidden_ED)
        if token in end_ids:
            return written
        written.append(token)
        if len(written) >= most_tokens:
            return written
        place_E = np.array([len(prompt) + len(written) - 1])
        hidden_ED = write_next(layers, base.embed(np.array([token])), [caches], place_E)
