"""What became of each update that a device sent. The ids are those of docs/promises.md."""

from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from tests.promises.calls.run import EPOCH, TAP_S, Cases, Run, grouped, unless
from tests.promises.record import Line

NEXT_TO_NOTHING = 1e-3
"""Of a leg's weight. The device with most data has 8 usual devices', so the documents' rule gives it about a half."""
REASONS = {"leg_void", "cluster_ended", "not_enrolled", "not_finite", "malformed", "impossible_gradient"}


class Merged(NamedTuple):
    """An acknowledged update that the ledger has in a version."""

    name: str
    call: Line
    ticket: Line
    line: Line
    version: Line
    weight: float

    @property
    def receipt(self) -> Line:
        return self.call["sent"]["receipt"]

    @property
    def is_muted(self) -> bool:
        return bool(self.version["cause"] in ("rollback", "revoke", "restore") and self.version["why"])


def merged(run: Run) -> Iterator[Merged]:
    """Any other acknowledged update breaks U1 or U2."""
    for leg, call in run.acknowledged.items():
        if (lines := run.saved[leg]) and (homes := run.named[f"u{leg}"]):
            name, (version, weight) = f"u{leg} of {call['device']}", homes[0]
            yield Merged(name=name, call=call, ticket=run.tickets[leg], line=lines[0], version=version, weight=weight)


def recorded_before_acknowledged(run: Run) -> Cases:
    """U1."""
    for leg, call in run.acknowledged.items():
        yield unless(
            len(lines := run.saved[leg]) == 1, f"u{leg} of {call['device']} is in the ledger {len(lines)} times"
        )
        if lines and lines[0]["t"] > call["t"] + TAP_S:
            yield f"u{leg} of {call['device']} was acknowledged before it was recorded"


def in_one_version(run: Run) -> Cases:
    """U2."""
    for leg, call in run.acknowledged.items():
        yield unless(len(homes := run.named[f"u{leg}"]) == 1, f"u{leg} of {call['device']} is in {len(homes)} versions")
        if homes and homes[0][0]["cluster"] != run.tickets[leg]["cluster"]:
            yield f"u{leg} of {call['device']} is in another cluster's version"


def have_weight(run: Run) -> Cases:
    """U3. A replay's examples were taught at the weight of the leg that it replays."""
    replays = run.replays()
    for each in merged(run):
        weight = run.tickets.get(replays.get(each.line["leg"]), each.ticket).get("weight", 0)
        what = f"{each.name}, {each.receipt['examples']} examples in night {each.ticket['night']}, weighs {weight:.1e}"
        yield unless(each.is_muted or (each.weight and weight > NEXT_TO_NOTHING), what)


def positions_follow_on(run: Run) -> Cases:
    """U4."""
    for lines in grouped(run.updates(), lambda line: line["device"]).values():
        position = 0
        for line in lines:
            yield unless(
                run.tickets[line["leg"]]["position"] == position, f"{line['update']} does not begin at {position}"
            )
            position += line["examples"]


