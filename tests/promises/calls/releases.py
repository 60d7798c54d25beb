"""What devices held each morning, by the hashes of their files. The ids are those of docs/promises.md."""

from collections.abc import Iterator

from tests.promises.calls.examples import task_of_each_cluster
from tests.promises.calls.run import Cases, Run, unless
from tests.promises.record import Line

SHUFFLED = "damage"
"""The task whose labels the night `wrong` shuffles."""
FETCH_S = 30
"""Idle devices call every 20 s."""


def holdings(run: Run) -> Iterator[tuple[str, str, Line]]:
    """Each device, a cluster, and the adapter of it that the device had on some morning."""
    for morning in run.noted("morning"):
        for device, have in morning["adapters"].items():
            yield from ((device, cluster, adapter) for cluster, adapter in have.items())


def copies_are_equal(run: Run) -> Cases:
    """V5."""
    contents = {}
    for device, cluster, adapter in holdings(run):
        is_same = contents.setdefault((cluster, adapter["version"]), adapter["sha"]) == adapter["sha"]
        yield unless(is_same, f"{device} has other bytes for {adapter}")


def devices_fetch_their_releases(run: Run) -> Cases:
    """R3. Weights count, whatever their number. A device may keep what it has only if it has measured that better."""
    weights = {
        (line["cluster"], line["version"]): line["blob"] for line in run.whole_ledger if line["kind"] == "released"
    }
    for morning in run.noted("morning"):
        night, t = morning["night"], morning["t"]
        releases = [line for line in run.lines("released") if line["t"] < t and line.get("share", 1) == 1]
        current = {line["cluster"]: line["blob"] for line in releases}
        older = {line["cluster"]: line["blob"] for line in releases if line["t"] < t - FETCH_S}
        trained = {(e["device"], e["cluster"]) for e in run.updates() if e["night"] == night and not e["carried"]}
        for device, cluster in sorted(trained):
            if (due := current.get(cluster)) and due == older.get(cluster) and device in morning["adapters"]:
                version = morning["adapters"][device].get(cluster, {}).get("version")
                reports = [each for call, each in _reports(run) if call["device"] == device and call["t0"] < t]
                is_worse = any(_found_worse(each) and due.endswith(each["offered_sha256"]) for each in reports)
                what = f"after night {night} {device} has {version} of {cluster}, which is not its release"
                yield unless(weights.get((cluster, version)) == due or is_worse, what)


def devices_keep_the_better(run: Run) -> Cases:
    """R19."""
    orders = [(e["command"][1], e["t0"]) for e in (*run.commands["release"], *run.commands["rollback"])]
    for call, each in _reports(run):
        is_ordered = any(cluster == each["cluster"] and t < call["t"] for cluster, t in orders)
        if each.get("examples") and not is_ordered:
            has_taken = each.get("sha256") == each.get("offered_sha256")
            yield unless(not (has_taken and _found_worse(each)), f"{call['device']} took a worse release: {each}")


def holds_go_back_to_a_release(run: Run) -> Cases:
    """R2."""
    releases = run.lines("released")
    blobs = {(line["cluster"], line["version"]): line["blob"] for line in run.lines("version") + releases}
    for line in run.lines("version"):
        if line["cause"] in ("hold", "rollback"):
            earlier = ["", *(release["blob"] for release in releases if release["t"] < line["t"])]
            what = f"{line['version']} goes on from weights that were never released"
            yield unless(blobs[line["cluster"], line["version"]] in earlier, what)


def sound_nights_are_not_held(run: Run) -> Cases:
    """R16. A night is sound if it trained no shuffled labels, which may have waited for it."""
    tasks, spoilt = task_of_each_cluster(run), set()
    for line in run.updates():
        written = [run.written[one] for one in run.examples_in(line) if one in run.written]
        if any(each.task == SHUFFLED and run.nights[each.night] == "wrong" for each in written):
            spoilt |= {(line["cluster"], line["night"]), (line["cluster"], line["night"] + line["carried"])}
    for review in run.lines("review"):
        if (cluster := review["cluster"], night := review["night"]) not in spoilt:
            what = f"night {night} of {cluster} ({tasks.get(cluster)}) was held: {review['why']}"
            yield unless(review["outcome"] != "held", what)


def _reports(run: Run) -> Iterator[tuple[Line, Line]]:
    """What devices have said of their adapters, each with its call."""
    return ((call, each) for call in run.every("Holdings") for each in call["sent"].get("holdings", ()))


def _found_worse(report: Line) -> bool:
    return report.get("is_worse", False) and report.get("loss", 0) > report.get("former_loss", 0)
