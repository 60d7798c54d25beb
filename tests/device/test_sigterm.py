"""A signal's handler runs in the main thread, between any two of its instructions."""

import subprocess
import sys

DEVICE = """
import signal, sys, threading
from unittest.mock import MagicMock
from fleettune.device import commands, trainer

stopping = threading.Event()

def train_nightly(*_):
    with stopping._cond:  # as while it begins or ends a wait
        signal.raise_signal(signal.SIGTERM)
    stopping.wait()

trainer.Trainer = MagicMock()
trainer.Trainer().__enter__().configure_mock(stop=stopping.set, train_nightly=train_nightly)
commands.device(["--data", sys.argv[1]])
"""


def test_a_sigterm_that_comes_as_a_device_begins_to_wait_stops_it(tmp_path):
    subprocess.run([sys.executable, "-c", DEVICE, tmp_path], check=True, timeout=120)
