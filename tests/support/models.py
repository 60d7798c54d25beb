"""Random models, adapters and examples."""

import shutil
from copy import deepcopy
from pathlib import Path

import numpy as np
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoModelForImageTextToText, PreTrainedConfig

from fleettune.model.adapter import Adapter, Factors, initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig

TINY = {
    "num_hidden_layers": 3,
    "hidden_size": 64,
    "intermediate_size": 96,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "vocab_size": 256,
    "bos_token_id": None,
    "eos_token_id": 0,
    "pad_token_id": None,
    "tie_word_embeddings": True,
}
LLAMA_3_ROPE = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
PHI_3_5 = {
    "model_type": "phi3",
    "hidden_size": 128,
    "max_position_embeddings": 4096,
    "original_max_position_embeddings": 256,
    "rope_parameters": {
        "rope_type": "longrope",
        "short_factor": [1 + i / 4 for i in range(16)],
        "long_factor": [9.0] * 16,
    },
}
GEMMA_2 = {
    "model_type": "gemma2",
    "head_dim": 32,
    "query_pre_attn_scalar": 32,
    "sliding_window": 7,
    "attn_logit_softcapping": 2.0,  # so low that both caps bend a random model's values
    "final_logit_softcapping": 3.0,
}
WHOLE_BLOCKS = {"head_dim": 32, "intermediate_size": 128}
"""With these, its sizes suit the native kernels."""
_VISION = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2, "head_dim": 8}


def random_config(model_type: str = "llama", inside: str | None = None, **settings) -> PreTrainedConfig:
    """`inside` names a kind of multimodal checkpoint, whose text model it then is."""
    config = AutoConfig.for_model(model_type, **deepcopy(TINY | settings))
    if not inside:
        return config
    parts = {"text_config": config, "vision_config": dict(_VISION)}
    return AutoConfig.for_model(inside, **parts, tie_word_embeddings=config.tie_word_embeddings)


def random_model(
    folder: Path, model_type: str = "llama", dtype: str = "float32", shard_size: str = "1GB", **settings
) -> Path:
    """Saves a model as transformers would. Gains and biases are random too, so that ignoring one shows."""
    torch.manual_seed(0)
    auto_class = AutoModelForImageTextToText if settings.get("inside") else AutoModelForCausalLM
    model = auto_class.from_config(random_config(model_type, **settings))
    with torch.no_grad():
        for name, parameter in model.named_parameters():
            spread = 0.2 if parameter.ndim == 1 else parameter.shape[1] ** -0.5
            has_offset = "gemma" in model_type or ("qwen3_5" in model_type and "linear_attn" not in name)
            parameter.normal_(1.0 if "norm" in name and not has_offset else 0.0, spread)
    model.to(getattr(torch, dtype)).save_pretrained(folder, max_shard_size=shard_size)
    return folder


def model_with_a_tokenizer(folder: Path, **settings) -> BaseModel:
    random_model(folder, vocab_size=BaseModel(SMALL_MODEL).config.vocab + 8, **settings)
    shutil.copy(SMALL_MODEL / "tokenizer.json", folder)
    shutil.copy(SMALL_MODEL / "tokenizer_config.json", folder)
    return BaseModel(folder)


def random_adapter(config: ModelConfig, rank: int, seed: int = 0) -> Adapter:
    """A version in which every direction matters."""
    random = np.random.default_rng(seed)
    return {
        key: Factors(a_RI, random.normal(0, 0.05, b_RO.shape).astype(np.float32))
        for key, (a_RI, b_RO) in initial_adapter(config, rank).items()
    }


def random_examples(
    config: ModelConfig, count: int, seed: int = 0, lengths: tuple[int, int] = (2, 40)
) -> list[tuple[np.ndarray, int]]:
    random = np.random.default_rng(seed)
    sizes = random.integers(*lengths, count, endpoint=True)
    return [(random.integers(0, config.vocab, size), int(random.integers(1, size))) for size in sizes]


def examples_that_begin_alike(config):
    """Two instructions that begin alike themselves, a repeat, an example that another continues, and a stranger."""
    (first, _), (more, _) = random_examples(config, 2, lengths=(40, 50))
    stranger, *rests = random_examples(config, 9, seed=1, lengths=(3, 40))
    instructions = [first, np.concatenate([first[:11], more])] * 4
    examples = [(np.concatenate([ids, rest]), answer) for ids, (rest, answer) in zip(instructions, rests, strict=True)]
    return [*examples, examples[0], (np.concatenate([examples[1][0], more]), 3), stranger]
