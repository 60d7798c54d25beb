"""A small random model of each family. A row of FAMILIES puts it through every test that a family must pass."""

from tests.support import models
from tests.support.models import GEMMA_2, LLAMA_3_ROPE, PHI_3_5, WHOLE_BLOCKS

WINDOW = {"use_sliding_window": True, "sliding_window": 7}  # far shorter than the examples
YARN = {"rope_type": "yarn", "rope_theta": 100.0, "factor": 8.0, "original_max_position_embeddings": 256}
GEMMA_3 = {
    "model_type": "gemma3_text",
    "head_dim": 32,
    "query_pre_attn_scalar": 24,
    "sliding_window": 7,
    "layer_types": ["sliding_attention", "full_attention", "sliding_attention"],
    "rope_scaling": {"rope_type": "linear", "factor": 8.0},
}
MINISTRAL_3 = {
    "model_type": "ministral3",
    "max_position_embeddings": 2048,
    "rope_parameters": YARN | {"mscale": 1.0, "mscale_all_dim": 1.0, "llama_4_scaling_beta": 0.1},
}
LFM2 = {
    "model_type": "lfm2",
    "layer_types": ["conv", "full_attention", "conv"],
    "intermediate_size": 180,  # of which it makes 128
    "block_multiple_of": 64,
}
QWEN_3_5 = {
    "model_type": "qwen3_5_text",
    "layer_types": ["linear_attention", "full_attention", "linear_attention"],
    "linear_num_key_heads": 3,
    "linear_num_value_heads": 6,
    "linear_key_head_dim": 32,
    "linear_value_head_dim": 32,
    "rms_norm_eps": 1e-6,
}
FAMILIES = {
    "llama": {"attention_bias": True, "tie_word_embeddings": False},
    "mistral": {"model_type": "mistral", "sliding_window": 7},
    "ministral 3": MINISTRAL_3,
    "ministral 3 with vision": MINISTRAL_3 | {"inside": "mistral3", "tie_word_embeddings": False},
    "qwen 2": {"model_type": "qwen2", "max_window_layers": 2} | WINDOW,
    "qwen 3": {"model_type": "qwen3", "head_dim": 32, "max_window_layers": 1} | WINDOW,
    "smollm 3": {"model_type": "smollm3", "no_rope_layer_interval": 2} | WINDOW,
    "phi 3": {"model_type": "phi3", "sliding_window": 7, "head_dim": 96, "tie_word_embeddings": False},
    "phi 3.5": PHI_3_5,
    "phi 4 mini": PHI_3_5
    | {
        "hidden_size": 256,
        "head_dim": 64,
        "rope_parameters": {
            "rope_type": "longrope",
            "partial_rotary_factor": 0.75,
            "short_factor": [1 + i / 4 for i in range(24)],
            "long_factor": [9.0] * 24,
        },
    },
    "granite 3": {
        "model_type": "granite",
        "residual_multiplier": 0.4,
        "logits_scaling": 2.0,
        "mlp_bias": True,
        "attention_multiplier": 0.2,
    },
    "granite 4": {
        "model_type": "granitemoehybrid",
        "layer_types": ["attention"] * 3,
        "num_local_experts": 0,
        "shared_intermediate_size": 192,
        "position_embedding_type": "rope",
        "attention_multiplier": 0.1,
        "embedding_multiplier": 3.0,
        "residual_multiplier": 0.3,
        "logits_scaling": 2.0,
        "rms_norm_eps": 0.02,  # so high that a wrong scale of it shows
    },
    "olmo 3": {
        "model_type": "olmo3",
        "num_hidden_layers": 4,
        "head_dim": 32,
        "hidden_size": 128,
        "sliding_window": 7,
        "rope_parameters": {
            "full_attention": YARN | {"attention_factor": 1.3},
            "sliding_attention": {"rope_theta": 50.0},
        },
    },
    "lfm2": LFM2,
    "qwen 3.5": QWEN_3_5,
    "qwen 3.5 with vision": QWEN_3_5 | {"inside": "qwen3_5", "layer_types": None, "full_attention_interval": 3},
    "gemma 2": GEMMA_2 | {"query_pre_attn_scalar": 24},
    "gemma 3": GEMMA_3,
    "gemma 3 with vision": GEMMA_3 | {"inside": "gemma3"},
}
VARIANTS = FAMILIES | {
    "a key head for each query head": {"num_key_value_heads": 4},
    "one key head": {"num_key_value_heads": 1},
    "llama 3 rope": {"rope_parameters": LLAMA_3_ROPE | {"rope_theta": 500.0}},
    "yarn": {"max_position_embeddings": 2048, "rope_parameters": YARN | {"beta_fast": 8, "beta_slow": 2}},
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
