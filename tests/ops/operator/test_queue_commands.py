"""The queue, the inbox and `retrain`, through the real commands."""

from tests.support.servers import sums
from tests.support.site import running_site, until


def test_an_honest_devices_examples_are_trained_again_after_a_rollback_and_the_wrong_ones_are_not(tmp_path):
    def saved() -> list[int]:
        return [site.json("status", "--device", name)["examples_saved"] for name in ("honest", "wrong")]

    def give(night: int, shift: int) -> None:
        site.write(day := f"honest/{night}.jsonl", sums(60, seed=100 * night))
        for _ in range(2):
            site.run("add", day, "--state", "honest/.fleettune", "--batch", night)
        (tmp_path / day).unlink()
        pairs = [(prompt, f"{(int(answer[0]) + shift) % 7} kilos") for prompt, answer in sums(80, seed=100 * night)]
        site.write("wrong/.next", pairs)
        (tmp_path / "wrong/.next").rename(dropped := tmp_path / f"wrong/{night}.jsonl")
        until(lambda: not dropped.exists())

    with running_site(tmp_path) as site:
        (tmp_path / "wrong").mkdir()
        for name, where in ("honest", ["--state", "honest/.fleettune"]), ("wrong", ["--inbox", "wrong"]):
            site.start(name, "device", "--join", site.run("enroll", name), *where)
            site.wait_for(name, "Waiting for a round")
        for night, shift in (1, 0), (2, 3):
            give(night, shift)
            site.run("open", "--wait")
        assert saved() == [120, 160]

        site.run("rollback", "c1", min(row["version"] for row in site.json("versions")))
        assert "round 3 is not one of" in site.run("retrain", "c1", "--round", 3, code=1)
        assert "saved in round 1 has been set aside" in site.run("retrain", "c1", "--round", 1, code=1)
        assert "no device typo" in site.run("retrain", "c1", "--round", 2, "--except", "typo", code=1)
        for _ in range(2):
            site.run("retrain", "c1", "--round", 2, "--except", "wrong")
            site.run("open", "--wait")
            assert saved() == [180, 160]
