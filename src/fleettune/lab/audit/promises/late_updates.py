"""Promise 4: every update gets one answer, the answer is true, and one that missed its round was told so."""

from collections import defaultdict
from collections.abc import Sequence

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.lab.runs.history import Event
from fleettune.ops.transcript import lines

PROMISE = "An update that arrives after its round has closed is refused with a reason or carried, never dropped."


def check_run(evidence: Evidence) -> Findings:
    closings = {line.night: line for line in evidence.ledger.of(lines.Closed)}
    late = 0
    for name, update in evidence.updates.items():
        closing = closings.get(update.trained_for)
        if closing and closing.sequence < update.sequence:
            late += 1
            if not update.carried:
                yield Breach(f"{name} came after its round had closed, and was saved as if in time", [closing, update])
            versions = evidence.merged_in.get(name, [])
            if not versions and evidence.may_be_merged_unseen(update):
                yield Unchecked("carried updates whose version is yet to come, or is in records that are not at hand")
            elif not any(each.night > closing.night or each.why for each in versions):
                yield Breach(f"{name} came after its round had closed, and no later round merged it", [closing, update])
        elif update.carried:
            yield Breach(f"{name} came in time, and was called carried", [update])
        if refusal := evidence.refusals.get(name):
            yield Breach(f"{name} was both saved and refused", [update, refusal])
    yield Checked("updates carried into a later round", late)


def check_device(evidence: Evidence, device: str, history: Sequence[Event]) -> Findings:
    sent: dict[str, Event] = {}
    answers: dict[str, list[Event]] = defaultdict(list)
    lost_with_its_disk: set[str] = set()
    for event in history:
        if event.update and event.event == "sent":
            sent[event.update] = event
            lost_with_its_disk.discard(event.update)
        elif event.update and event.event in ("acked", "refused"):
            answers[event.update].append(event)
        elif event.event == "injected" and event.what == "restart" and event.disk in ("old", "empty"):
            lost_with_its_disk.update(sent)
        elif event.event == "injected" and event.what == "duplicate" and event.same is False:
            yield Breach("an update was sent twice, and got two different answers", [event])
    for name, sending in sent.items():
        if name in answers:
            yield from _check_answers(name, answers[name], evidence.updates.get(name))
        elif name in lost_with_its_disk or name in evidence.updates:
            yield Unchecked("answers that a device did not hear, having lost its disk or stopped once it was saved")
        else:
            unanswered = Breach(f"{name} was sent, and was neither saved nor refused to its device", [sending])
            yield evidence.unless_lines_were_lost(device, unanswered)
    yield Checked("updates sent", len(sent))


def _check_answers(name: str, answers: Sequence[Event], saved: lines.Update | None) -> Findings:
    first = answers[0]
    if len({(answer.event, answer.carried, answer.reason) for answer in answers}) > 1:
        yield Breach(f"{name} got different answers", [*answers])
    elif first.event == "refused" and not first.reason:
        yield Breach(f"{name} was refused without a reason", [first])
    elif first.event == "refused" and saved:
        yield Breach(f"{name} was refused to its device, and saved all the same", [first, saved])
    elif first.event == "acked" and first.carried and not saved:
        yield Breach(f"{name} was said to be carried, and was dropped", [first])
    elif first.event == "acked" and saved and first.carried != saved.carried:
        yield Breach(f"the device and the ledger disagree on whether {name} was carried", [first, saved])
