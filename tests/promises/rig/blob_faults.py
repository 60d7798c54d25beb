"""Faults of a folder or a bucket. Each has one copy of a blob, so no fault here takes a blob away for good."""

import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO

from tests.promises.rig import faults, stores
from tests.promises.rig.faults import Blow
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.network import BUCKET_HOST, HUBS, address_set, sh
from tests.promises.rig.processes import paused

EVERYWHERE = {"on": HUBS, "role": "store"}


def folder_full(fleet: Fleet, blow: Blow) -> dict:
    faults.fill(fleet, [stores.FOLDER], blow.seconds)
    return EVERYWHERE


def folder_unmounted(fleet: Fleet, blow: Blow) -> dict:
    """An empty folder shows in its place. Whatever is written there is gone once the disk is back."""
    sh("mount", "-t", "tmpfs", "nothing", stores.FOLDER)
    time.sleep(blow.seconds)
    sh("umount", "--lazy", stores.FOLDER)
    return EVERYWHERE


def folder_misread(fleet: Fleet, blow: Blow) -> dict:
    """For a while each blob is read with a flipped bit, as through a bad cable. The operator runs `scrub`."""
    with ExitStack() as undoing:
        for path in filter(Path.is_file, stores.FOLDER.glob("*/*")):
            with suppress(FileNotFoundError, ValueError):  # it may have gone, or be empty
                file, at = undoing.enter_context(path.open("r+b", 0)), blow.dice.randrange(path.stat().st_size)
                _flip(file, at)
                undoing.callback(_flip, file, at)
        fleet.operator.run("scrub")
        time.sleep(blow.seconds / 2)
    return EVERYWHERE


def bucket_power(fleet: Fleet, blow: Blow) -> dict:
    """It lasts until the bucket takes a write again."""
    fleet.processes.kill(BUCKET_HOST)
    fleet.store.start()
    return EVERYWHERE


def bucket_pause(fleet: Fleet, blow: Blow) -> dict:
    with paused(fleet.processes.of(BUCKET_HOST)):
        time.sleep(blow.seconds)
    return EVERYWHERE


def bucket_cut(fleet: Fleet, blow: Blow) -> dict:
    """From one, two or all of the store's nodes: their requests are lost, or only its answers."""
    peers = address_set(hubs := blow.dice.sample(HUBS, blow.dice.choice([1, 1, 2, 3])))
    rules = blow.dice.choice([(f"ip saddr {peers}", ""), ("", f"ip daddr {peers}")])
    return fleet.lan.drop(BUCKET_HOST, blow.seconds, *rules) | {"on": hubs, "role": "store"}


def _flip(file: BinaryIO, at: int) -> None:
    file.seek(at)
    [byte] = file.read(1)
    file.seek(at)
    file.write(bytes([byte ^ 16]))


OF = {
    "nodes": (faults.store_damage,),
    "folder": (folder_full, folder_unmounted, folder_misread),
    "bucket": (bucket_power, bucket_pause, bucket_cut, bucket_cut),
}
