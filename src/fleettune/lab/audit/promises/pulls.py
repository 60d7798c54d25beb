"""Promise 1 in weight: acknowledged examples count for something, and no device counts for too many."""

from collections import Counter, defaultdict
from statistics import median_high, median_low

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines

LEAST_WEIGHT = 0.01
ALLOWANCE_TIMES, FEWEST_USUAL = 4, 100
MOST_UNSAVED_LEGS = 9
ROUNDING = 1 + 1e-9


def check_run(evidence: Evidence) -> Findings:
    for update in evidence.updates.values():
        if (leg := evidence.legs.get(update.leg)) and leg.is_replay:
            continue
        for stored, steps in evidence.stored_steps.get(update.leg, []):
            if not steps.pull * ROUNDING >= LEAST_WEIGHT * steps.examples:
                weight = steps.pull / steps.examples
                yield Breach(f"{update.update} was saved at a weight of {weight:.1e}", [update, stored], update.device)
                break
    yield from _allowances(evidence)
    yield from _repetitions(evidence)
    yield from _replays(evidence)


def _replays(evidence: Evidence) -> Findings:
    """A replay saves only examples that a leg of its device stored in that cluster, and did not save."""
    unsaved = dict[tuple[str, int], Counter[str]]()
    for leg in (each for each in evidence.ledger.of(lines.Leg) if not each.is_rehearsal):
        stored = sum(steps.examples for _, steps in evidence.stored_steps.get(leg.leg, []))
        if stored and not leg.is_replay:
            unsaved[leg.device, 0] = unsaved[leg.device, leg.leg] = Counter({leg.cluster: stored})
        update = evidence.updates.get(f"u{leg.leg}")
        left = unsaved.get((leg.device, leg.replayed), Counter[str]() if leg.replayed in evidence.legs else None)
        if left is not None and update and update.update not in evidence.unsaved:
            left[leg.cluster] -= update.examples
            if leg.is_replay and left[leg.cluster] < 0:
                yield Breach(f"{update.update} saved examples that no replica was taught", [leg, update], leg.device)


def _allowances(evidence: Evidence) -> Findings:
    """Release 0.1.0 had no roll calls, and its allowance rose with the callers."""
    had, chose = Counter[tuple[int, str]](), defaultdict[int, dict[str, str | None]](dict)
    allowed, former = defaultdict[tuple[int, str], float](float), defaultdict[tuple[int, str], float](float)
    legs, pulls = {}, defaultdict[tuple[int, str, str], float](float)
    for line in evidence.ledger.lines:
        night = line.night
        if isinstance(line, lines.BacklogReport) and (left := line.total - line.position) > 0:
            had[night, line.device] = max(had[night, line.device], left)
            chose[night][line.device] = line.cluster
        elif isinstance(line, lines.Revoked):
            chose[night].pop(line.device, None)
        elif isinstance(line, lines.RollCall) and (night, line.cluster) not in allowed:
            allowed[night, line.cluster] = line.allowance
            callers = {name: had[night, name] for name, choice in chose[night].items() if choice == line.cluster}
            if evidence.has_whole_night(night) and not callers.items() <= line.examples.items():
                yield Breach(f"the roll call of {line.cluster} miscounts the devices that had chosen it", [line])
            if line.allowance > ALLOWANCE_TIMES * max(median_low(line.examples.values() or [0]), FEWEST_USUAL):
                yield Breach(f"the allowance of {line.cluster} is over four of its median devices", [line])
        elif isinstance(line, lines.Leg) and not line.is_replay:
            if line.allowance is None:
                sizes = [had[night, name] for name, choice in chose[night].items() if choice in (line.cluster, None)]
                rising = ALLOWANCE_TIMES * max(median_high(sizes or [0]), FEWEST_USUAL)
                former[night, line.cluster] = max(former[night, line.cluster], rising)
            legs[key := (night, line.cluster, line.device)] = line
            pulls[key] += sum(steps.pull for _, steps in evidence.stored_steps.get(line.leg, []))
    for (night, cluster, device), pull in pulls.items():
        if not evidence.has_whole_night(night):
            yield Unchecked("devices' pulls in nights of which some records are not at hand")
        elif pull > (most := max(allowed[night, cluster], former[night, cluster])):
            what = f"it pulled {pull:,.0f} on {cluster} in night {night}, over its allowance of {most:,.0f}"
            yield Breach(what, [legs[night, cluster, device]], device)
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
