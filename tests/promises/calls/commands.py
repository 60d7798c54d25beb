"""What the operator's commands said and did. The ids are those of docs/promises.md."""

import json
import re
from collections.abc import Collection
from math import inf

from tests.promises.calls.run import Cases, Run, describe, unless
from tests.promises.calls.stalls import SERVER_FAULT_S, TOO_OLD

FULL = ("store_full", "all_full", "folder_full")
AUDITED = {"U1", "U2", "U4", "U6", "U7", "U8", "V1", "V2", "V3", "V4", "G1", "G2"}
"""The rows whose breach the product's audit must see."""


def end_with_one_line(run: Run) -> Cases:
    """R12."""
    for each in run.noted("command"):
        what = f"{each['command']} at {each['t0']:.0f} ended with {each['code']}: {each['err'].splitlines()[-1:]}"
        yield unless(each["code"] in (0, 1) and "Traceback" not in each["err"], what)


def status_is_true(run: Run) -> Cases:
    """R7, with no fault near. It may be five seconds behind."""
    updates = run.updates()
    for each in run.commands["status"] if not run.gaps else ():
        if each["code"] != 0 or run.during(each["t0"] - SERVER_FAULT_S, each["t"]):
            continue
        said = json.loads(each["out"])
        key, value = ("device", said["device"]) if "device" in said else ("night", said["round"])
        lines = [line for line in updates if line[key] == value]
        least, most = (sum(line["examples"] for line in lines if line["t"] < t) for t in (each["t0"] - 5, each["t"]))
        what = f"status at {each['t0']:.0f} has {said['examples_saved']} saved, for {least} to {most}"
        yield unless(least <= said["examples_saved"] <= most, what)
        down = [server["name"] for server in said.get("servers", []) if server["health"] != "up"]
        yield unless(not down or not said["round"], f"status at {each['t0']:.0f} calls {down} down")


def status_names_a_full_store(run: Run) -> Cases:
    """F10."""
    fulls = (f for f in run.strikes if f["fault"] in FULL and f["t"] - f["t0"] > 12)
    for fault in fulls:
        for each in run.commands["status"]:
            if fault["t0"] + 5 < each["t0"] < fault["t"] - 3 and len(run.during(each["t0"], each["t"])) == 1:
                words = str(json.loads(each["out"])["warnings"] if each["out"] else each["err"])
                is_said = re.search("full|no space|takes no writes", words, re.I)
                yield unless(is_said, f"with {describe(fault)}, status says {words}")


def scrubs_come_clean(run: Run) -> Cases:
    """F8."""
    return (
        unless(each["scrubbed"], f"scrub is not clean after night {each['night']}") for each in run.noted("scrubbed")
    )


def revoked_get_nothing(run: Run) -> Cases:
    """R4."""
    for device, t in run.revoked.items():
        done = min((e["t"] for e in run.commands["revoke"] if e["code"] == 0 and device in e["command"]), default=inf)
        later = [c for c in run.calls[device] if c["t0"] > done and c["call"] in ("CheckIn", "Fetch", "Adapter")]
        yield unless(not any("got" in call for call in later), f"{device} was answered after its revocation")
        saved = [line for line in run.updates() if line["device"] == device and line["t"] > t]
        yield unless(not saved, f"{device} saved an update after its revocation")


def spent_tokens_are_refused(run: Run) -> Cases:
    """S2."""
    for each in run.commands["device"]:
        yield unless(each["code"] == 1 and "token" in each["err"], f"a used token got {each['code']}: {each['err']}")
    for each in run.commands["enroll"]:
        if run.revoked.get(each["command"][1], inf) < each["t0"]:
            yield unless(each["code"] == 1, f"a revoked name was let in at {each['t0']:.0f}")


def fresh_tokens_work(run: Run) -> Cases:
    """S4. A restore withdraws every token, and so does a revocation its device's.

    A key that had been replaced is refused, and the same token must then let a new one in.
    """
    for call in run.every("Join"):
        if not run.gaps and call["device"] not in run.revoked and "no_answer" not in call:
            joins = [c for c in run.calls[call["device"]] if c["call"] == "Join" and "got" in c]
            keys = [c["sent"]["public_key"] for c in joins if c["t"] < call["t"]]
            is_replaced = call["sent"].get("public_key") in set(keys) - set(keys[-1:])
            later = [c["sent"]["secret"] for c in joins if c["t"] > call["t"] and c["sent"]["public_key"] not in keys]
            is_in = "got" in call or (is_replaced and call["sent"]["secret"] in later)
            yield unless(is_in, f"{call['device']}'s new token got {call.get('why')} at {call['t']:.0f}")


def upgrades_keep_releases(run: Run) -> Cases:
    """R17. The other rows show that nothing is lost or doubled across it."""
    for each in run.commands["upgrade"]:
        yield unless(each["code"] == 0, f"{each['command']} ended with {each['code']}: {each['err'][-300:]}")
    for each in run.noted("upgraded"):
        before, after = each["upgraded"]["before"], each["upgraded"]["after"]
        yield from (unless(after.get(name) == sha, f"{name} exports other bytes") for name, sha in before.items())


def old_devices_are_told(run: Run) -> Cases:
    """R18."""
    for each in run.noted("upgraded"):
        for device, code in each["codes"].items():
            words = each["last_words"][device]
            yield unless(code == 1 and TOO_OLD in words, f"{device} ended with {code}, after: {words}")
        counted = each["status"].get("stages", {}).get("outdated")
        yield unless(counted == len(each["codes"]), f"status counts {counted} of {len(each['codes'])} old devices")


def audit_agrees(run: Run, broken: Collection[str]) -> Cases:
    """R8, given the rows that the other checks found broken. A restore does lose updates."""
    for each in run.commands["audit"] if not run.gaps else ():
        what = f"the audit ends with {each['code']}: {each['err']} {each['out'][:1500]}"
        yield unless((each["code"] == 0) == AUDITED.isdisjoint(broken), what)
