"""Loads a `tokenizer.json` in half the memory, since that is a device's peak with a large vocabulary.

The library buffers the whole file as a tree before it builds anything. A merge written as `["a", "b"]` takes several
times as much of that tree as one written in the older way, `"a b"`, which means the same.
"""

import re
from pathlib import Path

from tokenizers import Tokenizer

from fleettune.errors import UserError

_MERGES = re.compile(rb'"merges"\s*:\s*\[\s*(?=\[)')
_WITHOUT_SPACES = rb'"(?!#version)((?:[^"\\ ]|\\(?!u0020).)*)"'
_PAIR = re.compile(rb"\[\s*%s\s*,\s*%s\s*\]\s*(,?)\s*" % (_WITHOUT_SPACES, _WITHOUT_SPACES))


def load_tokenizer(path: Path) -> Tokenizer:
    try:
        return Tokenizer.from_buffer(_with_short_merges(path.read_bytes()))
    except Exception as error:  # the library raises nothing narrower
        raise UserError(f"Cannot read {path} ({error}): give a model folder with a fast tokenizer.") from error


def _with_short_merges(data: bytes) -> bytes:
    """Unchanged if any merge cannot be written that way."""
    if not (match := _MERGES.search(data)):
        return data
    shorter = bytearray(data[: (end := match.end())])
    while match := _PAIR.match(data, end):
        shorter += b'"%s %s"%s' % match.groups()
        end = match.end()
    return bytes(shorter + data[end:]) if data[end : end + 1] == b"]" else data
