"""The file in a store node's folder that names the format of all else there."""

from pathlib import Path

from fleettune.errors import UserError
from fleettune.wire.files import replace_file

FIRST_FORMAT = 1
"""That of release 0.1.0, which wrote no such file and kept everything in NATS's own files."""
FORMAT = 4
"""It rises with the ledger's rules too, so that a node with an earlier release's log does not start."""

_PREFIX = "format-"


def format_of(folder: Path) -> int | None:
    """None for a folder that holds no store yet. It is in a file's name, which no damage to contents can change."""
    names = [path.name.removeprefix(_PREFIX) for path in folder.glob(f"{_PREFIX}*")]
    if formats := [int(name) for name in names if name.isdecimal()]:
        return max(formats)
    return FIRST_FORMAT if (folder / "data" / "jetstream").exists() else None


def check_format(folder: Path) -> None:
    """Raises `UserError` unless this release can run a node in the folder. It changes nothing."""
    found = format_of(folder) or FORMAT
    if found > FORMAT:
        raise UserError(f"{folder} was written by a later release of Fleettune: install that release.")
    if found < FORMAT:
        raise UserError(f"{folder} was written by an earlier release of Fleettune: run `fleettune upgrade`.")


def note_format(folder: Path) -> None:
    replace_file(folder / f"{_PREFIX}{FORMAT}", b"")
