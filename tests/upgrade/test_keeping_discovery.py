"""A deployment that has found its own tasks goes on doing so after the upgrade, however small it is."""

import re

import pytest

from fleettune.ops.launch.reading import read_toml
from fleettune.ops.operator.keeping_discovery import keep_discovery
from tests.upgrade.fixture import stored_site


@pytest.mark.parametrize(
    "text", ["token_limit = 64", "# mine\n[coordinator] # these\nquorum = 2\n[split]\nslots = 4\n", "[coordinator]"]
)
def test_the_setting_is_written_once_and_every_other_line_is_kept(tmp_path, text):
    (file := tmp_path / "cluster.toml").write_text(text)
    keep_discovery(file)
    keep_discovery(file)
    assert read_toml(file)["coordinator"]["discover_tasks"] is True
    assert [line for line in file.read_text().splitlines() if line in text.splitlines()] == text.splitlines()


def test_the_operators_own_choice_is_kept(tmp_path):
    (file := tmp_path / "cluster.toml").write_text(text := "[coordinator]\ndiscover_tasks = false\n")
    keep_discovery(file)
    assert file.read_text() == text


def test_a_file_that_the_setting_would_spoil_is_left_and_the_operator_is_told(tmp_path, caplog):
    (file := tmp_path / "cluster.toml").write_text(text := "coordinator = { quorum = 2 }\n")
    keep_discovery(file)
    assert file.read_text() == text and "write `discover_tasks = true`" in caplog.text


def test_the_upgrade_writes_it_for_a_deployment_that_has_clusters(tmp_path):
    with stored_site("0.2.0", tmp_path) as site:
        file = site.folder / "cluster.toml"
        file.write_text(re.sub(r"discover_tasks = \w+\n", "", file.read_text()))
        assert site.deployment.coordinator.discover_tasks is None
        assert "is upgraded" in site.run("upgrade")
        assert site.deployment.coordinator.discover_tasks is True
