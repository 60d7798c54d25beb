"""Answers a question on the device, with an adapter that it has fetched."""

import sys
from pathlib import Path

from fleettune.device.adapter import calling
from fleettune.device.adapter_files import Facts, is_damaged
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.download import Download, is_whole
from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.export import import_peft
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder


def ask(state: Path | str, question: str, task: str = "", most_tokens: int = 100, plain: bool = False) -> str:
    """The greedy answer of the adapter in use, or of that task's. The question stays on the device.

    The first call downloads the layers that training does not need. Later ones need no network.
    """
    folder = AdapterFolder(state := Path(state))
    links = [link for link, facts in folder.links().items() if task in (facts.cluster, link.name)]
    if not (links := links if task else [folder.in_use] * folder.in_use.exists()):
        raise UserError(f"{state} has no adapter{f' of {task}' * bool(task)}: run `fleettune fetch`.")
    if is_damaged(adapter := links[0].resolve()) or not (facts := Facts.read(adapter)):
        raise UserError(f"{adapter} is damaged: run `fleettune fetch`.")
    if not is_whole(state / "model", facts.model):
        with calling(state) as (servers, _, disk, _):
            Download(servers, state / "model").complete(sys.maxsize, disk.notes.model)
    base = BaseModel(state / "model")
    encoder, model = Encoder(base.folder), Marker(base, import_peft(adapter, base.config))
    return encoder.answer_in(model.answer(encoder.prompt(question, plain), most_tokens, encoder.end_ids()))
