"""A split leg is LoRA training of the whole model, as transformers and PEFT do it."""

import json

import numpy as np
import pytest
import torch
from fleettune.model.engine import Engine
from peft import PeftModel
from transformers import AutoModelForCausalLM

from fleettune.model import optimizer, weights
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.export import export_peft
from fleettune.model.halves import DeviceHalf
from tests.support import models
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_examples
from tests.support.reference import ReferenceLeg, distance, padded, products

RATE = 0.002
SHIPPED_EPSILON = optimizer.EPSILON
LLAMA_3_ROPE = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
WINDOW = {"use_sliding_window": True, "sliding_window": 7}  # far shorter than the examples
FAMILIES = {
    "mistral": {"model_type": "mistral", "sliding_window": 7},
    "qwen 2": {"model_type": "qwen2", "max_window_layers": 2} | WINDOW,
    "qwen 3": {"model_type": "qwen3", "head_dim": 32, "max_window_layers": 1} | WINDOW,
    "smollm 3": {"model_type": "smollm3", "no_rope_layer_interval": 2} | WINDOW,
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


@pytest.fixture(autouse=True)
def smooth_steps(monkeypatch):
    """By default a row moves a whole step even if its gradient is only rounding.

    A larger epsilon removes that, which allows a tight bound, and makes the factors depend on the gradient's scale too.
    """
    monkeypatch.setattr(optimizer, "EPSILON", 1e-4)


def random_model(*arguments, **settings):
    return models.random_model(*arguments, **WHOLE_BLOCKS | settings)


def train(base, version, batches, cut, device_rank, server_rank, keep_graph=True):
    engine = Engine(base)
    device = DeviceHalf(base, of_layers(version, range(cut)), cut, device_rank, RATE)
    server = engine.open(engine.load(version, server_rank), cut, RATE)
    losses = []
    for batch in map(Batch.of, batches):
        [prediction] = engine.forward([(server, device.forward(batch), batch.layout, keep_graph)])
        loss, gradient_AD = device.loss(prediction)
        device.backward(engine.backward([(server, gradient_AD)])[0])
        losses.append(loss)
    return losses, device.change() | server.change()


def assert_matches_peft(
    folder, cut=1, device_rank=4, server_rank=8, make_version=random_adapter, lengths=(2, 40), bound=2e-4
):
    base = BaseModel(folder)
    version = make_version(base.config, 16)
    batches = [random_examples(base.config, 5, seed, lengths) for seed in range(6)]
    losses, change = train(base, version, batches, cut, device_rank, server_rank)
    reference = ReferenceLeg(folder, version, cut, device_rank, server_rank, RATE)
    assert losses == pytest.approx([reference.step(examples) for examples in batches], abs=1e-4)
    assert distance(products(change), reference.change()) < bound
    assert all(
        len(a_RI) == 2 * (device_rank if layer < cut else server_rank) for (layer, _), (a_RI, _) in change.items()
    )


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return random_model(tmp_path_factory.mktemp("model"), num_hidden_layers=4)


@pytest.mark.parametrize("cut", [1, 2, 3])
@pytest.mark.parametrize(("device_rank", "server_rank"), [(1, 3), (4, 16), (16, 8)])
def test_every_cut_and_rank(folder, build, cut, device_rank, server_rank):
    assert_matches_peft(folder, cut, device_rank, server_rank)


def test_the_shipped_model(build):
    assert_matches_peft(SMALL_MODEL, cut=2, server_rank=16)


def test_the_shipped_epsilon(folder, build, monkeypatch):
    """Only this sees what becomes of gradients far smaller than the other tests' epsilon."""
    monkeypatch.setattr(optimizer, "EPSILON", SHIPPED_EPSILON)
    assert_matches_peft(folder, make_version=initial_adapter, bound=5e-3)
    assert_matches_peft(SMALL_MODEL, cut=2, server_rank=16, bound=5e-3)


def test_a_first_version(folder):
    assert_matches_peft(folder, make_version=initial_adapter)


def test_the_longest_examples(folder, build):
    assert_matches_peft(folder, lengths=(150, 192))


@pytest.mark.parametrize("variant", VARIANTS)
def test_every_architecture(tmp_path, build, variant):
    assert_matches_peft(random_model(tmp_path, **VARIANTS[variant]))


def test_a_configuration_from_before_transformers_5(tmp_path):
    path = models.random_model(tmp_path) / "config.json"
    settings = json.loads(path.read_text())
    del settings["rope_parameters"], settings["head_dim"]
    path.write_text(json.dumps(settings | {"rope_theta": 500.0, "rope_scaling": LLAMA_3_ROPE}))
    assert_matches_peft(tmp_path)


def test_a_gemma_configuration_from_before_transformers_5(tmp_path):
    path = random_model(tmp_path, **FAMILIES["gemma 3"]) / "config.json"
    settings = json.loads(path.read_text())
    del settings["rope_parameters"], settings["layer_types"], settings["_sliding_window_pattern"]
    older = {"rope_theta": 900.0, "rope_local_base_freq": 50.0, "sliding_window_pattern": 2}
    path.write_text(json.dumps(settings | older | {"rope_scaling": {"rope_type": "linear", "factor": 2.0}}))
    assert_matches_peft(tmp_path)


def test_matrices_too_large_to_keep(tmp_path, monkeypatch):
    monkeypatch.setattr(weights, "TILE", 1500)
    assert_matches_peft(random_model(tmp_path, "qwen2", "bfloat16", tie_word_embeddings=False))


def test_recomputing_the_graph_changes_nothing(folder, build):
    base = BaseModel(folder)
    version, batches = random_adapter(base.config, 8), [random_examples(base.config, 4, seed) for seed in range(3)]
    kept, recomputed = (train(base, version, batches, 1, 4, 4, keep_graph) for keep_graph in (True, False))
    assert kept[0] == recomputed[0]
    assert distance(products(kept[1]), products(recomputed[1])) == 0


def test_interleaved_legs_from_one_start_do_not_touch_each_other(folder):
    base = BaseModel(folder)
    version, engine = random_adapter(base.config, 8), Engine(base)
    start = engine.load(version, 4)
    legs = [(DeviceHalf(base, version, cut, 2, RATE), engine.open(start, cut, RATE)) for cut in (1, 2)]
    batches = [[random_examples(base.config, 3, seed=10 * leg + step) for step in range(3)] for leg in range(2)]
    for step in zip(*batches, strict=True):
        sent = [
            (server, device.forward(batch), batch.layout, True)
            for (device, server), batch in zip(legs, map(Batch.of, step), strict=True)
        ]
        gradients = [
            (server, device.loss(p)[1]) for (device, server), p in zip(legs, engine.forward(sent), strict=True)
        ]
        for (device, _), gradient_TD in zip(legs, engine.backward(gradients), strict=True):
            device.backward(gradient_TD)
    for cut, (device, server), own_batches in zip((1, 2), legs, batches, strict=True):
        _, alone = train(base, random_adapter(base.config, 8), own_batches, cut, 2, 4)
        assert distance(products(device.change() | server.change()), products(alone)) == 0


@pytest.mark.parametrize("family", ["untied head", *FAMILIES])
def test_an_exported_adapter_gives_peft_the_same_logits(family, tmp_path):
    folder = random_model(tmp_path / "base", **VARIANTS[family])
    base = BaseModel(folder)
    version, engine = random_adapter(base.config, 8), Engine(base)
    export_peft(version, base.config, tmp_path)
    ids = np.arange(1, 30)
    batch = Batch.of([(ids, len(ids) - 1)])
    hidden_TD = DeviceHalf(base, version, 2, 4, RATE).forward(batch)
    [prediction] = engine.forward([(engine.open(engine.load(version, 4), 2, RATE), hidden_TD, batch.layout, False)])
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(folder), tmp_path)
    with torch.no_grad():
        logits = model(**padded([(ids, 1)])).logits[0, :-1].numpy()
    np.testing.assert_allclose(prediction.hidden_AD @ base.head.values.T, logits, atol=1e-4)
