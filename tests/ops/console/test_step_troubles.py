"""`status` says why steps do without a server."""

from msgspec.structs import replace

from tests.support.scripted import Script


def test_status_names_a_broken_link_the_server_left_out_and_a_failed_holder(console_of):
    console = console_of(Script({"ann": "scanner"}))
    assert not console.overview().warnings
    aggregators, servers = (console.watch.rosters[role].alive() for role in ("aggregator", "split"))
    servers[:2] = first, second = [replace(each, worker=worker) for worker, each in enumerate(servers[:2], 1)]
    aggregators[0] = replace(aggregators[0], broken_links=[(1, 2)], unanswering=[second.name], failed_holders=[1])
    link, left_out, holder = console.overview().warnings
    assert f"{first.name} cannot reach {second.name}" in link and second.name in left_out and first.name in holder
