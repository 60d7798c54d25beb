"""A job is stuck when it has stopped using the processor, or getting anywhere by it, however long another takes."""

import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from fleettune import threads as watching
from fleettune.progress import note_progress
from fleettune.threads import STUCK_S, WatchedThreads


@pytest.mark.parametrize(
    ("computes", "spins", "is_stuck"), [(True, False, False), (True, True, True), (False, False, True)]
)
def test_only_a_job_that_shows_no_progress_is_stuck(computes, spins, is_stuck):
    began, done = threading.Event(), threading.Event()

    def job() -> None:
        began.set()
        while not done.wait(0 if computes else None):
            pass

    with WatchedThreads(1) as threads:
        threads.submit(job)
        began.wait()
        looks = []
        for _ in range(10):
            used_s = time.process_time()
            while time.process_time() < used_s + 0.05 * computes:
                time.sleep(0.01)
            time.sleep(0.02)
            looks.append(threads.stuck_s(STUCK_S / 2, spins))
        done.set()
    assert (looks[-1] > 0) == is_stuck


@pytest.mark.parametrize("gets_anywhere", [True, False])
def test_a_job_that_spins_is_stuck(monkeypatch, gets_anywhere):
    monkeypatch.setattr(watching, "STUCK_S", 0.2)
    used, done = [0.0], threading.Event()

    def job() -> None:
        while not done.is_set():
            used[0] = time.thread_time()
            if gets_anywhere:
                note_progress()

    with WatchedThreads(1) as threads:
        threads.submit(job)
        for look in range(1, 10):
            while used[0] < 0.05 * look:
                time.sleep(0.01)
            stuck_s = threads.stuck_s(since_s=0)
        done.set()
    assert (stuck_s == 0) == gets_anywhere


SERVER = """
import asyncio, ctypes, os, signal, sys, time
from unittest.mock import MagicMock
from fleettune import threads
from fleettune.ops.launch import serve

async def run(*_):
    await asyncio.sleep(0.1)
    if sys.argv[1] == "hangs":
        time.sleep(60)
    if sys.argv[1] == "hangs in C":
        await asyncio.to_thread(ctypes.PyDLL(None).sleep, 60)
    os.kill(os.getpid(), signal.SIGSTOP)
    await asyncio.sleep(0.5)

threads.LOOK_EVERY_S, serve._run, serve.Monitor = 0.01, run, MagicMock()
if sys.argv[1] == "hangs in C" or sys.argv[2:]:
    threads.HUNG_INTERPRETER_S = 2
serve.Monitor().listening().__aexit__.return_value = False
serve.uvloop.run(serve._run_monitored(None, MagicMock(role="".join(sys.argv[2:])), None))
"""


@pytest.mark.parametrize(("mishap", "code"), [("hangs", os.EX_SOFTWARE), ("hangs in C", 1), ("is paused", os.EX_OK)])
def test_a_server_ends_if_its_loop_hangs_but_not_if_it_was_only_paused(mishap, code):
    with subprocess.Popen([sys.executable, "-c", SERVER, mishap]) as server:
        try:
            if mishap == "is paused":
                os.waitpid(server.pid, os.WUNTRACED)
                time.sleep(3)
                server.send_signal(signal.SIGCONT)
            assert server.wait(50) == code
        finally:
            server.kill()


def test_a_store_node_goes_on_after_a_pause_of_any_length():
    with subprocess.Popen([sys.executable, "-c", SERVER, "is paused", "store"]) as server:
        try:
            os.waitpid(server.pid, os.WUNTRACED)
            time.sleep(3)
            server.send_signal(signal.SIGCONT)
            assert server.wait(50) == os.EX_OK
        finally:
            server.kill()
