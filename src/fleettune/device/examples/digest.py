"""The hash of an example's content. State folders and lists hold it, so it must never change."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

from fleettune.model.shapes import identifying

_spelt = json.JSONEncoder(sort_keys=True, default=str).encode


def digest_of(example: Mapping[str, Any]) -> int:
    """64 bits. Spacing, escapes and the order of keys make no difference, and `system` only to the high 24."""
    if "system" in example:
        return (
            digest_of({name: example[name] for name in example if name != "system"}) ^ _hash(example["system"], 3) << 40
        )
    return _hash(identifying(example), 8)


def _hash(value: object, size: int) -> int:
    return int.from_bytes(hashlib.blake2b(_spelt(value).encode(), digest_size=size).digest())
