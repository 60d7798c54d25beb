"""The retired clusters, as a restore keeps them."""

from pathlib import Path

from fleettune.ledger.records import Retire
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.notes import Note, notes_since

_NO_HEIR = ""


def note(deployment: Deployment) -> Note:
    return Note(_file(deployment), lambda state: (_heirs(state),))


def note_retirements(deployment: Deployment, state: State) -> None:
    note(deployment).add(state)


def _heirs(state: State) -> dict[str, str]:
    """Each cluster's heir: itself while it is in use, and then the one that has taken its centres, if any has."""

    def heir(name: str) -> str:
        if name in state.centres:
            return _identity(state, name)
        takers = (other for other, own in state.centres.items() if set(own) & set(state.clusters[name].centres))
        return next((_identity(state, other) for other in takers), _NO_HEIR)

    return {_identity(state, name): heir(name) for name in state.clusters}


def retirements_since(deployment: Deployment, state: State) -> list[Retire]:
    """Of the clusters that are in use in a backup's state. If it lacks one's heir, its devices found a new cluster."""
    heirs = {own: heir for [noted] in notes_since(_file(deployment), state) for own, heir in noted.items()}
    names = {_identity(state, name): name for name in state.centres}
    staying = {own: name for own, name in names.items() if heirs.get(own, own) == own}
    return [
        Retire(name, "it was retired after the backup", staying.get(heirs[own]))
        for own, name in names.items()
        if own not in staying
    ]


def _identity(state: State, name: str) -> str:
    """Earlier releases gave a name again after a restore or a rebase."""
    return f"{name} of {state.clusters[name].founded_at!r}"


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "retirements.jsonl"
