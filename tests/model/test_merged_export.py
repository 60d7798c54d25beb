"""A merged export computes what PEFT does with the adapter, in transformers and in llama.cpp."""

import re

import numpy as np
import pytest
import torch
from peft import PeftModel
from transformers import AutoTokenizer

from fleettune.model.base import BaseModel
from fleettune.model.export import export_peft
from fleettune.model.merged_export import export_merged, ollama_modelfile
from fleettune.model.tokens import Encoder
from fleettune.ops.operator.exporting import write_export
from fleettune.ops.operator.model_card import Form, how_to_ask, how_to_serve
from tests.support import llama_cpp
from tests.support.chats import HEADERS, model
from tests.support.families import FAMILIES
from tests.support.models import model_with_a_tokenizer, random_adapter
from tests.support.reference import loaded

PROMPT = "The big red crate arrived soaked at the northern depot."


def merged_beside_peft(folder, form, **settings):
    """The merged folder, the ids of PROMPT, PEFT's last logits for them, and how far the adapter has moved those."""
    base = model_with_a_tokenizer(folder / "base", **settings)
    adapter = random_adapter(base.config, 4)
    export_peft(adapter, base.config, folder / "peft")
    (folder / "merged").mkdir()
    write_export(base, adapter, folder / "merged", form)
    ids = torch.tensor([AutoTokenizer.from_pretrained(base.folder).encode(PROMPT)])
    with torch.no_grad():
        net = loaded(base.folder)
        plain = net(ids).logits[0, -1].numpy()
        tuned = PeftModel.from_pretrained(net, folder / "peft")(ids).logits[0, -1].numpy()
    return folder / "merged", ids, tuned, np.linalg.norm(tuned - plain)


@pytest.mark.parametrize("family", FAMILIES)
def test_transformers_computes_from_a_merged_model_what_peft_does(tmp_path, family):
    merged, ids, tuned, change = merged_beside_peft(tmp_path, Form(is_merged=True), **FAMILIES[family])
    with torch.no_grad():
        assert np.linalg.norm(loaded(merged)(ids).logits[0, -1].numpy() - tuned) < 0.02 * change


def test_llama_cpp_computes_from_a_merged_model_what_peft_does(tmp_path):
    merged, _, tuned, change = merged_beside_peft(tmp_path, Form(is_merged=True, with_gguf=True))
    saving = "--save-logits", "--logits-output-dir", tmp_path
    llama_cpp.run("llama-debug", "-m", merged / "model.gguf", "-p", PROMPT, "-t", 1, "-c", 64, *saving)
    assert np.linalg.norm(np.fromfile(tmp_path / "llamacpp-model.bin", np.float32) - tuned) < 0.02 * change


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_a_merged_model_keeps_its_weights_type(tmp_path, dtype):
    base = model_with_a_tokenizer(tmp_path / "base", dtype=dtype)
    a_RI, b_RO = (adapter := random_adapter(base.config, 4))[0, "down"]
    (tmp_path / "merged").mkdir()
    export_merged(base, adapter, tmp_path / "merged", {0})
    wanted_OI = torch.tensor(base.matrix(0, "down").values + b_RO.T @ a_RI).to(getattr(torch, dtype))
    assert np.array_equal(BaseModel(tmp_path / "merged").matrix(0, "down").values, wanted_OI.float())


def test_the_card_of_a_merged_model_has_code_that_runs(tmp_path):
    merged, *_ = merged_beside_peft(tmp_path, Form(is_merged=True))
    encoder, names = Encoder(merged), {"model_folder": merged, "prompt": "Wet?"}
    exec(re.search(r"```python\n(.*)```", how_to_ask(encoder, is_merged=True), re.DOTALL)[1], names)
    assert names["ids"] == encoder.prompt("Wet?") and "answer" in names


@pytest.mark.parametrize(("family", "rank", "limit"), [("llama", 8, 16), ("llama", 48, 64), ("phi 3", 32, 128)])
def test_the_card_gives_vllm_a_limit_that_the_widest_module_fits(tmp_path, family, rank, limit):
    card = how_to_serve(model_with_a_tokenizer(tmp_path, **FAMILIES[family]), rank, Form(base_name="owner/name@abc"))
    assert "vllm serve owner/name --revision abc " in card and f"--max-lora-rank {limit}\n" in card


def test_ollama_is_told_to_put_a_question_as_ask_does(tmp_path):
    encoder = Encoder(model(tmp_path / "model", HEADERS))
    template = re.search('TEMPLATE """(.*)"""', ollama_modelfile(encoder, "model.gguf", ""), re.DOTALL)[1]
    assert template.replace("{{ .Prompt }}", "Wet?") == encoder.decode(encoder.prompt("Wet?"), special=True)
