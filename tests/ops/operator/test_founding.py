"""`init` and `rekey` take any real host and only a whole model, and what they leave half done bars no second try."""

import itertools
import shutil
from pathlib import Path

import pytest
from safetensors.numpy import load_file, save_file

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.parts import identity_of
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.keys import lacking_keys
from fleettune.ops.operator import new_deployment
from fleettune.wire import identity
from fleettune.wire.identity import Authority, Credentials
from tests.support.models import random_model


def init(folder, *hosts, model=None):
    return new_deployment.found(folder, hosts, 7400, model, [], cores=2)


def test_hosts_may_have_long_names_that_differ_only_at_the_end(tmp_path):
    hosts = [f"ip-172-31-16-139.us-west-2.compute.internal.{end}" for end in "abc"]
    servers = init(tmp_path, *hosts).of_role("coordinator")
    assert [server.host for server in servers] == hosts and all(len(server.join_route) < 64 for server in servers)


def test_a_host_that_no_certificate_can_name_is_refused_before_anything_is_written(tmp_path):
    with pytest.raises(UserError, match="is not a host"):
        init(tmp_path, "dépôt.example")
    assert not list(tmp_path.iterdir())


def test_an_init_that_failed_can_be_given_again(tmp_path):
    (obstacle := tmp_path / "keys").touch()
    with pytest.raises(UserError, match="Cannot write"):
        init(tmp_path)
    obstacle.unlink()
    init(tmp_path)


def test_a_model_that_lacks_any_one_tensor_is_refused(tmp_path):
    model = random_model(tmp_path / "model", vocab_size=4096, tie_word_embeddings=False)
    shutil.copy(SMALL_MODEL / "tokenizer.json", model)
    tensors = load_file(file := model / "model.safetensors")
    for lacking in tensors:
        save_file({name: tensor for name, tensor in tensors.items() if name != lacking}, file)
        with pytest.raises(UserError, match=lacking):
            init(tmp_path / "site", model=model)


def test_a_model_with_one_matrix_of_a_type_that_is_not_computed_is_refused(tmp_path):
    model = shutil.copytree(SMALL_MODEL, tmp_path / "model")
    tensors, name = load_file(file := model / "model.safetensors"), "model.layers.1.mlp.up_proj.weight"
    save_file(tensors | {name: tensors[name].astype("int8")}, file)
    with pytest.raises(UserError, match="holds I8 weights"):
        init(tmp_path / "site", model=model)


def test_tensors_that_the_model_does_not_use_are_no_part_of_what_devices_download(tmp_path):
    model = shutil.copytree(SMALL_MODEL, tmp_path / "model")
    tensors = load_file(model / "model.safetensors")
    save_file({name.removeprefix("model."): x for name, x in tensors.items()}, model / "consolidated.safetensors")
    assert identity_of(BaseModel(model)) == identity_of(BaseModel(SMALL_MODEL))


def test_a_rekey_that_is_cut_off_at_any_write_starts_no_server_until_it_is_run_again(tmp_path, monkeypatch):
    deployment, write = init(tmp_path), identity._write
    servers = list(deployment.servers.values())
    for writes in itertools.count():
        left = iter(range(writes))
        with monkeypatch.context() as patch:
            patch.setattr(identity, "_write", lambda *what, left=left: (next(left), write(*what)))
            try:
                new_deployment.rekey(deployment)
                break
            except StopIteration:
                pass
        with pytest.raises(UserError, match="run it again"):
            lacking_keys(deployment, servers)
        new_deployment.rekey(deployment)
        trusted = Authority.load(deployment.authority).issue("operator", "any").servers_ca_pem
        assert {Credentials.load(deployment.keys_of(each)).servers_ca_pem for each in servers} == {trusted}
        assert not lacking_keys(deployment, servers)
    assert writes > 20


def test_a_server_that_was_out_of_the_file_at_a_rekey_comes_back_without_the_stolen_keys(tmp_path):
    deployment = new_deployment.found(tmp_path, [], 7400, None, [], cores=3)
    smaller = deployment.model_dump()
    smaller["machines"][0]["split"] = 1
    new_deployment.rekey(Deployment.model_validate(smaller))
    assert [server.name for server in lacking_keys(deployment, deployment.servers.values())] == ["split-2"]


def test_an_init_that_is_killed_at_any_write_can_be_given_again(tmp_path, monkeypatch):
    def copy_and_rename(*paths):
        left_by_kills.append(shutil.copytree(tmp_path / "site", tmp_path / str(len(left_by_kills))))
        return rename(*paths)

    left_by_kills, rename = [], Path.replace
    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", copy_and_rename)
        init(tmp_path / "site")
    assert len(left_by_kills) > 20
    for deployment in map(init, left_by_kills):
        trusted, servers = Credentials.load(deployment.operator_keys).servers_ca_pem, deployment.servers.values()
        assert {Credentials.load(deployment.keys_of(each)).servers_ca_pem for each in servers} == {trusted}


def test_no_init_replaces_the_authority_of_a_deployment_that_has_lost_its_file(tmp_path):
    deployment = init(tmp_path)
    (tmp_path / "cluster.toml").unlink()
    seal_key = Authority.load(deployment.authority).seal_key
    for _ in range(2):
        with pytest.raises(UserError, match="already holds"):
            init(tmp_path)
    assert Authority.load(deployment.authority).seal_key == seal_key
