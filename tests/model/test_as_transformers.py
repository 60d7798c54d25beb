"""A model's folder gives transformers' tokens and losses, or is refused by name."""

import json
import shutil

import pytest
import torch
from safetensors.torch import load_file, save_file
from tokenizers import AddedToken, Tokenizer, models, normalizers, processors
from transformers import AutoTokenizer

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.shapes import parse_example
from fleettune.model.tokenizer_settings import SETTINGS_FILE, open_tokenizer
from fleettune.model.tokens import Encoder, Unusable
from tests.support.chats import TOOLS, say
from tests.support.families import FAMILIES
from tests.support.models import WHOLE_BLOCKS, random_config, random_model
from tests.support.reference import assert_same_loss

TEMPLATE = "{{ bos_token }}{% for turn in messages %}{{ turn.content + '\n' }}{{ eos_token }}{% endfor %}"
MESSAGES = say("where  1851 HE'S <unk>(the\n\n", "<think> he\u0301re the")
THINK = {"content": "<think>", "special": False, "normalized": False}


def edit(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


@pytest.mark.parametrize(
    ("family", "changes"),
    [
        ("mistral", {"sliding_window": 7, "layer_types": ["full_attention", "sliding_attention", "full_attention"]}),
        ("mistral", {"attention_bias": True}),
        ("qwen2", {"use_mrope": False, "torch_dtype": "float32", "unsloth_version": "2025.1"}),
        ("qwen3", {"model_name": "someone/tuned", "seq_length": 8, "max_new_tokens": 5, "suppress_tokens": [1]}),
        ("llama", {"is_llama_config": True, "rope_interleaved": False, "transformers.js_config": {"dtype": "q4"}}),
        ("phi3", {"auto_map": {"AutoConfig": "configuration_phi3.Phi3Config"}, "attention_bias": False,
                  "sliding_window": 7, "rope_parameters": None, "rope_scaling": None, "rope_theta": 500.0}),
        ("gemma2", {"hidden_act": "gelu_pytorch_tanh", "cache_implementation": "hybrid", "layer_types": None,
                    "sliding_window": 7, "sliding_window_size": 7, "rope_parameters": None, "rope_theta": 500.0}),
        ("gemma3_text", {"hidden_act": "gelu", "cache_implementation": "hybrid", "layer_types": ["full_attention"] * 3,
                         "rope_parameters": {"full_attention": {"rope_theta": 50.0}},
                         "rope_scaling": {"rope_type": "linear", "factor": 8.0}}),
    ],
)  # fmt: skip
def test_a_setting_does_what_it_does_in_transformers(tmp_path, family, changes):
    edit(random_model(tmp_path, family, **WHOLE_BLOCKS) / "config.json", **changes)
    assert_same_loss(tmp_path)


@pytest.mark.parametrize(
    ("changes", "named"),
    [
        ({"is_causal": False}, "is_causal"),
        ({"next_years_idea": 2}, "next_years_idea"),
        ({"rope_parameters": {"partial_rotary_factor": 0.5}}, "partial_rotary_factor"),
        ({"model_type": "qwen2", "layer_types": ["linear_attention"] * 6}, "linear_attention"),
    ],
)
def test_a_setting_that_is_not_known_is_refused(tmp_path, changes, named):
    shutil.copy(SMALL_MODEL / "config.json", tmp_path)
    edit(tmp_path / "config.json", **changes)
    with pytest.raises(UserError, match=named):
        ModelConfig.load(tmp_path)


@pytest.mark.parametrize("shard_size", ["1GB", "100KB"])
def test_a_stray_file_of_weights_is_left_alone(tmp_path, shard_size):
    random_model(tmp_path, shard_size=shard_size, **WHOLE_BLOCKS)
    save_file({"model.norm.weight": torch.ones(64)}, tmp_path / "model_old.safetensors")
    assert_same_loss(tmp_path)
    (tmp_path / "adapter_config.json").touch()
    with pytest.raises(UserError, match="has an adapter"):
        BaseModel(tmp_path).embedding  # noqa: B018


def test_a_head_that_is_said_to_be_tied_must_be_the_embedding(tmp_path):
    path = random_model(tmp_path, **WHOLE_BLOCKS) / "model.safetensors"
    tensors = {name: values.clone() for name, values in load_file(path).items()}
    save_file(tensors | {"lm_head.weight": tensors["model.embed_tokens.weight"].clone()}, path)
    assert_same_loss(tmp_path)
    save_file(tensors | {"lm_head.weight": -tensors["model.embed_tokens.weight"]}, path)
    with pytest.raises(UserError, match="tie_word_embeddings"):
        BaseModel(tmp_path).head  # noqa: B018


def with_tokenizer(folder, settings, family="llama", has_pieces=False):
    """Either the small model's, or one that is laid out as Llama 2's."""
    shutil.copy(SMALL_MODEL / "tokenizer.json", folder)
    random_config(**FAMILIES[family], vocab_size=5000).save_pretrained(folder)
    (folder / SETTINGS_FILE).write_text(json.dumps({"chat_template": TEMPLATE} | settings))
    if has_pieces:
        pieces = ["<unk>", "<s>", "</s>", "▁", *(f"<0x{byte:02X}>" for byte in range(256)), *"whert", "▁w", "he"]
        vocabulary, merges = {piece: index for index, piece in enumerate(pieces)}, [("▁", "w"), ("h", "e")]
        tokenizer = Tokenizer(models.BPE(vocabulary, merges, unk_token="<unk>", fuse_unk=True, byte_fallback=True))
        tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
        tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
        tokenizer.add_special_tokens([AddedToken(piece, normalized=piece == "<unk>") for piece in pieces[:3]])
        tokenizer.save(str(folder / "tokenizer.json"))
    return folder


def assert_same_tokens(folder, tools=None):
    """On a server, and on a device, which has only what it is given."""
    theirs, device = AutoTokenizer.from_pretrained(folder), folder / "device"
    device.mkdir()
    for name in "config.json", "tokenizer.json":
        shutil.copy(folder / name, device)
    (device / SETTINGS_FILE).write_text(json.dumps(open_tokenizer(folder)[1]))
    for encoder in Encoder(folder), Encoder(device):
        ours = encoder.encode_or_explain(parse_example({"messages": MESSAGES, "tools": tools})).ids
        assert ours == theirs.apply_chat_template(MESSAGES, tools=tools)["input_ids"]
        assert encoder.encode_or_explain({"text": "where"}).ids == theirs("where" + theirs.eos_token).input_ids


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("has_pieces", [False, True])
@pytest.mark.parametrize(
    "kind",
    [None, "PreTrainedTokenizerFast", "LlamaTokenizerFast", "GPT2Tokenizer", "Qwen2Tokenizer", "Qwen3_5Tokenizer",
     "GemmaTokenizer"],
)  # fmt: skip
def test_each_class_of_tokenizer_gives_its_tokens_in_each_family(tmp_path, family, has_pieces, kind):
    end = "</s>" if has_pieces else "<|endoftext|>"
    settings = dict.fromkeys(["eos_token", "unk_token", "pad_token", "mask_token"], end) | {"bos_token": None}
    assert_same_tokens(with_tokenizer(tmp_path, settings | {"tokenizer_class": kind}, family, has_pieces))


@pytest.mark.parametrize("settings", [{}, {"legacy": True}, {"add_prefix_space": False}, {"add_bos_token": False}])
def test_llama_2_s_spaces_are_transformers(tmp_path, settings):
    assert_same_tokens(with_tokenizer(tmp_path, settings | {"tokenizer_class": "LlamaTokenizer"}, has_pieces=True))


@pytest.mark.parametrize(
    ("settings", "files"),
    [
        ({"eos_token": "<|endoftext|>", "added_tokens_decoder": {"4096": THINK}}, {}),
        ({"eos_token": "<|endoftext|>", "additional_special_tokens": ["<think>"]}, {}),
        ({"eos_token": "<|endoftext|>", "model_specific_special_tokens": {"think_token": "<think>"}}, {}),
        ({"eos_token": "w", "extra_special_tokens": {"a_token": "<a>"}, "additional_special_tokens": ["<think>"]}, {}),
        ({"eos_token": "<|endoftext|>", "padding": True, "truncation": True, "max_seq_length": 2, "token": "x"}, {}),
        ({"eos_token": "<|endoftext|>"}, {"added_tokens.json": {"<think>": 4096}}),
        ({}, {"special_tokens_map.json": {"eos_token": {"content": "<|endoftext|>"}}}),
        ({"eos_token": "the"}, {"special_tokens_map.json": {"eos_token": "<|endoftext|>"}}),
    ],
)
def test_tokens_that_other_files_name_are_added(tmp_path, settings, files):
    for name, content in files.items():
        (tmp_path / name).write_text(json.dumps(content))
    assert_same_tokens(with_tokenizer(tmp_path, settings))


@pytest.mark.parametrize("tools", [None, TOOLS])
def test_a_template_for_tools_is_used_with_tools(tmp_path, tools):
    templates = [{"name": "default", "template": TEMPLATE}, {"name": "tool_use", "template": "Tools" + TEMPLATE}]
    assert_same_tokens(with_tokenizer(tmp_path, {"eos_token": "<|endoftext|>", "chat_template": templates}), tools)


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"split_special_tokens": True}, "split_special_tokens"),
        ({"tokenizer_class": "T5Tokenizer"}, "T5Tokenizer"),
        ({}, "eos_token"),
    ],
)
def test_a_tokenizer_that_is_not_understood_is_refused(tmp_path, settings, named):
    with pytest.raises(UserError, match=named):
        Encoder(with_tokenizer(tmp_path, settings))


def test_an_example_with_a_token_that_has_no_embedding_is_skipped(tmp_path):
    with_tokenizer(tmp_path, {"eos_token": "<|endoftext|>", "image_token": "<image>"})
    edit(tmp_path / "config.json", vocab_size=4096)
    assert Encoder(tmp_path).encode("a", "b")
    with pytest.raises(Unusable, match="lacks"):
        Encoder(tmp_path).encode_or_explain({"prompt": "<image>", "completion": "b"})
