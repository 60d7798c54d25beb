"""What knowing examples by their content costs, and how often it errs. No servers.

python -m benchmarks.data.file_histories > benchmarks/results/file-histories.jsonl
"""

import json
import random
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.sources import folder_sources
from tests.device.test_inventory import Machine, Numbers, run

A_DAY = 3000


def repeats(kinds: int, nights: int = 10) -> dict:
    """One file, replaced each day by examples that are drawn from so many kinds. Every one of them is new."""
    rng, machine, seen, lost = random.Random(kinds), Machine(), Counter[int](), Counter[str]()
    for _ in range(nights):
        machine.files = {"day": (day := rng.choices(range(kinds), k=A_DAY))}
        lost["left_out"] += A_DAY - len(machine.night())
        lost["of_those_reported"] += machine.counts["unsure"]
        lost["left_out_by_a_set"] += len(day) - len(set(day) - set(seen))
        lost["left_out_by_a_multiset"] += (Counter(day) & seen).total()
        seen |= Counter(day)
    return {"trial": "repeats", "kinds": kinds, "examples": nights * A_DAY, **lost}


def wipe(files: int, tries: int = 500) -> dict:
    """The state and all the old files are lost together, and one new file is written."""
    machine = Machine(**{f"day{day}": run(10 * day, 10 * day + 10) for day in range(files)})
    machine.night()
    size, unsure = len(machine.ledger.bookmark), 0
    for attempt in range(tries):
        wiped = Machine(machine.ledger, new=run(10**6 + 10 * attempt, 10**6 + 10 * attempt + 10))
        wiped.night(most=0)
        unsure += wiped.counts["unsure"] > 0
    return {"trial": "wipe", "files": files, "bookmark_bytes": size, "tries": tries, "new_file_unsure": unsure}


def reading(days: int) -> Iterator[dict]:
    """A device that never deletes a file."""
    with tempfile.TemporaryDirectory() as folder:
        inventory = Inventory()
        for first, stop in ((0, days - 1), (days - 1, days)):
            for day in range(first, stop):
                lines = ({"prompt": str(day * A_DAY + n), "completion": "x" * 150} for n in range(A_DAY))
                Path(folder, f"{day:03}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
            started = time.process_time()
            total = Backlog(inventory, folder_sources(Path(folder)), Numbers()).total
            read_at = time.process_time()
            inventory.bookmark(total)
            inventory.advance(total)
        yield {
            "trial": "reading",
            "days": days,
            "read_s": round(read_at - started, 2),
            "bookmark_s": round(time.process_time() - read_at, 3),
            "inventory_mb": round(len(inventory.to_bytes()) / 1e6, 1),
            "peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
        }


if __name__ == "__main__":
    for figures in (
        *(each for days in (2, 30, 365) for each in reading(days)),
        *map(repeats, (10, 10**3, 10**5, 10**6, 10**7, 10**8)),
        *map(wipe, (1, 7, 30, 100, 365)),
    ):
        print(json.dumps(figures))
