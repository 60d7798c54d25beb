"""The GPU's engine computes what the CPU's does. It runs here on the CPU, and also on a GPU where there is one."""

import numpy as np
import pytest
import torch

from fleettune.model import footprint, optimizer
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.engine import Engine
from fleettune.model.gpu.engine import GpuEngine
from fleettune.model.halves import DeviceHalf
from tests.support.models import random_adapter, random_examples, random_model
from tests.support.reference import distance, products

RATE, LIMIT, STEPS = 0.002, 48, 3
# The cut, the version's rank, the trained rank, the examples in a batch, and whether the graph is kept.
LEGS = [(2, 16, 8, 3, True), (1, 16, 8, 5, False), (3, 12, 3, 1, True), (1, 16, 8, 2, True), (2, 16, 8, 4, False)]
DEVICES = ["cpu", *["cuda"] * torch.cuda.is_available()]


@pytest.fixture(scope="module")
def base(tmp_path_factory):
    return BaseModel(random_model(tmp_path_factory.mktemp("model"), num_hidden_layers=4))


@pytest.fixture(autouse=True)
def smooth_steps(monkeypatch):
    monkeypatch.setattr(optimizer, "EPSILON", 1e-4)


def train(engine, spoil=lambda leg, trip, tensor: tensor):
    """All legs go forward together, and come back in another order and other company."""
    base, devices, servers, losses = engine.base, [], [], []
    for leg, (cut, version_rank, rank, _, _) in enumerate(LEGS):
        version = random_adapter(base.config, version_rank, seed=leg)
        devices.append(DeviceHalf(base, version, cut, 2, RATE))
        servers.append(engine.open(engine.load(version, rank), cut, RATE * (1 + leg / 4)))
    for step in range(STEPS):
        sent = []
        for leg, (*_, examples, keep) in enumerate(LEGS):
            batch = Batch.of(random_examples(base.config, examples, 10 * leg + step, (2, LIMIT)))
            sent.append((servers[leg], spoil(leg, "forward", devices[leg].forward(batch)), batch.layout, keep))
        scored = [device.loss(prediction) for device, prediction in zip(devices, engine.forward(sent), strict=True)]
        losses.append([loss for loss, _ in scored])
        for company in ([4, 0, 1], [2, 3]) if step else ([2], [4, 3, 1, 0]):
            gradients = engine.backward([(servers[leg], spoil(leg, "backward", scored[leg][1])) for leg in company])
            for leg, gradient_TD in zip(company, gradients, strict=True):
                devices[leg].backward(gradient_TD)
    changes = [products(device.change() | server.change()) for device, server in zip(devices, servers, strict=True)]
    return np.array(losses), changes


def assert_alike(engine, loss_error, change_error):
    (losses, changes), (true_losses, true_changes) = train(engine), train(Engine(engine.base))
    np.testing.assert_allclose(losses, true_losses, atol=loss_error)
    assert max(map(distance, changes, true_changes)) < change_error


@pytest.mark.parametrize(
    "settings",
    [{}, {"model_type": "qwen2", "tie_word_embeddings": False}, {"attention_bias": True, "mlp_bias": True}],
    ids=["llama", "qwen 2", "all biases"],
)
def test_legs_of_different_cuts_and_versions_train_as_they_would_alone(tmp_path, settings):
    base = BaseModel(random_model(tmp_path, num_hidden_layers=4, head_dim=32, **settings))
    assert_alike(GpuEngine(base, LIMIT, "cpu", torch.float32), 1e-4, 2e-4)


@pytest.mark.parametrize("device", DEVICES)
def test_bfloat16_stays_close(base, device, monkeypatch):
    monkeypatch.setattr(optimizer, "EPSILON", 3e-2)  # above the gradients' rounding
    assert_alike(GpuEngine(base, LIMIT, device), 0.05, 0.1)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("trip", ["forward", "backward"])
@pytest.mark.parametrize("victim", [0, 1, 3])
def test_a_nan_stays_in_its_own_leg(base, device, trip, victim):
    engine = GpuEngine(base, LIMIT, device)
    losses, changes = train(engine)
    spoilt_losses, spoilt = train(engine, lambda *at: at[2] * np.nan if at[:2] == (victim, trip) else at[2])
    assert np.isnan(spoilt_losses[-1, victim])
    for leg in set(range(len(LEGS))) - {victim}:
        assert list(spoilt_losses[:, leg]) == list(losses[:, leg])
        assert distance(spoilt[leg], changes[leg]) == 0


def test_a_kept_graph_holds_only_its_own_memory_and_fits_its_budget(base):
    engine, layout = GpuEngine(base, LIMIT, "cpu"), Batch.of([(np.arange(41), 40)] * 2).layout
    start = engine.load(random_adapter(base.config, 8), 4)
    halves = [engine.open(start, 1, RATE) for _ in range(3)]
    engine.forward([(half, np.ones((80, base.config.width), np.float32), layout, True) for half in halves])
    held = sum(x.untyped_storage().nbytes() for graph in halves[0].pending.graphs for x in graph)
    assert 0.5 < held / (engine.graph_share * footprint.graph_bytes(base.config, 1, 80)) <= 1
