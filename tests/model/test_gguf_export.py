"""llama.cpp computes from the GGUF files what transformers and PEFT do from the folders."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
import torch
from gguf import GGUFReader
from peft import PeftModel
from safetensors.torch import load_file, save_file
from tokenizers import AddedToken, Tokenizer, models, pre_tokenizers, processors, trainers
from transformers import AutoTokenizer

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.model.export import export_peft
from fleettune.model.gguf_export import export_base, export_gguf
from fleettune.model.gguf_tokenizer import _cutter
from fleettune.model.tokenizer_settings import words_pattern
from fleettune.model.tokens import Encoder
from tests.support import llama_cpp
from tests.support.families import FAMILIES, VARIANTS, YARN
from tests.support.models import LLAMA_3_ROPE, PHI_3_5, WHOLE_BLOCKS, model_with_a_tokenizer, random_adapter
from tests.support.reference import loaded

PROMPT = "The big red crate arrived soaked at the northern depot, and nobody there knew where it should be sent next."
_AS_LLAMA_CPP_HAS_THEM = {
    "mistral": {"sliding_window": None, "dtype": "bfloat16"},
    "qwen 2": {"use_sliding_window": False, "head_dim": 16},
    "qwen 3": {"use_sliding_window": False},
    "smollm 3": {"use_sliding_window": False, "num_hidden_layers": 4, "no_rope_layer_interval": 4},
    "phi 3": {"sliding_window": None, "head_dim": 16},
    "olmo 3": {
        "rope_parameters": {
            "full_attention": YARN | {"attention_factor": 1.3},
            "sliding_attention": {"rope_theta": 100.0},
        }
    },
    "lfm2": {"head_dim": 16},
    "gemma 2": {"query_pre_attn_scalar": 32},
    "gemma 3": {"query_pre_attn_scalar": 32, "num_hidden_layers": 6, "layer_types": None},
    "gemma 3 with vision": {"query_pre_attn_scalar": 32, "num_hidden_layers": 6, "layer_types": None},
}
"""llama.cpp takes these from a family's published models, and not from the file."""
MODELS = {name: WHOLE_BLOCKS | settings | _AS_LLAMA_CPP_HAS_THEM.get(name, {}) for name, settings in FAMILIES.items()}
MODELS["llama 3"] = {"rope_parameters": LLAMA_3_ROPE | {"rope_theta": 500.0}}


@pytest.mark.parametrize("name", MODELS)
def test_llama_cpp_agrees_with_peft(tmp_path, name):
    assert_llama_cpp_agrees_with_peft(model_with_a_tokenizer(tmp_path / "base", **MODELS[name]), tmp_path)


@pytest.mark.parametrize("dtype", ["bfloat16", "float32"])
def test_llama_cpp_agrees_with_peft_where_activations_are_too_large_for_float16(tmp_path, dtype):
    """As in granite-4.0-350m. llama.cpp rounds a product's input to the type of its matrix."""
    base = model_with_a_tokenizer(tmp_path / "base", dtype=dtype)
    tensors = {name: values.clone() for name, values in load_file(base.folder / "model.safetensors").items()}
    tensors["model.layers.1.mlp.up_proj.weight"] *= 1e5
    save_file(tensors, base.folder / "model.safetensors", {"format": "pt"})
    assert_llama_cpp_agrees_with_peft(base, tmp_path)


