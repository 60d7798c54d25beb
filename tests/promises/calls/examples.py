"""What became of each example that the rig wrote. The ids are those of docs/promises.md."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise, product, takewhile
from math import inf

from tests.promises.calls.run import Cases, Run, grouped, unless
from tests.promises.record import Line

STRAYS = 16
"""A run of one task is told from the next only roughly, so a leg may have this many of another's examples."""
FIELDS = {"stamp", "ticket", "receipt", "round", "version", "hidden", "columns", "fingerprint", "factors"}
"""What promise 5, as first worded, lets leave a device, and the envelopes."""


def acknowledged_once(run: Run) -> Cases:
    """D1."""
    seen = Counter[str]()
    for line in run.updates():
        what = (
            f"{line['device']} had examples counted twice, the second time in {line['update']}, night {line['night']}"
        )
        for example in run.examples_in(line):
            yield unless(seen[example] <= (example in run.ordered_again), what)
            seen[example] += 1
            if example not in run.written or run.written[example].device != line["device"]:
                yield f"{line['update']} has an example that {line['device']} was never given"


def none_is_skipped(run: Run) -> Cases:
    """D2."""
    for device, examples, missing, unsure in _accounts(run):
        nights = dict(Counter(run.written[example].night for example in missing))
        yield unless(len(missing) <= unsure, f"{device} never trained {nights} (night: examples); {unsure} are unsure")
        yield from [None] * (len(examples) - 1)


def lost_disks_lose_nothing(run: Run) -> Cases:
    """D3."""
    for device, examples, missing, unsure in _accounts(run):
        if run.disks_lost(device):
            is_once = all(run.trained[example] < 2 + (example in run.ordered_again) for example in examples)
            yield unless(len(missing) <= unsure and is_once, f"{device} lost a disk: see D1 and D2")


def orders_are_carried_out(run: Run) -> Cases:
    """D8. D1 shows that nothing else is trained again. A lost disk forgets what it trained in which round."""
    for device, examples in grouped(run.ordered_again, lambda example: run.written[example].device).items():
        first = min(run.written[example].night for example in examples)
        since = min(each["t"] for each in run.noted("begins") if each["night"] == first)
        if not run.disks_lost(device, since) and device not in run.revoked:
            left = [example for example in examples if run.trained[example] < 2]
            yield unless(not left, f"{device} never trained {len(left)} of {len(examples)} examples again")


def taught_once(run: Run) -> Cases:
    """U17, by the very examples of each stored pass. A disk that is lost, old or cloned cannot tell which they were."""
    for ticket, examples, taught in _lessons(run):
        device, t = ticket["device"], ticket["t"]
        if t > run.old_until and not ticket.get("is_replay") and not run.has_a_twin(device, t):
            earlier = (taught[one] for one in examples if one in taught and one not in run.ordered_again)
            twice = Counter(each["leg"] for each in earlier if not run.disks_lost(device, each["t"], t))
            yield unless(not twice, f"leg {ticket['leg']} of {device} taught again {dict(twice)} (leg: examples)")


def replayed_were_taught(run: Run) -> Cases:
    """U21. A replay adds nothing to the replica, so it may save only what is there."""
    for ticket, _, taught in _lessons(run):
        for line in run.saved[ticket["leg"]] if ticket.get("is_replay") else ():
            untaught = [one for one in run.examples_in(line) if taught.get(one, {}).get("cluster") != line["cluster"]]
            yield unless(not untaught, f"{line['update']} of {line['device']} saves {len(untaught)} untaught examples")


