"""A device's record of the answers that it has trained in each cluster. It never leaves the device."""

import json
import logging
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable
from copy import copy
from pathlib import Path

import numpy as np

from fleettune.device.training.answer_sets import HASH, Kind
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file

log = logging.getLogger(__name__)

REMEMBERED = 1024
"""How many of the latest answers are kept for each cluster."""


class AnswerRecord:
    """Make one for each round. What is written in a round counts from the next on, so all its work is judged alike.

    An answer is written down only if a fact tied it to its cluster: see `Chooser.tied_answers`. Otherwise a few
    examples that went astray would let all the rest of their task follow.
    """

    def __init__(self, path: Path, old_release_clusters: Collection[str] = ()) -> None:
        """`old_release_clusters` are those that the device trained in under a release which kept no record."""
        self._path, self._old_release_clusters = path, old_release_clusters
        self._before = self._read()
        self._tied = defaultdict[str, set[int]](set)

    def known(self, centres: pb.Centres) -> list[pb.AnswerSet]:
        """Returns the clusters' answer sets, with what this device adds to them."""
        sets = [copy(each) for each in centres.answer_sets]
        for each in sets:
            own = self._before.get(_key(each, centres), [])
            if each.kind == Kind.UNDECLARED and each.source in self._old_release_clusters and not own:
                each.kind = Kind.FIRST_NIGHT
            if each.kind != Kind.ALL_LABELS:
                each.hashes += np.array(own, HASH).tobytes()
        return sets

    def tie(self, cluster: str, labels_E: np.ndarray) -> None:
        """Takes these answers to be that cluster's, once they are trained there."""
        self._tied[cluster].update(labels_E.astype(HASH).tolist())

    def note_trained(self, cluster: str, labels_E: np.ndarray, centres: pb.Centres) -> None:
        """Writes down those of a leg's answers that are tied to its cluster."""
        news = [each for each in labels_E.astype(HASH).tolist() if each in self._tied[cluster]]
        keys = [_key(each, centres) for each in centres.answer_sets if each.source == cluster]
        if not (news and keys):
            return
        present = {_key(each, centres) for each in centres.answer_sets}
        stored = {key: own for key, own in self._read().items() if key in present}
        earlier = stored.get(keys[0], [])
        if not {*news} <= {*earlier}:
            stored[keys[0]] = _latest([*earlier, *news])
            replace_file(self._path, json.dumps(stored).encode(), mode=0o600)

    def _read(self) -> dict[str, list[int]]:
        try:
            return {key: np.array(own, HASH).tolist() for key, own in dict(json.loads(self._path.read_bytes())).items()}
        except FileNotFoundError:
            return {}
        except (ValueError, TypeError, OverflowError):
            log.warning("%s is damaged, so labelling work may wait until its task is declared.", self._path)
            return {}


def _key(answer_set: pb.AnswerSet, centres: pb.Centres) -> str:
    """It changes when the task is declared from other answers, and when a restore gives its name to another cluster."""
    return f"{answer_set.source} {centres.founded_at.get(answer_set.source)} {zlib.crc32(answer_set.hashes)}"


def _latest(hashes: Iterable[int]) -> list[int]:
    newest_first = dict.fromkeys(reversed([*hashes]))
    return [*newest_first][:REMEMBERED][::-1]
