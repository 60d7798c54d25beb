"""The settings of a model that are computed here, or are known to change nothing. Any other is refused by name."""

from collections.abc import Collection, Mapping
from typing import Any

MODEL = {
    # Computed, in the families in which transformers reads them.
    "model_type", "num_hidden_layers", "hidden_size", "intermediate_size", "num_attention_heads", "head_dim",
    "num_key_value_heads", "vocab_size", "tie_word_embeddings", "rms_norm_eps", "hidden_act", "hidden_activation",
    "attention_bias", "mlp_bias", "rope_theta", "rope_scaling", "rope_parameters", "rope_local_base_freq",
    "sliding_window", "use_sliding_window", "max_window_layers", "sliding_window_pattern", "layer_types",
    "no_rope_layers", "no_rope_layer_interval", "query_pre_attn_scalar", "tokenizer_class",
    # How it was made and stored, and how transformers runs it.
    "architectures", "dtype", "torch_dtype", "transformers_version", "transformers.js_config", "unsloth_version",
    "unsloth_fixed", "is_llama_config", "name_or_path", "initializer_range", "attention_dropout", "pretraining_tp",
    "max_position_embeddings", "max_sequence_length", "use_cache", "cache_implementation", "attn_implementation",
    "gradient_checkpointing", "chunk_size_feed_forward", "return_dict", "output_attentions", "output_hidden_states",
    "id2label", "label2id", "problem_type", "is_decoder", "tie_encoder_decoder", "torchscript", "use_bfloat16",
    "tf_legacy_loss", "model_name", "num_labels", "finetuning_task", "output_past", "model_max_length", "seq_length",
    "max_seq_len", "tokenizer_model_max_length", "tokenizer_padding_side", "use_flash_attention", "neftune_noise_alpha",
    # How it generates.
    "max_length", "min_length", "do_sample", "early_stopping", "num_beams", "num_beam_groups", "diversity_penalty",
    "temperature", "top_k", "top_p", "typical_p", "repetition_penalty", "length_penalty", "no_repeat_ngram_size",
    "encoder_no_repeat_ngram_size", "num_return_sequences", "output_scores", "return_dict_in_generate",
    "remove_invalid_values", "max_new_tokens", "min_new_tokens", "bad_words_ids", "suppress_tokens", "prefix",
    "begin_suppress_tokens", "exponential_decay_length_penalty", "task_specific_params",
}  # fmt: skip
_MULTIPLIERS = {"embedding_multiplier", "residual_multiplier", "attention_multiplier", "logits_scaling"}
OF_A_FAMILY = {
    "phi3": {"original_max_position_embeddings", "resid_pdrop", "embd_pdrop", "auto_map", "partial_rotary_factor"},
    "granite": _MULTIPLIERS,
    "granitemoehybrid": _MULTIPLIERS | {
        "init_method", "shared_intermediate_size", "position_embedding_type", "num_local_experts",
        # Of experts and Mamba layers, which a model that is not refused has none of.
        "num_experts_per_tok", "output_router_logits", "router_aux_loss_coef", "mamba_chunk_size", "mamba_conv_bias",
        "mamba_d_conv", "mamba_d_head", "mamba_d_state", "mamba_expand", "mamba_n_groups", "mamba_n_heads",
        "mamba_proj_bias", "time_step_limit", "time_step_min", "time_step_max",
    },
    "lfm2": {
        "norm_eps", "conv_bias", "conv_L_cache", "full_attn_idxs", "tie_embedding", "block_ff_dim", "block_multiple_of",
        "block_auto_adjust_ff_dim", "block_ffn_dim_multiplier",
        # Its makers' own, which transformers does not read.
        "block_dim", "block_norm_eps", "block_mlp_init_scale", "block_out_init_scale", "block_use_xavier_init",
        "conv_dim", "conv_dim_out", "conv_use_xavier_init", "num_heads", "theta",
    },
    "qwen3_5_text": {
        "linear_conv_kernel_dim", "linear_key_head_dim", "linear_value_head_dim", "linear_num_key_heads",
        "linear_num_value_heads", "full_attention_interval", "partial_rotary_factor",
        # Of the layers that draft tokens, which transformers does not load, and of other engines' precision.
        "mtp_num_hidden_layers", "mtp_use_dedicated_embeddings", "mamba_ssm_dtype",
    },
    "gemma2": {"attn_logit_softcapping", "final_logit_softcapping", "sliding_window_size"},
}  # fmt: skip
LONG_ROPE = {"short_factor", "long_factor", "attention_factor"}
YARN = {"beta_fast", "beta_slow", "mscale", "mscale_all_dim", "attention_factor"}
QUERY_GROWTH = {"llama_4_scaling_beta", "max_position_embeddings"}
ROPE = {"rope_type", "type", "rope_theta", "factor", "low_freq_factor", "high_freq_factor"}
ROPE |= {"original_max_position_embeddings"}
TOKENIZER = {
    # Followed.
    "tokenizer_class", "chat_template", "added_tokens_decoder", "additional_special_tokens", "extra_special_tokens",
    "model_specific_special_tokens", "add_prefix_space", "legacy",
    # Without effect on one text's tokens.
    "backend", "model_max_length", "max_length", "max_len", "stride", "truncation_side", "truncation_strategy",
    "padding_side", "pad_to_multiple_of", "pad_token_type_id", "model_input_names", "clean_up_tokenization_spaces",
    "spaces_between_special_tokens", "errors", "sp_model_kwargs", "use_default_system_prompt", "processor_class",
    "name_or_path", "special_tokens_map_file", "tokenizer_file", "vocab_file", "merges_file", "vocab_size",
    "is_local", "local_files_only", "from_slow", "use_fast", "fast", "trust_remote_code", "response_schema",
    "response_template", "padding", "truncation", "return_tensors", "max_seq_length", "device_map", "torch_dtype",
    "cache_dir", "revision", "token", "model_type", "tool_parser_type", "pretokenize_regex",
}  # fmt: skip
_USUAL_VALUES = {
    "is_causal": True, "partial_rotary_factor": 1, "use_bidirectional_attention": False, "rope_interleaved": False,
    "use_mrope": False, "is_encoder_decoder": False, "add_cross_attention": False, "pruned_heads": {}, "bias": False,
    "block_use_swiglu": True, "use_pos_enc": True, "attn_output_gate": True, "output_gate_type": "swish",
    "mlp_only_layers": [],
    "split_special_tokens": False, "fix_mistral_regex": False, "do_lower_case": False, "truncate": True,
    "normalization_function": "rmsnorm", "lm_head_bias": False, "full_attn_mod": 1, "interpolate_factor": 1,
    "rope_type": "default",
}  # fmt: skip


class Unsupported(Exception):
    """Names a feature that is not computed here."""

    way_out = ""
    """What else the user may do, to follow the advice to use another model."""


class UnknownSetting(Unsupported):
    way_out = ", or remove that setting if it changes nothing that is computed"


def check_known(settings: Mapping[str, Any], known: Collection[str]) -> None:
    for name, value in settings.items():
        is_harmless = value is None or name.startswith("_") or name.endswith(("_token", "_token_id"))
        if not (is_harmless or name in known or value == _USUAL_VALUES.get(name)):
            raise UnknownSetting(f"the setting {name!r}")
