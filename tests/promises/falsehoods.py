"""Falsehoods to plant in the rig's record, one at a time. The checks of its row must catch each."""

import json
from collections.abc import Callable
from copy import deepcopy
from functools import cache
from pathlib import Path

from tests.promises import checker
from tests.promises.calls.run import Files, Run
from tests.promises.calls.updates import NEXT_TO_NOTHING
from tests.promises.record import Line


class Bed:
    """A record's own lines, and among them those of one sound leg: a falsehood must not hide behind a real breach."""

    def __init__(self, files: Files) -> None:
        self.records, self.events, self.ledger = files.records, files.events, files.ledger
        self.calls = [line for its in files.records.values() for line in its if "got" in line and "probe" not in line]
        tickets = [call["got"]["ticket"] for call in self.calls if "ticket" in call["got"]]
        legs = {ticket["leg"] for ticket in tickets if ticket.get("weight", 0) > NEXT_TO_NOTHING}
        legs &= {call["sent"]["receipt"]["leg"] for call in self.calls if call["call"] == "HandIn"}
        self.update = self.line(
            "update", lambda e: e["device"] and e["leg"] in legs and e["steps"] > 1 and not e["carried"]
        )
        leg, self.own = self.update["leg"], files.records[self.update["device"]]
        self.version = self.line("version", lambda each: self.update["update"] in each["updates"])
        self.place = self.version["updates"].index(self.update["update"])
        self.other_version = self.line("version", lambda each: each["cause"] == "merge" and each is not self.version)
        self.check_in = self.call("CheckIn", lambda each: each["got"].get("ticket", {}).get("leg") == leg)
        self.hand_in = next(c for c in self.calls if c["call"] == "HandIn" and c["sent"]["receipt"]["leg"] == leg)
        self.forwards = [c for c in self.calls if c["sent"].get("stamp", [0])[0] == leg and "prediction" in c["got"]]
        self.part = [part for line in self.ledger for part in line.get("legs", ()) if part["leg"] == leg][-1]
        self.offer = self.call("Adapter", lambda each: "version" in each["got"] and "data" not in each["got"])

    def call(self, name: str, has: Callable = lambda _: True) -> Line:
        return [each for each in self.calls if each["call"] == name and has(each)][-1]

    def line(self, kind: str, has: Callable = lambda _: True) -> Line:
        return [each for each in self.ledger if each["kind"] == kind and has(each)][-1]

    def event(self, key: str) -> Line:
        return next(each for each in self.events if key in each)

    def command(self, t: float, *words: object) -> None:
        """Has the operator run it, with success."""
        self.events.append({"t0": t, "t": t, "command": list(map(str, words)), "code": 0, "out": "", "err": ""})

    def approve(self, share: float, t: float) -> None:
        """Makes approval manual, and has the operator give each of the run's releases to that share at that time."""
        self.event("devices")["settings"].append("releases.approval=manual")
        for line in (each for each in self.ledger if each["kind"] == "released"):
            self.command(t, "release", line["cluster"], "--version", line["version"], "--share", share)

    def probe(self, kind: str, call: Line) -> Line:
        """Has the device make one of the leg's calls again, straight after it, and get the same answer."""
        self.own.insert(self.own.index(call) + 1, again := deepcopy(call) | {"probe": kind})
        return again


ROWS: dict[Callable[[Bed], None], str] = {}


def breaks(row: str) -> Callable:
    return lambda falsehood: ROWS.setdefault(falsehood, row) and falsehood


def is_caught(falsehood: Callable[[Bed], None], folder: Path) -> bool:
    """Whether its row's checks of the calls find a breach that they did not find before."""
    falsehood(Bed(files := Files.read(folder)))
    return bool(_breaches(ROWS[falsehood], Run(folder, files)) - _breaches(ROWS[falsehood], _as_it_was(folder)))


def _breaches(row: str, run: Run) -> set[str | None]:
    checks = [check for check in checker.OF_THE_RIG[row] if check.__module__ != checker.adapters.__name__]
    return {breach for check in checks for breach in check(run)} - {None}


@cache
def _as_it_was(folder: Path) -> Run:
    return Run(folder, Files.read(folder))


@breaks("U1")
def an_acknowledged_update_is_not_in_the_ledger(bed):
    bed.ledger.remove(bed.update)


@breaks("U1")
def an_update_is_acknowledged_before_it_is_recorded(bed):
    bed.hand_in["t"] = bed.update["t"] - 1


@breaks("U2")
def an_update_is_in_no_version(bed):
    del bed.version["updates"][bed.place], bed.version["weights"][bed.place]


@breaks("U2")
def an_update_is_in_two_versions(bed):
    bed.other_version["updates"].append(bed.update["update"])
    bed.other_version["weights"].append(1.0)


