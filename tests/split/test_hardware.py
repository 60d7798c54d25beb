"""A split server that is told to use a GPU never falls back to a core."""

import gc
import secrets
from types import SimpleNamespace

import psutil
import pytest
import torch
from fleettune.split.hardware import prepare

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.gpu import claim, engine
from fleettune.model.recipe import Recipe
from fleettune.split.settings import Settings


def prepare_with(monkeypatch, *addresses):
    monkeypatch.setattr(claim, "_bus_addresses", lambda: list(addresses))
    return prepare(SimpleNamespace(base=BaseModel(SMALL_MODEL), recipe=Recipe()), Settings(gpu=True))


@pytest.mark.parametrize("addresses", [(), (None,)], ids=["none", "too old"])
def test_no_gpu_is_an_error(monkeypatch, addresses):
    with pytest.raises(UserError, match="no GPU with bfloat16"):
        prepare_with(monkeypatch, *addresses)


@pytest.mark.skipif(torch.cuda.is_available(), reason="needs a PyTorch that cannot use a GPU")
def test_so_is_one_that_pytorch_cannot_use_and_one_that_is_taken(monkeypatch):
    address = secrets.token_hex(8).encode()
    with pytest.raises(UserError, match="PyTorch cannot use GPU 0"):
        prepare_with(monkeypatch, address)
    with pytest.raises(UserError, match="every GPU is taken"):
        prepare_with(monkeypatch, address)


def test_slots_fit_the_host_however_large_the_gpu(monkeypatch):
    class Vast(engine.Gpu):
        def __init__(self, base, _device):
            super().__init__(base, "cpu", torch.float32)

        def spare_bytes(self):
            return 1 << 50

    monkeypatch.setattr(engine, "Gpu", Vast)
    monkeypatch.setattr(gc, "freeze", lambda: None)
    _, settings = prepare_with(monkeypatch, *(secrets.token_hex(8).encode() for _ in range(4)))
    assert 0 < 4 * (settings.budget_mb << 20) <= psutil.virtual_memory().total
