import json

import gguf
import numpy as np
import pytest
import torch
from click.testing import CliRunner
from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding

from fleettune.cli import main
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.gguf import as_folder
from fleettune.model.tokens import Encoder
from tests.support.models import random_model

TEXT = "In 1851 the whale's 3 sisters swam north, naïvely."
TEMPLATE = "{{ bos_token }}{% for message in messages %}{{ message.role }} {{ message.content }}{% endfor %}"


def write_gguf(path, kind=gguf.GGMLQuantizationType.F16, pre="smollm", more=lambda writer: None):
    """The small model, laid out as llama.cpp does it."""
    base = BaseModel(SMALL_MODEL)
    config, bpe = base.config, json.loads((SMALL_MODEL / "tokenizer.json").read_bytes())["model"]
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_block_count(config.layers)
    writer.add_context_length(256)
    writer.add_embedding_length(config.width)
    writer.add_feed_forward_length(config.mlp_width)
    writer.add_head_count(config.heads)
    writer.add_layer_norm_rms_eps(config.norm_epsilon)
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre(pre)
    writer.add_token_list(sorted(bpe["vocab"], key=bpe["vocab"].get))
    writer.add_token_types([gguf.TokenType.CONTROL] + [gguf.TokenType.NORMAL] * (config.vocab - 1))
    writer.add_token_merges([" ".join(merge) for merge in bpe["merges"]])
    writer.add_eos_token_id(config.eos_id)
    writer.add_bos_token_id(config.eos_id)
    more(writer)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.layers)
    for name, weight in base.tensors.items():
        values = weight.values
        if "q_proj" in name or "k_proj" in name:
            first, second = np.split(values.reshape(config.heads, config.head_dim, -1), 2, axis=1)
            values = np.stack([first, second], axis=2).reshape(values.shape)
        stored = kind if values.ndim == 2 else gguf.GGMLQuantizationType.F32
        writer.add_tensor(names.get_name(name, [".weight"]), gguf.quantize(values, stored), raw_dtype=stored)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return path


def write_gemma_gguf(path, folder):
    """With a SentencePiece vocabulary, in which "ab" outranks "bc"."""
    base, kinds = BaseModel(folder), gguf.TokenType
    config, writer = base.config, gguf.GGUFWriter(path, "gemma3")
    writer.add_block_count(config.layers)
    writer.add_context_length(256)
    writer.add_embedding_length(config.width)
    writer.add_feed_forward_length(config.mlp_width)
    writer.add_head_count(config.heads)
    writer.add_head_count_kv(config.kv_heads)
    writer.add_key_length(config.head_dim)
    writer.add_sliding_window(config.attention[0].window)
    writer.add_rope_freq_base(1e6)
    writer.add_layer_norm_rms_eps(config.norm_epsilon)
    vocabulary = dict.fromkeys(["<eos>", "<bos>", "<unk>"], kinds.CONTROL) | {"  ": kinds.USER_DEFINED}
    vocabulary |= {f"<0x{byte:02X}>": kinds.BYTE for byte in range(256)}
    vocabulary |= dict.fromkeys(["ab", "bc", "▁ab", "a", "b", "c", "▁"], kinds.NORMAL)
    writer.add_tokenizer_model("llama")
    writer.add_token_list(list(vocabulary))
    writer.add_token_types(list(vocabulary.values()))
    writer.add_token_scores([-float(index) for index in range(len(vocabulary))])
    writer.add_eos_token_id(0)
    writer.add_bos_token_id(1)
    writer.add_unk_token_id(2)
    writer.add_add_bos_token(True)
    writer.add_add_space_prefix(False)
    writer.add_chat_template(TEMPLATE)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.GEMMA3, config.layers)
    for name, weight in base.tensors.items():
        writer.add_tensor(names.get_name(name, [".weight"]), weight.values + ("norm" in name))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return path


def logits(folder):
    ids = AutoTokenizer.from_pretrained(folder)(TEXT, return_tensors="pt").input_ids
    return AutoModelForCausalLM.from_pretrained(folder)(ids).logits


def test_the_folder_computes_what_the_original_does(tmp_path):
    folder = as_folder(write_gguf(tmp_path / "small.gguf"), tmp_path / "cache")
    torch.testing.assert_close(logits(folder), logits(SMALL_MODEL))
    assert Encoder(folder).encode(TEXT, TEXT) == Encoder(SMALL_MODEL).encode(TEXT, TEXT)


def test_gemma_keeps_its_logits_its_start_token_and_its_chat_template(tmp_path):
    shape = {"num_hidden_layers": 6, "head_dim": 16, "query_pre_attn_scalar": 16, "sliding_window": 5}
    original = random_model(tmp_path / "gemma", "gemma3_text", "float16", vocab_size=267, **shape)
    folder = as_folder(write_gemma_gguf(tmp_path / "gemma.gguf", original), tmp_path / "cache")
    ids, tokenizer = torch.arange(20)[None], AutoTokenizer.from_pretrained(folder)
    ours, theirs = (AutoModelForCausalLM.from_pretrained(x, dtype=torch.float32)(ids) for x in (folder, original))
    torch.testing.assert_close(ours.logits, theirs.logits, atol=1e-4, rtol=0)
    assert BaseModel(folder).config.attention == BaseModel(original).config.attention
    tokens = tokenizer.convert_ids_to_tokens(tokenizer("abc abc  é").input_ids)
    assert tokens == ["<bos>", "ab", "c", "▁ab", "c", "▁▁", "<0xC3>", "<0xA9>"]
    assert tokenizer.apply_chat_template([{"role": "user", "content": "hi"}], tokenize=False) == "<bos>user hi"


