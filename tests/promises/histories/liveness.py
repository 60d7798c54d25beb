"""Faults may cost time, but only so much. The ids are those of docs/promises.md."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from tests.promises.histories.safety import Breaches
from tests.promises.record import Line, Record, end_of, file_of

PAUSE_S = 60.0
IDLE_S = 75.0  # how long a round may stay open with nobody at work
CALM_CLOSE_S = 5.0  # how late a round may close when no fault is near
SLOT_S = 120.0  # a leg's length and the server's patience, with room to spare
SLOW_IN_PART = 0.95


class Wait(NamedTuple):
    start: float
    seconds: float
    what: str


def merged_by_night(record: Record) -> Counter[tuple[str, str, int]]:
    """Examples saved, by device, file and the night for which they were trained."""
    merged = Counter[tuple[str, str, int]]()
    for line in record.updates():
        merged[line["device"], file_of(line), line["trained_for"]] += line["examples"]
    return merged


def lost_disks(record: Record) -> Counter[tuple[str, int]]:
    """By device and night. A device holds examples back again each time."""
    restarts = [line for line in record.events("injected") if line["what"] == "restart"]
    return Counter((line["device"], line["night"]) for line in restarts if line["disk"] != "same")


def most_held_back(record: Record, device: str, night: int) -> int:
    """So many for each cluster that it trained in."""
    sent = (line for line in record.histories.get(device, ()) if line["event"] == "sent" and line["night"] == night)
    return record.held_back * max(1, len({line["cluster"] for line in sent}))


def said_held_back(record: Record, device: str, night: int) -> int:
    reads = [line for line in record.histories[device] if line["event"] == "read" and line["night"] == night]
    return reads[-1]["held_back"] if reads else 0


def coverage(record: Record) -> Breaches:
    """F4, for a window that allows it. A device leaves out just what it says that it holds back."""
    merged, slow = merged_by_night(record), []
    for (device, name), examples in record.data.items():
        night = int(name.removeprefix("night-").removesuffix(".jsonl"))
        unmerged, most = len(examples) - merged[device, name, night], most_held_back(record, device, night)
        if record.is_normal(device) and not unmerged == said_held_back(record, device, night) <= most:
            yield f"{device} had no fault, and {merged[device, name, night]} of {len(examples)} of {name} were merged"
        if record.is_slow(device) and not record.has_own_fault(device) and examples:
            slow.append(merged[device, name, night] > 0)
    if sum(slow) < SLOW_IN_PART * len(slow):
        yield f"only {sum(slow)} of {len(slow)} slow devices were merged in part"


def devices_live_on(record: Record) -> Breaches:
    """F11."""
    yield from (f"{device} ended for good" for device in record.ended)


def true_report(record: Record) -> Breaches:
    """R15."""
    merged, disks_lost = merged_by_night(record), lost_disks(record)
    for night in record.report["nights"]:
        number = night["night"]
        updates = [line for line in record.updates() if line["trained_for"] == number and not line["carried"]]
        for figure in ("examples", "tokens"):
            if night[f"{figure}_merged"] != sum(line[figure] for line in updates):
                yield f"the report's {figure}_merged for night {number} is not the ledger's"
        for device in record.devices:
            said, name = night["devices"].get(device, {}), f"night-{number}.jsonl"
            unmerged = len(record.data.get((device, name), [])) - merged[device, name, number]
            held_back = most_held_back(record, device, number) * (1 + disks_lost[device, number])
            if not said.get("outcome"):
                yield f"the report gives no outcome for {device} in night {number}"
            elif said["outcome"] == "merged" and not (
                unmerged == said["examples_held_back"] <= held_back
                or (disks_lost[device, number] and 0 <= unmerged <= held_back)
            ):
                yield f"the report calls {device} merged in night {number}, and it was not"


def rounds_close_on_time(record: Record) -> Breaches:
    """F13."""
    closes = record.by("closed", "night")
    for opened in record.lines("opened"):
        night, due = opened["night"], opened["t"] + opened["window_s"]
        if night not in closes:
            yield f"round {night} never closed"
            continue
        closed = closes[night]
        troubled = record.is_troubled(due, closed["t"])
        if closed["t"] > due + (PAUSE_S if troubled else CALM_CLOSE_S):
            yield f"round {night} closed {closed['t'] - due:.0f} s after its window"
        calls = [line["t"] for line in record.events("handed", "sent", "finished") if line["t"] < closed["t"]]
        calls += [end_of(f) for f in record.faults if f["action"] in ("restore", "upgrade") and f["t"] < closed["t"]]
        if (idle_s := closed["t"] - max([opened["t"], *calls])) > IDLE_S:
            yield f"round {night} stayed open for {idle_s:.0f} s with nobody at work"
        if any(leg["night"] == night and leg["sequence"] > closed["sequence"] for leg in record.lines("leg")):
            yield f"a leg was started after round {night} had closed"


def left_slots(record: Record) -> Iterator[tuple[Line, bool]]:
    """Each leg that a device began and did not close, whose server ran on for long enough; and whether it was freed."""
    legs = record.by("leg", "leg")
    closed = {line["update"] for line in record.events("sent")}
    for history in record.histories.values():
        for line, after in pairwise(line for line in history if line.get("what") not in ("replay", "lost_reply")):
            stepped = after.get("what") in ("silent", "restart") or after.get("steps")
            if (
                line["event"] != "handed"
                or line.get("to_use")
                or not stepped
                or f"u{line['leg']}" in closed
                or line["leg"] not in legs
                or not record.was_opened(line["leg"])
            ):
                continue
            leg = legs[line["leg"]]
            log, due = record.logs.get(leg["server"], []), after["t"] + SLOT_S
            if any(entry.get("leg") == leg["leg"] for entry in log):
                yield leg, True
            elif log and log[-1]["t"] > due and not _lost_its_slots_or_its_log(record, leg, due):
                yield leg, False


def no_slot_leaks(record: Record) -> Breaches:
    """F16."""
    yield from (f"{leg['server']} never freed leg {leg['leg']}" for leg, freed in left_slots(record) if not freed)


def waits(record: Record) -> Iterator[Wait]:
    """Every stretch for which work that was ready stood still."""
    normal_acks = [line for line in record.events("acked") if record.is_normal(line["device"])]
    first_sent = {line["update"]: line["t"] for line in reversed(record.events("sent"))}
    for ack in normal_acks:
        start = first_sent[ack["update"]]
        yield Wait(start, ack["t"] - start, f"{ack['update']} waited for its answer")
    for handed, after in pairwise(record.events("handed", "trained")):
        if record.is_normal(handed["device"]) and after["event"] == "trained" and after["leg"] == handed.get("leg"):
            unstepped_s = after["t"] - handed["t"] - sum(after["step_ms"]) / 1000
            longest_s = max([unstepped_s, *(ms / 1000 for ms in after["step_ms"])])
            yield Wait(after["t"] - longest_s, longest_s, f"leg {handed['leg']} waited for its split server")
    homes = record.homes()
    for line in record.updates():
        for version in homes[line["update"]] if not line["carried"] else []:
            yield Wait(line["t"], version["t"] - line["t"], f"{line['update']} waited to be merged")
    for opened in record.lines("opened"):
        ours = [ack["t"] for ack in normal_acks if ack["night"] == opened["night"] and not ack["carried"]]
        saves = [line["t"] for line in record.updates() if opened["t"] < line["t"] <= max(ours, default=0)]
        for before, after in pairwise(sorted([opened["t"], *saves])):
            yield Wait(before, after - before, f"the fleet saved nothing in night {opened['night']}")


def short_pauses(record: Record) -> Breaches:
    """F17."""
    yield from (f"{wait.what} for {wait.seconds:.0f} s" for wait in waits(record) if wait.seconds > PAUSE_S)


def longest_pauses(record: Record) -> dict[str, Wait]:
    """By role: the longest wait that overlaps one of its faults, whatever else was wrong at the time."""
    longest, every = dict[str, Wait](), sorted(waits(record), key=lambda wait: wait.seconds)
    for wait in every:
        for fault in record.faults:
            if wait.start < end_of(fault) and fault["t"] < wait.start + wait.seconds:
                longest[fault["role"]] = wait
    return longest


def _lost_its_slots_or_its_log(record: Record, leg: Line, until: float) -> bool:
    restarts = [entry["t"] for entry in record.logs[leg["server"]] if entry["message"].startswith("starting")]
    struck = [fault for fault in record.faults if leg["server"] in fault["nodes"] and fault["action"] == "full_disk"]
    return any(leg["t"] < t < until for t in restarts) or any(f["t"] < until and leg["t"] < end_of(f) for f in struck)