@breaks("U3")
def an_update_weighs_nothing(bed):
    bed.version["weights"][bed.place] = 0.0


@breaks("U4")
def a_leg_begins_one_example_early(bed):
    bed.check_in["sent"]["backlog"]["position"] = bed.update["position"] - 1


@breaks("U5")
def passes_are_in_no_version(bed):
    for line in bed.ledger:
        line.get("legs", []).clear()


@breaks("U6")
def a_retry_gets_another_answer(bed):
    bed.probe("again", bed.hand_in)["got"]["carried"] = True


@breaks("U7")
def a_refused_update_is_merged(bed):
    del bed.hand_in["got"]
    bed.hand_in.update(refused="leg_void", why="planted")


@breaks("U8")
def an_update_in_time_is_called_carried(bed):
    bed.hand_in["got"]["carried"] = True


@breaks("U9")
def an_update_is_sent_and_never_answered(bed):
    bed.own.append({"t": 2e9, "sending": 1})


@breaks("U10")
def the_ledger_counts_one_example_more(bed):
    bed.update["examples"] += 1


@breaks("U10")
def the_ledger_counts_one_token_more(bed):
    bed.update["tokens"] += 1


@breaks("U17")
def two_legs_teach_the_same_examples(bed):
    bed.events[:] = [each for each in bed.events if "fault" not in each]
    for call in bed.calls:
        call["examples"] = bed.forwards[0]["examples"]


@breaks("U21")
def a_replay_saves_examples_that_were_never_taught(bed):
    bed.check_in["got"]["ticket"]["is_replay"] = True
    bed.forwards[-1]["examples"] = bed.forwards[0]["examples"] = ["planted"]


@breaks("U19")
def a_recount_has_one_example_more(bed):
    recount, receipt = bed.probe("recount", bed.forwards[0]), bed.hand_in["sent"]["receipt"]
    recount.update(call="Recount", got={"receipt": receipt | {"examples": receipt["examples"] + 1}})


@breaks("V1")
def a_cluster_goes_back(bed):
    bed.other_version["version"] = 1


@breaks("V2")
def a_device_is_handed_an_old_version(bed):
    bed.probe("again", bed.check_in)["got"]["ticket"]["version"] = 1


@breaks("V3")
def a_device_fetches_an_old_version(bed):
    bed.own.append(bed.offer | {"t0": 2e9, "t": 2e9, "got": bed.offer["got"] | {"version": 1}})


@breaks("V4")
def a_device_fetches_other_weights(bed):
    bed.offer["got"]["sha256"] = "planted"


@breaks("V5")
def two_devices_have_different_files(bed):
    have = next(each["adapters"] for each in bed.events if "morning" in each and any(each["adapters"].values()))
    cluster, adapter = next(each for its in have.values() for each in its.items())
    have["planted"] = {cluster: adapter | {"sha": "00"}}


@breaks("V6")
def open_gives_another_version(bed):
    bed.call("Open")["got"]["stamp"][1] = 1


@breaks("V8")
def a_cluster_forks(bed):
    bed.other_version["origin"][1] = 1


@breaks("V10")
def a_ticket_is_older_than_a_fetched_release(bed):
    bed.own.append(bed.offer | {"t": 0, "got": bed.offer["got"] | {"version": 10**15}})


@breaks("G1")
def a_gradient_comes_under_another_step(bed):
    bed.call("Backward")["got"]["stamp"][4] = -1


@breaks("G1")
def a_pass_goes_into_another_step(bed):
    bed.part["steps"][0] = -1


@breaks("G2")
def a_stale_tensor_is_taken(bed):
    bed.probe("stale", bed.forwards[0])


@breaks("G3")
def a_repeat_gets_another_reply(bed):
    bed.probe("repeat", bed.forwards[0])["got"]["prediction"] = "00"


@breaks("G4")
def a_step_is_skipped(bed):
    bed.forwards[-1]["sent"]["stamp"][2] = 999


@breaks("G5")
def a_poisoned_gradient_is_taken(bed):
    bed.probe("poison", bed.forwards[0])


@breaks("G6")
def a_device_pulls_too_hard(bed):
    bed.part["examples"] = 10**30


@breaks("P1")
def a_request_holds_the_canary(bed):
    bed.forwards[0]["leak"] = True


@breaks("P4")
def an_example_enters_a_second_fingerprint(bed):
    for name in ("first", "second"):
        bed.own.append({"t": 2e9, "fingerprint": name, "of": bed.forwards[0]["examples"]})
        bed.own.append(
            bed.check_in | {"t0": 2e9, "t": 2e9, "got": {}, "sent": bed.check_in["sent"] | {"fingerprint": name}}
        )


