"""Notes of the operator's commands, kept beside the authority, so that restoring an older backup does not undo them.

A command may take effect and be killed before it is noted. So it first leaves an *advance note*, of what it will have
done. That counts like any other, until the command ends or the ledger shows that it will never take effect.
"""

import json
from collections.abc import Callable, Iterator
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import Any, NamedTuple

from fleettune.errors import UserError
from fleettune.ledger import rules
from fleettune.ledger.records import Envelope
from fleettune.ledger.state import State
from fleettune.wire.files import append_line, erase_file, replace_file

_ADVANCE = ".advance"


class Unnoted(UserError):
    """A note cannot be written. Catch it unless the whole command is done, as its message says."""


class Note(NamedTuple):
    path: Path
    facts: Callable[[State], tuple[object, ...]]
    """Of a state that has the command's record."""
    details: "Note | None" = None
    """In a file of their own, since an operator who goes back to the release before must find this one readable."""

    def add(self, state: State) -> None:
        if self.details:
            self.details.add(state)
        add_note(self.path, state, *self.facts(state))

    def add_in_advance(self, state: State, command: Envelope) -> None:
        after = deepcopy(state)
        if rules.apply(after, state.sequence + 1, state.store_time, command) is None:
            for each in filter(None, (self.details, self)):
                note = [command.nonce, after.epoch, after.time, after.number, *each.facts(after)]
                with suppress(OSError):  # `add` says so, and the command is not held up
                    replace_file(each._advance(command.nonce), json.dumps(note).encode())

    def drop_advance(self, nonce: int) -> None:
        for each in filter(None, (self, self.details)):
            with suppress(OSError):
                erase_file(each._advance(nonce))

    def _advance(self, nonce: int) -> Path:
        return self.path.with_suffix(f".{nonce}{_ADVANCE}")


def add_note(path: Path, state: State, *facts: object) -> None:
    try:
        append_line(path, json.dumps([state.number, *facts]))
    except OSError as error:
        raise unnoted(path, error) from None


def unnoted(path: Path, error: OSError) -> Unnoted:
    return Unnoted(
        f"It is done, but {path} cannot be written ({error.strerror}): "
        "if you restore an earlier backup, give this command again."
    )


def notes_since(path: Path, state: State) -> Iterator[list[Any]]:
    """The facts of each note that is later than a backup's state, oldest first."""
    notes = [json.loads(each.read_bytes())[3:] for each in path.parent.glob(f"{path.stem}.*{_ADVANCE}")]
    for line in path.read_text().splitlines() if path.exists() else ():
        with suppress(ValueError):  # a line that a crash cut short
            notes.append(json.loads(line))
    return (facts for number, *facts in sorted(notes, key=lambda note: note[0]) if number > state.number)


def drop_void_advances(folder: Path, state: State) -> None:
    """Of commands that have not landed, and are now too old to. A much later one makes the ledger forget which have."""
    for path in folder.glob(f"*{_ADVANCE}"):
        with suppress(OSError, ValueError):
            nonce, epoch, given_at, *_ = json.loads(path.read_bytes())
            is_too_old = max(state.commands.values(), default=0.0) <= given_at + rules.COMMAND_LASTS_S < state.time
            if is_too_old and epoch == state.epoch and nonce not in state.commands:
                erase_file(path)