def repeats_are_as_ordered(run: Run) -> Cases:
    """U20."""
    saved = {}
    for line in run.updates():
        for example in run.examples_in(line):
            saved.setdefault(example, line["t"])
    for leg, ticket in run.tickets.items():
        passes = list(takewhile(bool, run.passes(leg, len(run.legs[leg]))))
        counts = Counter(example for call in passes for example in call["examples"])
        if run.is_rehearsal(leg):
            is_saved = run.gaps or all(saved.get(example, inf) < ticket["t"] for example in counts)
            yield unless(is_saved and not run.saved[leg], f"leg {leg} rehearsed unsaved examples, or was handed in")
        elif counts:
            new = {example for call in passes if not call["sent"].get("is_repeat") for example in call["examples"]}
            is_kept = new == counts.keys() and max(counts.values()) <= ticket.get("epochs", 1)
            yield unless(is_kept, f"leg {leg} passed over its examples up to {max(counts.values())} times")


def held_back_are_not_trained(run: Run) -> Cases:
    """P6. A device also measures new examples, to place them, but only with a ticket from `Candidates`."""
    for device, calls in run.calls.items():
        for_placing, is_placing = [], False
        for call in (each for each in calls if "got" in each):
            if call["call"] == "Candidates":
                for_placing += call["got"].get("tickets", {}).values()
            elif call["call"] == "Evaluate":
                is_placing = call["sent"]["ticket"] in for_placing
            elif call["call"] == "Predict" and not is_placing:
                for example in call["examples"]:
                    what = f"{device} measured on an example and trained it: {run.written.get(example)}"
                    yield unless(example not in run.trained, what)


def none_is_sent(run: Run) -> Cases:
    """P1."""
    for call in run.every():
        yield unless("leak" not in call, f"a {call['call']} of {call['device']} holds the canary")


def none_is_stored(run: Run) -> Cases:
    """P3."""
    for search in run.noted("searched"):
        yield from search["found"]
        yield from [None] * (search["searched"] - len(search["found"]))


def in_one_fingerprint(run: Run) -> Cases:
    """P4. A second fingerprint of the same backlog must be of other examples. A disk that is lost forgets.

    Twins are judged apart: that each makes its own is a known issue.
    """
    for (device, lines), is_twin in product(run.records.items(), (None, True)):
        made, entered = {line["fingerprint"]: line["of"] for line in lines if "of" in line}, {}
        sent = [c for c in run.calls[device] if c["call"] == "CheckIn" and "fingerprint" in c["sent"]]
        sent = [call for call in sent if call.get("is_twin") == is_twin and call["sent"]["fingerprint"] != "blank"]
        for before, call in pairwise(sent[:1] + sent):
            own, is_wiped = call["sent"]["fingerprint"], run.disks_lost(device, before["t0"], call["t"])
            if is_wiped:
                entered.clear()
            is_known = own in made or own == before["sent"]["fingerprint"] or is_wiped
            is_fresh = all(entered.setdefault(example, own) == own for example in made.get(own, ()))
            is_kept = is_fresh and (is_known or before["sent"].get("backlog") != call["sent"].get("backlog"))
            yield unless(is_kept, f"{device} sent a second fingerprint of some examples at {call['t']:.0f}")


def fields_beyond_the_promise(run: Run) -> list[str]:
    """P2, which the documents admit to be broken."""
    calls = run.every("Backward", "HandIn", "Measure")
    return sorted({f"{call['call']}.{field}" for call in calls for field in call["sent"].keys() - FIELDS})


def in_their_tasks_cluster(run: Run) -> Cases:
    """D5."""
    tasks = task_of_each_cluster(run)
    for leg, count in _tasks_in_each_leg(run).items():
        ticket = run.tickets[leg]
        what = f"u{leg} of {ticket['device']} in night {ticket['night']} put {dict(count)} into {ticket['cluster']}"
        yield unless(count.total() - count[tasks.get(ticket["cluster"])] <= STRAYS, what)


