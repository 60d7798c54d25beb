import asyncio
import os
from functools import partial

import pytest

from fleettune.coordinator.releases import adapter_downloads, judging
from fleettune.device.training import measuring
from tests.support.gate import Fleet


@pytest.fixture
def new_fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(measuring, "losses_under", lambda device, *rest: device.losses_under(*rest))
    monkeypatch.setattr(adapter_downloads, "REISSUE_GATHER_S", 0)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    with asyncio.Runner() as runner:
        yield partial(Fleet, tmp_path, runner)


@pytest.fixture
def fleet(new_fleet):
    """Five devices that have had one sound night."""
    fleet = new_fleet(devices=5)
    assert fleet.night() == "released"
    return fleet


@pytest.fixture
def d0_is_a_twentieth(monkeypatch):
    """Lets five devices stand for twenty, among whom one objector stops no release and must look after itself."""
    monkeypatch.setattr(judging, "UNHEEDED", 1 / 5)
