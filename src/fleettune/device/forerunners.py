"""How a depot's device that lost every note, and so has a new name, finds the examples that it saved under the old.

Each bookmark is labelled with a run of examples, up to the last that it covers. A newcomer that has the very same run,
and the same path to its state folder, is taken for that device.
"""

import hashlib
import hmac
import os
import secrets
from pathlib import Path

import numpy as np

from fleettune.device.examples.bookmark import Bookmark
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.lines import Status, joined
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.bookmark_label import MOST_PROOFS, labelled, tag_of, unlabelled

RUN_LINES = 16
"""Fewer, or so many of which most are alike, could be a neighbour's by chance, or be guessed by one."""
_PROOF_BYTES = 16


class Bookmarks:
    def __init__(self, key: bytes, folder: Path) -> None:
        self._key = key
        self._proving_key = hmac.digest(key, b"proof " + os.fsencode(os.path.abspath(folder)), "sha256")  # noqa: PTH100

    def write(self, inventory: Inventory, position: int) -> bytes:
        """For the update that brings the device to that position."""
        run = _run_up_to(inventory, position - 1)
        is_telling = len(run) == RUN_LINES and 2 * len(set(run.tolist())) >= RUN_LINES
        proof = self._proof(run) if is_telling else secrets.token_bytes(_PROOF_BYTES)
        return labelled(inventory.bookmark(position).encrypt(self._key), proof)

    def read(self, data: bytes) -> Bookmark | None:
        return Bookmark.decrypt(unlabelled(data), self._key)

    def of_forerunners(self, inventory: Inventory, servers: Servers) -> dict[str, Bookmark]:
        """By their names."""
        if not (tags := set(servers.forerunners(pb.ForerunnersRequest()).tags)):
            return {}
        digests = joined(inventory.files)["digest"]
        runs = (digests[start : start + RUN_LINES] for start in range(len(digests) - RUN_LINES + 1))
        if not (proofs := [*dict.fromkeys(proof for proof in map(self._proof, runs) if tag_of(proof) in tags)]):
            return {}
        reply = servers.forerunners(pb.ForerunnersRequest(proofs=proofs[-MOST_PROOFS:]))
        return {name: bookmark for name, data in reply.bookmarks.items() if (bookmark := self.read(data))}

    def _proof(self, run: np.ndarray) -> bytes:
        return hashlib.blake2b(run.tobytes(), key=self._proving_key, digest_size=_PROOF_BYTES).digest()


def _run_up_to(inventory: Inventory, position: int) -> np.ndarray:
    """The digests of a run with the line that is queued there. It keeps to one file if it can, since files move."""
    for lines in (*(file for file in inventory.files if len(file) >= RUN_LINES), joined(inventory.files)):
        if len(rows := np.flatnonzero((lines["status"] == Status.QUEUED) & (lines["position"] == position))):
            return lines["digest"][max(0, int(rows[0]) + 1 - RUN_LINES) :][:RUN_LINES]
    return np.zeros(0, np.uint64)