@breaks("P6")
def a_measured_example_was_trained(bed):
    bed.probe("measure", bed.forwards[0])["call"] = "Predict"
    bed.probe("measure", bed.forwards[0]).update(call="Evaluate", sent={"ticket": {}})


@breaks("D1")
def a_batch_is_trained_twice(bed):
    for forward in bed.forwards[1:]:
        forward["examples"] = bed.forwards[0]["examples"]


@breaks("D2")
def examples_are_passed_over(bed):
    bed.events.append(bed.event("data") | {"data": bed.update["device"], "examples": dict.fromkeys(range(9999), 1)})


@breaks("F2")
def a_device_waits_for_days(bed):
    for line in bed.own[bed.own.index(bed.forwards[-1]) + 1 :]:
        line["t"] += 10**6
    bed.events[:] = [each for each in bed.events if "fault" not in each]


@breaks("F15")
def a_device_waits_on_a_frozen_server(bed):
    bed.own.append({key: bed.forwards[0][key] for key in ("call", "to", "sent")} | {"t0": 0, "t": 35, "no_answer": ""})
    bed.events.append({"t0": 20, "t": 40, "fault": "freeze", "on": [bed.forwards[0]["to"].partition(":")[0]]})


@breaks("R7")
def status_miscounts(bed):
    bed.events[:] = [each for each in bed.events if "fault" not in each]
    for each in bed.events:
        if each.get("command", [0])[0] == "status" and each["out"]:
            each["out"] = json.dumps(json.loads(each["out"]) | {"examples_saved": -1})


@breaks("S1")
def a_forged_receipt_is_taken(bed):
    bed.probe("forged", bed.hand_in)


@breaks("S4")
def a_new_token_is_called_expired(bed):
    bed.own.append({"t": 2e9, "t0": 2e9, "call": "Join", "sent": {}, "refused": "bad_token", "why": "expired"})
    bed.ledger[:] = [line for line in bed.ledger if line["kind"] != "revoked"]
    bed.events[:] = [each for each in bed.events if "fault" not in each]


@breaks("S5")
def a_replaced_key_is_answered(bed):
    bed.own.append({"t": 2e9, "theft": "Fetch", "to": "planted", "got": {}})


@breaks("S5")
def a_stolen_key_reads_the_store(bed):
    bed.events.append({"t": 2e9, "thief_read_the_store": True})


@breaks("S6")
def a_hoarder_keeps_a_device_out(bed):
    a_device_waits_for_days(bed)
    bed.events.append({"t0": 0, "t": 2e9, "flood": 1})


@breaks("P5")
def a_batch_holds_its_secret(bed):
    bed.own.append({"t": 2e9, "secret": True})


@breaks("D6")
def a_device_passes_its_cap(bed):
    cap = sum(call["bytes"] for call in bed.forwards)
    bed.events.append({"t": 0, "night": bed.update["night"], "caps": {bed.update["device"]: cap}})


@breaks("D8")
def an_order_to_retrain_is_ignored(bed):
    bed.events[:] = [each for each in bed.events if "fault" not in each]
    bed.command(2e9, "retrain", bed.update["cluster"], "--round", bed.update["trained_for"], "--except", "nobody")


@breaks("F12")
def a_reload_loses_a_leg(bed):
    bed.events[:] = [each for each in bed.events if "fault" not in each]
    bed.events.append({"t0": bed.forwards[0]["t0"], "t": bed.forwards[0]["t"], "fault": "shrink", "on": ["a machine"]})
    bed.own[:] = [line for line in bed.own if line.get("call") != "HandIn"]


@breaks("R21")
def a_version_is_offered_before_its_approval(bed):
    bed.approve(share=1, t=2e9)


@breaks("R21")
def a_trial_reaches_more_than_its_share(bed):
    bed.approve(share=0.01, t=1)
    for lines in bed.records.values():
        hello = {"t0": 0, "t": 0, "call": "Hello", "sent": {}, "got": {"cluster": bed.offer["got"]["cluster"]}}
        lines += [hello, bed.offer]


@breaks("R19")
def a_link_moves_to_an_unconfirmed_cluster(bed):
    for t, cluster in (2e9, "c98"), (2e9 + 1, "c99"):
        adapters = {"planted": {cluster: {"version": 1, "sha": "", "in_use": True}}}
        bed.events.append({"t": t, "night": 0, "morning": {}, "adapters": adapters})


@breaks("R25")
def a_device_keeps_a_withdrawn_version(bed):
    release = bed.line("released", lambda each: each["blob"])
    first = next(line for line in bed.ledger if line["kind"] == "version" and line["cluster"] == release["cluster"])
    bed.command(release["t"] + 1, "rollback", first["cluster"], first["version"])
    bed.events.append({"t": 2e9, "night": 0, "morning": {}, "adapters": {"planted": {release["cluster"]: release}}})
