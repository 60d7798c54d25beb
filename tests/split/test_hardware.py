"""A split server that is told to use a GPU never falls back to a core."""

import secrets
from types import SimpleNamespace

import pytest
import torch

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.gpu import claim
from fleettune.model.recipe import Recipe
from fleettune.split.hardware import prepare
from fleettune.split.settings import Settings


def prepare_with(monkeypatch, *addresses):
    monkeypatch.setattr(claim, "_bus_addresses", lambda: list(addresses))
    prepare(SimpleNamespace(base=BaseModel(SMALL_MODEL), recipe=Recipe()), Settings(gpu=True))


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
