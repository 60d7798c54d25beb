"""The ways in which an application may put a new day's lines into a device's folder."""

import gzip
import shutil
from pathlib import Path

LIVE = "day.jsonl"


def append(folder: Path, lines: bytes) -> None:
    with (folder / LIVE).open("ab") as file:
        file.write(lines)


def rename_and_begin_again(folder: Path, lines: bytes) -> None:
    rotate(folder)
    append(folder, lines)


def compress_and_begin_again(folder: Path, lines: bytes) -> None:
    if old := rotate(folder):
        (packed := old.with_name(f"{old.name}.gz")).write_bytes(gzip.compress(old.read_bytes()))
        shutil.copystat(old, packed)
        old.unlink()
    append(folder, lines)


def copy_and_truncate(folder: Path, lines: bytes) -> None:
    if (folder / LIVE).exists():
        shutil.copy2(folder / LIVE, _next_name(folder))
    (folder / LIVE).write_bytes(lines)


def overwrite(folder: Path, lines: bytes) -> None:
    (folder / LIVE).write_bytes(lines)


def erase_the_oldest_half(folder: Path, lines: bytes) -> None:
    old = (folder / LIVE).read_bytes().splitlines(keepends=True) if (folder / LIVE).exists() else []
    (folder / LIVE).write_bytes(b"".join(old[len(old) // 2 :]) + lines)


def rotate(folder: Path) -> Path | None:
    return (folder / LIVE).rename(_next_name(folder)) if (folder / LIVE).exists() else None


def _next_name(folder: Path) -> Path:
    return folder / f"{LIVE}.{1 + len(list(folder.glob(f'{LIVE}.*')))}"


HABITS = append, rename_and_begin_again, compress_and_begin_again, copy_and_truncate, overwrite, erase_the_oldest_half
