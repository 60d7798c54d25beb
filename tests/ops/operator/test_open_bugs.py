"""Open bugs of backups, restores and a device's own guards. Each test asserts what is right, and fails today."""

import pytest

from tests.support.site import restore, running_site


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 921")
def test_a_night_that_was_rolled_back_is_not_trained_again_after_a_restore(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/monday.jsonl", 40)
        site.device("a")
        site.run("open", "--wait")
        monday = site.json("versions")[-1]["version"]
        site.run("backup", "monday")
        site.write("a/tuesday.jsonl", 24)
        site.run("open", "--wait")
        site.run("rollback", "c1", monday)

        restore(site, "monday")
        if again := site.json("open", "--wait")["examples"]:
            pytest.fail(f"{again} examples were trained again")  # a command that fails is an AssertionError
