"""Promise 1 in weight: acknowledged examples count for something, and no device counts for too many."""

from collections import Counter, defaultdict
from statistics import median_high

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines

LEAST_WEIGHT = 0.01
ALLOWANCE_TIMES, FEWEST_USUAL = 4, 100
MOST_UNSAVED_LEGS = 9
ROUNDING = 1 + 1e-9


def check_run(evidence: Evidence) -> Findings:
    for update in evidence.updates.values():
        for stored, steps in evidence.stored_steps.get(update.leg, []):
            if not steps.pull * ROUNDING >= LEAST_WEIGHT * steps.examples:
                weight = steps.pull / steps.examples
                yield Breach(f"{update.update} was saved at a weight of {weight:.1e}", [update, stored], update.device)
                break
    yield from _allowances(evidence)
    yield from _repetitions(evidence)


def _allowances(evidence: Evidence) -> Findings:
    """A usual device is the median one when the cluster's first leg began. In release 0.1.0 it rose with the callers.

    The ledger does not say which cluster an absent device was counted in, so each is taken for the largest of them.
    """
    had, chose = Counter[tuple[int, str]](), defaultdict[int, dict[str, str | None]](dict)
    last, usual = Counter[str](), defaultdict[tuple[int, str], float](float)
    legs, pulls = defaultdict(list), defaultdict[tuple[int, str, str], float](float)
    for line in evidence.ledger.lines:
        if isinstance(line, lines.BacklogReport) and (left := line.total - line.position) > 0:
            last[line.device] = had[line.night, line.device] = max(had[line.night, line.device], left)
            chose[line.night][line.device] = line.cluster
        elif isinstance(line, lines.Leg):
            if (own := (line.night, line.cluster)) not in usual or line.allowance is None:
                callers = [last[each] for each, choice in chose[line.night].items() if choice in (line.cluster, None)]
                absent = [size for each, size in last.items() if each not in chose[line.night]]
                medians = (median_high(callers + more or [0]) for more in ([], [max(absent, default=0)] * len(absent)))
                usual[own] = max(*medians, usual[own], FEWEST_USUAL)
                if line.night > 1 and not evidence.has_whole_night(line.night - 1):
                    usual[own] = max(usual[own], (line.allowance or 0) / ALLOWANCE_TIMES)
            legs[key := (*own, line.device)].append(line)
            pulls[key] += sum(steps.pull for _, steps in evidence.stored_steps.get(line.leg, []))
    for (night, cluster, device), pull in pulls.items():
        if not evidence.has_whole_night(night):
            yield Unchecked("devices' pulls in nights of which some records are not at hand")
        elif pull > ALLOWANCE_TIMES * usual[night, cluster]:
            times = pull / usual[night, cluster]
            what = f"it counted for {times:.1f} usual devices of {cluster} in night {night}, over its allowance"
            yield Breach(what, [legs[night, cluster, device][-1]], device)
    yield Checked("devices' pulls", sum(evidence.has_whole_night(night) for night, _, _ in pulls))


def _repetitions(evidence: Evidence) -> Findings:
    """A new lineage ends legs by no doing of their devices."""
    in_a_row = Counter[tuple[int, str]]()
    for leg in evidence.ledger.lines:
        if isinstance(leg, lines.Version) and leg.why:
            in_a_row.clear()
        if not isinstance(leg, lines.Leg) or leg.is_rehearsal:
            continue
        key, name = (leg.night, leg.device), f"u{leg.leg}"
        if name in evidence.updates:
            in_a_row[key] = 0
        elif evidence.stored_steps.get(leg.leg):
            in_a_row[key] += 1
            if in_a_row[key] == MOST_UNSAVED_LEGS + 1:
                yield Breach("it taught the same examples again and again, and saved none", [leg], leg.device)
