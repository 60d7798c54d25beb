"""Puts a node's disk back to an earlier state. Logs and histories are evidence for the audit, and are left as they
are."""

import shutil
from pathlib import Path

_witnesses = shutil.ignore_patterns("*.log", "*.log.*", "history.jsonl")


def copy_disk(folder: Path, copy: Path) -> None:
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(folder, copy, symlinks=True, ignore=_witnesses)


def replace_disk(folder: Path, copy: Path | None) -> None:
    """Puts a copy in place of a disk, or with none, empties it."""
    names = [path.name for path in folder.iterdir()]
    for name in set(names) - _witnesses(folder, names):
        if (folder / name).is_dir() and not (folder / name).is_symlink():
            shutil.rmtree(folder / name)
        else:
            (folder / name).unlink()
    if copy is not None:
        shutil.copytree(copy, folder, symlinks=True, dirs_exist_ok=True)
