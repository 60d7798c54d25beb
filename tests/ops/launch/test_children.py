"""Child processes are started safely from a parent that has threads, and do not outlive it."""

import subprocess
import sys

PARENT = """
import os, time
from fleettune.ops.launch.children import Child
os.register_at_fork(before=lambda: print("forked", flush=True))
Child(["timeit", "import time; print('running', flush=True); time.sleep(100); raise SystemExit"])
time.sleep(100)
"""


def test_a_child_starts_without_a_fork_of_its_parent_and_ends_with_it():
    """gRPC's handler for a fork aborts the new process now and then."""
    with subprocess.Popen([sys.executable, "-c", PARENT], stdout=subprocess.PIPE) as parent:
        first = parent.stdout.readline()
        parent.kill()
        parent.communicate(timeout=60)  # the pipe is the child's too
    assert first == b"running\n"
