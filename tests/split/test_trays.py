"""A tray carries one pass's tensors, and an engine that comes to it late touches nothing else."""

import pickle
import subprocess
import sys

from fleettune.split.worker.trays import LEAST_BYTES, Trays, pack, unpack

SPLIT_SERVER = """
import pickle, sys
from fleettune.split.worker.trays import *
with Trays().lease(LEAST_BYTES) as lease:
    pickle.dump(pack("activations", lease.tray), sys.stdout.buffer)
    sys.stdout.flush()
    input()
"""


def test_a_tray_serves_the_next_pass_once_its_engine_has_answered():
    with (trays := Trays()).lease(LEAST_BYTES) as first:
        assert pack(bytes(LEAST_BYTES), first.tray) == first.tray
        first.is_answered = True
    with trays.lease(LEAST_BYTES) as second, trays.lease(LEAST_BYTES) as third:
        assert first.tray == second.tray != third.tray
        assert unpack(pack(b"shorter", second.tray)) == b"shorter"


def test_a_late_engine_neither_reads_nor_writes_the_pass_that_has_its_trays_path():
    with (trays := Trays()).lease(LEAST_BYTES) as given_up:
        parcel = pack("first", given_up.tray)
    with trays.lease(LEAST_BYTES) as lease:
        own, late = pack("second", lease.tray), (lease.tray[0], *parcel[1:])
        assert unpack(late, "gone") == unpack(parcel, "gone") == "gone"
        pack("late reply", late)
        assert unpack(own) == "second"


def test_a_killed_split_servers_tray_is_gone():
    with subprocess.Popen([sys.executable, "-c", SPLIT_SERVER], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as split:
        assert unpack(parcel := pickle.load(split.stdout)) == "activations"
        split.kill()
    assert unpack(parcel, "gone") == "gone"


def test_a_spare_tray_is_freed():
    with (trays := Trays()).lease(LEAST_BYTES) as lease:
        parcel, lease.is_answered = pack("reply", lease.tray), True
    trays.shrink()
    assert unpack(parcel, "gone") == "gone"
