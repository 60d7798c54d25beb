"""Finds planted strings in bytes, in each spelling that a careless program might give them."""

import base64
import json
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path

from ahocorasick_rs import BytesAhoCorasick
from tokenizers import Tokenizer

SHORTEST = 8
"""Bytes. A shorter pattern would turn up by chance in a night's tensors."""
CHUNK = 16 << 20

_PACKED = {"H": "16-bit", "I": "32-bit", "Q": "64-bit", "f": "float32", "d": "float64"}


class Canaries:
    def __init__(self, canaries: Sequence[str], tokenizer: Tokenizer) -> None:
        self._meanings = {
            pattern: f"{canary} as {spelling}"
            for canary in canaries
            for spelling, pattern in (*_as_text(canary), *_as_tokens(canary, tokenizer))
            if len(pattern) >= SHORTEST
        }
        self._patterns = list(self._meanings)
        self._automaton = BytesAhoCorasick(self._patterns)
        self.too_short = [canary for canary in canaries if not any(_cores(canary, tokenizer))]

    @classmethod
    def of(cls, workload: Path, model: Path) -> "Canaries":
        canaries = [line for line in (workload / "canaries.txt").read_text().splitlines() if line.strip()]
        return cls(canaries, Tokenizer.from_file(str(model / "tokenizer.json")))

    def within(self, data: bytes) -> set[str]:
        found = self._automaton.find_matches_as_indexes(data)
        return {self._meanings[self._patterns[index]] for index, _, _ in found}

    def in_file(self, path: Path) -> set[str]:
        found: set[str] = set()
        overlap, tail = max(map(len, self._patterns), default=1), b""
        with path.open("rb") as file:
            while chunk := file.read(CHUNK):
                found |= self.within(tail + chunk)
                tail = chunk[-overlap:]
        return found


def _as_text(canary: str) -> Iterator[tuple[str, bytes]]:
    data = canary.encode()
    yield "escaped text", json.dumps(canary)[1:-1].encode()
    yield "text", data
    yield "UTF-16 text", canary.encode("utf-16-le")[:-1]
    yield "hexadecimal text", data.hex().encode()
    for start in range(3):
        yield "base64 text", base64.b64encode(data[start : len(data) - (len(data) - start) % 3])


def _as_tokens(canary: str, tokenizer: Tokenizer) -> Iterator[tuple[str, bytes]]:
    for ids in _cores(canary, tokenizer):
        for code, name in _PACKED.items():
            if code != "H" or max(ids) < 1 << 16:
                yield f"{name} token ids", struct.pack(f"<{len(ids)}{code}", *ids)
                yield f"big-endian {name} token ids", struct.pack(f">{len(ids)}{code}", *ids)
        yield "varint token ids", b"".join(map(_varint, ids))
        yield "zigzag varint token ids", b"".join(_varint(2 * token) for token in ids)
        for separator in (",", ", ", " "):
            yield "decimal token ids", separator.join(map(str, ids)).encode()


def _cores(canary: str, tokenizer: Tokenizer) -> Iterator[list[int]]:
    """Its tokens, less the first and last where it can spare them: those may merge with the text around."""
    for text in (canary, f" {canary}"):
        ids = tokenizer.encode(text, add_special_tokens=False).ids
        if len(core := ids[1:-1] if len(ids) >= SHORTEST + 2 else ids) >= SHORTEST // 2:
            yield core


def _varint(number: int) -> bytes:
    return bytes([number & 0x7F | 0x80]) + _varint(number >> 7) if number > 0x7F else bytes([number])
