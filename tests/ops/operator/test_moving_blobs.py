"""One deployment trains with its blobs in a folder, in a bucket and on three nodes, and moves by backup and restore."""

import shutil

from tests.support.s3 import BUCKET, running_s3, write_credentials
from tests.support.site import Site, running_site, until


def test_nights_scrubs_backups_and_restores_work_in_every_place(tmp_path_factory):
    with (
        running_s3(tmp_path_factory.mktemp("s3")) as s3,
        running_site(folder := tmp_path_factory.mktemp("site"), "store.blobs=folder") as site,
    ):

        def train_and_back_up(night: int) -> None:
            site.write(f"a/{night}.jsonl", 64)
            assert site.json("open", "--wait")["examples"] == 64
            assert site.run("scrub") == "Every copy is sound."
            assert site.json("backup", f"backup-{night}")["lost_versions"] == []
            until(lambda: site.metric("store-1", "fleettune_store_bytes", stream="BLOBS") > 0)
            site.run("export", "c1", f"night-{night}")
            site.stop("up")

        def restore_into_empty_nodes(night: int) -> None:
            shutil.rmtree(folder / "servers")
            site.up("--only", "store")
            assert site.json("restore", f"backup-{night}")["lost_versions"] == []
            site.stop("up")
            site.up()
            site.run("export", "c1", f"restored-{night}")
            before, after = (folder / f"{name}-{night}/adapter_model.safetensors" for name in ("night", "restored"))
            assert before.read_bytes() == after.read_bytes()

        (folder / "a").mkdir()
        site.device("a")
        train_and_back_up(1)
        assert {path.parts[-3] for path in folder.glob("servers/**/version-*")} == {"blobs"}

        site.edit('blobs = "folder"', f'blobs = "s3://{BUCKET}/fleet"')
        site.edit("# s3_endpoint =", endpoint := f's3_endpoint = "{s3.endpoint}"')
        assert 'set store.blobs = "folder"' in site.run("up", code=1)
        shutil.rmtree(folder / "servers")
        assert "s3.toml" in site.run("up", "--only", "store", code=1)
        write_credentials(folder / "keys/127.0.0.1")
        restore_into_empty_nodes(1)
        train_and_back_up(2)
        assert not list(folder.glob("servers/**/version-*"))
        assert any("/version-c1." in each["path"] for each in s3.client.list("fleet").collect())

        copy = Site(shutil.copytree(folder, folder.with_name("copy"), ignore=shutil.ignore_patterns("a")))
        assert "A copy of a deployment would delete" in copy.run("up", code=1)
        site.edit(endpoint, other := endpoint.replace("127.0.0.1", "localhost"))
        assert f"with the bucket at {s3.endpoint}" in site.run("up", code=1)
        for note in folder.glob("servers/*.bucket"):
            note.unlink()
        site.up("--only", "store")
        site.stop("up")

        site.edit(f'"s3://{BUCKET}/fleet"', '"nodes"')
        site.edit(other, "")
        restore_into_empty_nodes(2)
        train_and_back_up(3)
        assert {path.parts[-4] for path in folder.glob("servers/**/version-*")} == {"store-1", "store-2", "store-3"}
