"""Trouble with one disk ends neither `fleettune up` nor another server, and its node rejoins once it is mended."""

import json
import os
import signal

from tests.support.site import running_site, until


def test_up_outlasts_a_node_that_cannot_write_and_a_blobs_folder_that_is_mounted_late(tmp_path):
    with running_site(tmp_path, "store.blobs=folder") as site:
        unwritable = [tmp_path / "servers/store-3" / name for name in ("server.log", "lock")]
        for path in unwritable:  # which stops root too
            path.unlink()
            path.mkdir()
        os.kill(json.loads(site.page("store-3", "/health"))["pid"], signal.SIGKILL)
        until(lambda: "store-3 runs, but its disk takes no writes" in str(site.json("status")["warnings"]))
        site.run("enroll", "anna")
        for path in unwritable:
            path.rmdir()
        until(lambda: "store-3" not in str(site.json("status")["warnings"]))

        assert site.stop("up") == 0
        (tmp_path / "servers/blobs").rename(tmp_path / "not-mounted")
        site.start("up", "up", "--only", "store")
        until(lambda: "which is gone" in site.log("up") + site.log("servers/store-1/server"))
        (tmp_path / "not-mounted").rename(tmp_path / "servers/blobs")
        site.wait_for("up", "are up")
