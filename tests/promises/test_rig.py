"""One small run of the rig, through the real commands; and the falsehoods that its checks must catch."""

import platform
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import MagicMock

import pytest

from tests.promises import checker, falsehoods
from tests.promises.histories import safety
from tests.promises.rig.trial import RigTrial

TRIAL = RigTrial(seed=13, devices=4, examples=1500, nights=("clock", "clock"))
OF_CHANCE = ("D5", "R10", "U12", "R1")
"""Where four devices are placed, and what they then learn. `make promises` judges these on a fleet of some size."""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    if platform.machine() != "x86_64" or not (shutil.which("nft") and shutil.which("ip")):
        pytest.skip("the rig needs nft and ip, and sets the store's clock wrong by changing x86 code")
    TRIAL.run(folder := tmp_path_factory.mktemp("rig") / "run")
    return folder


def test_the_promises_hold_through_the_real_commands(folder):
    run = TRIAL.read(folder)
    assert checker.judge(run, left_out=OF_CHANCE).breaches == []
    assert {fault["action"] for fault in run.faults} == {"wrong_clock"}


@pytest.mark.parametrize("falsehood", falsehoods.ROWS, ids=lambda each: each.__name__)
def test_a_falsehood_in_the_calls_is_found(folder, falsehood):
    assert falsehoods.is_caught(falsehood, folder)


CALLS_ITSELF = """
import asyncio, grpc, time
async def main():
    port = (server := grpc.aio.server()).add_insecure_port("127.0.0.1:0")
    await server.start()
    async with grpc.aio.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) as channel:
        print((await channel.unary_unary("/a/b")(b"", timeout=60).code()).name, time.time())
    await server.stop(0)
asyncio.run(main())
"""


def test_a_machine_whose_clock_is_set_back_can_still_make_a_call():
    wrong = {"CLOCK_SKEW_S": "-18000", "PYTHONPATH": str(Path(__file__).parent / "rig" / "hooks")}
    code, clock = subprocess.check_output([sys.executable, "-c", CALLS_ITSELF], env=wrong, text=True).split()
    assert code == "UNIMPLEMENTED" and float(clock) < time.time() - 18000


@pytest.mark.parametrize(
    ("handed", "breaches"),
    [
        ("release c2 390, release c3 378", 0),
        ("release c2 390, release c2 378", 1),
        ("release c2 390, release c3 378, release c2 380", 1),
        ("release c2 390, release c3 378, ticket c3 380", 1),
        ("ticket c2 390, release c3 378", 1),
        ("ticket c2 390, ticket c3 378", 1),
    ],
)
def test_the_only_older_version_that_is_no_breach_is_a_release_after_another_tasks_release(handed, breaches):
    history = [
        {"event": "handed", "to_use": kind == "release", "cluster": cluster, "version": int(version)}
        for kind, cluster, version in map(str.split, handed.split(","))
    ]
    assert len([*safety.versions_forward(MagicMock(histories={"van": history}))]) == breaches


def test_the_list_of_promises_names_the_runs_that_check_each_row():
    text = (Path(__file__).parents[2] / "docs" / "promises.md").read_text()
    rows = re.findall(r"^\| ([A-Z]\d+) \|.*\| (.*) \|$", text, re.MULTILINE)
    tables = {"rig": checker.OF_THE_RIG.keys() | {"R8"}, "emulator": checker.OF_THE_EMULATOR.keys()}
    for name, own in tables.items():
        assert {row for row, checks in rows if name in checks.split(", ")} == own | checker.OF_ANY_RUN.keys()
    assert len(dict(rows)) == len(rows)