def passes_are_in_versions(run: Run) -> Cases:
    """U5."""
    for each in merged(run):
        leg, saved_at = each.line["leg"], each.line["sequence"]
        parts = [(update, part) for update, part in run.stored[leg] if update["sequence"] < saved_at or leg // EPOCH]
        steps = sum(len(part["steps"]) for _, part in parts)
        is_once = all(len(run.named[update["update"]]) == 1 for update, _ in parts)
        yield unless(steps >= each.receipt["steps"] and is_once, f"{steps} steps of {each.name} are in one version")
    teaching = run.acknowledged.keys() - run.replays().keys()
    for update in run.replica_updates():
        if examples := sum(part["examples"] for part in update["legs"] if part["leg"] in teaching):
            has_trace = set(update["probe"]) - set("A=")  # base64 of zeros
            yield unless(
                has_trace, f"{update['update']} of night {update['night']} left no trace of {examples} examples"
            )


def first_answers_are_final(run: Run) -> Cases:
    """U6."""
    for leg, (first, *retries) in run.answers.items():
        for retry in retries if not run.is_lost(first["t"]) else ():
            if (answer := _answer(retry)) != "not_enrolled":
                what = f"u{leg} was answered {_answer(first)}, and then {answer} by {retry['to']}"
                yield unless(answer == _answer(first), what)


def refused_are_not_merged(run: Run) -> Cases:
    """U7."""
    for leg, _ in _refusals(run):
        yield unless(not run.saved[leg] and not run.named[f"u{leg}"], f"u{leg} was refused, and is saved")


def late_are_carried_or_refused(run: Run) -> Cases:
    """U8."""
    closes = run.by("closed", "night")
    for each in merged(run):
        night, is_carried = each.ticket["night"], each.call["got"].get("carried", False)
        is_late = night in closes and closes[night]["t"] < each.line["t"]
        is_merged_later = each.version["night"] > night or each.is_muted
        is_kept = is_late == is_carried and (is_merged_later or not is_late)
        yield unless(is_kept, f"{each.name}: late {is_late}, carried {is_carried}")
    for leg, call in _refusals(run):
        yield unless(call["refused"] in REASONS and call["why"], f"u{leg} was refused without a reason")


def sent_until_answered(run: Run) -> Cases:
    """U9. The answer must come before that machine's next ticket. A twin's own tickets say nothing of it."""
    for device, lines in run.records.items():
        tickets = [c for c in run.calls[device] if c["call"] == "CheckIn" and "ticket" in c.get("got", {})]
        for leg, (first, *_) in grouped((e for e in lines if "sending" in e), lambda e: e["sending"]).items():
            own = (call["t"] for call in tickets if call.get("is_twin") == first.get("is_twin"))
            later = min((t for t in own if t > first["t"]), default=inf)
            is_answered = any(call["t"] < later for call in run.answers.get(leg, []))
            yield unless(
                is_answered or run.disks_lost(device, first["t"], later), f"u{leg} was sent, and never answered"
            )


def counts_are_true(run: Run) -> Cases:
    """U10."""
    for each in merged(run):
        made, line = run.examples_in(each.receipt), each.line
        is_true = len(made) == each.receipt["examples"] == line["examples"]
        yield unless(is_true, f"{each.name} counts {line['examples']} examples, and made {len(made)}")
        if (tokens := sum(run.written[one].tokens for one in made if one in run.written)) != line["tokens"]:
            yield f"{each.name} counts {line['tokens']} tokens, and its examples have {tokens}"


def later_tickets_void(run: Run) -> Cases:
    """U11."""
    tickets = grouped(run.tickets.values(), lambda ticket: ticket["device"])
    for each in merged(run):
        later = [t for t in tickets[each.call["device"]] if t["leg"] > each.line["leg"] and t["t"] < each.line["t"]]
        yield unless(not later, f"{each.name} was accepted after a later ticket")


def carried_keep_their_weight(run: Run) -> Cases:
    """U13."""
    for each in merged(run):
        if each.call["got"].get("carried"):
            yield unless(each.weight or each.is_muted, f"{each.name} was carried, and has no weight")


def recounts_are_true(run: Run) -> Cases:
    """U19."""
    for call in run.every("Recount"):
        if receipt := call.get("got", {}).get("receipt"):
            leg, steps = call["sent"]["stamp"][0], receipt.get("steps", 0)
            finished = {c["sent"]["stamp"][2] for c in run.legs[leg] if c["call"] == "Backward" and "got" in c}
            is_own = (receipt["leg"], receipt["device"]) == (leg, call["device"])
            is_true = finished >= set(range(steps)) and receipt.get("examples", 0) == len(run.examples_in(receipt))
            yield unless(is_own and is_true, f"{call['device']} had {len(finished)} gradients, and was given {receipt}")


def revocations_spare_others(run: Run) -> Cases:
    """R5."""
    for each in merged(run):
        if each.version["cause"] == "revoke":
            yield unless(each.call["device"] in run.revoked, f"another device's revocation muted {each.name}")


def _answer(call: Line) -> object:
    return call.get("refused") or call["got"]


def _refusals(run: Run) -> Iterator[tuple[int, Line]]:
    """A revoked device is refused even an update that was saved, so that refusal says nothing."""
    for leg, (first, *_) in run.answers.items():
        if first.get("refused") not in (None, "not_enrolled"):
            yield leg, first
