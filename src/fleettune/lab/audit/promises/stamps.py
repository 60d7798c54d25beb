"""Promise 3: a leg's ticket, its device's gradients, its server's log and the ledger must tell one story."""

from collections import defaultdict
from collections.abc import Sequence

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.lab.audit.promises import tallies
from fleettune.lab.runs.history import Event
from fleettune.ops.transcript import lines

PROMISE = "Gradients apply only to the version that produced them, and stale activations are refused."


def check_run(evidence: Evidence) -> Findings:
    for number, accounts in evidence.server_legs.items():
        leg = evidence.legs.get(number)
        for account in accounts:
            if leg is None:
                yield Breach(f"a server trained leg {number}, which the ledger never started", [account])
            elif (account.device, account.version) != (leg.device, leg.version):
                yield Breach(f"a server trained leg {number} for another device or version", [leg, account])
    for update in evidence.updates.values():
        if not (accounts := evidence.server_legs.get(update.leg, [])):
            yield Unchecked("saved updates whose split server's log is gone, so that only the device vouches for them")
        elif all(account.steps < update.steps for account in accounts):
            yield Breach(f"{update.update} was saved with more steps than its server took", [update, *accounts])
    yield Checked("legs in servers' logs", len(evidence.server_legs))
    yield from _check_order_of_steps(evidence)
    yield from tallies.check_weights_met(evidence)


def check_device(evidence: Evidence, device: str, history: Sequence[Event]) -> Findings:
    trained = {event.leg: event for event in history if event.event in ("trained", "rehearsed")}
    for number, event in trained.items():
        if (leg := evidence.legs.get(number or 0)) is None or leg.device != device:
            yield Breach(f"it trained leg {number}, which the ledger did not give it", [event])
        elif not _are_in_turn(event, leg.leg, leg.version):
            yield Breach(f"in leg {number} it applied a gradient of another leg, version or step", [leg, event])
    for update in evidence.updates_of.get(device, []):
        if (training := trained.get(update.leg)) is None:
            untrained = Breach(f"{update.update} was saved, but its device has no record of training it", [update])
            yield evidence.unless_lines_were_lost(device, untrained)
        elif max((first + count for _, _, first, count in training.applied), default=0) < update.steps:
            yield Breach(f"{update.update} was saved with more steps than its device took", [training, update])
    for number, event in trained.items():
        stored = evidence.stored_steps.get(number or 0, [])
        added_to = [(update.replica, step) for update, each in stored for step in each.steps]
        # Beyond what was handed in, a leg may have one more: the step whose reply it never got.
        heard = set(event.replica_steps)
        unknown = [index for index, step in enumerate(added_to) if step not in heard]
        handed_in = saved.steps if (saved := evidence.updates.get(f"u{number}")) else 0
        if len(unknown) > 1 or (unknown and unknown[0] < handed_in):
            what = f"a gradient of leg {number} was added to other weights than had produced it"
            yield Breach(what, [event, *(update for update, _ in stored)])
    replays = [event for event in history if event.event == "injected" and event.what == "replay"]
    for event in replays:
        if event.answer == "accepted":
            yield Breach("an old step's activations were sent again, and accepted", [event])
    yield Checked("gradients", sum(event.steps for event in trained.values()))
    yield Checked("stale activations sent on purpose", sum(event.answer != "unanswered" for event in replays))


def _check_order_of_steps(evidence: Evidence) -> Findings:
    """Turns are numbered as they begin, so one that is stored after a higher one had met earlier weights."""
    latest: dict[tuple[str, int], int] = {}
    seen: dict[tuple[str, int], set[int]] = defaultdict(set)  # a turn that is named twice breaks promise 1
    replays = {number for number, leg in evidence.legs.items() if leg.is_replay}  # their passes move no weights
    for update in evidence.ledger.of(lines.ReplicaUpdate):
        key = update.cluster, update.replica
        turns = {turn for leg in update.legs if leg.leg not in replays or leg.pull for turn in leg.steps} - seen[key]
        seen[key] |= turns
        if update.slow_steps:
            yield Unchecked("steps from before release 0.4.0 that slow devices took on a copy of the weights")
            turns -= {each.step for each in update.slow_steps}
        if turns and min(turns) < latest.get(key, -1):
            yield Breach(f"{update.update} applies a gradient to later weights than had produced it", [update])
        latest[key] = max([latest.get(key, -1), *turns])


def _are_in_turn(event: Event, leg: int, version: int) -> bool:
    """Steps follow one another. A device may be sent back to an earlier one, but never skips any."""
    due = 0
    for its_leg, its_version, first, count in event.applied:
        if (its_leg, its_version) != (leg, version) or first > due:
            return False
        due = first + count
    return sum(count for *_, count in event.applied) == event.steps
