"""Promise 1, by ids and by ranges of examples. `arithmetic` checks that the sums agree with the ids."""

from collections.abc import Sequence
from itertools import pairwise

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.lab.audit.promises import arithmetic, muting, pulls, quorums, server_halves, set_aside, shares, tallies
from fleettune.lab.runs.history import Event
from fleettune.lab.workloads.thefts import THEFTS
from fleettune.ops.transcript import lines

PROMISE = "Every acknowledged update is in exactly one version, never lost and never counted twice."


def check_run(evidence: Evidence) -> Findings:
    saved: list[lines.Update | lines.ReplicaUpdate] = [
        *evidence.ledger.of(lines.Update),
        *evidence.ledger.of(lines.ReplicaUpdate),
    ]
    for update in saved:
        if (last := evidence.all_updates[update.update]) is not update:
            yield Breach(f"{update.update} was saved more than once", [update, last])
    for name, update in evidence.all_updates.items():
        versions = evidence.merged_in.get(name, [])
        if not versions and name in evidence.lost:
            yield Breach(f"{name} was saved, and is in 0 versions: its file was lost", [update])
        elif not versions and evidence.may_be_merged_unseen(update):
            yield Unchecked("saved updates whose version is yet to come, or is in records that are not at hand")
        elif len(versions) != 1:
            yield Breach(f"{name} was saved, and is in {len(versions)} versions", [update, *versions])
        elif versions[0].cluster != update.cluster:
            yield Breach(f"{name} was trained in {update.cluster} and merged elsewhere", [update, *versions])
        elif versions[0].sequence < update.sequence:
            yield Breach(f"{name} was merged before it was saved", [update, *versions])
    for name, versions in evidence.merged_in.items():
        if name not in evidence.all_updates:
            yield Breach(f"{name} is in a version but was never saved", [*versions])
    for updates in evidence.updates_of.values():
        yield from _overlaps([each for each in updates if each.update not in evidence.unsaved])
    yield Checked("saved updates", len(evidence.updates))
    yield from server_halves.check_run(evidence)
    yield from tallies.check_run(evidence)
    yield from muting.check_run(evidence)
    yield from set_aside.check_run(evidence)
    yield from pulls.check_run(evidence)
    yield from quorums.check_run(evidence)
    yield from arithmetic.check_run(evidence)
    yield from shares.check_run(evidence)


def check_device(evidence: Evidence, device: str, history: Sequence[Event]) -> Findings:
    yield from server_halves.check_device(evidence, history)
    sent = {event.update: event for event in history if event.event == "sent"}
    acknowledged = {event.update: event for event in history if event.event == "acked"}
    for name, ack in acknowledged.items():
        if (update := evidence.updates.get(name or "")) is None or update.device != device:
            yield Breach(f"{name} was acknowledged, but the ledger has not saved it for this device", [ack])
    queues: dict[str | None, range | None] = {}
    queue, held_back, ends = None, 0, dict[int, int]()
    for event in history:
        if event.event == "read":
            queue = range(event.position or 0, (event.position or 0) + event.usable)
            held_back = event.held_back
        elif event.what in THEFTS:  # a thief trains examples that were never queued
            queue = None
        elif event.event == "sent":
            queues.setdefault(event.update, queue)
            # A workload's file does not change, so a queue that grows has taken trained examples for new.
            if evidence.emulation and queue and (end := queue.stop + held_back) > ends.setdefault(event.night, end):
                again = Breach(f"{event.update} comes of examples that were queued a second time", [event])
                yield evidence.unless_lines_were_lost(device, again)
    for update in evidence.updates_of.get(device, []):
        if (sending := sent.get(update.update)) is None:
            unsent = Breach(f"{update.update} was saved, but its device never sent it", [update])
            yield evidence.unless_lines_were_lost(device, unsent)
        elif _examples(sending) != _examples(update):
            yield Breach(f"{update.update} was saved with other examples than were sent", [sending, update])
        elif (queue := queues[update.update]) is None:
            yield Unchecked("updates of examples that the device did not record reading")
        elif update.position < queue.start or update.position + update.examples > queue.stop:
            unread = Breach(f"{update.update} counts examples that its device does not have", [update])
            yield evidence.unless_lines_were_lost(device, unread)
    yield Checked("acknowledgements", len(acknowledged))


def _examples(record: Event | lines.Update) -> tuple[object, ...]:
    return record.cluster, record.position, record.examples


def _overlaps(updates: Sequence[lines.Update]) -> Findings:
    for first, second in pairwise(sorted(updates, key=lambda update: update.position)):
        if second.position < first.position + first.examples:
            yield Breach(f"{first.update} and {second.update} count the same examples", [first, second], first.device)