def one_cluster_for_each_task(run: Run) -> Cases:
    """R10. A task needs none if the operator retired its cluster with every example trained there or held back."""
    tasks = task_of_each_cluster(run)
    for task in {each.task for each in run.written.values()}:
        homes = [cluster for cluster, its in tasks.items() if its == task and cluster not in _retired(run)]
        is_kept = len(homes) == 1 or (not homes and ended_with_its_cluster(run, task))
        yield unless(is_kept, f"{task} has the clusters {homes}: {dict(_tasks_in_each_cluster(run))}")


def ended_with_its_cluster(run: Run, task: str) -> bool:
    ended = [name for name, its in task_of_each_cluster(run).items() if its == task and name in _retired(run)]
    settled = {one for line in run.updates() if line["cluster"] in ended for one in run.examples_in(line)}
    settled |= {one for device in run.devices for one in run.held_back_by(device)}
    is_ordered = len(ended) == 1 and any(each["command"][1] in ended for each in run.commands["retire"])
    return is_ordered and all(one in settled for one, each in run.written.items() if each.task == task)


def retired_work_is_merged(run: Run) -> Cases:
    """R11."""
    retired = _retired(run)
    for leg in run.acknowledged:
        if run.tickets[leg]["cluster"] in retired:
            yield unless(len(run.named[f"u{leg}"]) == 1, f"u{leg}, of a retired cluster, is not in one version")


def task_of_each_cluster(run: Run) -> dict[str, str]:
    """The one of which it trained most."""
    return {cluster: count.most_common(1)[0][0] for cluster, count in _tasks_in_each_cluster(run).items() if count}


def _lessons(run: Run) -> Iterator[tuple[Line, list[str], dict[str, Line]]]:
    """Each leg but a rehearsal, with its stored examples; and those that a replica then had, with their tickets."""
    taught, ends = {}, grouped(_settings_aside(run), lambda each: each[0])
    for leg, ticket in sorted(run.tickets.items()):
        if not run.is_rehearsal(leg) and (steps := sum(len(part["steps"]) for _, part in run.stored[leg])):
            examples = run.examples_in({"leg": leg, "steps": steps})
            earlier = ((one, taught[one]) for one in examples if one in taught)
            kept = {one: e for one, e in earlier if not any(e["t"] < t < ticket["t0"] for _, t in ends[e["cluster"]])}
            yield ticket, examples, kept
            taught |= dict.fromkeys(examples * (not ticket.get("is_replay")), ticket)


def _settings_aside(run: Run) -> Iterator[tuple[str, float]]:
    """Each time that a cluster lost its latest work."""
    yield from ((line["cluster"], line["t"]) for line in run.lines("version") if line["cause"] in ("hold", "rollback"))
    yield from ((cluster, line["t"]) for line in run.lines("regrouped") for cluster in line["ended"])


def _tasks_in_each_leg(run: Run) -> dict[int, Counter[str]]:
    return {
        line["leg"]: Counter(run.written[one].task for one in run.examples_in(line) if one in run.written)
        for line in run.updates()
    }


def _tasks_in_each_cluster(run: Run) -> dict[str, Counter[str]]:
    totals = defaultdict(Counter)
    for leg, count in _tasks_in_each_leg(run).items():
        totals[run.tickets[leg]["cluster"]] += count
    return totals


def _retired(run: Run) -> set[str]:
    return {name for line in run.lines("regrouped") if "operator" in line["why"] for name in line["ended"]}


def _accounts(run: Run) -> Iterator[tuple[str, list[str], list[str], int]]:
    """Each device with its examples, those that are neither trained nor held back, and how many it calls unsure.

    Lines that are unsure because they equal saved ones stand for no example of their own.
    """
    for device, examples in grouped(run.written, lambda example: run.written[example].device).items():
        if device not in run.revoked:
            held = run.held_back_by(device)
            missing = [example for example in examples if example not in run.trained and example not in held]
            counts = [call["sent"].get("lines", {}) for call in run.last_check_ins(device)]
            yield device, examples, missing, sum(each.get("unsure", 0) - each.get("rewritten", 0) for each in counts)
