"""A device's list is kept in a bucket, and outlasts a backup and a restore. A `rekey` has it written anew."""

import shutil

from fleettune.device.trainer import Trainer
from fleettune.store.labels import LINES
from tests.support.s3 import BUCKET, running_s3, write_credentials
from tests.support.site import restore, running_site, until


def test_a_wiped_device_trains_only_its_new_lines_by_a_list_from_a_bucket_after_a_restore_and_a_rekey(tmp_path_factory):
    with (
        running_s3(tmp_path_factory.mktemp("s3")) as s3,
        running_site(folder := tmp_path_factory.mktemp("site"), "store.blobs=folder") as site,
    ):
        state = folder / "van/state"

        def saved_after_a_night(is_wiped: bool) -> int:
            """In all, once its file has gained eight lines."""
            if is_wiped:
                shutil.rmtree(state, ignore_errors=True)
            site.write("card/day.jsonl", 8)
            with Trainer(state, site.run("enroll", "van")) as trainer:
                site.run("open")
                trainer.train_nightly(folder / "card", nights=1)
                assert trainer.progress.may_delete
            until(lambda: not site.json("status")["open"])
            return site.json("status", "--device", "van")["examples_saved"]

        assert saved_after_a_night(is_wiped=True) == 8
        site.run("backup", "monday")
        site.stop("up")
        site.edit('blobs = "folder"', f'blobs = "s3://{BUCKET}/fleet"')
        site.edit("# s3_endpoint =", f's3_endpoint = "{s3.endpoint}"')
        write_credentials(folder / "keys/127.0.0.1")
        shutil.rmtree(folder / "servers")
        site.up("--only", "store")
        restore(site, "monday")
        assert any(f"/{LINES}" in each["path"] for each in s3.client.list("fleet").collect())
        assert saved_after_a_night(is_wiped=True) == 16

        site.run("backup", "tuesday")
        restore(site, "tuesday", rekey=True)
        (state / "keys/certificate.pem").unlink()
        assert saved_after_a_night(is_wiped=False) == 24
        assert saved_after_a_night(is_wiped=True) == 32
