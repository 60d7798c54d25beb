"""Model folders: what is refused, how little a device needs, and how text becomes a batch."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file
from transformers import AutoTokenizer

from fleettune.errors import UserError
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.halves import DeviceHalf
from fleettune.model.tokens import Encoder


@pytest.fixture
def folder(tmp_path):
    return shutil.copytree(SMALL_MODEL, tmp_path / "model")


def first_activations(folder, cut):
    base = BaseModel(folder)
    return DeviceHalf(base, initial_adapter(base.config, 2), cut, 2, 0.1).forward(Batch.of([(np.arange(9), 2)]))


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"model_type": "gpt2"}, "gpt2"),
        ({"model_type": "qwen3"}, "q_norm"),
        ({"hidden_act": "gelu"}, "gelu"),
        ({"rope_scaling": {"type": "dynamic"}}, "dynamic"),
        ({"model_type": "gemma3_text", "final_logit_softcapping": 30.0}, "softcapping"),
        ({"quantization_config": {"bits": 4}}, "quantized"),
        ({"eos_token_id": None}, "eos_token_id"),
        ({"hidden_size": "wide"}, "wide"),
        ({"intermediate_size": 7}, "gate_proj"),
    ],
)
def test_what_cannot_be_computed_is_refused_by_name(folder, change, named):
    path = folder / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    with pytest.raises(UserError, match=named):
        first_activations(folder, 1)


@pytest.mark.parametrize("name", ["config.json", "model.safetensors", "tokenizer.json"])
@pytest.mark.parametrize("kept", [None, 0, 0.001, 0.9])
def test_a_missing_or_cut_file_gets_one_line(folder, name, kept):
    data = (folder / name).read_bytes()
    (folder / name).unlink()
    if kept is not None:
        (folder / name).write_bytes(data[: int(kept * len(data))])
    with pytest.raises(UserError) as refusal:
        first_activations(folder, 1)
        Encoder(folder)
    assert "\n" not in str(refusal.value)


def test_a_device_needs_only_its_own_layers(folder):
    path = folder / "model.safetensors"
    save_file({name: x for name, x in load_file(path).items() if "embed" in name or "layers.0." in name}, path)
    np.testing.assert_array_equal(first_activations(folder, 1), first_activations(SMALL_MODEL, 1))
    with pytest.raises(UserError, match=r"layers\.1\."):
        first_activations(folder, 2)


def test_an_example_is_its_prompt_a_new_line_its_completion_and_the_eos():
    tokenizer = AutoTokenizer.from_pretrained(SMALL_MODEL)
    prompt, completion = (tokenizer.encode(x, add_special_tokens=False) for x in ("Where is the box?\n", "On the van"))
    ids, answer = [*prompt, *completion, tokenizer.eos_token_id], len(completion) + 1

    def encode(limit):
        return Encoder(SMALL_MODEL, limit).encode("Where is the box?", "On the van")

    assert encode(len(ids)) == (ids, answer, False, (), ())
    assert encode(len(ids) - 1) == (ids[: (half := (len(prompt) - 1) // 2)] + ids[half + 1 :], answer, True, (), ())
    assert encode(answer + 1) == (ids[-answer - 1 :], answer, True, (), ())
    assert encode(answer) is None


def test_half_a_surrogate_pair_is_skipped():
    assert Encoder(SMALL_MODEL).encode("a \ud83d", "b") is None


def test_a_tree_holds_shared_text_once_and_every_answer():
    examples = [([1, 2, 3, 7, 8], 1), ([9, 9], 1), ([1, 2, 3, 4, 5], 1), ([1, 2, 3, 4, 5], 2), ([1, 2, 6, 6], 1)]
    batch = Batch.as_tree([(np.array(ids, np.uint16), answer) for ids, answer in examples])
    assert batch.layout.shared == (0, 2, 3, 2, 0)
    assert batch.inputs_T.tolist() == [1, 2, 3, 4, 3, 4, 7, 6, 9]
    assert batch.inputs_T[batch.layout.answer_rows_A].tolist() == [4, 3, 4, 7, 6, 9]
    assert batch.labels_A.tolist() == [5, 4, 5, 8, 6, 9]
    assert (batch.layout.positions, batch.layout.tokens) == (9, 21)


def test_a_batch_packs_its_examples_end_to_end():
    batch = Batch.of([(np.array([1, 2, 3, 4], np.uint16), 2), (np.array([5, 6], np.uint16), 1)])
    assert batch.inputs_T.tolist() == [1, 2, 3, 5]
    assert batch.labels_A.tolist() == [3, 4, 6]
    assert batch.layout.answer_rows_A.tolist() == [1, 2, 3]
    assert (batch.layout.positions, batch.layout.answer_positions, batch.layout.tokens) == (4, 3, 6)
