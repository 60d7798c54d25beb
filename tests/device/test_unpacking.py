"""A release of any size is unpacked in little memory."""

import hashlib
import tracemalloc
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
from safetensors.numpy import load, save

from fleettune.device.adapter import Adapters
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.limits import Limits
from fleettune.ledger.version import Version
from fleettune.model.adapter import VERSION_CODEC, pack, unpack
from fleettune.model.export import import_peft
from tests.support.downloads import CONFIG, Coordinator
from tests.support.models import random_adapter


def test_a_release_is_fetched_and_unpacked_in_a_fraction_of_its_size(tmp_path):
    config, coordinator = replace(CONFIG, layers=24), Coordinator(tmp_path)
    packed = pack(random_adapter(config, 128), VERSION_CODEC)
    coordinator.blobs[key := f"version-c1.1.{hashlib.sha256(packed).hexdigest()}"] = packed
    coordinator.state.clusters["c1"].released = Version(5, 1, key, 128)
    adapters = Adapters(coordinator, config, AdapterFolder(tmp_path), Limits(), Mock(held=list, nights=lambda _: set()))
    tracemalloc.start()
    try:
        folder, (_, peak) = adapters.fetch("", Mock()).folder, tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < len(packed) / 2
    released = unpack(packed, config, range(24), 128, VERSION_CODEC).items()
    np.testing.assert_equal(import_peft(folder, config), {key: [*map(np.float16, each)] for key, each in released})
    written = (folder / "adapter_model.safetensors").read_bytes()
    assert hashlib.sha256(written).digest() == hashlib.sha256(save(load(written), {"format": "pt"})).digest()
