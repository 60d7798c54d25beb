"""What devices held each morning, by the hashes of their files. The ids are those of docs/promises.md."""

from collections import defaultdict
from collections.abc import Iterator
from math import ceil, inf

from tests.promises.calls.examples import task_of_each_cluster
from tests.promises.calls.run import Cases, Run, unless
from tests.promises.record import Line

SHUFFLED = "damage"
"""The task whose labels the night `wrong` shuffles."""
FETCH_S = 30
"""Idle devices call every 20 s."""
FOLLOWED_NIGHTS = 7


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
    """R3. Weights count, whatever their number. A device may keep what it has only if it has measured that better.

    A twin is switched off by the morning, so only what the device itself trained counts.
    """
    weights = {
        (line["cluster"], line["version"]): line["blob"] for line in run.whole_ledger if line["kind"] == "released"
    }
    for morning in run.noted("morning"):
        night, t = morning["night"], morning["t"]
        releases = [line for line in run.lines("released") if line["t"] < t and line.get("share", 1) == 1]
        current = {line["cluster"]: line["blob"] for line in releases}
        older = {line["cluster"]: line["blob"] for line in releases if line["t"] < t - FETCH_S}
        latest = {line["cluster"]: line["blob"] for line in run.lines("released") if line["t"] < t}  # perhaps on trial
        updates = (each for each in run.updates() if each["night"] == night and not each["carried"])
        trained = {(e["device"], e["cluster"]) for e in updates if not any("is_twin" in c for c in run.legs[e["leg"]])}
        for device, cluster in sorted(each for each in trained if (each[0], night) not in run.capped):
            if (due := current.get(cluster)) and due == older.get(cluster) and device in morning["adapters"]:
                version = morning["adapters"][device].get(cluster, {}).get("version")
                reports = [each for call, each in _reports(run) if call["device"] == device and call["t0"] < t]
                is_worse = any(_found_worse(each) and due.endswith(each["offered_sha256"]) for each in reports)
                what = f"after night {night} {device} has {version} of {cluster}, which is not its release"
                yield unless(weights.get((cluster, version)) in (due, latest[cluster]) or is_worse, what)


def devices_keep_the_better(run: Run) -> Cases:
    """R19. The rig's `release` only approves what has passed, which is no order."""
    orders = [(each["command"][1], each["t0"]) for each in run.commands["rollback"]]
    for call, each in _reports(run):
        is_ordered = any(cluster == each["cluster"] and t < call["t"] for cluster, t in orders)
        if each.get("examples") and not is_ordered:
            has_taken = each.get("sha256") == each.get("offered_sha256")
            yield unless(not (has_taken and _found_worse(each)), f"{call['device']} took a worse release: {each}")


def links_move_only_to_confirmed_tasks(run: Run) -> Cases:
    """R19. Since the last restore or upgrade, after which a link may be a first one. A failed command may count."""
    words = (each for name in ("release", "evaluation-set", "retire") for each in run.commands[name])
    confirmed = [(word, each["t0"]) for each in words for word in each["command"][1:]]
    confirmed += [(line["cluster"], line["t"]) for line in run.whole_ledger if line["kind"] == "named"]
    linked, breaks = {}, [run.old_until, *(t for _, t in run.gaps)]
    for morning in run.noted("morning"):
        if any(t > morning["t"] for t in breaks):
            continue
        for device, have in morning["adapters"].items():
            for cluster in (name for name, each in have.items() if each.get("in_use") and each["version"]):
                is_confirmed = any(name == cluster and t < morning["t"] for name, t in confirmed)
                what = f"after night {morning['night']} {device} uses {cluster}, which nobody has confirmed"
                yield unless(is_confirmed or linked.setdefault(device, cluster) == cluster, what)
                linked[device] = cluster


