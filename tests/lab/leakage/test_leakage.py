import json

import pytest
from click.testing import CliRunner

from fleettune.device.training import fingerprint
from fleettune.errors import UserError
from fleettune.lab.leakage import commands, curious_server, eavesdropper, fingerprint_attack
from fleettune.model.base import BaseModel
from fleettune.model.codec import Codec
from fleettune.model.tokens import Encoded
from tests.support.families import FAMILIES, random_model
from tests.support.models import random_examples


def leakage(path, *options, attack="server"):
    result = CliRunner().invoke(commands.leakage, [attack, str(path), "--json", *options], catch_exceptions=False)
    return json.loads(result.stdout)


@pytest.fixture
def secrets(tmp_path):
    lines = [{"prompt": f"Zoë's code is {n * 7919:x}", "completion": f"door {n}"} for n in range(24)]
    (tmp_path / "secrets.jsonl").write_text("\n".join(map(json.dumps, lines)))
    return tmp_path / "secrets.jsonl"


def test_unguessable_text_is_rebuilt_over_several_steps(secrets):
    (row,) = leakage(secrets, "--cut", "3")
    assert row["cut"] == 3 and row["completion_tokens"] == 1
    assert row["prompt_tokens"] > 0.98 and row["whole_examples"] > 0.9


def test_a_wrong_guess_is_not_counted(secrets, monkeypatch):
    monkeypatch.setattr(eavesdropper.Eavesdropper, "_next_token", lambda *_: 0)
    assert leakage(secrets, "--cut", "1") == [
        {"cut": 1, "prompt_tokens": 0, "completion_tokens": 1, "whole_examples": 0}
    ]


def test_bad_input_is_refused(secrets):
    with pytest.raises(UserError, match="from 1 to 5"):
        leakage(secrets, "--cut", "6")
    with pytest.raises(UserError, match="no usable example"):
        leakage(secrets.parent)


def test_a_word_is_hidden_by_the_noise_and_by_nothing_else(secrets):
    """The bound is 59.9%, and 400 trials stray from it by 2.5%."""
    rows = leakage(secrets, "--trials", "400", attack="fingerprints")
    assert [row["examples"] for row in rows] == [1, 20]
    assert all(row["right"] < 0.7 and row["right_without_noise"] == 1 for row in rows)


def test_the_attack_wins_if_noise_is_drawn_afresh_every_night(secrets, monkeypatch):
    """It is right 85% of the time, and 240 trials stray from that by 2.3%."""
    monkeypatch.setattr(fingerprint_attack, "SIZES", [1])
    monkeypatch.setattr(fingerprint, "replace_file", lambda *_: None)
    assert leakage(secrets, "--trials", "240", attack="fingerprints")[0]["right"] > 0.7


@pytest.mark.parametrize("family", ["lfm2", "qwen 3.5"])
def test_text_is_rebuilt_behind_a_mixer_that_carries_a_state(tmp_path, family):
    """Candidates that were tried one after another in one sequence would spoil each other, and hide the leak."""
    base = BaseModel(random_model(tmp_path, **FAMILIES[family]))
    examples = [Encoded(ids.tolist(), 1, False) for ids, _ in random_examples(base.config, 4, lengths=(8, 12))]
    assert curious_server.leakage_at(1, base, examples, Codec.INT8).prompt_tokens == 1
