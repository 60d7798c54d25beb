"""A change of `token_limit` that not every split server has been given."""

import pytest

from tests.support.site import Site, running_site, until

EXAMPLES = 20
LONG = [(f"{number} " + "box " * 300, "yes") for number in range(EXAMPLES)]


def unfit(site: Site) -> list[str]:
    return [each.partition(",")[0] for each in site.json("status")["warnings"] if each.startswith("No work")]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("sizes")) as site:
        yield site


def test_long_examples_go_to_a_lent_server_that_followed_and_not_to_one_that_was_forgotten(site):
    store = site.deployment.store_addresses[0][0]
    site.start("lend", "lend", "--secret", "keys/pool.secret", "--store", store, "--host", "127.0.8.1", "--servers", 1)
    site.wait_for("lend", "are up")
    site.edit("\ntoken_limit = 192\n", "\ntoken_limit = 384\n")
    site.run("restart", "coordinator")
    until(lambda: unfit(site) == ["No work goes to split-1"])
    site.write("van/day.jsonl", LONG)
    site.device("van", "--nights", 1)
    site.run("open")
    until(lambda: site.history("van", "finished", "refused"))
    assert not site.history("van", "refused")
    acked = {line["update"] for line in site.history("van", "acked")}
    sent = {line["update"]: line["examples"] for line in site.history("van", "sent") if line["update"] in acked}
    assert sum(sent.values()) == EXAMPLES
    assert site.stop("lend") == 0
