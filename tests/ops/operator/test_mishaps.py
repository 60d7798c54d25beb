"""One mishap after another over four nights, through the real commands."""

from tests.support.servers import sums
from tests.support.site import restore, running_site, until


def wrong(count: int, seed: int) -> list[tuple[str, str]]:
    return [(prompt, f"{(int(answer[0]) + 3) % 7} kilos") for prompt, answer in sums(count, seed)]


def outcome_of(version: dict) -> str | None:
    return version["review"] and version["review"]["outcome"]


def test_an_imported_adapter_a_hold_a_revocation_a_rollback_a_retirement_and_a_restore(tmp_path):
    with running_site(tmp_path) as site:

        def weights(folder: str) -> bytes:
            site.run("export", "scales", folder)
            return (tmp_path / folder / "adapter_model.safetensors").read_bytes()

        def night() -> int:
            return site.json("open", "--wait")["examples"]

        site.write("few/sums.jsonl", sums(40, 9000)), site.write("a/1.jsonl", 300)
        site.run("task", "weights", "few/sums.jsonl"), site.device("a")
        night()
        site.run("export", "weights", "out"), site.run("retire", "weights")
        site.run("task", "scales", "few/sums.jsonl", "--from", "out")
        site.run("evaluation-set", "scales", "few/sums.jsonl")
        imported, first = site.json("versions")[-1]["version"], weights("first")

        site.write("a/2.jsonl", wrong(300, 1000))
        night()
        assert "(held)" in site.run("versions") and weights("after-the-hold") == first
        [held] = [each["version"] for each in site.json("versions") if outcome_of(each) == "held"]

        site.write("a/3.jsonl", sums(100, 2000)), site.write("thief/1.jsonl", wrong(10_000, 3000))
        site.device("thief")
        site.run("open")
        until(lambda: site.history("thief", "acked"))
        # Device a holds nothing back, so its link waits for the present release to be ordered.
        assert f"(released) or --version {held} (held)" in site.run("release", "scales", code=1)
        assert "what a later round has trained" in site.run("release", "scales", "--version", held, code=1)
        site.run("backup", "in-the-night")
        site.run("revoke", "thief"), site.run("retire", "scales"), site.run("task", "scales", "few/sums.jsonl")

        restore(site, "in-the-night")
        assert site.json("rollback", "scales", imported)["version"] > imported
        assert weights("after-the-rollback") == first
        until(lambda: "Round 3 closed" in site.run("status"))
        site.write("a/4.jsonl", sums(40, 4000))
        assert night() >= 40
        handed = [line["version"] for line in site.history("a", "handed")]
        assert handed == sorted(handed) and "revoked" in site.run("device", "--data", "thief", code=1)
        site.run("audit")
