"""The versions that devices were handed, to train or to use. The ids are those of docs/promises.md."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from tests.promises.calls.run import EPOCH, Cases, Run, grouped, unless
from tests.promises.record import Line


def numbers_rise(run: Run) -> Cases:
    """V1."""
    for leg, count in Counter(ticket["leg"] for _, ticket in _tickets(run)).items():
        yield unless(count == 1, f"leg {leg} was given out twice")
    for before, after in _successions(run):
        yield unless(before["version"] < after["version"], f"{after['cluster']} went back to {after['version']}")


def one_chain(run: Run) -> Cases:
    """V8."""
    for before, after in _successions(run):
        if after["cause"] == "merge":
            is_on_head = after["origin"] == [after["cluster"], before["version"]]
            yield unless(is_on_head, f"{after['version']} forks {after['cluster']}")


def tickets_never_go_back(run: Run) -> Cases:
    """V2."""
    return _handed_in_order(run, after_a_restore=False)


def tickets_never_go_back_after_a_restore(run: Run) -> Cases:
    """V7."""
    return _handed_in_order(run, after_a_restore=True)


def offers_are_not_older(run: Run) -> Cases:
    """V3."""
    for device, calls in grouped(_offers(run), lambda call: call["device"]).items():
        trained = [c for c in run.calls[device] if c["call"] == "Backward" and "got" in c]
        for call in calls:
            highest = max((c["sent"]["stamp"][1] for c in trained if c["t"] < call["t0"]), default=0)
            offered = call["got"]["version"]
            yield unless(offered >= highest, f"{device} was offered {offered} after training on {highest}")


def offers_are_releases(run: Run) -> Cases:
    """V4."""
    released = {(e["cluster"], e["version"]): e["blob"] for e in run.whole_ledger if e["kind"] == "released"}
    held = {(line["cluster"], line["version"]) for line in run.lines("review") if line["outcome"] == "held"}
    for call in _offers(run):
        key = (got := call["got"])["cluster"], got["version"]
        is_release = released.get(key, "").endswith(got["sha256"]) and key not in held
        yield unless(is_release, f"{call['device']} was offered {got}, which is no release")


def layers_are_the_tickets(run: Run) -> Cases:
    """V6."""
    opened = {}
    for call in run.every("Open"):
        if got := call.get("got"):
            ticket, version = call["sent"]["ticket"], got["stamp"][1]
            is_same = opened.setdefault((ticket["cluster"], version), got["adapter"]) == got["adapter"]
            what = f"version {version} of {ticket['cluster']} has two sets of layers, or is not leg {ticket['leg']}'s"
            yield unless(is_same and version == ticket["version"], what)


def tickets_are_not_older_than_offers(run: Run) -> Cases:
    """V10."""
    offers = grouped(_offers(run), lambda call: call["device"])
    for call, ticket in _tickets(run):
        offered = max((c["got"]["version"] for c in offers[call["device"]] if c["t"] < call["t0"]), default=0)
        yield unless(ticket["version"] >= offered, f"{call['device']} was handed {ticket['version']} after {offered}")


def tickets_are_archived(run: Run) -> Cases:
    """R9."""
    legs = {line["leg"]: line for line in run.whole_ledger if line["kind"] == "leg"}
    for call, ticket in _tickets(run):
        is_there = all(legs.get(ticket["leg"], {}).get(key) == ticket[key] for key in ("device", "cluster", "version"))
        yield unless(is_there or run.is_lost(call["t0"]), f"the archive lacks leg {ticket['leg']}")


def _tickets(run: Run) -> Iterator[tuple[Line, Line]]:
    return ((call, call["got"]["ticket"]) for call in run.every("CheckIn") if "ticket" in call.get("got", {}))


def _offers(run: Run) -> Iterator[Line]:
    return (call for call in run.every("Adapter") if "version" in call.get("got", {}) and "data" not in call["got"])


def _successions(run: Run) -> Iterator[tuple[Line, Line]]:
    for versions in grouped(run.lines("version"), lambda line: line["cluster"]).values():
        yield from pairwise(versions)


def _handed_in_order(run: Run, after_a_restore: bool) -> Cases:
    highest = Counter[str]()
    for call, ticket in _tickets(run):
        device, version = call["device"], ticket["version"]
        if bool(version // EPOCH) == after_a_restore:
            yield unless(version >= highest[device], f"{device} was handed {version} after {highest[device]}")
        highest[device] = max(highest[device], version)
