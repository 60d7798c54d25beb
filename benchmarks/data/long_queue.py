"""A device's memory, processor time and disk for a queue or a followed file of so many examples.

    python -m benchmarks.data.long_queue 1000 1000000

The small model's tokenizer is used, but no sketches and no server. Each line of output is one trial.
"""

import json
import resource
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from fleettune.device.examples import saving
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.database import Database
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.device.queue import Queue
from fleettune.model.base import SMALL_MODEL
from fleettune.wire import fleet_pb2 as pb


def trial(way: str, count: int) -> dict[str, object]:
    figures: dict[str, object] = {"way": way, "examples": count}
    since = time.process_time()

    def lap(name: str) -> None:
        nonlocal since
        figures[f"{name}_s"] = round(-since + (since := time.process_time()), 3)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        lines = (
            {"prompt": f"Parcel {n} weighs {n % 7} kilos. How heavy?", "completion": "light"} for n in range(count)
        )
        Queue(state := folder / ".state").add(lines if way == "queue" else [])
        with (folder / "day.jsonl").open("w") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
        lap("add")
        followed = follow(database := Database(state), partial(folder_sources, folder), "append")
        backlog = Backlog(followed, 1, partial(encoder, SMALL_MODEL, 192), 192)
        backlog.select(most_held_back=8)
        lap("read")
        backlog.place(lambda examples, _: ["c1"] * len(examples))
        lap("place")
        backlog.select(most_held_back=8)
        lap("select")
        backlog.commit_leg(0, pb.Ticket(cluster="c1", max_examples=500))
        with database.writing() as db:
            leg = saving.committed_leg(db)
            assert leg
            saving.save(db, leg, 500)
        backlog.progress()
        lap("leg")
        follow(database, partial(folder_sources, folder), "append")
        lap("read_again")
        figures["disk_mb"] = round(database.path.stat().st_size / 2**20, 1)
    return figures | {"peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}


if __name__ == "__main__":
    for count in map(int, sys.argv[1:]):
        for way in "queue", "file":
            with ProcessPoolExecutor(1) as process:
                print(json.dumps(process.submit(trial, way, count).result()), flush=True)