def assert_llama_cpp_agrees_with_peft(base, tmp_path):
    export_base(base, tmp_path / "base.gguf")
    export_peft(random_adapter(base.config, 4), base.config, tmp_path / "peft")
    export_gguf(tmp_path / "peft", base.config, tmp_path / "adapter.gguf")

    def last_logits(*options: object) -> np.ndarray:
        saving = "--save-logits", "--logits-output-dir", tmp_path
        llama_cpp.run("llama-debug", "-m", tmp_path / "base.gguf", "-p", PROMPT, "-t", 1, "-c", 64, *saving, *options)
        return np.fromfile(tmp_path / "llamacpp-base.bin", np.float32)

    ids = torch.tensor([AutoTokenizer.from_pretrained(base.folder).encode(PROMPT)])
    with torch.no_grad():
        model = loaded(base.folder)
        plain = model(ids).logits[0, -1].numpy()
        tuned = PeftModel.from_pretrained(model, tmp_path / "peft")(ids).logits[0, -1].numpy()
    change = np.linalg.norm(tuned - plain)
    assert np.linalg.norm(last_logits() - plain) < 0.02 * change
    assert np.linalg.norm(last_logits("--lora", tmp_path / "adapter.gguf") - tuned) < 0.02 * change


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        (FAMILIES["olmo 3"], "other windows or angles"),
        (MODELS["olmo 3"] | {"layer_types": ["full_attention", "sliding_attention"] * 2}, "other windows or angles"),
        (VARIANTS["yarn"], "beta_fast"),
    ],
)
def test_a_base_model_that_llama_cpp_would_compute_otherwise_is_refused(tmp_path, settings, cause):
    with pytest.raises(UserError, match=cause):
        export_base(model_with_a_tokenizer(tmp_path, **settings), tmp_path / "base.gguf")
    assert not list(tmp_path.glob("base.gguf*"))


def tokenizer_of(kind: str) -> Tokenizer:
    if kind in ("LlamaTokenizer", "GemmaTokenizer"):
        tokenizer = Tokenizer(models.BPE(byte_fallback=True))
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace()
        first = ["<unk>", "<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256))]
        lines = Path(json.__file__).read_text().splitlines()
        tokenizer.train_from_iterator(lines, trainers.BpeTrainer(vocab_size=900, special_tokens=first))
        tokenizer = Tokenizer(tokenizer.model)  # in which the bytes are ordinary tokens
        tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
        return tokenizer
    tokenizer = Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json"))
    words = pre_tokenizers.Split(words_pattern(digits="{1,3}"), "isolated")
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([words, pre_tokenizers.ByteLevel(False, use_regex=False)])
    return tokenizer


@pytest.mark.parametrize("kind", ["PreTrained", "GPT2", "Qwen2", "Qwen3_5", "Llama", "Gemma"])
def test_llama_cpp_cuts_a_text_into_the_same_tokens(tmp_path, kind):
    base = model_with_a_tokenizer(tmp_path)
    tokenizer_of(f"{kind}Tokenizer").save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "tokenizer_config.json").write_text(json.dumps({"tokenizer_class": f"{kind}TokenizerFast"}))
    export_base(base, tmp_path / "base.gguf")
    text = f"{PROMPT}\n\nIt'S  1999 or 12345 (the object's)\tcafé, 中文 - parse_float: json.dumps"
    theirs = llama_cpp.run("llama-tokenize", "-m", tmp_path / "base.gguf", "-p", text, "--ids", "--log-disable")
    assert json.loads(theirs) == AutoTokenizer.from_pretrained(tmp_path).encode(text)


@pytest.mark.parametrize("name", ["llama-bpe", "dbrx", "gpt-4o", "tekken"])
def test_llama_cpp_cuts_words_as_llama_3_granite_phi_4_mini_and_ministral_do(tmp_path, name):
    base, tokenizer = model_with_a_tokenizer(tmp_path), Tokenizer(models.BPE(ignore_merges=name != "dbrx"))
    text = f"{PROMPT}\n\nIt'S  1999 or 12345 (the object's)\tcafé, 中文 - parseFloat JSONDecoder.\n/it's"
    trainer = trainers.BpeTrainer(vocab_size=900, initial_alphabet=pre_tokenizers.ByteLevel.alphabet())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(False, use_regex=False)  # so that tokens span every way's cuts
    tokenizer.train_from_iterator([text[start : start + 6] for start in range(len(text))], trainer)
    tokenizer.pre_tokenizer = _cutter("llama-bpe" if name == "dbrx" else name)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "tokenizer_config.json").write_text("{}")
    export_base(base, tmp_path / "base.gguf")
    assert GGUFReader(tmp_path / "base.gguf").fields["tokenizer.ggml.pre"].contents() == name
    theirs = llama_cpp.run("llama-tokenize", "-m", tmp_path / "base.gguf", "-p", text, "--ids", "--log-disable")
    assert json.loads(theirs) == tokenizer.encode(text).ids


