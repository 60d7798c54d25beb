"""A device that loses its state folder does not become a second device."""

import shutil

import pytest

from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from tests.support.site import running_site


def test_a_wiped_device_takes_only_a_token_for_its_own_name(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / ".unwritable.joined").mkdir()
    with running_site(tmp_path) as site:
        depot = site.run("enroll", "north", "--depot", 9)
        for state in tmp_path / "van/.fleettune", tmp_path / "unwritable":
            with Trainer(state, depot) as first:
                shutil.rmtree(state)
            for _ in range(2):
                with pytest.raises(UserError, match=f"fleettune enroll {first.name}"):
                    Trainer(state, depot)
            with Trainer(state, site.run("enroll", first.name)) as again:
                assert again.name == first.name
            Trainer(state, depot).close()
