"""`ask` on a device keeps within its memory, or says beforehand that it cannot."""

import re
import shutil
import subprocess
import sys

import pytest

from benchmarks.speed.llama_shape import CONFIG, write_weights
from fleettune.device import asking
from fleettune.device.asking_memory import note_limit
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from tests.device.test_asking import device_state
from tests.support.models import random_adapter

SMOLLM2S_LAYERS = {"hidden_size": 576, "intermediate_size": 1536, "num_attention_heads": 9, "num_key_value_heads": 3}
MEASURED = """
import sys
from fleettune.cli import main
from fleettune.device.memory import resident_bytes
try:
    main()
finally:
    print(resident_bytes("VmHWM") >> 20)
"""


@pytest.fixture
def state(tmp_path, monkeypatch):
    """Its model has 16 layers that take 216 MB together."""
    shape = CONFIG | SMOLLM2S_LAYERS | {"vocab_size": 4096, "eos_token_id": 0}
    shutil.copy(SMALL_MODEL / "tokenizer.json", write_weights(tmp_path / "whole", shape, one_layer=True))
    base = BaseModel(tmp_path / "whole")
    return device_state(tmp_path, monkeypatch, base, random_adapter(base.config, 4))


def asked(state, *options: str) -> tuple[str, int]:
    """The answer or the error, and the process's peak in MB."""
    command = [sys.executable, "-c", MEASURED, "ask", "--state", state, "--tokens=3", *options, "Is it wet? " * 30]
    done = subprocess.run(command, capture_output=True, text=True)
    answer, _, peak_mb = done.stdout.rstrip().rpartition("\n")
    return answer + done.stderr, int(peak_mb)


def test_an_answer_keeps_within_the_memory_that_it_says_it_needs_and_is_the_same(state):
    asking.download(state, layers=16)
    answer, unlimited_mb = asked(state, "--memory-mb=4000")
    note_limit(state, 50)
    needed_mb = int(re.search(r"needs (\d+) MB, and it allows 50", asked(state)[0])[1]) + 2
    for limit_mb in needed_mb, needed_mb + 60:
        limited, peak_mb = asked(state, f"--memory-mb={limit_mb}")
        assert limited == answer and peak_mb <= limit_mb < unlimited_mb


def test_too_little_memory_is_said_before_the_model_is_downloaded(state):
    with pytest.raises(UserError, match="raise --memory-mb"):
        asking.ask(state, "Wet?", memory_mb=20)
    assert not (state / "model" / "layer-1.safetensors").exists()
