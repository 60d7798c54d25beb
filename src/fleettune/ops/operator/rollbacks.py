"""The operator's rollbacks: what they leave in other clusters, and how a restore keeps them."""

from pathlib import Path

from fleettune.ledger.records import Rollback
from fleettune.ledger.state import State, Version
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.notes import add_note, notes_since


def founded_since(state: State, cluster: str, target: Version) -> list[str]:
    """The live clusters that began from what a rollback to the target discards, directly or through others."""
    heirs: list[str] = []
    for name, each in state.clusters.items():
        if each.parent in heirs or (each.parent == cluster and each.founded_from.generation > target.generation):
            heirs.append(name)
    return [name for name in heirs if not state.clusters[name].ended]


def note_rollback(deployment: Deployment, state: State, cluster: str, weights: str) -> None:
    add_note(_file(deployment), state, _model(state), cluster, weights)


def rollbacks_since(deployment: Deployment, state: State) -> list[Rollback]:
    """For each cluster of a backup's state, the latest rollback since then to weights that it has."""
    targets: dict[str, int] = {}
    for model, name, weights in notes_since(_file(deployment), state):
        if model == _model(state) and name in state.clusters:
            targets.update((name, each.number) for each in state.clusters[name].versions if each.weights == weights)
    return [Rollback(name, version) for name, version in targets.items()]


def _model(state: State) -> str:
    return state.terms.model if state.terms else ""


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "rollbacks.jsonl"
