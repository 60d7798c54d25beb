"""Notes of the operator's commands, kept beside the authority, so that restoring an older backup does not undo them."""

import json
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.ledger.state import State


def add_note(path: Path, state: State, *facts: object) -> None:
    try:
        with path.open("a") as file:
            print(f"\n{json.dumps([state.number, *facts])}", end="", file=file, flush=True)
            os.fsync(file.fileno())
    except OSError as error:
        raise UserError(
            f"It is done, but {path} cannot be written ({error.strerror}): "
            "if you restore an earlier backup, give this command again."
        ) from None


def notes_since(path: Path, state: State) -> Iterator[list[Any]]:
    """The facts of each note that is later than a backup's state, oldest first."""
    for line in path.read_text().splitlines() if path.exists() else ():
        with suppress(ValueError):  # a line that a crash cut short
            number, *facts = json.loads(line)
            if number > state.number:
                yield facts
