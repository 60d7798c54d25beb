import asyncio
import os
from functools import partial

import pytest

from fleettune.coordinator.releases import adapter_downloads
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
def twenty_devices(fleet):
    """The fleet grows so large that one objector stops no release, and must look after itself."""
    while len(fleet.devices) < 20:
        fleet.enroll()
