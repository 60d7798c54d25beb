"""A model's name on the Hub works wherever its folder does."""

import os
import re
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from fleettune.model import hub
from tests.support.hub import SMOLLM2, publish, smollm2
from tests.support.site import Site

FIRST, SECOND = "a" * 40, "b" * 40


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    publish(tmp_path / "cache", "acme/small", FIRST)
    (site := Site(tmp_path)).write("data/day.jsonl", 3)
    return site


@pytest.mark.parametrize("option", ["--model=acme/small", "--model=acme/small@main", "--set=model=acme/small"])
def test_a_deployment_stays_on_the_commit_that_init_found(site, option):
    site.run("init", option)
    assert str(site.deployment.model) == f"acme/small@{FIRST}"
    (publish(site.folder / "cache", "acme/small", SECOND) / "tokenizer.json").write_text("spoilt")
    assert site.json("check", "data")["model"] == f"acme/small@{FIRST}"
    assert SECOND in site.run("check", "data", "--model", "acme/small", code=1)


def test_an_unknown_name_is_refused_in_one_line_and_nothing_is_written(site):
    assert re.fullmatch("Error: There is no folder acme/smol, and .*", site.run("init", "--model=acme/smol", code=1))
    assert {path.name for path in site.folder.iterdir()} == {"cache", "data"}


def test_an_unknown_revision_is_named(site):
    assert "at the revision v9" in site.run("init", "--model=acme/small@v9", code=1)


@pytest.mark.parametrize("command", ["init --model=", "init --set=model=", "check data --model=", "plan --model="])
def test_a_missing_folder_that_begins_with_a_dot_is_not_fetched_from_the_hub(site, command):
    assert str(site.folder / "acme/small") in site.run(*f"{command}./acme/small".split(), code=1)


@pytest.fixture(params=["silent mirror", "refusing proxy"])
def unhelpful_network(request, site, monkeypatch):
    for name in [each for each in os.environ if each.lower().endswith("_proxy")] + ["HF_HUB_OFFLINE"]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HF_HUB_ETAG_TIMEOUT", "1")
    with socket.create_server(("127.0.0.1", 0)) as mirror:
        monkeypatch.setenv("HF_ENDPOINT", f"https://127.0.0.1:{mirror.getsockname()[1]}")
        with ThreadingHTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler) as proxy:  # it answers 501 to everything
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            if request.param == "refusing proxy":
                monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{proxy.server_port}")
            yield
            proxy.shutdown()


def test_a_cached_model_needs_no_answer_from_the_hub(site, unhelpful_network):
    site.run("init", "--model=acme/small")
    assert str(site.deployment.model) == f"acme/small@{FIRST}"


def test_a_model_that_is_not_cached_is_refused_when_the_hub_gives_no_answer(site, unhelpful_network):
    assert "Check the spelling and the network" in site.run("init", "--model=acme/other", code=1)


def test_a_path_is_not_taken_for_a_name(tmp_path):
    (tmp_path / "models" / "mine").mkdir(parents=True)
    paths = ["models/mine", "models/lost.gguf", "../other", "/srv/model", "mine", "a/b/c", "~/model"]
    assert [path for path in [*paths, "models/other"] if hub.is_name(Path(path), tmp_path)] == ["models/other"]


@pytest.mark.slow
def test_only_commands_that_need_weights_download_them_whatever_the_hubs_timeout(site, monkeypatch):
    commit = smollm2().name
    monkeypatch.delenv("HF_HUB_OFFLINE")
    monkeypatch.setenv("HF_HUB_ETAG_TIMEOUT", "1500000000")
    site.run("check", "data", "--model", SMOLLM2)
    assert site.json("plan", "--model", SMOLLM2) == site.json("plan", "--model", smollm2())
    assert not list(site.folder.glob(f"cache/*/snapshots/{commit}/*.safetensors"))
    site.run("init", "--model", SMOLLM2)
    assert str(site.deployment.model) == f"{SMOLLM2}@{commit}"
