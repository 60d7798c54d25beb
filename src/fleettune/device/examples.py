"""A device's examples: where they come from, and their tokens. Neither ever leaves the process."""

import hashlib
import json
import logging
import zlib
from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from weakref import WeakValueDictionary

import numpy as np

from fleettune.device.fingerprint import CHARACTERS, EXAMPLES, fingerprint
from fleettune.model.batch import Batch
from fleettune.model.tokens import Encoder

log = logging.getLogger(__name__)

MAX_LINE_BYTES = 1 << 20
MAX_TOKEN_CHARACTERS = 32
"""Text that is this many times longer than the token limit is cut before it is tokenized, to bound the memory."""

Example = tuple[np.ndarray, int]
"""All its token ids, and how many of the last are the completion and the eos."""

_encoders: WeakValueDictionary[tuple[Path, int], Encoder] = WeakValueDictionary()


@dataclass(frozen=True)
class Source:
    """A named sequence of examples that only ever grows. The ledger remembers how far each has been trained."""

    name: str
    read: Callable[[], Iterable[tuple[str, str] | None]]
    """Yields (prompt, completion), oldest first, and None for a record that is broken."""
    size: int = 0
    """Any measure of its growth, or 0. A finished source is not read again while its size stays the same."""

    @property
    def id(self) -> int:
        return source_id(self.name)


def source_id(name: str) -> int:
    """All that the servers learn of a source's name."""
    return int.from_bytes(hashlib.blake2b(name.encode(errors="replace"), digest_size=6).digest())


def jsonl_source(path: Path) -> Source:
    return Source(path.name, lambda: _read_jsonl(path), path.stat().st_size)


def folder_sources(folder: Path) -> list[Source]:
    sources = []
    for path in sorted(path for path in folder.iterdir() if path.suffix == ".jsonl"):
        try:
            sources.append(jsonl_source(path))
        except OSError as error:
            log.warning("Cannot read %s (%s): mend that, and it is trained in a later round.", path, error.strerror)
    if not sources:
        log.warning("%s has no .jsonl file to train on.", folder)
    return sources


def pair_of(record: object) -> tuple[str, str] | None:
    match record:
        case (str(prompt), str(completion)):
            return prompt, completion
        case {"prompt": str(prompt), "completion": str(completion)}:
            return prompt, completion
    return None


def encoder(folder: Path, token_limit: int) -> Encoder:
    """Shared while anyone holds it, and no longer: a real model's tokenizer takes 150 MB, which training needs."""
    found = _encoders[folder, token_limit] = _encoders.get((folder, token_limit)) or Encoder(folder, token_limit)
    return found


class Examples:
    """The usable examples of one source, and a count of the others."""

    def __init__(self, source: Source, encoder: Encoder) -> None:
        self.source = source
        self.counts = Counter(broken=0, skipped=0, trimmed=0)
        tokens, ends, answers = array("i"), array("q", [0]), array("i")
        self._texts, self._text_ends = bytearray(), array("q", [0])  # strings would cost several times as much
        longest = MAX_TOKEN_CHARACTERS * encoder.limit
        for pair in source.read():
            if pair is None:
                self.counts["broken"] += 1
            elif len(pair[1]) > longest or (encoded := encoder.encode(pair[0][-longest:], pair[1])) is None:
                self.counts["skipped"] += 1
            else:
                self.counts["trimmed"] += encoded.trimmed or len(pair[0]) > longest
                tokens.extend(encoded.ids)
                ends.append(len(tokens))
                answers.append(encoded.answer)
                for text in pair[0][-CHARACTERS:], pair[1][:CHARACTERS]:
                    self._texts += text.encode()
                    self._text_ends.append(len(self._texts))
        self._tokens, self._ends, self._answers = np.asarray(tokens), ends, answers
        self.mean_positions = len(tokens) / len(self) - 1 if answers else 0.0
        self.mean_answer = sum(answers) / len(self) if answers else 0.0

    def __len__(self) -> int:
        return len(self._answers)

    def __getitem__(self, index: int) -> Example:
        return self._tokens[self._ends[index] : self._ends[index + 1]], self._answers[index]

    @property
    def opening(self) -> int:
        return zlib.crc32(self[0][0].tobytes())

    def fingerprint(self, position: int) -> bytes:
        """Of the examples that come next; near the end, of the last ones."""
        first = max(0, min(position, len(self) - EXAMPLES))
        ends = self._text_ends[2 * first : 2 * (first + EXAMPLES) + 1]
        texts = [self._texts[start:end].decode() for start, end in pairwise(ends)]
        return fingerprint(list(zip(texts[::2], texts[1::2], strict=True)))

    def batches(self, first: int, stop: int, size: int, max_positions: int) -> Iterator[Batch]:
        batch: list[Example] = []
        positions = 0
        for index in range(first, min(stop, len(self))):
            ids, _ = example = self[index]
            if len(batch) == size or positions + len(ids) - 1 > max_positions:
                yield Batch.of(batch)
                batch, positions = [], 0
            batch.append(example)
            positions += len(ids) - 1
        if batch:
            yield Batch.of(batch)


def _read_jsonl(path: Path) -> Iterator[tuple[str, str] | None]:
    with path.open("rb") as file:
        while line := file.readline(MAX_LINE_BYTES):
            oversized = False
            while len(line) == MAX_LINE_BYTES and not line.endswith(b"\n"):
                line, oversized = file.readline(MAX_LINE_BYTES), True
            yield None if oversized else _parse(line)


def _parse(line: bytes) -> tuple[str, str] | None:
    try:
        record = json.loads(line)
    except (ValueError, RecursionError):
        return None
    return pair_of(record) if isinstance(record, Mapping) else None
