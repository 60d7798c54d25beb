"""A split leg is LoRA training of the whole model, as transformers and PEFT do it."""

import json

import numpy as np
import pytest
import torch
from peft import PeftModel

from fleettune.model import weights
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encode, encode_flat
from fleettune.model.export import export_peft, import_peft
from fleettune.model.halves import DeviceHalf
from fleettune.model.kernels.portable import soft_cap
from fleettune.model.muon import unflatten
from fleettune.model.prediction import decode_hidden, decode_summary
from fleettune.model.server_half import Pass, ServerHalf
from tests.support import models
from tests.support.families import FAMILIES, VARIANTS, random_model
from tests.support.models import LLAMA_3_ROPE, random_adapter, random_examples
from tests.support.passes import error
from tests.support.reference import Reference, distance, loaded, padded, products
from tests.support.replica import Replica

EXACT, BOUND = Codec.EXACT, 2e-4


def assert_matches_peft(folder, cut=1, ranks=(4,), version_rank=16, make_version=random_adapter, lengths=(2, 40)):
    """Three steps, each with a pass from a device of each rank, and then those devices' updates."""
    base = BaseModel(folder)
    version, shape = make_version(base.config, version_rank), (-1, base.config.width)
    devices = [DeviceHalf(base, of_layers(version, range(cut)), cut, rank) for rank in ranks]
    server, replica = ServerHalf(base, version, cut), Replica(base.config, version, cut, 0, rate=0.02)
    reference, lower = Reference(folder, version, cut), []
    for step in range(3):
        examples = [random_examples(base.config, 5 - at, 9 * at + step, lengths) for at in range(len(ranks))]
        passes = [
            Pass(batch.layout, encode(device.forward(batch), EXACT), b"", EXACT, True)
            for device, batch in zip(devices, map(Batch.of, examples), strict=True)
        ]
        replies, activations = server.forward(passes, keep_graph=step != 1)
        answered = []
        for device, reply, each in zip(devices, replies, passes, strict=True):
            form = base.config, each.layout.answer_positions, EXACT
            predicted = decode_summary(reply.summary, *form), decode_hidden(reply.hidden, *form)
            answered.append((device.loss(*predicted), device.gradient(*predicted)))
        at_the_cut = server.backward(activations, [gradient for _, gradient in answered], [1.0] * len(ranks))
        for device, gradient in zip(devices, at_the_cut, strict=True):
            device.backward(np.frombuffer(gradient, np.float32).reshape(shape).copy())
        losses, upper, own = zip(*map(reference.one_pass, examples), strict=True)
        assert [loss for loss, _ in answered] == pytest.approx(losses, abs=1e-4)
        gradient = server.take_sum()
        assert error(gradient, sum(upper)) < BOUND
        lower.append(own)
        replica.step(gradient, sum(each.layout.answer_positions for each in passes))
        server.load(encode_flat(replica.parameters, exact=True))
        reference.load(unflatten(replica.parameters, replica.published()))
    for device, rank, gradients in zip(devices, ranks, zip(*lower, strict=True), strict=True):
        assert distance(products(device.change()), reference.change(gradients, range(rank))) < BOUND


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return random_model(tmp_path_factory.mktemp("model"), num_hidden_layers=4)


@pytest.mark.parametrize("cut", [1, 2, 3])
@pytest.mark.parametrize(("device_rank", "version_rank"), [(1, 3), (4, 16), (16, 16)])
def test_every_cut_and_rank(folder, build, cut, device_rank, version_rank):
    assert_matches_peft(folder, cut, [device_rank], version_rank)


def test_the_shipped_model(build):
    assert_matches_peft(SMALL_MODEL, cut=2, version_rank=32)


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


def test_devices_of_different_ranks_share_a_step(folder):
    assert_matches_peft(folder, ranks=[4, 8, 16, 2])


def test_legs_with_different_seeds_train_different_directions_of_the_same_model(folder):
    base = BaseModel(folder)
    version, batch = random_adapter(base.config, 8), Batch.of(random_examples(base.config, 3))
    halves = [DeviceHalf(base, version, 1, 2, seed=seed) for seed in range(1, 21)]
    for half in halves:
        np.testing.assert_allclose(half.forward(batch), halves[0].forward(batch), atol=1e-4)
    a_RI = version[0, "q"].a_RI
    spanned = [np.linalg.norm(half.change()[0, "q"].a_RI[:2] @ a_RI.T, axis=0) for half in halves]
    is_trained = np.isclose(spanned, np.linalg.norm(a_RI, axis=1), rtol=1e-3)
    assert (is_trained.sum(axis=1) == 2).all()
    assert is_trained.any(axis=0).all()


@pytest.mark.parametrize("family", FAMILIES)
def test_an_exported_adapter_gives_peft_the_same_logits(family, tmp_path):
    folder = random_model(tmp_path / "base", **VARIANTS[family])
    base = BaseModel(folder)
    version = random_adapter(base.config, 8)
    export_peft(version, base.config, tmp_path)
    ids = np.arange(1, 30)
    batch = Batch.of([(ids, len(ids) - 1)])
    hidden_TD = DeviceHalf(base, version, 2, 4).forward(batch)
    prediction = ServerHalf(base, version, 2).predict(hidden_TD, batch.layout)
    model = PeftModel.from_pretrained(loaded(folder), tmp_path)
    with torch.no_grad():
        logits = model(**padded([(ids, 1)])).logits[0, :-1].numpy()
    ours = soft_cap(prediction.hidden_AD @ base.head.values.T, base.config.logit_cap)
    np.testing.assert_allclose(ours, logits, atol=1e-4)
    assert distance(products(import_peft(tmp_path, base.config)), products(version)) < 1e-6
