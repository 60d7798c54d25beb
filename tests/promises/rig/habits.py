"""The ways in which an application may put a new day's lines into a device's folder."""

import gzip
import shutil
from pathlib import Path

LIVE = "day.jsonl"


def append(folder: Path, lines: bytes, name: str = LIVE) -> None:
    with (folder / name).open("ab") as file:
        file.write(lines)


def rename_and_begin_again(folder: Path, lines: bytes) -> None:
    rotate(folder)
    append(folder, lines)


def compress_and_begin_again(folder: Path, lines: bytes) -> None:
    if old := rotate(folder):
        compress(old)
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


def compress(path: Path) -> None:
    (packed := path.with_name(".packing")).write_bytes(gzip.compress(path.read_bytes()))
    shutil.copystat(path, packed)
    path.unlink()
    packed.rename(f"{path}.gz")


def _next_name(folder: Path) -> Path:
    return folder / f"{LIVE}.{1 + len(list(folder.glob(f'{LIVE}.*')))}"


KEEPING = append, rename_and_begin_again, compress_and_begin_again, copy_and_truncate
ERASING = overwrite, erase_the_oldest_half
