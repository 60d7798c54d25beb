"""Gives each of some real device processes a seeded history of edits, lost disks and kills, and counts what is saved.

    python -m benchmarks.data.real_histories FOLDER [--devices 24] [--nights 4] [--seed 0]

After each night, a device's position in the ledger must be the number of examples that its application has written.
"""

import gzip
import json
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from random import Random

import click

from tests.support.site import FLEETTUNE, Site, running_site

SETTINGS = "coordinator.held_back=0", "coordinator.quorum=1", "coordinator.discover_tasks=false"
HARMLESS = "append", "rotate", "compress", "copy"
REWRITES = "sort", "trim", "sort_and_rename", "export"
HABITS = {"append": HARMLESS, "unique": HARMLESS + REWRITES, None: HARMLESS + REWRITES}
DISKS = "keep", "keep", "wipe", "put_back"


class History:
    """Under `append` its lines are from a short menu, so most are honest repeats. Otherwise all differ."""

    def __init__(self, site: Site, number: int, seed: int) -> None:
        self._site, self.name, self._dice = site, f"van-{number}", Random(f"{seed} {number}")
        self._files, self._numbers = list(HABITS)[number % len(HABITS)], count()
        self._data, self._state = site.folder / self.name / "data", site.folder / self.name / "state"
        self._day, self._image = self._data / "day.jsonl", self._state.with_name("image")
        self.written, self.log = 0, list[str]()
        self._data.mkdir(parents=True)

    def start(self, joins: bool) -> None:
        options = ["--files", self._files] if self._files else []
        options += ["--join", self._site.run("enroll", self.name)] if joins else []
        self._site.start(self.name, "device", "--state", self._state, "--data", self._data, *options)

    def day(self, is_first: bool) -> None:
        self.log.append(event := "append" if is_first else self._dice.choice(HABITS[self._files]))
        self._edit(event)
        self._append()
        self.log.append(disk := "wipe" if is_first else self._dice.choice(DISKS))
        if disk != "keep" and not is_first:
            self._site.stop(self.name)
            shutil.rmtree(self._state)
        if disk == "put_back":
            shutil.copytree(self._image, self._state, symlinks=True)
        if disk != "keep":
            self.start(joins=disk == "wipe")
            self._site.wait_for(self.name, "Waiting for a round")
        if disk == "wipe":
            self._take_image()

    def _take_image(self) -> None:
        """The device is stopped meanwhile, since it may be fetching its adapter."""
        self._site.stop(self.name)
        shutil.rmtree(self._image, ignore_errors=True)
        shutil.copytree(self._state, self._image, symlinks=True)
        self.start(joins=False)
        self._site.wait_for(self.name, "Waiting for a round")

    def maybe_kill(self) -> None:
        if self._dice.random() < 0.25:
            self.log.append("kill")
            time.sleep(self._dice.uniform(0, 10))
            self._site.processes[self.name].kill()
            self._site.processes[self.name].wait()
            self.start(joins=False)

    def _append(self) -> None:
        with self._day.open("a") as file:
            for _ in range(self._dice.randint(8, 14)):
                parcel = self._dice.randrange(12) if self._files == "append" else next(self._numbers)
                print(json.dumps({"prompt": f"Parcel {parcel}?", "completion": f"{parcel % 7} kilos"}), file=file)
                self.written += 1

    def _edit(self, event: str) -> None:
        other = self._data / f"old-{len(self.log)}.jsonl"
        lines = self._day.read_bytes().splitlines(keepends=True) if self._day.exists() else []
        if event in ("rotate", "copy"):
            other.write_bytes(b"".join(lines))
        elif event == "compress":
            other.with_suffix(".jsonl.gz").write_bytes(gzip.compress(b"".join(lines)))
        elif event in ("sort_and_rename", "export"):
            other.write_bytes(b"".join(sorted(lines, reverse=True)))
        elif event in ("sort", "trim"):
            self._day.write_bytes(b"".join(sorted(lines, reverse=True) if event == "sort" else lines[3:]))
        if event in ("rotate", "compress", "sort_and_rename"):
            self._day.unlink()


@click.command()
@click.argument("folder", type=Path)
@click.option("--devices", default=24)
@click.option("--nights", default=4)
@click.option("--seed", default=0)
def main(folder: Path, devices: int, nights: int, seed: int) -> None:
    folder.mkdir(parents=True)
    wrong = 0
    # A copy of the command, so that the site gives no answer about repeats for the whole fleet.
    with running_site(folder, *SETTINGS, command=[*FLEETTUNE], discovers=False) as site, ThreadPoolExecutor(4) as pool:
        histories = [History(site, number, seed) for number in range(devices)]
        for night in range(nights):
            list(pool.map(History.day, histories, [not night] * devices))
            opened = site.start("open", "open", "--wait")
            list(pool.map(History.maybe_kill, histories))
            assert opened.wait() == 0, site.log("open")
            statuses = pool.map(lambda each: site.json("status", "--device", each.name), histories)
            for history, status in zip(histories, statuses, strict=True):
                if status["examples_saved"] != history.written:
                    wrong += 1
                    print(history.name, "saved", status["examples_saved"], "of", history.written, "after", history.log)
            events = Counter(event for each in histories for event in each.log[2:])
            written = sum(each.written for each in histories)
            print(json.dumps({"night": night + 1, "written": written, "wrong": wrong, **events}), flush=True)
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
