"""A deployment file as people type and save it."""

import pytest

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.writing import as_toml

MACHINES = '[[machines]]\nhosts = ["127.0.0.1"]\nstore = 3\ncoordinator = 1\naggregator = 1\nsplit = 1\n'


def loaded(folder, text: str) -> Deployment:
    (folder / "cluster.toml").write_text(text, "utf-8-sig")
    return Deployment.load(folder / "cluster.toml")


@pytest.mark.parametrize(
    ("setting", "limit"),
    [
        ("", 192),
        (f'model = "{SMALL_MODEL}"', 192),
        ('model = "real"', 1024),
        ('model = "real"\ntoken_limit = 192', 192),
    ],
)
def test_the_default_token_limit_follows_the_model(tmp_path, setting, limit):
    assert loaded(tmp_path, f"{setting}\n{MACHINES}").token_limit == limit


@pytest.mark.parametrize("host", ["a.example.com:7400", "10.0.0.1:80", "[::1]:7400"])
def test_a_host_with_a_port_is_refused(tmp_path, host):
    with pytest.raises(UserError, match="set port"):
        loaded(tmp_path, MACHINES.replace("127.0.0.1", host))


@pytest.mark.parametrize("host", ["fd00::1", "[fd00::1]", "::1", "[::1]"])
def test_an_ipv6_address_is_refused_for_a_machine_of_the_store(tmp_path, host):
    with pytest.raises(UserError, match="DNS name"):
        loaded(tmp_path, MACHINES.replace("127.0.0.1", host))


@pytest.mark.parametrize("host", ["fd00::1", "[::1]", "[0:0::1]", "[::ffff:127.0.0.1]", "[::]", "[name]"])
def test_another_machines_ipv6_address_needs_brackets_and_may_not_be_loopback(tmp_path, host):
    machines = f'{MACHINES}\n[[machines]]\nhosts = ["[fd00::1]"]\nsplit = 1\n'
    assert loaded(tmp_path, machines).hosts[-1] == "[fd00::1]"
    with pytest.raises(UserError, match="DNS name"):
        loaded(tmp_path, machines.replace("[fd00::1]", host))


@pytest.mark.parametrize("rules", ['["e-mail"]', '"phone,e-mail"'])
def test_a_misspelt_kind_of_secret_is_refused(tmp_path, rules):
    with pytest.raises(UserError, match="no kind of secret named 'e-mail'"):
        loaded(tmp_path, f"{MACHINES}[privacy]\nreplace = {rules}\n")


def test_a_file_from_which_epsilon_is_removed_has_the_usual_votes_batch_and_epochs(tmp_path):
    machines = {"machines": [{"hosts": ["127.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1}]}
    written = as_toml(Deployment.of(machines | {"privacy": {"epsilon": 4.0}}, tmp_path, ""))
    (file := tmp_path / "cluster.toml").write_text(written.replace("\nepsilon = 4.0", ""))
    assert Deployment.load(file) == Deployment.of(machines, tmp_path, "")


def test_no_name_for_loopback_opens_a_server_to_the_network(tmp_path):
    for host in "Localhost", "localhost.localdomain", "fleet.localhost":
        servers = loaded(tmp_path, MACHINES.replace("127.0.0.1", host)).servers.values()
        assert {each.listen_host for each in servers} == {"127.0.0.1"}
    for host in "ip6-localhost", "ip6-loopback", "localhost6", "ip6-localhost.", "127.1", "127.000.000.001":
        with pytest.raises(UserError, match="for loopback"):
            loaded(tmp_path, MACHINES.replace("127.0.0.1", host))
