"""Writes a kept version for other programs: as a PEFT adapter or a whole model, and as GGUF beside either."""

import asyncio
import json
import shutil
from pathlib import Path

from fleettune.errors import UserError
from fleettune.ledger.state import State
from fleettune.model import hub
from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.export import export_peft
from fleettune.model.gguf_export import export_base, export_gguf
from fleettune.model.merged_export import export_merged, ollama_modelfile
from fleettune.model.tokenizer_settings import copy_templates
from fleettune.model.tokens import Encoder
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.model_card import Form, model_card
from fleettune.ops.operator.versions import KeptVersion, base_of, read
from fleettune.store.client import Store

_DRAFT = "unfinished"


async def export(
    deployment: Deployment, store: Store, state: State, kept: KeptVersion, folder: Path, form: Form
) -> None:
    """The files are made in a folder inside `folder`, since half of a merge would pass for a model."""
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise UserError(f"{folder} is in the way: remove it, or name a new folder.")
    base, draft = base_of(deployment, state), folder / _DRAFT
    adapter = await read(deployment, store, base, kept.version)
    try:
        draft.mkdir(parents=True)
        await asyncio.to_thread(write_export, base, adapter, draft, form, state.bare_pairs)
        (draft / "README.md").write_text(model_card(deployment, state, base, kept, form))
        for path in list(draft.iterdir()):
            path.rename(folder / path.name)
    except OSError as error:
        advice = "make room, or name a folder that you may write to"
        raise UserError(f"Cannot write {folder} ({error.strerror}): {advice}.") from None
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def write_export(base: BaseModel, adapter: Adapter, folder: Path, form: Form, bare_pairs: bool = False) -> None:
    encoder = Encoder(base.folder, bare_pairs=bare_pairs)
    if form.is_merged:
        export_merged(base, adapter, folder, encoder.end_ids())
        if form.with_gguf:
            opening = export_base(BaseModel(folder), folder / "model.gguf", bare_pairs)
            (folder / "Modelfile").write_text(ollama_modelfile(encoder, "model.gguf", opening), "utf-8")
    else:
        base_name = form.base_name or hub.name_of(base.folder) or str(base.folder.resolve())
        export_peft(adapter, base.config, folder, base_name)
        if form.with_gguf:
            export_gguf(folder, base.config, folder / "adapter.gguf")
        (folder / "generation_config.json").write_text(json.dumps({"eos_token_id": sorted(encoder.end_ids())}) + "\n")
    copy_templates(base.folder, folder)
