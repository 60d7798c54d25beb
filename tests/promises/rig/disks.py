"""Disks that can be filled, emptied, put back as they were, or damaged. Each is a tmpfs of its own."""

import random
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from tests.promises.rig.network import sh

ROLES = ("store", "coordinator", "aggregator", "split")
SIZE = "size=8g"
OLD = Path("old")
"""Copies of the disks from before the night."""
LOG = "server.log"
"""It is evidence, so it outlives its disk."""
PAGE = 4096


def of_device(name: str) -> Path:
    return Path("devices", name)


def mount(disk: Path) -> None:
    disk.mkdir(parents=True)
    sh("mount", "-t", "tmpfs", "-o", SIZE, "disk", disk)


def fill(disks: list[Path], seconds: float) -> None:
    """Shrinks the disks to what they hold, and takes whatever room comes free, for so long."""
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        for disk in disks:
            with suppress(subprocess.CalledProcessError):
                if (usage := shutil.disk_usage(disk)).free:
                    sh("mount", "-o", f"remount,size={max(usage.used, PAGE)}", disk)  # 0 would mean no limit
        time.sleep(0.1)
    for disk in disks:
        sh("mount", "-o", f"remount,{SIZE}", disk)


def keep_copy(disk: Path) -> None:
    shutil.rmtree(OLD / disk.name, ignore_errors=True)
    shutil.copytree(disk, OLD / disk.name, symlinks=True)


def replace(disk: Path, by: str) -> None:
    """By an "empty" one, or by its "old" copy."""
    for path in disk.iterdir():
        if path.name != LOG:
            shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    if by == "old":
        shutil.copytree(OLD / disk.name, disk, symlinks=True, dirs_exist_ok=True, ignore=lambda *_: [LOG])


def damage(disk: Path, dice: random.Random) -> list[str]:
    """Flips a bit of, zeroes a page of, cuts or deletes two of the ledger's files and two blobs. Says what it did."""
    done, parts = [], [sorted(filter(Path.is_file, (disk / part).rglob("*"))) for part in ("data", "blobs")]
    for path in (path for files in parts for path in dice.sample(files, min(len(files), 2))):
        harm = dice.choice(["flip", "zero", "cut", "delete"])
        with suppress(FileNotFoundError, ValueError), path.open("r+b") as file:  # it may have gone, or be empty
            at = dice.randrange(len(data := file.read()))
            file.seek(at)
            if harm == "flip":
                file.write(bytes([data[at] ^ 16]))
            elif harm == "zero":
                file.write(bytes(len(data[at : at + PAGE])))
            elif harm == "cut":
                file.truncate()
            else:
                path.unlink()
            done.append(f"{harm} {path.relative_to(disk)}")
    return done
