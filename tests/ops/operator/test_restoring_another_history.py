"""A restored ledger's position may count other examples than the device's own does."""

from tests.support.site import restore, running_site, until


def test_examples_that_were_trained_only_after_a_rebase_are_trained_again_when_it_is_undone(tmp_path):
    def night() -> int:
        nights = len(site.history("van", "finished"))
        examples = site.json("open", "--wait")["examples"]
        until(lambda: len(site.history("van", "finished")) > nights)
        return examples

    with running_site(tmp_path) as site:
        site.write("van/monday.jsonl", 40)
        site.device("van")
        assert night() == 40
        site.write("van/tuesday.jsonl", 40)
        (tmp_path / "van/monday.jsonl").unlink()
        site.stop("up")
        site.up("--only", "store")
        site.edit("version_rank = 32", "version_rank = 24")
        site.run("rebase", "before")
        site.stop("up")
        site.up()
        assert night() == 40

        site.edit("version_rank = 24", "version_rank = 32")
        restore(site, "before")
        assert night() == 40
        assert night() == 0
