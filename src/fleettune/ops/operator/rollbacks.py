"""The operator's rollbacks, noted outside the ledger too, so that restoring an older backup does not undo them."""

import json
import os
from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.ledger.records import Rollback
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment


def note_rollback(deployment: Deployment, state: State, cluster: str, weights: str) -> None:
    try:
        with _file(deployment).open("a") as file:
            print(f"\n{json.dumps([state.number, _model(state), cluster, weights])}", end="", file=file, flush=True)
            os.fsync(file.fileno())
    except OSError as error:
        raise UserError(
            f"It is rolled back, but {_file(deployment)} cannot be written ({error.strerror}): "
            "if you restore an earlier backup, roll back again."
        ) from None


def rollbacks_since(deployment: Deployment, state: State) -> list[Rollback]:
    """For each cluster of a backup's state, the latest rollback since then to weights that it has."""
    targets: dict[str, int] = {}
    for line in _file(deployment).read_text().splitlines() if _file(deployment).exists() else ():
        with suppress(ValueError):  # a line that a crash cut short
            number, model, name, weights = json.loads(line)
            if number > state.number and model == _model(state) and name in state.clusters:
                targets.update((name, each.number) for each in state.clusters[name].versions if each.weights == weights)
    return [Rollback(name, version) for name, version in targets.items()]


def _model(state: State) -> str:
    return state.terms.model if state.terms else ""


def _file(deployment: Deployment) -> Path:
    return deployment.authority / "rollbacks.jsonl"
