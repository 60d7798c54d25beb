"""A fingerprint describes the latest work, in a fixed size, whatever the text."""

import os
import subprocess
import sys
from random import Random

import numpy as np
import pytest

from fleettune.device.fingerprint import EXAMPLES, fingerprint
from fleettune.emulator.workloads import kestrel
from fleettune.wire import fingerprint as wire


def examples(task, count, seed=0):
    return kestrel.load(task, 0, 1).examples(Random(seed), 0, count)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "texts",
    [
        [("", "")],
        [("same", "same")] * EXAMPLES,
        [("!" * 10**5, "?" * 10**5), ("包裹湿了", "水损")] * 8,
    ],
)
def test_any_text_has_a_fingerprint(texts):
    sketch = fingerprint(texts)
    assert len(sketch) == wire.SIZE <= 1024
    assert wire.examples_in(sketch) == len(texts)


def test_capitals_change_nothing():
    plain = examples("chat", EXAMPLES)
    assert fingerprint([(prompt.upper(), answer) for prompt, answer in plain]) == fingerprint(plain)


def test_every_process_makes_the_same_fingerprint():
    texts = examples("route", 20)
    code = f"from fleettune.device.fingerprint import fingerprint; print(fingerprint({texts!r}).hex())"
    printed = subprocess.check_output([sys.executable, "-c", code], env=os.environ | {"PYTHONHASHSEED": "7"}, text=True)
    assert bytes.fromhex(printed) == fingerprint(texts)


@pytest.mark.parametrize("later", [8, 32, 56])
def test_only_what_follows_a_change_of_task_counts(later):
    after = examples("route", later)
    assert fingerprint(examples("damage", EXAMPLES - later) + after) == fingerprint(after)


def test_a_few_odd_examples_at_the_end_are_no_change_of_task():
    usual = examples("damage", EXAMPLES - 3)
    assert fingerprint(usual + examples("chat", 3)) == fingerprint(usual)


@pytest.mark.parametrize("count", [16, EXAMPLES])
def test_the_stated_signal_is_what_other_examples_repeat(count):
    for part in wire.decode([fingerprint(examples("damage", count, seed)) for seed in range(60)]):
        repeated = np.vecdot(part.directions_ND[1:], part.directions_ND[:-1]).mean()
        assert part.signal_N.mean() == pytest.approx(repeated, abs=0.08)
