"""A folder keeps one copy of each blob. A damaged one is never used, is named, and is put back or given up."""

from contextlib import suppress

from tests.support.site import running_site, until
from tests.support.store_disks import HARMS


def test_a_damaged_version_is_named_and_comes_back_from_a_backup_or_is_given_up(tmp_path):
    def train(night: int) -> None:
        site.write(f"a/{night}.jsonl", 64)
        assert site.json("open", "--wait")["examples"] == 64

    def exported(name: str, *options: object) -> bytes:
        site.run("export", "c1", name, *options)
        return (tmp_path / name / "adapter_model.safetensors").read_bytes()

    with running_site(tmp_path, "store.blobs=folder") as site:
        (tmp_path / "a").mkdir()
        site.device("a")
        train(1)
        first = exported("first")
        site.run("backup", "backup")
        saved = {path.name for path in tmp_path.glob("backup/blobs/version-*")}
        for name in saved:
            HARMS["a flipped bit"](*tmp_path.glob(f"servers/blobs/*/{name}"))
        assert "fleettune scrub" in site.run("export", "c1", "damaged", code=1)
        site.write("a/2.jsonl", 64)
        site.run("open")
        until(lambda: "no sound copy of version-c1" in str(site.json("status")["warnings"]))
        assert "--from BACKUP" in site.run("scrub", code=1)
        assert site.run("scrub", "--from", "backup").endswith("Every copy is sound.")
        until(lambda: not (status := site.json("status"))["open"] and not status["waiting_for"])
        assert site.json("status")["examples_saved"] == 64

        site.stop("up")
        for path in tmp_path.glob("servers/blobs/*/version-*"):
            if path.name not in saved:
                path.unlink()
        site.up("--only", "store")
        assert "c1 goes back to an earlier release" in site.run("scrub", "--give-up")
        site.stop("up")
        site.up()
        assert exported("gone back", "--version", max(each["version"] for each in site.json("versions"))) == first
        assert exported("released") == first
        train(3)


def test_a_damaged_version_is_neither_released_nor_rolled_back_to(tmp_path):
    with running_site(tmp_path, "store.blobs=folder", "releases.approval=manual") as site:
        site.write("a/monday.jsonl", 64)
        site.device("a")
        site.run("open", "--wait")
        before = site.json("versions")
        for path in tmp_path.glob("servers/blobs/*/version-*"):
            with suppress(FileNotFoundError):  # an older one may be swept meanwhile
                HARMS["a flipped bit"](path)
        assert "fleettune scrub" in site.run("release", "c1", code=1)
        assert "fleettune scrub" in site.run("rollback", "c1", before[-1]["version"], code=1)
        assert not any(each["released"] for each in site.json("versions"))
