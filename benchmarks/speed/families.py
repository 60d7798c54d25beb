"""Each family's engine beside PEFT, on one core, at the shape of a published model's layers.

    OMP_NUM_THREADS=1 taskset -c 0 python -m benchmarks.speed.families [NAME]...

Both take the same examples forward and backward through four layers with random weights, at rank 32, and neither runs
an optimizer. Every position is scored, since the engine skips most of its last layer at the others, which would count
for too much among four. The vocabulary is cut so that the head has the share that it has in the whole model, where a
fifth of the positions are answers. The contestants take turns, and each one's slowest and fastest turn is printed.
"""

import json
import tempfile
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any

import click
import torch
import transformers
from peft import LoraConfig, get_peft_model

from benchmarks.speed.step import ANSWER, PROMPT, RANK, seconds, stepper
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.heap import keep_freed_memory
from fleettune.model.server_half import ServerHalf, blank_adapter

LAYERS, PASSES, EXAMPLES = 4, 2, 4
POSITIONS = PROMPT + ANSWER - 1


def shape(family: str, *, layers: int, width: int, mlp: int, heads: tuple[int, int], vocab: int, **more: Any) -> dict:
    """The settings of the model that is timed. Its first layer is the devices', which is not."""
    return more | {
        "model_type": family,
        "num_hidden_layers": LAYERS + 1,
        "hidden_size": width,
        "intermediate_size": mlp,
        "num_attention_heads": heads[0],
        "num_key_value_heads": heads[1],
        "vocab_size": round(vocab * LAYERS / layers * ANSWER / POSITIONS),
    }


SHAPES = {
    "llama-3.2-1b": shape("llama", layers=16, width=2048, mlp=8192, heads=(32, 8), vocab=128_256),
    "granite-4.0-350m": shape(
        "granitemoehybrid", layers=28, width=1024, mlp=2048, heads=(16, 4), vocab=100_352, num_local_experts=0,
        shared_intermediate_size=2048, layer_types=["attention"] * (LAYERS + 1), position_embedding_type="rope",
        attention_multiplier=1 / 64, residual_multiplier=0.263,
    ),
    "phi-4-mini": shape(
        "phi3", layers=32, width=3072, mlp=8192, heads=(24, 8), vocab=200_064, partial_rotary_factor=0.75
    ),
    "ministral-3-3b": shape("ministral3", layers=26, width=3072, mlp=9216, heads=(32, 8), vocab=131_072),
    "olmo-3-7b": shape("olmo3", layers=32, width=4096, mlp=11_008, heads=(32, 32), vocab=100_278),
    "gemma-3-4b": shape("gemma3_text", layers=34, width=2560, mlp=10_240, heads=(8, 4), vocab=262_208),
    "lfm2-350m": shape(
        "lfm2", layers=16, width=1024, mlp=6656, heads=(16, 8), vocab=65_536,
        layer_types=["conv", "conv", "full_attention", "conv", "conv"],
    ),
    "lfm2-1.2b": shape(
        "lfm2", layers=16, width=2048, mlp=12_288, heads=(32, 8), vocab=65_536,
        layer_types=["conv", "conv", "full_attention", "conv", "conv"],
    ),
    "qwen3.5-0.8b": shape(
        "qwen3_5_text", layers=24, width=1024, mlp=3584, heads=(8, 2), vocab=248_320, linear_num_value_heads=16
    ),
    "qwen3.5-4b": shape("qwen3_5_text", layers=32, width=2560, mlp=9216, heads=(16, 4), vocab=248_320),
}  # fmt: skip


def write_model(folder: Path, settings: dict) -> BaseModel:
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(**settings, bos_token_id=None, eos_token_id=0, pad_token_id=None)
    transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(folder)
    return BaseModel(folder)


def engine_step(base: BaseModel) -> Callable[[], None]:
    template = ServerHalf(base, blank_adapter(base.config, RANK), cut=1, exact=False)
    return stepper(base, template, PASSES, Layout((POSITIONS,) * EXAMPLES, (POSITIONS,) * EXAMPLES))


def peft_step(base: BaseModel, dtype: torch.dtype) -> Callable[[], None]:
    """All examples are one batch, and the factors have the weights' type, which is the faster way."""
    plain = transformers.AutoModelForCausalLM.from_pretrained(base.folder, dtype=dtype)
    plain.get_decoder().layers[0].forward = lambda hidden_states, *_, **__: hidden_states
    model = get_peft_model(plain, LoraConfig(r=RANK, target_modules="all-linear"), autocast_adapter_dtype=False)
    labels_BT = torch.randint(base.config.vocab, (PASSES * EXAMPLES, POSITIONS))
    hidden_BTD = torch.randn(*labels_BT.shape, base.config.width, dtype=dtype, requires_grad=True)
    return lambda: model(inputs_embeds=hidden_BTD, labels=labels_BT, use_cache=False).loss.backward()


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--turns", default=3, show_default=True)
def main(names: tuple[str, ...], turns: int) -> None:
    keep_freed_memory()
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    for name in names or SHAPES:
        with tempfile.TemporaryDirectory() as folder:
            base = write_model(Path(folder), SHAPES[name])
            steps = {"engine": engine_step(base)}
            steps |= {f"peft {kind}": peft_step(base, getattr(torch, kind)) for kind in ("float32", "bfloat16")}
            rates = {each: list[float]() for each in steps}
            for _ in range(turns):
                for each, step in steps.items():
                    rates[each].append(PASSES * EXAMPLES * POSITIONS / seconds(step, repeats=1)[0])
        ranges = {each: [round(min(its)), round(max(its))] for each, its in rates.items()}
        ratios = {each: round(median(rates["engine"]) / median(rates[each]), 2) for each in steps if each != "engine"}
        print(json.dumps({"shape": name, "positions_per_s": ranges, "engine_over": ratios}), flush=True)


if __name__ == "__main__":
    main()
