"""A signal's handler runs in the main thread, between any two of its instructions."""

import asyncio
import itertools
import multiprocessing
import subprocess
import sys
import threading
import tracemalloc
from contextlib import nullcontext, suppress
from functools import partial
from unittest.mock import Mock

import pytest

from fleettune.device.examples.database import Database
from fleettune.device.examples.following import follow
from fleettune.device.examples.inbox import Inbox
from fleettune.device.examples.sources import Source, folder_sources
from fleettune.device.limits import Stopped
from fleettune.device.queue import Queue
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.wire.identity import Credentials
from tests.support.examples import Machine
from tests.support.servers import running_servers, sums

DEVICE = """
import signal, sys, time
from unittest.mock import MagicMock
from fleettune.device import commands, trainer
from fleettune.device.limits import Limits

stopping = Limits().stopping

def train_nightly(*_):
    signal.raise_signal(signal.SIGTERM)
    signal.raise_signal(signal.SIGTERM)
    print("handed in" if stopping.is_set() else "went on", flush=True)
    while True:
        time.sleep(0.1)
        signal.raise_signal(signal.SIGTERM)

trainer.Trainer = MagicMock()
trainer.Trainer().configure_mock(stop=stopping.set, train_nightly=train_nightly)
commands.device(["--data", sys.argv[1]])
"""


@pytest.fixture
def new_trainer(tmp_path, monkeypatch):
    (tmp_path / "coordinators").touch(), (tmp_path / "fleettune.lock").touch()
    monkeypatch.setattr(Trainer, "_identify", lambda _: Credentials("a", "device", b"", b"", b"", b""))
    return lambda: Trainer(tmp_path)


def wait_and_be_stopped(trainer: Trainer, at_line: int) -> None:
    lines = itertools.count()

    def interrupt(*_):
        if next(lines) == at_line:
            trainer.stop()
        return interrupt

    sys.settrace(interrupt)
    with suppress(Stopped):
        while True:
            trainer._limits.sleep(0.001)


def test_a_trainer_is_stopped_by_its_own_thread_at_any_point_of_a_wait(new_trainer):
    for line in range(100):
        with new_trainer() as trainer:
            (waiting := threading.Thread(target=wait_and_be_stopped, args=(trainer, line), daemon=True)).start()
            waiting.join(60)
            assert not waiting.is_alive()


def test_a_sigterm_that_comes_twice_at_once_lets_a_device_hand_in_and_a_later_one_ends_it(tmp_path):
    done = subprocess.run([sys.executable, "-c", DEVICE, tmp_path], capture_output=True, text=True, timeout=120)
    assert (done.stdout, done.returncode) == ("handed in\n", -15)


def test_a_device_that_is_slow_to_end_does_not_die_of_its_own_alarm(tmp_path):
    slow = """
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(1.5)

slow, train_nightly = Slow(), lambda *_: signal.raise_signal(signal.SIGTERM)
trainer.Trainer = MagicMock()"""
    program = DEVICE.replace("trainer.Trainer = MagicMock()", slow)
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True, timeout=120)


def test_a_trainer_refuses_a_second_call_while_it_trains(new_trainer, monkeypatch):
    def call_again(*_, **__):
        monkeypatch.setattr(trainer, "_take_part", Mock(side_effect=Stopped))
        for call in (lambda: trainer.train("b", []), lambda: trainer.train_nightly("data"), trainer.retrain_unsure):
            with pytest.raises(UserError, match="training already"):
                call()
        raise Stopped

    with new_trainer() as trainer:
        monkeypatch.setattr(trainer, "_take_part", call_again)
        assert trainer.train("a", [("a", "b")]) == (0, 1)
        trainer.retrain_unsure()


def test_a_reading_may_be_stopped_before_any_line_and_the_next_one_trains_each_once(tmp_path):
    def check() -> None:
        if next(checks) == at:
            raise Stopped

    for at in itertools.count():
        machine, checks = Machine(tmp_path / str(at)), itertools.count()
        machine.write("day.jsonl", [0, 1]), machine.write("mended.jsonl", [5])
        with (machine.data / "mended.jsonl").open("a") as file:
            file.write("{cut\n")
        machine.append("mended.jsonl", [7])
        machine.night()
        (machine.data / "day.jsonl").rename(machine.data / "day.jsonl.1")
        machine.write("day.jsonl", [2, 3]), machine.append("day.jsonl.1", [4]), machine.write("mended.jsonl", [5, 6, 7])
        with suppress(Stopped):
            follow(Database(machine.state), partial(folder_sources, machine.data), "append", check)
            break
        assert (sorted(machine.night()), machine.counts) == ([2, 3, 4, 6], {"usable": 4, "unsure": 2, "rewritten": 2})
    assert at > 5


async def test_a_device_that_is_stopped_as_it_reads_opens_no_further_file(tmp_path):
    def records(name: str) -> list:
        opened.add(name)
        device._limits.stopping.set()
        return sums(3)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device, opened = servers.device("a", []), set()
        device._sources = lambda _: [Source(name, partial(records, name)) for name in "xyz"]
        with pytest.raises(Stopped):
            await asyncio.to_thread(device.night)
        assert opened == {"x"}


@pytest.mark.parametrize("trains", [False, True])
def test_a_forked_child_keeps_the_state_folder_only_while_it_trains(new_trainer, monkeypatch, trains):
    def linger(*_) -> None:
        began.set()
        may_end.wait(60)

    forking = multiprocessing.get_context("fork")
    began, may_end = forking.Event(), forking.Event()
    monkeypatch.setattr(Trainer, "_train_nights", linger)
    with new_trainer() as trainer:
        (child := forking.Process(target=trainer.train_nightly if trains else linger)).start()
        assert began.wait(60)
        with pytest.raises(UserError, match="Another process"):
            new_trainer()
    try:
        with pytest.raises(UserError, match="Another process") if trains else nullcontext():
            new_trainer().close()
    finally:
        may_end.set()
        child.join()
    new_trainer().close()


async def test_a_stop_does_not_wait_for_the_rest_of_the_inbox(tmp_path):
    def add_and_stop(*file):
        servers.devices_limits[-1].stopping.set()
        return add(*file)

    (folder := tmp_path / "inbox").mkdir()
    for number in range(3):
        (folder / f"{number}.csv").write_text("prompt,completion\n1,yes\n")
    (queue := Queue(tmp_path / "a")).add([])
    add, queue.add_dropped = queue.add_dropped, add_and_stop
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        (device := servers.device("a", []))._inbox = Inbox(folder, queue)
        with pytest.raises(Stopped):
            await asyncio.to_thread(device.night)
    assert len([*folder.glob("*.csv")]) == 2


def test_listing_two_thousand_followed_files_takes_under_a_megabyte(tmp_path):
    for number in range(2000):
        (tmp_path / f"{number}.jsonl").touch()
    tracemalloc.start()
    try:
        folder_sources(tmp_path)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
