"""How long devices waited, and what became of a night's work. The ids are those of docs/promises.md."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from tests.promises.calls.run import NO_COMPANY, Cases, Run, describe, grouped, kind_of, unless
from tests.promises.histories import liveness

PAUSE_S, STALL_S, VERSION_S, BUDGET_S = 60, 30, 15, 45
OWN_FAULT_S, SERVER_FAULT_S = 62, 20
"""For how long after its end a fault counts as near."""
SILENCE_S = 10
ALONE = "too few of its cluster's devices are present"
LONGEST_WAIT_SHARE, LONGEST_HOLD_S = 0.02, 10
TOGETHER = ("calm", "single", "marooned", "rolling", "examined", "census", "machines", "clock", "engines")
"""The nights in which all devices are on from the start, and servers fail only one at a time."""
TOO_OLD = "another release"
IN_TURN = ("machines", "clock", "engines")
"""The nights whose faults come one at a time, and so excuse nothing."""
TRACEBACK = re.compile(
    r"Traceback \(most recent call last\):.*?(?:\n|\\n)([\w.]+(?:Error|Exception|Group)\b[^\n\\]{0,90})", re.S
)


class Stall(NamedTuple):
    start: float
    seconds: float
    faults: int
    """Of servers, near it. One that strikes several machines counts as two."""
    what: str
    cause: str
    """The kind of fault, if only one was near."""


def stalls(run: Run) -> Iterator[Stall]:
    """From one answered gradient or hand-in to the next, for a device with work left and no fault of its own.

    Its wait for devices that the rig has switched off is no stall.
    """
    for device, calls in run.calls.items():
        steps = [c for c in calls if c["call"] in ("Backward", "HandIn") and "got" in c and "probe" not in c]
        steps = [c for c in steps if c["call"] == "HandIn" or not run.is_rehearsal(c["sent"]["stamp"][0])]
        check_ins = [call for call in calls if call["call"] == "CheckIn"]
        rests = [c["t"] for c in check_ins if "finished" in c.get("got", {}) or "pause" in c["sent"]]
        rests += [c["t"] for c in check_ins if c.get("refused") in NO_COMPANY]  # which F4 judges
        for start, end in (pair for pair in pairwise(call["t"] for call in steps) if pair[1] > run.old_until):
            if end - start < 1 or any(start < t < end for t in rests) or run.during(start - OWN_FAULT_S, end, device):
                continue
            faults = run.during(start - SERVER_FAULT_S, end)
            seconds = end - start - waited_for_latecomers(run, device, start, end)
            what = f"{device} waited {seconds:.0f} s from {start:.0f}, with {list(map(describe, faults))}"
            count = len(faults) + any(len(fault["on"]) > 1 for fault in faults)
            cause = kind_of(faults[0]) if len(faults) == 1 else ""
            yield Stall(start=start, seconds=seconds, faults=count, what=what, cause=cause)


def waited_for_latecomers(run: Run, device: str, start: float, end: float) -> float:
    """How long coordinators held its calls for want of company that it truly lacked, while a latecomer was off.

    Neither a call nor the whole wait may last longer than it should.
    """
    if _kind_of_night_at(run, start) != "late":
        return 0.0
    opened = [line for line in run.lines("opened") if line["t"] < start][-1]
    tonight = [call for call in run.every("CheckIn") if call["sent"]["round"] == opened["night"]]
    own = (call for call in tonight if call["device"] == device and start <= call["t0"] < end)
    held = (c for c in own if ALONE in c.get("got", {}).get("why", "") and _awaits_a_latecomer(run, tonight, c))
    return min(sum(min(c["t"] - c["t0"], LONGEST_HOLD_S) for c in held), LONGEST_WAIT_SHARE * opened["window_s"])


def _awaits_a_latecomer(run: Run, tonight: list[dict], check_in: dict) -> bool:
    """Whether one that may be of its cluster has yet to call, and fewer than two others have come to that cluster.

    Those that wait too, or have finished and could rehearse, are company that a coordinator must bring together.
    """
    cluster, earlier = check_in["sent"].get("cluster"), [call for call in tonight if call["t0"] <= check_in["t0"]]
    waiting = (c for c in earlier if ALONE in c.get("got", {}).get("why", "") and c["sent"].get("cluster") == cluster)
    tickets = [each for each in run.tickets.values() if each["t"] < check_in["t0"]]
    trained = (each for each in tickets if (each["night"], each["cluster"]) == (check_in["sent"]["round"], cluster))
    others = {each["device"] for each in (*waiting, *trained) if not run.is_slow(each["device"])} - {check_in["device"]}
    to_come = {call["device"] for call in tonight} - {call["device"] for call in earlier}
    homes = ({each["cluster"] for each in tickets if each["device"] == name} for name in to_come)
    return len(others) < 2 and any(cluster in its or not its for its in homes)


def one_fault_pauses_briefly(run: Run) -> Cases:
    """F2."""
    return (unless(each.seconds < PAUSE_S, each.what) for each in stalls(run) if each.faults < 2)


def one_fault_stalls_nobody(run: Run) -> Cases:
    """F3."""
    return (unless(each.seconds < STALL_S, each.what) for each in stalls(run) if each.faults < 2)


def silent_devices_stall_nobody(run: Run) -> Cases:
    """F5."""
    silences = [fault for fault in run.strikes if fault["fault"] in ("device_pause", "cut_depot")]
    for each in stalls(run):
        if not each.faults and any(fault["t0"] < each.start < fault["t"] for fault in silences):
            yield unless(each.seconds < STALL_S, each.what)


def nothing_waits_long(run: Run) -> Cases:
    """F17."""
    for wait in liveness.waits(run):
        if _kind_of_night_at(run, wait.start) in IN_TURN:
            yield unless(wait.seconds <= liveness.PAUSE_S, f"{wait.what} for {wait.seconds:.0f} s")


def versions_come_soon(run: Run) -> Cases:
    """F6. The small model's versions are well within the budget, so they do not wait for it.

    Any other may wait for 40 s, and for its own writing.
    """
    limit_s = VERSION_S if run.model.name == "small" else BUDGET_S
    for line in run.updates():
        for version, _ in run.named[line["update"]][:1]:
            if not line["carried"] and not run.during(line["t"] - SERVER_FAULT_S, version["t"]):
                wait_s = version["t"] - line["t"]
                yield unless(wait_s < limit_s, f"{line['update']} waited {wait_s:.0f} s for a version")


def silent_servers_are_given_up(run: Run) -> Cases:
    """F15. A server may hold a Close with signs of life, which F2 and F3 count.

    So it may a Forward, until a fault silences its machine. The device must then give up within seconds.
    """
    for call in run.every():
        is_failure = "no_answer" in call and "probe" not in call and call["call"] != "Close"
        if is_failure and not run.during(call["t0"], call["t"], call["device"]):
            wait_s = call["t"] - call["t0"]
            since = (call["t"] - f["t0"] for f in run.during(call["t0"], call["t"]) if _silences(f, call))
            is_soon = wait_s < STALL_S or (call["call"] == "Forward" and max(since, default=wait_s) < SILENCE_S)
            yield unless(is_soon, f"{call['call']} to {call['to']} took {wait_s:.0f} s to fail")


def devices_stop_and_resume(run: Run) -> Cases:
    """D7."""
    for fault in run.strikes:
        device, end = fault["on"][0], fault["t"]
        if fault["fault"] == "device_full" and not run.during(end, end + STALL_S, device):
            calls = run.calls[device]
            was_training = any(c["call"] == "Backward" and fault["t0"] - 3 < c["t"] < end for c in calls)
            idle_s = min((c["t0"] for c in calls if c["t"] > end), default=end) - end
            yield unless(
                not was_training or idle_s < STALL_S, f"{device} idled for {idle_s:.0f} s once its disk had room"
            )
        elif fault["fault"] == "device_stop":
            what = f"{device} ended {fault['ended'] - fault['t0']:.0f} s after SIGTERM, with {fault['code']}"
            yield unless(fault["code"] in (0, 77, -15), what)  # 77 is the tap's own death


def restarts_lose_no_leg(run: Run) -> Cases:
    """F12. A leg that the tap has poisoned ends by design."""
    poisoned = {
        c["sent"]["stamp"][0] for c in run.every("Backward") if c.get("refused") == "not_finite" and "probe" in c
    }
    for fault in (each for each in run.strikes if each["fault"] in ("restart", "grow", "shrink", "give_back")):
        for leg, ticket in run.tickets.items():
            is_under_way = ticket["t"] < fault["t"] and any(fault["t0"] < call["t"] for call in run.legs[leg])
            is_under_way &= not run.is_rehearsal(leg)
            if is_under_way and not run.during(ticket["t"], fault["t"] + PAUSE_S, ticket["device"]):
                what = f"leg {leg} of {ticket['device']} was lost in the restart of {fault['on'][0]}"
                yield unless(leg in run.acknowledged or leg in poisoned, what)


def rounds_close_when_all_are_done(run: Run) -> Cases:
    """F13."""
    for close, device, saved in _at_each_close(run):
        said = [call for call in run.last_check_ins(device, close["t"]) if call["sent"]["round"] == close["night"]]
        is_kept = all(saved >= call["sent"].get("backlog", {}).get("total", 0) or "refused" in call for call in said)
        yield unless(said and is_kept, f"night {close['night']} closed before {device} was done or refused")


def devices_are_merged_in_full(run: Run) -> Cases:
    """F4. A device holds examples back for each cluster and night, and again after each lost disk.

    Only one that has both lost a disk and had its file halved or sorted may park any, and no more than that file had.
    """
    yield from _overdue(run, "close")
    written = grouped(run.written.values(), lambda each: each.device)
    for close, device, saved in _at_each_close(run):
        night, disks_lost = close["night"], run.disks_lost(device, last=close["t"])
        if run.has_a_twin(device, close["t"]) or (device, night) in run.capped:  # its own faults, which D2 judges
            continue
        if close["t"] < run.old_until:
            continue
        if not disks_lost or all(run.nights[each] in IN_TURN for each in range(1, night + 1)):
            had = sum(each.night <= night for each in written[device])
            [said] = run.last_check_ins(device, before=close["t"])
            counts = said["sent"].get("lines", {})
            had -= min(counts.get("unsure", 0) - counts.get("rewritten", 0), most_parked(run, device, close["t"]))
            why = said.get("refused", "not refused")
            what = f"{device} had {saved} of {had} saved when night {night} closed ({why})"
            turns = {(e["trained_for"], e["cluster"]) for e in run.updates() if e["device"] == device}
            more = len(turns := {each for each in turns if each[0] <= night}) - len({each[0] for each in turns})
            yield unless(saved >= had - run.held_back * (night + more + disks_lost) or _was_alone(run, said), what)


def most_parked(run: Run, device: str, t: float) -> int:
    """The lines of its rewritten files, with those written since, until it has caught up on its last lost disk.

    It has by the close of the first round in which it says again what it has left.
    Sorting loses no line, so it counts only from the last close before the first loss, as of which an old disk is.
    """
    if not (losses := [each["t"] for each in run.during(0, t, device) if each.get("disk") in ("old", "empty")]):
        return 0
    closes = [each["t"] for each in run.lines("closed") if each["t"] < t]
    start = max((at for at in closes if at < min(losses)), default=0)
    end = min((at for at in closes if any(c["t0"] > max(losses) for c in run.last_check_ins(device, at))), default=t)
    rewrites = [each for each in run.noted("rewritten") if each["rewritten"] == device and each["t"] < end]
    rewrites = [each for each in rewrites if each["t"] > start or not each.get("is_sorted")]
    since = (e for e in run.noted("data") if e["data"] == device and rewrites and rewrites[0]["t"] < e["t"] < end)
    return sum(each["lines"] for each in rewrites) + sum(len(each["examples"]) for each in since)


def nobody_is_left_out_twice(run: Run) -> Cases:
    """F22."""
    refusals = (call for call in run.every("CheckIn") if call.get("refused") in NO_COMPANY)
    nights = {(call["device"], call["sent"]["round"]) for call in refusals}
    for device, night in sorted(nights):
        yield unless((device, night + 1) not in nights, f"{device} found no company in nights {night} and {night + 1}")


def verdicts_come(run: Run) -> Cases:
    """R3."""
    return _overdue(run, "verdict")


def nothing_crashes(run: Run) -> Cases:
    """F11. A join that fails ends the command, with one line. So does a key that a restore has withdrawn."""
    withdrawn = {name for e in run.commands["restore"] if e["out"] for name in json.loads(e["out"])["enroll_again"]}
    for end in (each for each in run.strikes if each["fault"] == "ended"):
        [name] = end["on"]
        calls = [each for each in run.calls.get(name, []) if each["t"] < end["t"]]
        last = calls[-1] if calls else {}
        is_told = last.get("call") == "Join" or (name in withdrawn and last.get("refused") == "not_enrolled")
        yield unless(is_told or name in run.revoked, f"{name} ended with {end['code']} at {end['t']:.0f}")
    for path in sorted(run.run.glob("logs/*.log")):
        errors = Counter(TRACEBACK.findall(path.read_text(errors="replace")))
        yield unless(not errors, f"{path.name} has tracebacks: {dict(errors)}")


def _silences(fault: dict, call: dict) -> bool:
    """Whether it stopped that call's server, and had not ended by the time the call did."""
    is_there = call["to"].partition(":")[0] in fault["on"] and fault.get("role", "split") == "split"
    return is_there and fault["fault"] in ("pause", "freeze", "cut", "cut_port") and fault["t"] > call["t"]