def nothing_comes_unapproved(run: Run) -> Cases:
    """R21, by the operator's own commands. One that failed may have taken effect.

    A share is of the devices that were in the cluster, had its adapter or had lately trained there, when it was given.
    """
    weights, given, reached = _weights(run), defaultdict(list), defaultdict(set)
    for each in run.commands["release"]:
        _, cluster, _, version, _, share = each["command"]
        given[weights[cluster, int(version)][-64:]].append(
            (float(share), each["t0"], _members(run, cluster, each["t0"]))
        )
    offers = (call for call in run.every("Adapter") if call.get("got", {}).keys() & {"version", "data"})
    for call in sorted(offers, key=lambda call: call["t"]) if run.settings.get("releases.approval") == "manual" else ():
        sha = call["got"].get("sha256") or call["sent"]["sha256"]
        reached[sha].add(call["device"])
        orders = [(share, members) for share, t, members in given[sha] if t < call["t"]]
        is_allowed = any(len(reached[sha] & members) <= ceil(share * len(members)) for share, members in orders)
        yield unless(is_allowed, f"{sorted(reached[sha])} were offered {sha[:12]}, which was released to {orders}")


def withdrawn_versions_leave_devices(run: Run) -> Cases:
    """R25."""
    weights = _weights(run)
    for each in (each for each in run.commands["rollback"] if each["code"] == 0):
        cluster, target = each["command"][1], weights[each["command"][1], int(each["command"][2])]
        made = [e["blob"] for e in run.lines("version") if e["cluster"] == cluster and e["t"] < each["t0"]]
        withdrawn = set(made) - set(made[: made.index(target) + 1])
        for morning in (morning for morning in run.noted("morning") if morning["t"] > each["t"] + FETCH_S):
            for device, have in morning["adapters"].items():
                if version := have.get(cluster, {}).get("version"):
                    what = f"after night {morning['night']} {device} has {version} of {cluster}, which was withdrawn"
                    yield unless(weights[cluster, version] not in withdrawn, what)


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


def silence_is_not_consent(run: Run) -> Cases:
    """R28. An evaluation set decides without votes, and the operator's `release` may have excused a silence."""
    tickets, votes = defaultdict(set), defaultdict(dict)
    for call in run.every("Measure"):
        sent, got = call["sent"], call.get("got", {})
        if "ticket" in got and call["device"] not in run.revoked:
            tickets[got["cluster"], sent["round"]].add(call["device"])
        if sent.get("version"):
            votes[sent["cluster"], sent["round"]].setdefault(call["device"], call["t0"])
    overruled = set()
    for review in run.lines("review"):
        key = review["cluster"], review["night"]
        if review["outcome"] == "overruled":
            overruled.add(review["cluster"])
        is_by_votes = review.get("devices") and not review.get("scores") and review["cluster"] not in overruled
        if is_by_votes and review["outcome"] in ("released", "passed"):
            unheard = sorted(each for each in tickets[key] if votes[key].get(each, inf) > review["t"])
            what = f"night {review['night']} of {review['cluster']} passed without the votes of {unheard}"
            yield unless(20 * len(unheard) <= review["devices"] + len(review.get("unheard", ())), what)


def _weights(run: Run) -> dict[tuple[str, int], str]:
    lines = (line for line in run.whole_ledger if line["kind"] in ("version", "released"))
    return {(line["cluster"], line["version"]): line["blob"] for line in lines}


def _members(run: Run, cluster: str, t: float) -> set[str]:
    told = {
        call["device"]: call["got"].get("cluster") for call in run.every("Hello") if "got" in call and call["t"] < t
    }
    held = {call["device"]: call["sent"].get("holdings", ()) for call in run.every("Holdings") if call["t"] < t}
    since = max((each["night"] for each in run.lines("opened") if each["t"] < t), default=0) - FOLLOWED_NIGHTS
    members = {x["device"] for x in run.updates() if x["cluster"] == cluster and x["t"] < t and x["night"] > since}
    members |= {device for device, its in held.items() if any(each["cluster"] == cluster for each in its)}
    members |= {device for device, its in told.items() if its == cluster}
    return {device for device in members if run.revoked.get(device, t) >= t}


def _reports(run: Run) -> Iterator[tuple[Line, Line]]:
    """What devices have said of their adapters, each with its call."""
    return ((call, each) for call in run.every("Holdings") for each in call["sent"].get("holdings", ()))


def _found_worse(report: Line) -> bool:
    return report.get("is_worse", False) and report.get("loss", 0) > report.get("former_loss", 0)