def test_quantized_weights_are_widened(tmp_path):
    folder = as_folder(write_gguf(tmp_path / "small.gguf", gguf.GGMLQuantizationType.Q4_1), tmp_path / "cache")
    ours, original = (BaseModel(model).matrix(2, "k").values for model in (folder, SMALL_MODEL))
    assert 0 < np.linalg.norm(ours - original) < 0.15 * np.linalg.norm(original)


def test_a_file_is_converted_once_and_a_folder_never(tmp_path):
    path = write_gguf(tmp_path / "small.gguf")
    (as_folder(path, tmp_path / "cache") / "mark").touch()
    assert (as_folder(path, tmp_path / "cache") / "mark").exists()
    assert as_folder(SMALL_MODEL, tmp_path / "cache") == SMALL_MODEL


@pytest.mark.parametrize("kept_bytes", [0, 3, 5_000, 2_000_000])
def test_a_cut_file_is_refused_and_leaves_nothing(tmp_path, kept_bytes):
    path = write_gguf(tmp_path / "small.gguf")
    path.write_bytes(path.read_bytes()[:kept_bytes])
    with pytest.raises(UserError, match=r"small\.gguf"):
        as_folder(path, tmp_path / "cache")
    assert not any((tmp_path / "cache").iterdir())


def test_an_unknown_tokenizer_is_refused_by_name(tmp_path):
    with pytest.raises(UserError, match="tekken"):
        as_folder(write_gguf(tmp_path / "small.gguf", pre="tekken"), tmp_path / "cache")


def test_llama_3_keeps_its_scaling_its_start_token_and_its_way_of_cutting_text(tmp_path):
    scaling = {"rope_type": "llama3", "factor": 32.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
    scaling |= {"original_max_position_embeddings": 8192, "rope_theta": 10_000.0}
    plain, scaled = (
        LlamaRotaryEmbedding(LlamaConfig(head_dim=32, max_position_embeddings=1 << 17, **rope)).inv_freq
        for rope in ({}, {"rope_parameters": scaling})
    )

    def converted(slowdowns):
        path = write_gguf(
            tmp_path / "3.gguf", pre="llama-bpe", more=lambda w: w.add_tensor("rope_freqs.weight", slowdowns)
        )
        return as_folder(path, tmp_path / "cache")

    folder = converted((plain / scaled).numpy())
    np.testing.assert_allclose(BaseModel(folder).config.attention[0].rope.frequencies(32), scaled, rtol=1e-5)
    tokenizer = AutoTokenizer.from_pretrained(folder)
    words = tokenizer.backend_tokenizer.pre_tokenizer.pre_tokenize_str("HE'S (in 18510")
    assert [word for word, _ in words] == ["HE", "'S", "Ġ(", "in", "Ġ", "185", "10"]
    assert tokenizer("a").input_ids[0] == 0
    with pytest.raises(UserError, match="rope_freqs"):
        converted(np.linspace(1, 8, 16, dtype=np.float32))


@pytest.mark.parametrize("key", ["llama.rope.scale_linear", "llama.rope.scaling.factor"])
def test_a_scaling_without_a_type_is_linear(tmp_path, key):
    path = write_gguf(tmp_path / "scaled.gguf", more=lambda writer: writer.add_float32(key, 4.0))
    assert BaseModel(as_folder(path, tmp_path / "cache")).config.attention[0].rope.slowdown == 4


@pytest.mark.parametrize("key", ["rope.dimension_count", "rope.scaling.attn_factor", "expert_count"])
def test_a_setting_that_is_not_followed_is_refused_by_name(tmp_path, key):
    path = write_gguf(tmp_path / "odd.gguf", more=lambda writer: writer.add_uint32(f"llama.{key}", 8))
    with pytest.raises(UserError, match=key):
        as_folder(path, tmp_path / "cache")


@pytest.mark.parametrize(
    ("named", "more"),
    [
        ("attention.causal", lambda writer: writer.add_causal_attention(False)),
        ("attn_factor", lambda writer: writer.add_float32("llama.rope.scaling.attn_factor", 0)),
        ("remove_extra_whitespaces", lambda writer: writer.add_remove_extra_whitespaces(True)),
        ("overflow", lambda writer: writer.add_tensor("output.weight", np.full((2, 2), 1e5, np.float32))),
    ],
)
def test_a_setting_of_zero_a_normalizer_and_a_weight_beyond_16_bits_are_not_passed_over(tmp_path, named, more):
    with pytest.raises(UserError, match=named):
        as_folder(write_gguf(tmp_path / "odd.gguf", more=more), tmp_path / "cache")


def test_no_experts_are_no_reason_to_refuse_a_file(tmp_path):
    assert as_folder(
        write_gguf(tmp_path / "a.gguf", more=lambda writer: writer.add_expert_count(0)), tmp_path / "cache"
    )


def test_one_part_of_a_split_file_is_told_to_be_joined(tmp_path):
    path = write_gguf(tmp_path / "small-00001-of-00002.gguf", more=lambda writer: writer.add_uint16("split.count", 2))
    with pytest.raises(UserError, match="join the parts"):
        as_folder(path, tmp_path / "cache")


def test_check_takes_a_file_as_its_model(tmp_path):
    (tmp_path / "day.jsonl").write_text('{"text": "Box.", "label": "wet"}\n')
    words = ["check", str(tmp_path / "day.jsonl"), "--model", str(write_gguf(tmp_path / "small.gguf"))]
    assert "Box.\n  ⟦wet" in CliRunner().invoke(main, words, catch_exceptions=False).stdout
