"""`ask` on a device gives the likeliest answer of sound weights, or none."""

import json
import shutil
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from fleettune.device import asking
from fleettune.device.adapter import fetch_adapter
from fleettune.device.adapter_folder import FACTS_FILE, SETTINGS_FILE, WEIGHTS_FILE, AdapterFolder, Facts
from fleettune.device.download import sha256_of
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.model.marking import Marker
from fleettune.model.parts import identity_of, parts_of
from fleettune.model.tokenizer_settings import open_tokenizer
from fleettune.model.tokens import Encoder
from tests.support.downloads import Coordinator
from tests.support.models import random_adapter

BASE = BaseModel(SMALL_MODEL)
ADAPTER = random_adapter(BASE.config, 4)


@pytest.fixture
def state(tmp_path, monkeypatch):
    return device_state(tmp_path, monkeypatch, BASE, ADAPTER)


def device_state(tmp_path, monkeypatch, base: BaseModel, adapter):
    """The state folder of a device that has trained, and has fetched that adapter."""
    export_peft(adapter, base.config, own := tmp_path / "adapters" / f"c1.{'a' * 16}")
    facts = Facts("c1", 5, identity_of(base), "a" * 64, 0, sha256_of(own / WEIGHTS_FILE).hex())
    (own / FACTS_FILE).write_text(json.dumps(facts._asdict()))
    own.with_name("c1").symlink_to(own.name)
    (tmp_path / "adapter").symlink_to("adapters/c1")
    (tmp_path / "model").mkdir()
    shutil.copy(base.folder / "config.json", tmp_path / "model")
    parts, chat = parts_of(base.folder), open_tokenizer(base.folder)[1]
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


def flip(path, bit: int) -> bytes:
    sound = path.read_bytes()
    path.write_bytes((int.from_bytes(sound, "little") ^ 1 << bit).to_bytes(len(sound), "little"))
    return sound


def test_no_flipped_bit_in_an_adapters_settings_is_used_or_costs_its_weights(state, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    for bit in range(0, 8 * len((path := state / "adapter" / SETTINGS_FILE).read_bytes().strip()), 3):
        sound = flip(path, bit)
        with pytest.raises(UserError, match="is damaged: run `fleettune fetch`"):
            asking.ask(state, "Wet?")
        AdapterFolder(state).drop_damaged()
        assert json.loads(path.read_bytes()) == json.loads(sound)
        path.write_bytes(sound)


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json", "tokenizer_config.json", "fleettune-hashes.json"])
def test_ask_mends_each_of_the_models_files_before_it_reads_it(state, name):
    answer = asking.ask(state, "Wet?", most_tokens=8)
    sound = flip(path := state / "model" / name, 8 * 12)
    assert asking.ask(state, "Wet?", most_tokens=8) == answer and path.read_bytes() == sound
    flip(path, 0)
    assert asking.ask(state, "Wet?", most_tokens=8) == answer and path.read_bytes() == sound


def test_a_whole_model_that_release_0_2_0_downloaded_answers_with_no_network(state, monkeypatch):
    answer = asking.ask(state, "Wet?", most_tokens=8)
    (state / "model/fleettune-hashes.json").unlink()
    monkeypatch.setattr(asking, "calling", None)
    assert asking.ask(state, "Wet?", most_tokens=8) == answer


@pytest.mark.parametrize(
    "name",
    ["model/config.json", "model/tokenizer_config.json", "model/layer-0.safetensors", f"adapter/{SETTINGS_FILE}"],
)
def test_fetch_mends_a_damaged_file(state, monkeypatch, name):
    shutil.rmtree(state / "adapters")
    (coordinator := Coordinator(state)).release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
    with asking.calling(state) as (servers, *_):
        coordinator.catalogue, coordinator.fetch = servers.catalogue, servers.fetch
    fetch_adapter(state, base="owner/model")
    sound = flip(state / name, 8 * 12)
    fetch_adapter(state)
    assert (state / name).read_bytes() == sound


@pytest.mark.parametrize("name", ["config.json", "layer-0.safetensors"])
def test_fetch_mends_a_deleted_file(state, monkeypatch, name):
    shutil.rmtree(state / "adapters")
    (coordinator := Coordinator(state)).release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
    with asking.calling(state) as (servers, *_):
        coordinator.catalogue, coordinator.fetch = servers.catalogue, servers.fetch
    (state / "model" / name).unlink()
    assert fetch_adapter(state).version == 5 and (state / "model" / name).exists()


@pytest.mark.parametrize("calls_before", range(3))
def test_two_downloads_of_the_model_at_once_both_end_well(state, calls_before):
    def fetch_with_another_between(request):
        if own.fetch.call_count == calls_before + 1:
            asking.Download(servers, state / "model").complete(2)
        return Mock(data=servers.fetch(request).data[:20_000])

    with asking.calling(state) as (servers, *_):
        own = Mock(catalogue=servers.catalogue, fetch=Mock(side_effect=fetch_with_another_between))
        asking.Download(own, state / "model").complete(2)
    assert sha256_of(state / "model/layer-1.safetensors") == parts_of(SMALL_MODEL)[4].sha256
    assert not list(state.glob("model/*.draft"))
