"""Training, `ask` and the code on an export's card give the model the same tokens, and stop at the same one."""

import asyncio
import re
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import torch

from fleettune.coordinator.model_downloads import ModelDownloads
from fleettune.device.download import Download
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokenizer_settings import copy_templates
from fleettune.model.tokens import Encoder
from fleettune.ops.operator.model_card import how_to_ask
from fleettune.wire import fleet_pb2 as pb
from tests.support.chats import HEADERS, model


@pytest.mark.parametrize("bare_pairs", [False, True])
@pytest.mark.parametrize("template", [HEADERS.replace("eos_token", "bos_token"), None], ids=["template", "none"])
def test_the_cards_code_asks_and_stops_as_ask_does(tmp_path, monkeypatch, template, bare_pairs):
    encoder = Encoder(folder := model(tmp_path / "model", template), bare_pairs=bare_pairs)
    published = model(tmp_path / "published", None)  # a template may be only in the servers' copy
    net = Mock(name_or_path=published, generate=Mock(return_value=torch.zeros((1, 99), dtype=torch.long)))
    net.active_peft_config.revision = None
    monkeypatch.setattr("peft.AutoPeftModelForCausalLM.from_pretrained", lambda _: net)
    copy_templates(folder, tmp_path)
    card, names = how_to_ask(encoder), {"adapter_folder": tmp_path, "prompt": "Wet?"}
    exec(re.search(r"```python\n(.*)```", card, re.DOTALL)[1], names)
    asked = net.generate.call_args.kwargs
    assert asked["input_ids"].tolist() == [encoder.prompt("Wet?")]
    assert set(asked["eos_token_id"]) == encoder.end_ids() and len(encoder.end_ids()) == 1 + bool(template)

    exec(re.search(r"ids = [^\n]*add_special_tokens=False\)", card)[0], names)
    trained = encoder.encode("Wet?", "No")
    assert names["ids"] == encoder.prompt("Wet?", plain=True) == trained.ids[: -trained.answer]


@pytest.mark.parametrize("bare_pairs", [False, True])
def test_a_device_starts_its_pairs_as_its_deployment_does(tmp_path, bare_pairs):
    folder = model(tmp_path / "model", None)
    (folder / "config.json").write_bytes((SMALL_MODEL / "config.json").read_bytes())
    (folder / "model.safetensors").symlink_to(SMALL_MODEL / "model.safetensors")
    downloads = ModelDownloads(BaseModel(folder), Mock(state=Mock(bare_pairs=bare_pairs)), AsyncMock())
    with asyncio.Runner() as runner:
        servers = SimpleNamespace(
            catalogue=lambda: runner.run(downloads.catalogue("a", pb.CatalogueRequest())),
            fetch=lambda request: runner.run(downloads.fetch("a", request)),
        )
        own = Download(servers, tmp_path / "device").complete(layers=1).folder
    assert Encoder(own).prompt("Wet?") == Encoder(folder, bare_pairs=bare_pairs).prompt("Wet?")
    assert len(Encoder(own).pair_start_ids) == (not bare_pairs)
