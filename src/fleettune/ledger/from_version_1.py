"""The durable facts of a state of rules version 1, as a state of the present rules."""

from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.state import State

Fields = dict[str, Any]
"""One of version 1's structs, as msgpack decodes it without a type."""


def converted(old: Fields) -> State:
    """As of the record after the old state's last. Legs are left behind: a late one is refused, and trained again."""
    _check_at_rest(old)
    fields = _pick(old, "epoch", "time", "store_time", "round", "invitations", "grouping") | {
        "answers": {"by_leg": old["answers"]},
        "sequence": old["sequence"] + 1,
        "terms": old["terms"] and [*old["terms"][:2], old["terms"][3]],  # the tag, the model and a version's rank
        "devices": {name: _device(device) for name, device in old["devices"].items()},
        "clusters": {name: _cluster(cluster) for name, cluster in old["clusters"].items()},
    }
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=State)


def _check_at_rest(old: Fields) -> None:
    if old["round"]["open"]:
        raise UserError(f"Round {old['round']['number']} is open: wait for its end, or close it with the old release.")
    if pending := sum(len(cluster["pending"]) for cluster in old["clusters"].values()):
        raise UserError(
            f"{pending} acknowledged updates are in no version yet, and only the old release can merge them: "
            "run its `fleettune open` and `fleettune close --wait`, and then this again."
        )


def _device(old: Fields) -> Fields:
    return _pick(old, "revoked", "highest_version", "cluster") | {"position": sum(old["positions"].values())}


def _cluster(old: Fields) -> Fields:
    """Its centre is of another kind of fingerprint. Its devices stay in it until they have given it a new one."""
    return _pick(old, "head", "parent", "ended", "term", "trained", "earlier_nights", "kept") | {
        "released": old["head"]
    }


def _pick(old: Fields, *names: str) -> Fields:
    return {name: old[name] for name in names}
