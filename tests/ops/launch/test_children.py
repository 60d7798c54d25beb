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


OTHER_PARENTS = """
import asyncio, os, pathlib, sys
from unittest.mock import Mock
from fleettune.errors import UserError
from fleettune.store.server import running_server
from fleettune.upgrade.frozen import RELEASES
os.register_at_fork(before=lambda: print("forked", flush=True))
async def main():
    async with running_server(Mock(server_folder=pathlib.Path("none"), server_settings="none"), sys.stdin):
        print("started")
    try:
        await RELEASES["0.2.0"].ask("replay", "none", "none")
    except UserError as error:
        print("manifest" in str(error))
asyncio.run(main())
"""


def test_the_nats_server_and_a_frozen_release_start_without_a_fork(tmp_path):
    assert subprocess.check_output([sys.executable, "-c", OTHER_PARENTS], cwd=tmp_path) == b"started\nTrue\n"
