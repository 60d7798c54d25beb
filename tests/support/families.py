"""A small random model of each architecture."""

from tests.support import models
from tests.support.models import GEMMA_2, LLAMA_3_ROPE, PHI_3_5, WHOLE_BLOCKS

WINDOW = {"use_sliding_window": True, "sliding_window": 7}  # far shorter than the examples
FAMILIES = {
    "mistral": {"model_type": "mistral", "sliding_window": 7},
    "qwen 2": {"model_type": "qwen2", "max_window_layers": 2} | WINDOW,
    "qwen 3": {"model_type": "qwen3", "head_dim": 32, "max_window_layers": 1} | WINDOW,
    "smollm 3": {"model_type": "smollm3", "no_rope_layer_interval": 2} | WINDOW,
    "phi 3": {"model_type": "phi3", "sliding_window": 7, "head_dim": 96, "tie_word_embeddings": False},
    "phi 3.5": PHI_3_5,
    "gemma 2": GEMMA_2 | {"query_pre_attn_scalar": 24},
    "gemma 3": {
        "model_type": "gemma3_text",
        "head_dim": 32,
        "query_pre_attn_scalar": 24,
        "sliding_window": 7,
        "layer_types": ["sliding_attention", "full_attention", "sliding_attention"],
        "rope_scaling": {"rope_type": "linear", "factor": 8.0},
    },
}
VARIANTS = FAMILIES | {
    "a key head for each query head": {"num_key_value_heads": 4},
    "one key head": {"num_key_value_heads": 1},
    "untied head": {"tie_word_embeddings": False},
    "llama 3 rope": {"rope_parameters": LLAMA_3_ROPE | {"rope_theta": 500.0}},
    "all biases": {"attention_bias": True, "mlp_bias": True},
    "wide heads": {"head_dim": 64},
    "odd sizes": {
        "hidden_size": 60,
        "num_attention_heads": 6,
        "head_dim": 10,
        "intermediate_size": 77,
        "vocab_size": 101,
    },
    "a ragged vocabulary": {"vocab_size": 301},
    "float16": {"dtype": "float16"},
    "bfloat16 shards": {"dtype": "bfloat16", "shard_size": "50KB"},
}


def random_model(*arguments, **settings):
    return models.random_model(*arguments, **WHOLE_BLOCKS | settings)
