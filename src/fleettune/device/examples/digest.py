"""The hash of an example's content. State folders and lists hold it, so it must never change."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

from fleettune.device.examples.database import signed
from fleettune.model import feedback
from fleettune.model.broken import Broken
from fleettune.model.fields import Fields
from fleettune.model.shapes import identifying, identity_of
from fleettune.model.tidying import tidied

FEEDBACK_BITS = 24
"""A line's feedback changes only so many low bits of its digest."""
_spelt = json.JSONEncoder(sort_keys=True, default=str).encode


def digest_of(example: Mapping[str, Any]) -> int:
    """64 bits. Spacing, escapes and the order of keys make no difference, and `system` only to the high 24."""
    if "system" in example:
        return (
            digest_of({name: example[name] for name in example if name != "system"}) ^ _hash(example["system"], 3) << 40
        )
    return _hash(identifying(example), 8)


def line_digest(record: object) -> int:
    """That by which a followed line is known, given in our names. Raises `Broken` if it can never be an example.

    A thumbs-up changes nothing, since the same answer is trained. Any other feedback does.
    """
    digest = digest_of(identity_of(record))
    if objection := objection_in(record):
        digest ^= _hash(objection, FEEDBACK_BITS // 8)
    return signed(digest)


def digest_by(fields: Fields, record: object) -> int | None:
    """That of a line as its application wrote it, by fields that any release has stored. None if they leave it out."""
    if not (example := fields.example_in(record)):
        return None
    return line_digest(fields.apply(record)) if fields.reads_feedback else signed(digest_of(example))


def objection_in(record: object) -> object:
    """What a line's feedback has trained in place of its answer, or why nothing is. None if its answer stands."""
    if not isinstance(record, Mapping) or record.keys().isdisjoint(feedback.FIELDS):
        return None
    try:
        rated = feedback.read(tidied(record))
        if rated.verdict != "down":
            return None
        return identifying(identity_of(rated.record)) if rated.has_new_answer else "down"
    except Broken:
        return "unrated"


def _hash(value: object, size: int) -> int:
    return int.from_bytes(hashlib.blake2b(_spelt(value).encode(), digest_size=size).digest())
