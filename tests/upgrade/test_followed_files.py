"""What releases 0.2.0 and 0.3.0 had made of followed files and batches holds after the upgrade, and after a loss."""

import json
import os
import subprocess
import sys
from collections import Counter

import pytest

from fleettune.model.fields import Fields
from fleettune.upgrade.frozen import RELEASES
from tests.support.examples import Ledger, Machine, numbered

NIGHTS = """
import json, pathlib, sys, types
from fleettune.device.examples import saving
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.database import Database
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.device.queue import Queue
from fleettune.model.tokens import Encoded
from fleettune.wire import fleet_pb2 as pb

folder, files, nights, trained = pathlib.Path(sys.argv[1]), sys.argv[2], json.loads(sys.argv[3]), []
encoder = types.SimpleNamespace(encode_or_explain=lambda each: Encoded([int(each["prompt"]), 0], 1, False))
Queue(folder / "state").add([("900", "yes"), ("901", "yes")], batch="monday")
for night, (texts, most, answer) in enumerate(nights, 1):
    for path in (folder / "data").iterdir():
        path.unlink()
    for name, text in texts.items():
        (folder / "data" / name).write_text(text)
    followed = follow(database := Database(folder / "state"), lambda: folder_sources(folder / "data"), files)
    (backlog := Backlog(followed, night, lambda: encoder, 192)).select(0)
    if count := min(most, backlog.total - backlog.first):
        backlog.commit_leg(backlog.first, pb.Ticket(leg=night, cluster="c1", max_examples=count))
        trained += [int(each[0][0]) for each in backlog.examples.some(0, count)]
        with database.writing() as db:
            saving.save(db, saving.committed_leg(db), count)
    if answer is not None:
        Queue(folder / "state").settle(answer)
print(json.dumps(trained))
"""


def night(most: int = 99, answer: bool | None = None, **files) -> tuple:
    """A line that is not a number is broken."""
    texts = {
        f"{name}.jsonl": "".join(f"{x if isinstance(x, str) else json.dumps(numbered([x])[0])}\n" for x in lines)
        for name, lines in files.items()
    }
    return texts, most, answer


HISTORIES = {
    "appended": ("append", [night(a=[1, 2, 3]), night(2, a=[1, 2, 3, 4, 1, 5, 6])], [5, 6], 0),
    "rotated and copied": ("append", [night(a=[1, 2]), night(1, a=[3, 4], b=[1, 2], c=[1, 2], d=[3, 4])], [4], 0),
    "rewritten": ("append", [night(a=[1, 2, 3]), night(1, a=[3, 2, 4, 5])], [5], 2),
    "rewritten twice": ("append", [night(a=[1, 2]), night(a=[2, 3]), night(0, a=[1, 2, 3, 4])], [4], 1),
    "rewritten and dropped": ("append", [night(a=[1, 2, 3]), night(1, False, a=[3, 2, 4, 5])], [5], 0),
    "rewritten and called new": ("append", [night(a=[1, 2, 3]), night(0, True, a=[3, 2])], [3, 2], 0),
    "mended": ("append", [night(a=[1, "{", 3, 4]), night(0, a=[1, 2, 3, 4, 5])], [2, 5], 0),
    "exported": ("unique", [night(a=[1, 2]), night(1, a=[4, 3, 2, 1, 3], b=[4])], [3], 0),
    "overwritten": ("replace", [night(a=[1, 2]), night(a=[2, 3]), night(1, a=[1, 2, 3])], [2, 3], 0),
}


@pytest.mark.parametrize("history", HISTORIES)
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_an_upgraded_folder_trains_just_what_was_left_and_its_first_list_has_the_rest(tmp_path, release, history):
    files, nights, left, unsure = HISTORIES[history]
    machine = Machine(tmp_path, files=files)
    command = [sys.executable, "-c", NIGHTS, tmp_path, files, json.dumps(nights)]
    trained = json.loads(subprocess.check_output(command, env=os.environ | RELEASES[release].environment))
    machine.ledger = Ledger(len(trained), trained=trained, night=len(nights))
    assert (machine.night(), machine.counts["unsure"], machine.counts["vanished"]) == (left, unsure, 0)
    machine.wipe()
    machine.fields = Fields({"completion": "{completion}!"})
    machine.queue.add(numbered([900, 901]), batch="monday")
    assert (machine.night(), machine.counts["unsure"]) == ([], unsure)
    assert Counter(machine.ledger.trained)[900] == 1