def _was_alone(run: Run, check_in: dict) -> bool:
    """Whether it was refused for want of company, in a night that can part devices, and truly had none.

    Others that were refused in the same cluster, and had asked again just before, are company too.
    """
    if check_in.get("refused") not in NO_COMPANY or run.nights[check_in["sent"]["round"]] in TOGETHER:
        return False
    passes = (call for call in run.every("Backward") if check_in["t"] - 10 < call["t"] < check_in["t"])
    tickets = (run.tickets[call["sent"]["stamp"][0]] for call in passes if "got" in call)
    beside = {each["device"] for each in tickets if each["cluster"] == check_in["sent"].get("cluster")}
    asking = {
        call["device"]
        for call in run.every("CheckIn")
        if call.get("refused") in NO_COMPANY and check_in["t0"] - 10 < call["t"] < check_in["t0"] - 1
        if call["sent"].get("cluster") == check_in["sent"].get("cluster")
    }
    return len(({each for each in beside if not run.is_slow(each)} | asking) - {check_in["device"]}) < 2


def _overdue(run: Run, what: str) -> Cases:
    for each in run.noted("overdue"):
        if each["overdue"] == what:
            yield f"night {each['night']}: no {what}; it waits for {each['status'].get('waiting_for')}"


def _at_each_close(run: Run) -> Iterator[tuple[dict, str, int]]:
    """Each close that neither the operator nor the window made, with each device and its examples saved by then.

    A device that was told in that round that it is too old is left out. R18 judges those.
    """
    updates = grouped(run.updates(), lambda line: line["device"])
    for close in (line for line in run.lines("closed") if not re.search("operator|window", line["why"])):
        told = {c["device"] for c in run.every() if TOO_OLD in c.get("why", "") and c["t0"] < close["t"]}
        told = told if run.nights[close["night"]] == "upgrade" else set()
        for device in sorted(run.devices.keys() - run.revoked.keys() - told):
            yield close, device, sum(line["examples"] for line in updates[device] if line["t"] < close["t"])


def _kind_of_night_at(run: Run, t: float) -> str:
    return [each["begins"] for each in run.noted("begins") if each["t"] <= t][-1]
