"""config.json as each family publishes it, which is not as transformers saves it today: followed, or refused."""

import json

import pytest
from safetensors.torch import load_file, save_file
from transformers import AutoConfig

from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from tests.support.families import FAMILIES, YARN, random_model
from tests.support.models import random_config
from tests.support.reference import assert_same_loss


def changed(settings: dict, changes: dict) -> dict:
    """Without those that are changed to `...`. A change to `text_config` is made inside it."""
    if "text_config" in changes:
        changes = changes | {"text_config": changed(settings["text_config"], changes["text_config"])}
    return {name: value for name, value in (settings | changes).items() if value is not ...}


def edit(folder, changes):
    path = folder / "config.json"
    path.write_text(json.dumps(changed(json.loads(path.read_text()), changes)))


LONG_ROPE = {"type": "longrope", "short_factor": [1.5] * 24, "long_factor": [9.0] * 24}
LFM2_OWN = {"block_dim": 64, "block_norm_eps": 1e-5, "block_use_swiglu": True, "block_use_xavier_init": True,
            "conv_dim": 64, "conv_dim_out": 64, "num_heads": 4, "use_pos_enc": True}  # fmt: skip
QWEN_3_5_OWN = {"attn_output_gate": True, "mlp_only_layers": [], "mtp_num_hidden_layers": 1,
                "mtp_use_dedicated_embeddings": False, "mamba_ssm_dtype": "float32"}  # fmt: skip
THREE_AXES = {"rope_theta": 300, "partial_rotary_factor": 0.5, "mrope_interleaved": True, "mrope_section": [3, 3, 2]}
PUBLISHED = [
    ("lfm2", LFM2_OWN | {"layer_types": ..., "full_attn_idxs": [1], "block_ff_dim": 180, "intermediate_size": 7,
                         "rope_parameters": ..., "rope_theta": 300, "tie_word_embeddings": ..., "norm_eps": 0.1}),
    ("lfm2", {"block_auto_adjust_ff_dim": False, "intermediate_size": 128, "tie_embedding": True,
              "tie_word_embeddings": False, "rope_parameters": ...}),
    ("lfm2", {"block_ffn_dim_multiplier": 1.5, "intermediate_size": 100, "block_multiple_of": 32}),
    ("qwen 3.5 with vision", {"text_config": QWEN_3_5_OWN | {"rope_parameters": THREE_AXES}}),
    ("qwen 3.5 with vision", {"tie_word_embeddings": False,
                              "text_config": {"layer_types": ..., "full_attention_interval": 3,
                                              "rope_parameters": ..., "partial_rotary_factor": ...}}),
    ("granite 4", {"layer_types": ["attention"] * 3, "init_method": "mup", "normalization_function": "rmsnorm",
                   "rope_parameters": ..., "rope_scaling": None, "rope_theta": 300}),
    ("granite 4", {"position_embedding_type": "nope"}),
    ("phi 4 mini", {"rope_parameters": ..., "rope_scaling": LONG_ROPE, "partial_rotary_factor": 0.75,
                    "full_attn_mod": 1, "interpolate_factor": 1, "lm_head_bias": False, "mlp_bias": False}),
    ("phi 4 mini", {"rope_parameters": ..., "partial_rotary_factor": 0.25}),
    ("phi 4 mini", {"rope_parameters": LONG_ROPE | {"type": "yarn", "partial_rotary_factor": 0.75}}),
    ("olmo 3", {"rope_parameters": ..., "rope_theta": 500_000, "rope_scaling": YARN | {"attention_factor": 1.3}}),
    ("olmo 3", {"rope_parameters": ..., "rope_theta": 50, "layer_types": ..., "rms_norm_eps": ...}),
    ("ministral 3", {"rope_parameters": YARN | {"type": "yarn", "mscale": 2.0, "mscale_all_dim": 0.5,
                                                "llama_4_scaling_beta": 0.1, "max_position_embeddings": 2048}}),
    ("ministral 3 with vision", {"text_config": {"eos_token_id": ..., "tie_word_embeddings": ...}}),
    ("gemma 3", {"rope_parameters": {"rope_type": "default", "rope_theta": None, "full_attention": {"rope_theta": 9}}}),
    ("qwen 2", {"rope_parameters": ..., "rope_scaling": {"type": "yarn", "factor": 4.0}}),
    ("gemma 3 with vision", {"eos_token_id": [1, 106], "tie_word_embeddings": ...,
                             "text_config": {"eos_token_id": ..., "rope_parameters": ..., "layer_types": ...,
                                             "rope_scaling": {"rope_type": "linear", "factor": 8.0}}}),
]  # fmt: skip


@pytest.mark.parametrize(("family", "changes"), PUBLISHED)
def test_published_settings_give_transformers_loss(tmp_path, family, changes):
    edit(random_model(tmp_path, **FAMILIES[family]), changes)
    assert_same_loss(tmp_path)


