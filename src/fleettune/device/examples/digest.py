"""The hash of an example's content. State folders and bookmarks hold it, so it must never change."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

from fleettune.model.shapes import identifying


def digest_of(example: Mapping[str, Any]) -> int:
    """Spacing, escapes and the order of keys make no difference."""
    text = json.dumps(identifying(example), sort_keys=True, default=str)
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest())
