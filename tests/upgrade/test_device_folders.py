"""A device opens the state folders that release 0.1.0 wrote, and refuses what it cannot read. No server runs."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import folder_sources
from fleettune.device.queue import Queue
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.upgrade.frozen import RELEASES
from fleettune.wire import fleet_pb2 as pb
from tests.support.examples import Ledger, Machine, numbered
from tests.upgrade.fixture import EXAMPLES_A_NIGHT, unpack

LINES = 3 * EXAMPLES_A_NIGHT


@pytest.fixture(scope="module")
def written(tmp_path_factory) -> Path:
    return unpack("0.1.0", tmp_path_factory.mktemp("written")) / "scanner-1"


@pytest.fixture
def state(written, tmp_path) -> Path:
    """Of the device that was killed with an unsent update."""
    return shutil.copytree(written, tmp_path / "scanner-1", symlinks=True) / ".fleettune"


def opened(state: Path) -> Disk:
    (disk := Disk(state)).prepare()
    return disk


def read(disk: Disk, data: Path) -> Backlog:
    followed = follow(disk.database, lambda: folder_sources(data), "append")
    backlog = Backlog(followed, 3, partial(encoder, SMALL_MODEL, 192), 192)
    backlog.select(most_held_back=0)
    return backlog


def left_after_the_answer(state: Path) -> tuple[int, int]:
    """The lines that wait and those that are held back, once the unsent update is acknowledged."""
    disk = opened(state)
    disk.acknowledge(pending := disk.pending())
    assert disk.position == pending.position + pending.receipt.examples
    counts, held = read(disk, state.parent).counts, sum(len(each.examples) for each in disk.held_back.nights)
    assert not counts["unsure"] and disk.position + counts["usable"] + held == LINES
    return counts["usable"], held


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_an_unsent_update_is_applied_to_the_converted_rows(state):
    assert left_after_the_answer(state)[1] == 18
    assert not {path.name for path in state.iterdir()} & {"inventory", "held-back.json", "sketches", "strays"}


def test_the_rows_of_an_unsent_update_that_is_refused_wait_again(state):
    (disk := opened(state)).give_up_leg()
    assert disk.position + read(disk, state.parent).counts["usable"] + 12 == LINES


def cut_off(state: Path, *later: dict) -> Backlog:
    """What it reads if it had no receipt, and is told that ten examples of its latest leg are stored."""
    leg = Disk(state).pending().receipt.leg
    (state / "outbox").unlink()
    with (state / "history.jsonl").open("a") as history:
        history.write("".join(json.dumps(line) + "\n" for line in later) + '{"t": 1, "ni')
    backlog = read(opened(state), state.parent)
    backlog.taught = pb.Taught(leg=max([leg, *(line.get("leg", 0) for line in later)]), examples=10)
    return backlog


def test_the_stored_examples_of_a_leg_that_was_cut_off_are_replayed(state):
    first_ten = list((backlog := cut_off(state)).examples.digests[:10])
    backlog.select(most_held_back=8)
    assert backlog.is_replay and list(backlog.examples.digests) == first_ten and len(backlog.held_back) == 6


def test_a_later_leg_of_the_same_reading_is_replayed_from_where_it_began(state):
    sent = {"event": "sent", "position": Disk(state).pending().position, "examples": 30}
    backlog = cut_off(state, sent, {"event": "acked"}, {"event": "handed", "leg": 999})
    its_ten = list(backlog.examples.digests[30:40])
    backlog.select(most_held_back=8)
    assert backlog.is_replay and list(backlog.examples.digests) == its_ten


def test_no_example_is_replayed_by_the_order_of_a_later_reading_than_its_legs(state):
    backlog = cut_off(state, {"event": "read", "position": Disk(state).pending().position})
    backlog.select(most_held_back=8)
    assert not backlog.is_replay


def test_examples_that_were_added_before_the_conversion_wait(state):
    Queue(state).add([("Box crushed.", "claims desk")] * 3)
    opened(state)
    assert Queue(state).counts()[""]["waiting"] == 3


@pytest.mark.parametrize("after", ["_import", "erase_file"])
def test_a_conversion_that_is_killed_is_finished_at_the_next_start(state, written, tmp_path, after):
    program = (
        "import os, pathlib, sys; from fleettune.device.examples import from_0_1 as old\n"
        f"step = old.{after}; old.{after} = lambda *all: (step(*all), os._exit(9))\n"
        "from fleettune.device.disk import Disk; Disk(pathlib.Path(sys.argv[1])).prepare()"
    )
    assert subprocess.run([sys.executable, "-c", program, state]).returncode == 9
    calm = shutil.copytree(written, tmp_path / "calm", symlinks=True) / ".fleettune"
    assert left_after_the_answer(state) == left_after_the_answer(calm)


def test_an_inventory_that_outlives_its_conversion_is_not_converted_again(state, written):
    opened(state)
    shutil.copy(written / ".fleettune/inventory", state)
    left_after_the_answer(state)


def test_an_empty_state_folder_parks_all_once_if_only_an_earlier_release_has_saved_under_its_name(state, tmp_path):
    machine = Machine(tmp_path / "empty", Ledger(opened(state).position))
    machine.write("day.jsonl", range(30)), machine.queue.add(numbered([30]), batch="monday")
    assert (machine.night(), machine.counts["unsure"]) == ([], 31)
    machine.append("day.jsonl", [31]), machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([31], 31)


SAVES_ALL = """
import pathlib, sys, types
from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.sources import folder_sources
from fleettune.model.tokens import Encoded
folder = pathlib.Path(sys.argv[1])
anything = types.SimpleNamespace(encode_or_explain=lambda _: Encoded([1, 0], 1, False))
disk = Disk(folder / "state")
total = Backlog(disk.inventory, folder_sources(folder / "data"), anything).total
disk.save_inventory()
print(total)
disk.advance(total)
(folder / "state/fleettune.lock").touch()
"""


@pytest.mark.parametrize("habit", ["appends", "rewrites", "replaces"])
def test_a_file_whose_lines_the_two_releases_accept_differently_trains_none_again(tmp_path, habit):
    def write(lines: list) -> None:
        (machine.data / "log.jsonl").write_text("".join(json.dumps(each) + "\n" for each in lines) + "{cut\n")

    machine, now_accepted = Machine(tmp_path), [{"question": str(number), "answer": "yes"} for number in (50, 51)]
    now_refused = {"prompt": "", "completion": "yes"}
    write(
        lines := [
            now_accepted[0],
            *numbered([1, 2]),
            now_refused,
            *numbered([1]),
            now_accepted[1],
            numbered([3])[0] | {"system": "Be brief."},
        ]
    )
    command = [sys.executable, "-c", SAVES_ALL, tmp_path]
    assert subprocess.check_output(command, env=os.environ | RELEASES["0.1.0"].environment, text=True) == "5\n"
    machine.ledger = Ledger(5)
    if habit == "replaces":
        machine.files = "replace"
        assert machine.night() == [50, 51]
        return
    write([*numbered([4] * (habit == "rewrites")), *lines, *numbered([2, 5])])
    if habit == "rewrites":
        assert (machine.night(), machine.counts["unsure"]) == ([4, 50, 51, 5], 5)
        return
    assert (machine.night(), machine.counts["unsure"]) == ([50, 51, 2, 5], 0)
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)


def of_another_format(path: Path) -> None:
    data = b"[40, [0], 0, []]\n"
    path.write_bytes(len(data).to_bytes(8) + hashlib.sha256(data).digest() + data)


def cut_short(path: Path) -> None:
    os.truncate(path, min(path.stat().st_size // 2, 60))


def overwritten_inside(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(4096)
        file.write(b"\xff" * (path.stat().st_size - 4096))


def of_a_later_release(path: Path) -> None:
    if path.suffix == ".db":
        path.write_bytes((stored := path.read_bytes())[:60] + (99).to_bytes(4) + stored[64:])
    else:
        heading, line, rest = path.read_bytes().partition(b"\n")
        path.write_bytes(json.dumps(json.loads(heading) | {"format": 99}).encode() + line + rest)


@pytest.mark.parametrize(
    ("file", "spoil"),
    [
        *((name, cut_short) for name in ("inventory", "held-back.json", "notes.json", "outbox", "examples.db")),
        *((name, of_a_later_release) for name in ("notes.json", "outbox", "examples.db")),
        ("inventory", of_another_format),
        ("examples.db", overwritten_inside),
    ],
)
def test_a_damaged_file_or_an_unknown_format_is_refused_with_nothing_changed(state, file, spoil):
    if file == "examples.db":
        opened(state)
    spoil(state / file)
    before = contents(state.parent)
    why = "is damaged" if spoil in (cut_short, overwritten_inside) else "has a format"
    with pytest.raises(UserError, match=f"{file} {why}"):
        Trainer(state)
    assert contents(state.parent) == before


@pytest.mark.parametrize("night", [2, 3], ids=["saved", "unsent"])
def test_a_rebase_parks_a_night_of_the_old_release_that_was_set_aside(state, night):
    history = map(json.loads, (state / "history.jsonl").read_text().splitlines())
    [sent] = [each for each in history if each["event"] == "sent" and each["night"] == night]
    (disk := opened(state)).acknowledge(disk.pending())
    leg = int(sent["update"][1:])
    disk.train_in(pb.HelloReply(era=10**6, left_out=[pb.Legs(cluster=sent["cluster"], start=leg, stop=leg + 1)]))
    counts = read(disk, state.parent).counts
    assert (counts["unsure"], counts["usable"]) == (EXAMPLES_A_NIGHT, LINES - EXAMPLES_A_NIGHT)
