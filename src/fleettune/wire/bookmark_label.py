"""The label in front of a bookmark, by which a coordinator finds it for a device that has lost its name.

It is made from a proof, which takes the depot's key and the examples themselves. Its first half is a tag, shown to all
of the depot. Its second ties the proof to this bookmark, so that a neighbour gains nothing by copying the tag.
"""

import hashlib
import hmac

TAG_BYTES = 6
MOST_PROOFS = 8


def tag_of(proof: bytes) -> bytes:
    return hashlib.sha256(proof).digest()[:TAG_BYTES]


def labelled(bookmark: bytes, proof: bytes) -> bytes:
    return tag_of(proof) + hmac.digest(proof, bookmark, "sha256")[:TAG_BYTES] + bookmark


def unlabelled(bookmark: bytes) -> bytes:
    return bookmark[2 * TAG_BYTES :]
