"""An end token that the frozen head cannot single out is refused, with the one to use."""

import json
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from click.testing import CliRunner
from safetensors.numpy import load_file, save_file
from tokenizers import Tokenizer

from fleettune.cli import main
from fleettune.coordinator.model_downloads import ModelDownloads
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.end_token import check_end_tokens, highest_chances
from fleettune.model.shapes import parse_example
from fleettune.model.tokenizer_settings import SETTINGS_FILE
from fleettune.model.tokens import Encoder, Unusable
from fleettune.wire import fleet_pb2 as pb
from tests.support.chats import say

SPARE = [f"<|spare_{number}|>" for number in range(32)]
FIRST_SPARE = BaseModel(SMALL_MODEL).config.vocab


def with_spare_rows(folder: Path, closing: str, spread: float = 0.0, eos_id: int | None = None) -> Path:
    """The small model with further tokens, whose rows lie about the mean by a share of the usual `spread`."""
    shutil.copytree(SMALL_MODEL, folder)
    tokenizer, weights = Tokenizer.from_file(str(folder / "tokenizer.json")), load_file(folder / "model.safetensors")
    tokenizer.add_special_tokens(SPARE)
    tokenizer.save(str(folder / "tokenizer.json"))
    rows_VD = weights["model.embed_tokens.weight"].astype(np.float32)
    spare_SD = np.random.default_rng(0).normal(rows_VD.mean(0), spread * rows_VD.std(0), (len(SPARE), rows_VD.shape[1]))
    weights["model.embed_tokens.weight"] = np.concatenate([rows_VD, spare_SD], dtype=np.float32)
    save_file(weights, folder / "model.safetensors", {"format": "pt"})
    config = json.loads((folder / "config.json").read_text()) | {"vocab_size": FIRST_SPARE + len(SPARE)}
    (folder / "config.json").write_text(json.dumps(config | ({"eos_token_id": eos_id} if eos_id else {})))
    template = "{% for m in messages %}{{ m.content + ('END' if m.role == 'assistant' else '\\n') }}{% endfor %}"
    (folder / "chat_template.jinja").write_text(template.replace("END", closing))
    return folder


@pytest.mark.parametrize("spread", [0.0, 0.01, 0.1, 1.0])
def test_no_input_of_the_head_gives_a_token_more_than_its_highest_chance(tmp_path, spread):
    base, tokens = BaseModel(with_spare_rows(tmp_path / "model", SPARE[0], spread)), [0, 199, FIRST_SPARE]
    rows_VD = base.head.values.astype(np.float64) * base.final_norm * np.sqrt(base.config.width)
    for token, highest in zip(tokens, highest_chances(base, tokens), strict=True):
        input_D = rows_VD[token] / np.linalg.norm(rows_VD[token])
        for _ in range(200):  # it climbs towards the input of unit length that suits the token best
            odds_V = np.exp((rows_VD - rows_VD[token]) @ input_D)
            assert 1 / odds_V.sum() <= highest + 1e-5
            input_D += 0.01 * (rows_VD[token] - odds_V @ rows_VD / odds_V.sum())
            input_D /= np.linalg.norm(input_D)


@pytest.mark.parametrize(("closing", "spread"), [("<|endoftext|>", 0.0), (SPARE[3], 1.0)])
def test_an_end_token_with_a_row_of_its_own_is_accepted(tmp_path, closing, spread):
    check_end_tokens(BaseModel(with_spare_rows(tmp_path / "model", closing, spread)))


def test_an_eos_that_was_never_trained_is_refused_with_the_id_to_set(tmp_path):
    base = BaseModel(with_spare_rows(tmp_path / "model", "<|endoftext|>", eos_id=FIRST_SPARE))
    with pytest.raises(UserError, match=r"spare_0.*set eos_token_id in its config.json to 0"):
        check_end_tokens(base)


@pytest.mark.parametrize("spread", [0.0, 0.01])
@pytest.mark.parametrize("command", [["check", "chat.jsonl"], ["init"]], ids=["check", "init"])
def test_a_template_that_ends_in_an_untrained_token_is_refused_with_the_one_to_use(
    tmp_path, monkeypatch, command, spread
):
    monkeypatch.chdir(tmp_path)
    Path("chat.jsonl").write_text(json.dumps({"messages": say("Wet?", "No")}) + "\n")
    result = CliRunner().invoke(main, [*command, "--model", str(with_spare_rows(tmp_path / "m", SPARE[3], spread))])
    said = result.output + str(result.exception)
    assert result.exit_code and SPARE[3] in said and "ends an answer with <|endoftext|>" in said
    assert not Path("cluster.toml").exists()


async def test_devices_skip_only_conversations_if_such_a_template_is_added_later(tmp_path):
    base = BaseModel(with_spare_rows(tmp_path / "model", SPARE[3]))
    downloads = ModelDownloads(base, Mock(state=Mock(bare_pairs=False)), AsyncMock())
    catalogue = await downloads.catalogue("a", pb.CatalogueRequest())
    device = shutil.copytree(base.folder, tmp_path / "device", ignore=shutil.ignore_patterns("*.jinja"))
    (device / SETTINGS_FILE).write_text(json.dumps(dict(catalogue.chat)))
    assert Encoder(device).encode("Wet?", "No")
    with pytest.raises(Unusable, match=r"cannot learn to write <\|spare_3\|>"):
        Encoder(device).encode_or_explain(parse_example({"messages": say("Wet?", "No")}))
