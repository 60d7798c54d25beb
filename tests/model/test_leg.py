"""A split leg is LoRA training of the whole model, as transformers and PEFT do it."""

import json

import numpy as np
import pytest
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from fleettune.model import optimizer, server_half, weights
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.export import export_peft
from fleettune.model.halves import DeviceHalf
from fleettune.model.server_half import ServerHalf
from tests.support import models
from tests.support.models import WHOLE_BLOCKS, random_adapter, random_examples
from tests.support.reference import ReferenceLeg, ReferenceReplica, distance, padded, products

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
    monkeypatch.setattr(server_half, "MOST_OVER_MEDIAN", 100)  # `test_server_half.py` has the clip


def random_model(*arguments, **settings):
    return models.random_model(*arguments, **WHOLE_BLOCKS | settings)


def train(base, version, steps, plans, keep_graph=True, own_rate=RATE):
    """Each step has a batch for each plan's device. Returns the losses, the devices' changes and the server's."""
    devices = [DeviceHalf(base, of_layers(version, range(cut)), cut, rank, own_rate) for cut, rank in plans]
    server, losses = ServerHalf(base, version), []
    for step in steps:
        passes = [
            server.forward(device.forward(batch), batch.layout, cut, keep_graph)
            for device, (cut, _), batch in zip(devices, plans, map(Batch.of, step), strict=True)
        ]
        for device, (prediction, activations) in zip(devices, passes, strict=True):
            loss, gradient_AD = device.loss(prediction)
            device.backward(server.backward(activations, gradient_AD))
            losses.append(loss)
        server.step(RATE)
    return losses, [products(device.change()) for device in devices], products(server.take_change())


def assert_matches_peft(
    folder, cut=1, device_rank=4, version_rank=16, make_version=random_adapter, lengths=(2, 40), bound=2e-4, others=()
):
    base, plans = BaseModel(folder), [(cut, device_rank), *others]
    version = make_version(base.config, version_rank)
    steps = [[random_examples(base.config, 5, 9 * at + seed, lengths) for at in range(len(plans))] for seed in range(6)]
    losses, own, shared = train(base, version, steps, plans)
    replica, expected = ReferenceReplica(version, RATE), []
    legs = [ReferenceLeg(folder, version, *plan, RATE, replica) for plan in plans]
    for step in steps:
        expected += [leg.step(examples) for leg, examples in zip(legs, step, strict=True)]
        replica.step()
    assert losses == pytest.approx(expected, abs=1e-4)
    assert max(distance(change, leg.change()) for change, leg in zip(own, legs, strict=True)) < bound
    assert distance(shared, replica.change()) < 5 * bound  # orthogonalizing magnifies the weakest directions' rounding


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return random_model(tmp_path_factory.mktemp("model"), num_hidden_layers=4)


@pytest.mark.parametrize("cut", [1, 2, 3])
@pytest.mark.parametrize(("device_rank", "version_rank"), [(1, 3), (4, 16), (16, 16)])
def test_every_cut_and_rank(folder, build, cut, device_rank, version_rank):
    assert_matches_peft(folder, cut, device_rank, version_rank)


def test_the_shipped_model(build):
    assert_matches_peft(SMALL_MODEL, cut=2, version_rank=32)


def test_the_shipped_epsilon(folder, build, monkeypatch):
    """Only this sees what becomes of gradients far smaller than the other tests' epsilon."""
    monkeypatch.setattr(optimizer, "EPSILON", SHIPPED_EPSILON)
    assert_matches_peft(folder, make_version=initial_adapter, bound=5e-3)
    assert_matches_peft(SMALL_MODEL, cut=2, version_rank=32, bound=5e-3)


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
    version, steps = random_adapter(base.config, 8), [[random_examples(base.config, 4, seed)] for seed in range(3)]
    kept, recomputed = (train(base, version, steps, [(1, 4)], keep_graph) for keep_graph in (True, False))
    assert kept[0] == recomputed[0]
    assert distance(kept[1][0], recomputed[1][0]) == distance(kept[2], recomputed[2]) == 0


def test_devices_of_different_cuts_and_ranks_share_a_server_half(folder):
    assert_matches_peft(folder, others=[(2, 8), (3, 16), (1, 2)])


def test_a_shared_step_is_one_step_on_the_joined_batch(folder):
    """The devices' own layers are held still, so that one PEFT model can stand for them all."""
    base = BaseModel(folder)
    version = random_adapter(base.config, 8)
    steps = [[random_examples(base.config, size, 10 * seed + size) for size in (1, 3, 6)] for seed in range(5)]
    *_, shared = train(base, version, steps, [(1, 4)] * 3, own_rate=0.0)
    replica = ReferenceReplica(version, RATE)
    pooled = ReferenceLeg(folder, version, 1, 4, 0.0, replica)
    for step in steps:
        pooled.step([example for examples in step for example in examples])
        replica.step()
    assert distance(shared, replica.change()) < 1e-3


@pytest.mark.parametrize("family", ["untied head", *FAMILIES])
def test_an_exported_adapter_gives_peft_the_same_logits(family, tmp_path):
    folder = random_model(tmp_path / "base", **VARIANTS[family])
    base = BaseModel(folder)
    version = random_adapter(base.config, 8)
    export_peft(version, base.config, tmp_path)
    ids = np.arange(1, 30)
    batch = Batch.of([(ids, len(ids) - 1)])
    hidden_TD = DeviceHalf(base, version, 2, 4, RATE).forward(batch)
    prediction, _ = ServerHalf(base, version).forward(hidden_TD, batch.layout, 2, False)
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(folder), tmp_path)
    with torch.no_grad():
        logits = model(**padded([(ids, 1)])).logits[0, :-1].numpy()
    np.testing.assert_allclose(prediction.hidden_AD @ base.head.values.T, logits, atol=1e-4)