def test_gemma_3s_text_model_has_the_sizes_that_transformers_assumes_where_its_file_is_silent(tmp_path):
    text = {"model_type": "gemma3_text", "hidden_size": 2560, "intermediate_size": 10240, "num_hidden_layers": 34}
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "gemma3", "text_config": text}))
    ours, theirs = ModelConfig.load(tmp_path), type(random_config("gemma3_text"))(**text)
    assert (ours.heads, ours.kv_heads) == (theirs.num_attention_heads, theirs.num_key_value_heads)
    assert (ours.head_dim, ours.vocab, ours.eos_id) == (theirs.head_dim, theirs.vocab_size, theirs.eos_token_id)


@pytest.mark.parametrize("trunk", ["language_model.model.", "model.language_model."])
def test_a_multimodal_checkpoint_is_read_under_either_of_its_names(tmp_path, trunk):
    path = random_model(tmp_path, **FAMILIES["ministral 3 with vision"]) / "model.safetensors"
    tensors = {name.replace("language_model.model.", trunk): x.clone() for name, x in load_file(path).items()}
    assert f"{trunk}norm.weight" in tensors
    save_file(tensors, path, {"format": "pt"})
    assert_same_loss(tmp_path)


def test_ministral_3_is_kept_to_the_places_at_which_its_queries_have_not_grown(tmp_path):
    random_config(**FAMILIES["ministral 3 with vision"]).save_pretrained(tmp_path)
    ModelConfig.load(tmp_path).check_token_limit(256)
    with pytest.raises(UserError, match="at most 256"):
        ModelConfig.load(tmp_path).check_token_limit(257)


REFUSED = [
    ("lfm2", {"block_use_swiglu": False}, "block_use_swiglu"),
    ("lfm2", {"layer_types": ["conv", "sliding_attention", "conv"]}, "sliding_attention"),
    ("lfm2", {"layer_types": ["conv", "conv"]}, "layer_types"),
    ("lfm2", {"conv_L_cache": 0}, "convolution"),
    ("lfm2", {"model_type": "lfm2_moe"}, "lfm2_moe"),
    ("qwen 3.5", {"attn_output_gate": False}, "attn_output_gate"),
    ("qwen 3.5", {"hidden_act": "gelu_pytorch_tanh"}, "activation"),
    ("qwen 3.5", {"linear_num_value_heads": 4}, "heads"),
    ("qwen 3.5 with vision", {"model_type": "qwen3_5_moe"}, "qwen3_5_moe"),
    ("granite 4", {"layer_types": ["mamba", "attention", "mamba"]}, "Mamba layers"),
    ("granite 4", {"layer_types": ...}, "Mamba layers"),
    ("granite 4", {"num_local_experts": 4}, "experts"),
    ("granite 4", {"normalization_function": "layernorm"}, "normalization_function"),
    ("granite 4", {"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
    ("llama", {"residual_multiplier": 0.5}, "residual_multiplier"),
    ("llama", {"rope_parameters": YARN | {"llama_4_scaling_beta": 0.1}}, "llama_4_scaling_beta"),
    ("llama", {"rope_parameters": YARN | {"truncate": False}}, "truncate"),
    ("phi 4 mini", {"lm_head_bias": True}, "lm_head_bias"),
    ("phi 4 mini", {"rope_parameters": {"partial_rotary_factor": 0.3}}, "partial_rotary_factor"),
    ("phi 4 mini", {"rope_parameters": LONG_ROPE, "partial_rotary_factor": ...}, "short_factor"),
    ("olmo 3", {"clip_qkv": 8}, "clip_qkv"),
    ("olmo 3", {"rope_parameters": YARN}, "rope_type"),
    ("ministral 3 with vision", {"quantization_config": {"quant_method": "fp8"}}, "quantized"),
    ("ministral 3 with vision", {"text_config": {"quantization_config": {"quant_method": "fp8"}}}, "quantiz"),
    ("gemma 3 with vision", {"next_years_idea": 1}, "next_years_idea"),
    ("gemma 3 with vision", {"text_config": {"use_bidirectional_attention": True}}, "use_bidirectional_attention"),
    ("gemma 3 with vision", {"text_config": {"final_logit_softcapping": 30}}, "final_logit_softcapping"),
]


@pytest.mark.parametrize(("family", "changes", "cause"), REFUSED)
def test_a_setting_that_is_not_computed_is_refused_with_the_cause(tmp_path, family, changes, cause):
    random_config(**FAMILIES[family]).save_pretrained(tmp_path)
    edit(tmp_path, changes)
    with pytest.raises(UserError, match=cause):
        ModelConfig.load(tmp_path)


@pytest.mark.parametrize("family", ["gemma4", "gemma4_text", "gemma3n"])
def test_gemma_4_is_refused_since_a_server_would_need_the_token_ids(tmp_path, family):
    AutoConfig.for_model(family).save_pretrained(tmp_path)
    with pytest.raises(UserError, match=r"every layer looks up an embedding .* never leave a device"):
        ModelConfig.load(tmp_path)
