"""Names that were enrolled again, noted outside the ledger too, so that an older backup brings no lost key back."""

from pathlib import Path

from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.notes import add_note, notes_since


def note_new_token(deployment: Deployment, state: State, name: str) -> None:
    """The operator is not told when a device joins with it."""
    if (device := state.devices.get(name)) and device.keys:
        add_note(_file(deployment), state, name, device.keys[-1])


def in_doubt(deployment: Deployment, state: State) -> list[str]:
    """The devices of a backup's state that had a second token to use after it."""
    keys = {name: each.keys[-1:] for name, each in state.devices.items() if not each.revoked}
    unused = {each.name for each in state.invitations.values() if not each.used_by and each.expires_at > state.time}
    later = {name for name, _ in notes_since(_file(deployment), state) if name in keys}
    awaited = {name for name, key in notes_since(_file(deployment), State()) if keys.get(name) == (key,)}
    return sorted(later | (awaited & unused))


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "enrolled-again.jsonl"
