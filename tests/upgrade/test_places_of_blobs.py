"""An upgrade reads release 0.2.0's blobs where they lie, and puts them where the deployment file says."""

import shutil

from tests.support.s3 import BUCKET, running_s3, write_credentials
from tests.support.site import FLEETTUNE
from tests.upgrade.fixture import FROZEN, assert_is_as_reported, stored_site


def test_one_copy_of_each_blob_becomes_three(tmp_path):
    with stored_site("0.2.0", tmp_path) as site:
        site.edit('blobs = "folder"', 'blobs = "nodes"')
        site.run("upgrade")
        shutil.rmtree(tmp_path / "servers/blobs")
        site.up()
        assert_is_as_reported(site, "store")
        assert site.run("scrub") == "Every copy is sound."


def test_blobs_in_a_bucket_are_upgraded_in_the_same_bucket(tmp_path, tmp_path_factory):
    with running_s3(tmp_path_factory.mktemp("s3")) as s3, stored_site("0.2.0", tmp_path) as site:
        site.edit('blobs = "folder"', f'blobs = "s3://{BUCKET}/fleet"\ns3_endpoint = "{s3.endpoint}"')
        for keys in tmp_path.glob("keys/*/"):
            write_credentials(keys)
        shutil.rmtree(tmp_path / "servers")
        site.command = FROZEN["0.2.0"]
        site.up("--only", "store")
        site.run("restore", "backup")
        site.stop("up")
        site.command = FLEETTUNE
        site.run("upgrade")
        site.up()
        assert_is_as_reported(site, "backup")
