"""Replaced and revoked keys, noted outside the ledger too, so that an older backup brings none of them back."""

from pathlib import Path

from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.notes import add_note, notes_since

_REVOKED_KEYS = "revoked-keys.jsonl"


def note_new_token(deployment: Deployment, state: State, name: str) -> None:
    """The operator is not told when a device joins with it. A restored ledger may not know the key that it has."""
    if state.epoch or ((device := state.devices.get(name)) and device.keys):
        add_note(_file(deployment), state, name)


def in_doubt(deployment: Deployment, state: State) -> list[str]:
    """The devices of a backup's state that had a second token to use after it."""
    alive = (each for each in state.invitations.values() if each.expires_at > state.time)
    unused = {each.name for each in alive if not (each.is_depot or each.used_by)}
    later = {name for name, *_ in notes_since(_file(deployment), state)}
    return sorted(name for name in unused | later if name in state.devices and not state.devices[name].revoked)


def note_revoked_keys(deployment: Deployment, state: State, name: str) -> None:
    add_note(deployment.authority / _REVOKED_KEYS, state, name, state.devices[name].keys)


def revoked_keys_since(deployment: Deployment, state: State) -> dict[str, str]:
    return {key: name for name, keys in notes_since(deployment.authority / _REVOKED_KEYS, state) for key in keys}


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "enrolled-again.jsonl"