def test_a_tokenizer_that_llama_cpp_has_no_name_for_is_refused(tmp_path):
    base, tokenizer = model_with_a_tokenizer(tmp_path), tokenizer_of("")
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    with pytest.raises(UserError, match="unusual"):
        export_base(base, tmp_path / "base.gguf")
    assert not list(tmp_path.glob("base.gguf*"))


_TURNS = "{% for m in messages %}<|{{ m.role }}|>\n{{ m.content }}</s>\n{% endfor %}"
_TURNS += "{% if add_generation_prompt %}<|assistant|>\n{% endif %}"


def chat_model(folder: Path, template: str, added: tuple[str, ...] = (), legacy: bool = False):
    base, tokenizer = model_with_a_tokenizer(folder), tokenizer_of("LlamaTokenizer")
    tokenizer.add_special_tokens([AddedToken(each, rstrip=True) for each in added])
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"tokenizer_class": "LlamaTokenizerFast", "chat_template": template, "legacy": legacy}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
    return base


_PHI_3_TOKENS = "</s>", "<|user|>", "<|assistant|>", "<|endoftext|>"
CHATS = {
    "a start token, and no space after it": ("{{ bos_token }}" + _TURNS,),
    "a space after each special token": ("{{ bos_token }}" + _TURNS, (), True),
    "no start token": (_TURNS,),
    "tokens that drop white space": (_TURNS, _PHI_3_TOKENS),
    "tokens that swap white space for a space": (_TURNS, _PHI_3_TOKENS, True),
}


@pytest.mark.parametrize("bare_pairs", [False, True])
@pytest.mark.parametrize("chat", CHATS)
def test_llama_cpp_is_given_the_tokens_of_training_for_a_conversation_and_for_a_pair(tmp_path, chat, bare_pairs):
    opening = export_base(chat_model(tmp_path, *CHATS[chat]), path := tmp_path / "base.gguf", bare_pairs)

    def given(prompt: str, *options: str) -> list[int]:
        small = "-n", 1, "-t", 1, "-c", 256, "--verbose-prompt", "--log-file", tmp_path / "log"
        llama_cpp.run("llama-completion", "-m", path, "-p", prompt, *small, *options)
        return [int(each) for each in re.findall(r"(\d+) -> '", (tmp_path / "log").read_text(errors="replace"))]

    encoder = Encoder(tmp_path, bare_pairs=bare_pairs)
    assert given(PROMPT, "--jinja", "--single-turn") == encoder.prompt(PROMPT)
    assert given(f"{opening}{PROMPT}\n", "-no-cnv") == encoder.prompt(PROMPT, plain=True)


def test_a_tokenizer_that_drops_white_space_which_llama_cpp_would_keep_is_refused(tmp_path):
    with pytest.raises(UserError, match="drops spaces"):
        export_base(chat_model(tmp_path, _TURNS, ("<|user|>",)), tmp_path / "base.gguf")


def test_a_long_rope_models_context_is_the_one_whose_factors_were_trained(tmp_path):
    """llama.cpp runs at the file's context unless told otherwise, and picks the factors by that."""
    export_base(base := model_with_a_tokenizer(tmp_path / "base", **PHI_3_5), tmp_path / "base.gguf")
    fields = GGUFReader(tmp_path / "base.gguf").fields
    assert fields["phi3.context_length"].contents() == base.config.most_tokens


def test_a_template_for_tools_is_exported_beside_the_default_one(tmp_path):
    templates = [{"name": "default", "template": _TURNS}, {"name": "tool_use", "template": "{{ tools }}" + _TURNS}]
    export_base(chat_model(tmp_path, templates), tmp_path / "base.gguf")
    fields = GGUFReader(tmp_path / "base.gguf").fields
    assert fields["tokenizer.chat_template.tool_use"].contents().endswith("{{ tools }}" + _TURNS)
    assert "tools" not in fields["tokenizer.chat_template"].contents()
