"""What a device knows of each line of its files: a digest of the example, and whether it has been trained."""

import hashlib
import json
from collections.abc import Mapping
from enum import IntEnum
from typing import Any

import numpy as np

from fleettune.model.shapes import identifying


class Status(IntEnum):
    NEW = 0
    SKIPPED = 1
    """It cannot be used tonight, as at this token limit."""
    QUEUED = 2
    SAVED = 3
    FOUND = 4
    """Saved, as the bookmark shows. Its position is an upper bound."""
    UNSURE = 5
    """It may or may not have been saved, so it is neither trained nor called saved."""
    HELD_BACK = 6
    """Kept to measure with. Its position is the device's when it was chosen, and the choice stands once that moves."""
    FOUND_HELD_BACK = 7
    """Found, and counted as held back. The bookmark says how many of the found were, though not which."""


LINE = np.dtype([("digest", "<u8"), ("position", "<u4"), ("status", "u1")])
"""A line's position is its place among all the examples that the device has ever queued and had acknowledged."""

Lines = np.ndarray
"""One file's lines that parse, in order, as an array of `LINE`."""

ANCHOR_LINES = 4
"""A place in a file is known by a run of so many lines, or by one where that could hardly be a repeat."""
_MIXERS = np.array([1, 0x9E3779B1, 0x85EBCA6B, 0xC2B2AE35], np.uint32)


def digest_of(example: Mapping[str, Any]) -> int:
    """Spacing, escapes and the order of keys make no difference."""
    text = json.dumps(identifying(example), sort_keys=True, default=str)
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest())


def new_lines(digests: Any) -> Lines:
    lines = np.zeros(len(digests), LINE)
    lines["digest"] = digests
    return lines


def joined(files: list[Lines]) -> Lines:
    return np.concatenate([np.zeros(0, LINE), *files])


def copies_before(files: list[Lines]) -> list[np.ndarray]:
    """For each line of each file, how many earlier lines of any file equal it."""
    digests = joined(files)["digest"]
    order = np.argsort(digests, kind="stable")
    copies = np.empty(len(order), np.uint32)
    copies[order] = np.arange(len(order)) - np.searchsorted(digests[order], digests[order])
    return np.split(copies, np.cumsum([len(lines) for lines in files[:-1]], dtype=int))


def repeated(files: list[Lines]) -> np.ndarray:
    """The digests that more than one line has."""
    digests, copies = np.unique(joined(files)["digest"], return_counts=True)
    return digests[copies > 1]


def run_hashes(words: np.ndarray, width: int) -> np.ndarray:
    """A hash of each run of so many lines, from their digests' low halves."""
    count = max(0, len(words) - width + 1)
    return sum((words[shift : shift + count] * _MIXERS[shift] for shift in range(width)), np.zeros(count, np.uint32))


def is_saved(lines: Lines) -> np.ndarray:
    return (lines["status"] == Status.SAVED) | (lines["status"] == Status.FOUND)


def is_settled(lines: Lines) -> np.ndarray:
    """Those that must not be trained again."""
    return lines["status"] >= Status.SAVED


def is_open(lines: Lines) -> np.ndarray:
    """Those that a bookmark may show to have been trained. What is skipped tonight may not have been then."""
    return lines["status"] <= Status.SKIPPED
