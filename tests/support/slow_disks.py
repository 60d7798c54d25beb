"""Whether this kernel lets a test slow the disk of its own processes."""

import subprocess
import sys

import pytest

from fleettune.lab.emulator.faults import slow_disk

WITH_SLOW_DISK = [sys.executable, "-m", slow_disk.__name__]

_trial = subprocess.run([*WITH_SLOW_DISK, "no such file", "sync", __file__], capture_output=True, text=True)
needs_slow_disks = pytest.mark.skipif(_trial.returncode != 0, reason=f"no slow disks: {_trial.stderr[-200:]}")
