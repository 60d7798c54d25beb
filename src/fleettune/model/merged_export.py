"""A whole model with an adapter added into its weights, for programs that take no adapter."""

import json
import shutil
from collections.abc import Collection
from pathlib import Path

import gguf

from fleettune.model.adapter import keys_of
from fleettune.model.arrays import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.tokens import Encoder

_BESIDE_THE_WEIGHTS = ("*.json", "*.jinja", "additional_chat_templates/*", "merges.txt", "*.model", "LICEN[CS]E*")


def export_merged(base: BaseModel, adapter: Adapter, folder: Path, end_ids: Collection[int]) -> None:
    """Copies the model's files into `folder`, and adds the adapter to the copies, a few rows at a time."""
    others = (path for pattern in _BESIDE_THE_WEIGHTS for path in base.folder.glob(pattern))
    for path in {*base.weight_files, *others}:
        copy = folder / path.relative_to(base.folder)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, copy)
    for key in keys_of(base.config, range(base.config.layers)):
        weight, (a_RI, b_RO) = base.matrix(*key), adapter[key]
        with (folder / weight.path.name).open("r+b") as file:
            file.seek(weight.offset)
            for rows, frozen_OI in weight.tiles():
                merged_OI = frozen_OI + b_RO[:, rows].T @ a_RI
                file.write(gguf.quantize(merged_OI, gguf.GGMLQuantizationType[weight.dtype]).tobytes())
    generation = folder / "generation_config.json"
    settings = json.loads(generation.read_bytes()) if generation.exists() else {}
    generation.write_text(json.dumps(settings | {"eos_token_id": sorted(end_ids)}, indent=2) + "\n")


def ollama_modelfile(encoder: Encoder, gguf_name: str, plain_opening: str) -> str:
    """Has Ollama put a question as `ask` does. It would otherwise guess a template from the file's."""
    question = "{{ .Prompt }}"
    template = f"{plain_opening}{question}\n"
    if encoder.chat:
        template = encoder.chat.prompt([{"role": "user", "content": question}], {})
    stops = [f"PARAMETER stop {encoder.decode([each], special=True)}" for each in sorted(encoder.end_ids())]
    greedy = ["PARAMETER temperature 0", "PARAMETER repeat_penalty 1"]
    return "\n".join([f"FROM ./{gguf_name}", f'TEMPLATE """{template}"""', *stops, *greedy, ""])
