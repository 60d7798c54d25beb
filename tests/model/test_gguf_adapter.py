"""An adapter exported as GGUF changes llama.cpp's predictions as the PEFT folder changes transformers'."""

import gguf
import numpy as np
import pytest
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from fleettune.model import architectures
from fleettune.model.base import BaseModel
from fleettune.model.export import export_peft
from fleettune.model.gguf_adapter import ARCHITECTURES, export_gguf
from tests.support.models import random_adapter, random_model

SETTINGS = {"qwen3": {"head_dim": 32}, "gemma3_text": {"head_dim": 32, "query_pre_attn_scalar": 32}}


def test_every_family_can_be_exported():
    assert ARCHITECTURES.keys() == architectures.ARCHITECTURES.keys()


def write_base(base: BaseModel, family: str, path) -> None:
    """The base model as llama.cpp's converter would write it, with no tokenizer."""
    config, architecture = base.config, ARCHITECTURES[family]
    writer = gguf.GGUFWriter(path, gguf.MODEL_ARCH_NAMES[architecture])
    writer.add_block_count(config.layers)
    writer.add_context_length(64)
    writer.add_embedding_length(config.width)
    writer.add_feed_forward_length(config.mlp_width)
    writer.add_head_count(config.heads)
    writer.add_head_count_kv(config.kv_heads)
    writer.add_key_length(config.head_dim)
    writer.add_value_length(config.head_dim)
    writer.add_layer_norm_rms_eps(1e-6)
    writer.add_rope_freq_base(config.attention[0].rope.theta)
    writer.add_vocab_size(config.vocab)
    writer.add_tokenizer_model("none")
    names = gguf.get_tensor_name_map(architecture, config.layers)
    for name, weight in base.tensors.items():
        values = weight.values + (config.gain_offset if name.endswith("norm.weight") else 0)
        if family in ("llama", "mistral", "smollm3") and name.endswith(("q_proj.weight", "k_proj.weight")):
            values = values.reshape(-1, 2, config.head_dim // 2, config.width).swapaxes(1, 2).reshape(values.shape)
        writer.add_tensor(names.get_name(name, (".weight", ".bias")), values)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


@pytest.mark.parametrize("family", ARCHITECTURES)
def test_llama_cpp_agrees_with_peft(tmp_path, family):
    llama_cpp = pytest.importorskip("llama_cpp", reason="it builds from source: pip install llama-cpp-python")
    base = BaseModel(random_model(tmp_path / "base", family, **SETTINGS.get(family, {})))
    adapter, ids = random_adapter(base.config, 4), np.random.default_rng(0).integers(0, 256, 24).tolist()
    write_base(base, family, tmp_path / "base.gguf")
    export_gguf(adapter, base, tmp_path / "adapter.gguf")
    export_peft(adapter, base.config, tmp_path / "peft")

    def by_llama_cpp(lora: str | None) -> np.ndarray:
        model = llama_cpp.Llama(str(tmp_path / "base.gguf"), lora_path=lora, logits_all=True, n_ctx=64, n_threads=1)
        model.eval(ids)
        return model.scores[: len(ids)].copy()

    with torch.no_grad():
        plain = (model := AutoModelForCausalLM.from_pretrained(base.folder))(torch.tensor([ids])).logits[0].numpy()
        tuned = PeftModel.from_pretrained(model, tmp_path / "peft")(torch.tensor([ids])).logits[0].numpy()
    change = np.linalg.norm(tuned - plain)
    assert np.linalg.norm(by_llama_cpp(None) - plain) < 0.02 * change
    assert np.linalg.norm(by_llama_cpp(str(tmp_path / "adapter.gguf")) - tuned) < 0.02 * change
