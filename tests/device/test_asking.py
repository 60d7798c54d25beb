"""`ask` on a device gives the likeliest answer of sound weights, or none."""

import json
import shutil
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from fleettune.device import asking
from fleettune.device.adapter_folder import FACTS_FILE, WEIGHTS_FILE, Facts
from fleettune.device.download import sha256_of
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.model.marking import Marker
from fleettune.model.parts import identity_of, parts_of
from fleettune.model.tokenizer_settings import open_tokenizer
from fleettune.model.tokens import Encoder
from tests.support.models import random_adapter

BASE = BaseModel(SMALL_MODEL)
ADAPTER = random_adapter(BASE.config, 4)


@pytest.fixture
def state(tmp_path, monkeypatch):
    export_peft(ADAPTER, BASE.config, own := tmp_path / "adapters" / f"c1.{'a' * 16}")
    facts = Facts("c1", 5, identity_of(BASE), "a" * 64, 0, sha256_of(own / WEIGHTS_FILE).hex())
    (own / FACTS_FILE).write_text(json.dumps(facts._asdict()))
    own.with_name("c1").symlink_to(own.name)
    (tmp_path / "adapter").symlink_to("adapters/c1")
    (tmp_path / "model").mkdir()
    shutil.copy(SMALL_MODEL / "config.json", tmp_path / "model")
    parts, chat = parts_of(SMALL_MODEL), open_tokenizer(SMALL_MODEL)[1]
    servers = Mock(
        catalogue=lambda: Mock(hashes=[each.sha256 for each in parts], sizes=[each.size for each in parts], chat=chat),
        fetch=lambda request: Mock(data=parts[request.part].read(request.offset, 1 << 20)),
    )
    monkeypatch.setattr(asking, "calling", lambda _: nullcontext((servers, None, Mock(notes=facts), None)))
    asking.Download(servers, tmp_path / "model").complete(1)
    return tmp_path


def spoil(path) -> None:
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"\x41" * 4096)


def test_a_damaged_layer_is_fetched_again_and_a_damaged_adapter_is_refused(state):
    answer = asking.ask(state, "Wet?", most_tokens=8)
    spoil(state / "model/layer-2.safetensors")
    assert asking.ask(state, "Wet?", most_tokens=8) == answer
    spoil(state / "adapter" / WEIGHTS_FILE)
    with pytest.raises(UserError, match="is damaged"):
        asking.ask(state, "Wet?")


def test_a_real_models_answer_is_not_rounded(state, monkeypatch):
    encoder, exact = Encoder(SMALL_MODEL), Marker(BASE, ADAPTER)
    monkeypatch.setattr(ModelConfig, "is_small", False)
    monkeypatch.setenv("XDG_CACHE_HOME", str(state / "cache"))
    for question in (f"Box {number} is wet." for number in range(6)):
        wanted = encoder.decode(exact.answer(encoder.prompt(question), 30, encoder.end_ids()))
        assert asking.ask(state, question, most_tokens=30) == wanted
