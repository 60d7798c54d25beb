"""What a run of the rig left on disk, read with none of Fleettune's code.

`records/` has what each device sent and got, and `events.jsonl` what was done to the fleet and what the operator saw.
Which version holds an update, and with what weight, is the archived ledger's word.
"""

import gzip
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from tests.promises.record import Line, Record, json_lines
from tests.promises.rig.clocks import true_time

Cases = Iterator[str | None]
"""A sentence for each breach, and None for each case in which the promise held."""
EPOCH = 10**10
"""A restore raises the numbers of legs and versions to the next multiple of this."""
NO_COMPANY = ("no_company", "too_late")
TAP_S = 0.01
"""How far the store's clock may seem to be from a tap's, on one machine."""


def unless(is_kept: object, breach: str) -> str | None:
    return None if is_kept else breach


def grouped(lines: Iterable, key: Callable) -> defaultdict:
    groups = defaultdict(list)
    for line in lines:
        groups[key(line)].append(line)
    return groups


def describe(fault: Line) -> str:
    details = " ".join(str(fault[key]) for key in ("role", "phase", "drops", "disk") if key in fault)
    where = f"{','.join(fault['on'])} {details}"
    return f"{fault['fault']} {where} at {fault['t0']:.0f} for {fault['t'] - fault['t0']:.0f} s"


def kind_of(fault: Line) -> str:
    return f"{fault['fault']}_{fault['role']}" if fault["fault"] in ("kill", "pause") else fault["fault"]


class Files(NamedTuple):
    """The lines as they were written. A falsehood is planted in these."""

    records: dict[str, list[Line]]
    events: list[Line]
    ledger: list[Line]
    histories: dict[str, list[Line]]

    @classmethod
    def read(cls, folder: Path) -> "Files":
        def by_device(part: str) -> dict[str, list[Line]]:
            return {path.stem: json_lines(path.read_bytes()) for path in sorted(folder.glob(f"{part}/*.jsonl"))}

        events = json_lines((folder / "events.jsonl").read_bytes())
        ledger = json_lines(
            b"".join(gzip.decompress(path.read_bytes()) for path in sorted(folder.glob("archive/*.gz")))
        )
        for line in ledger:
            line["t"] = true_time(line["t"], near=events[0]["t"])
        return cls(records=by_device("records"), events=events, ledger=ledger, histories=by_device("histories"))


class Written(NamedTuple):
    """An example that the rig gave to a device."""

    device: str
    task: str
    night: int
    tokens: int


class Run(Record):
    """It is a `Record` too, so the checks of the ledger and the histories read it as they do an emulated run."""

    def __init__(self, folder: Path, files: Files) -> None:
        self.run, self.records, self.happenings = folder, files.records, files.events
        self.strikes = self.noted("fault")
        """Every fault, from `t0` to `t`. `faults` has only those of servers, in the emulator's form."""
        self.commands = grouped(self.noted("command"), lambda each: each["command"][0])
        self.nights = {each["night"]: each["begins"] for each in self.noted("begins")}
        self.gaps = [(each["backup"]["last_time"], each["t0"]) for each in self.strikes if each["fault"] == "restore"]
        """What a restore lost: from its backup's last record until it began."""
        self.old_until = min((each["t0"] for each in self.strikes if each["fault"] == "upgrade"), default=0)
        """Until then only an earlier release ran. What it saved is judged, but not its waits, refusals or repeats."""
        self.whole_ledger = files.ledger
        self.ledger = _in_one_sequence([line for line in files.ledger if not self.is_lost(line["t"])])
        self.calls = {name: [c | {"device": name} for c in its if "call" in c] for name, its in files.records.items()}
        [fleet] = self.noted("devices")
        self.settings = dict(each.split("=", 1) for each in fleet.get("settings", ()))
        self.held_back = int(self.settings.get("coordinator.held_back", 16))  # a small fleet's
        self.rank = int(self.settings.get("recipe.version_rank", 32))
        self.model, self.has_a_witness = Path(fleet["model"]), (folder / "witness").exists()
        self.devices = {name: {"slowdown": 10 if name in fleet["slow"] else 1} for name in fleet["devices"]}
        self.histories = {name: self._surviving(name, files.histories[name]) for name in self.devices}
        self.faults = [_as_emulated(each) for each in self.strikes if each["on"][0] not in self.devices]
        self.cut_short = set()

    def noted(self, key: str) -> list[Line]:
        return [each for each in self.happenings if key in each]

    def every(self, *names: str) -> Iterator[Line]:
        """Calls of those names, or all."""
        return (call for its in self.calls.values() for call in its if not names or call["call"] in names)

    def is_lost(self, t: float) -> bool:
        return any(first < t <= last + 1 for first, last in self.gaps)

    def during(self, first: float, last: float, device: str | None = None) -> list[Line]:
        """The faults of that device, or else of any server, that overlap that time."""
        near = (f for f in self.strikes if f["t0"] < last and first < f["t"] and f["fault"] != "rotate")
        return [f for f in near if (device in f["on"] if device else f["on"][0] not in self.devices)]

    def disks_lost(self, device: str, first: float = 0, last: float = float("inf")) -> int:
        return sum(each.get("disk") in ("old", "empty") for each in self.during(first, last, device))

    def has_a_twin(self, device: str, t: float) -> bool:
        return any(each["cloned"] == device and each["t"] < t for each in self.noted("cloned"))

    def passes(self, leg: int, steps: int) -> list[Line | None]:
        """For each of a leg's first steps, the last Forward that got a prediction."""
        sent = {call["sent"]["stamp"][2]: call for call in self.legs[leg] if "prediction" in call.get("got", {})}
        return [sent.get(step) for step in range(steps)]

    def examples_in(self, update: Line) -> list[str]:
        """Of an update, or of a receipt. Later epochs do not count."""
        passes = filter(None, self.passes(update["leg"], update.get("steps", 0)))
        return [one for call in passes if not call["sent"].get("is_repeat") for one in call["examples"]]

    def was_opened(self, leg: int) -> bool:
        return any("got" in call and call["got"]["stamp"][0] == leg for call in self.every("Open"))

    def is_rehearsal(self, leg: int) -> bool:
        return self.tickets[leg].get("is_rehearsal", False)

    def held_back_by(self, device: str) -> set[str]:
        """Those that it holds back with a leg count only if that is saved."""
        lines = (line for line in self.records[device] if "leg" not in line or self.saved[line["leg"]])
        return {one for line in lines for one in line.get("held", ())}

    def calls_under_a_cap(self, device: str, night: int) -> list[Line]:
        """Its own machine's that were answered, but for the application's fetches."""
        first = self.by("opened", "night")[night]["t"]
        last = min(each["t"] for each in self.noted("morning") if each["night"] == night)
        own = {
            line["pid"] for line in self.records[device] if line.get("started") == "device" and "is_twin" not in line
        }
        calls = (call for call in self.calls[device] if "got" in call)
        return [call for call in calls if first < call["t0"] < last and call["pid"] in own]

    def last_check_ins(self, device: str, before: float = float("inf")) -> list[Line]:
        """Of those that say what it has left: the last, if any, from whichever folder had its name.

        A refusal for want of company stands until a later call is answered in the open round.
        """
        calls = (call for call in self.calls[device] if call["call"] == "CheckIn" and call["t0"] < before)
        telling = (call for call in calls if "rehearses" not in call["sent"])
        last: Line = {}
        for call in sorted(telling, key=lambda call: call["t0"]):
            is_unheard = "no_answer" in call or call.get("got", {}).get("finished") == "the round has closed"
            is_same_round = last.get("sent", {}).get("round") == call["sent"].get("round")
            if not (is_unheard and last.get("refused") in NO_COMPANY and is_same_round):
                last = call
        return [last] if last else []

    @cached_property
    def written(self) -> dict[str, Written]:
        return {
            example: Written(device=each["data"], task=each["task"], night=each["night"], tokens=tokens)
            for each in self.noted("data")
            for example, tokens in each["examples"].items()
        }

    @cached_property
    def tickets(self) -> dict[int, Line]:
        """By leg, each with its check-in's position, night and times."""
        tickets = {}
        for call in self.every("CheckIn"):
            if ticket := call.get("got", {}).get("ticket"):
                asked = {"position": call["sent"].get("backlog", {}).get("position", 0), "night": call["sent"]["round"]}
                tickets[ticket["leg"]] = ticket | asked | {"t": call["t"], "t0": call["t0"]}
        return tickets

    @cached_property
    def legs(self) -> defaultdict[int, list[Line]]:
        """Each leg's calls to its split server, but for stale and poisoned ones."""
        calls = (c for c in self.every("Forward", "Backward", "Close") if c.get("probe") not in ("stale", "poison"))
        return grouped(calls, lambda call: call["sent"]["stamp"][0])

    @cached_property
    def answers(self) -> defaultdict[int, list[Line]]:
        """Each leg's hand-ins that were answered, but for forged ones."""
        calls = (c for c in self.every("HandIn") if "no_answer" not in c and c.get("probe") != "forged")
        return grouped(calls, lambda call: call["sent"]["receipt"]["leg"])

    @cached_property
    def acknowledged(self) -> dict[int, Line]:
        """By leg, the hand-ins whose first answer was "saved" or "carried", less those that a restore undid."""
        firsts = {leg: its[0] for leg, its in self.answers.items() if "got" in its[0]}
        return {leg: call for leg, call in firsts.items() if self.saved[leg] or not self.is_lost(call["t"])}

    @cached_property
    def saved(self) -> defaultdict[int, list[Line]]:
        """The ledger's lines of each leg's update."""
        return grouped(self.updates(), lambda line: line["leg"])

    @cached_property
    def named(self) -> defaultdict[str, list[tuple[Line, float]]]:
        """The versions that name each update, with its weight there."""
        named = defaultdict(list)
        for version in self.lines("version"):
            for update, weight in zip(version["updates"], version["weights"], strict=True):
                named[update].append((version, weight))
        return named

    @cached_property
    def stored(self) -> dict[int, list[tuple[Line, Line]]]:
        return self.stored_steps()

    @cached_property
    def trained(self) -> Counter[str]:
        """An update counts if the ledger has it, even if its device died before hearing so."""
        return Counter(example for line in self.updates() for example in self.examples_in(line))

    @cached_property
    def ordered_again(self) -> set[str]:
        """The examples that the operator has asked to have trained again."""
        orders = [each["command"] for each in self.commands["retrain"] if each["code"] == 0]
        return {
            example
            for _, cluster, _, night, _, spared in orders
            for line in self.updates()
            if (line["cluster"], line["trained_for"]) == (cluster, int(night)) and line["device"] != spared
            for example in self.examples_in(line)
        }

    @cached_property
    def capped(self) -> set[tuple[str, int]]:
        """Each device that had a byte cap, with the night."""
        return {(device, each["night"]) for each in self.noted("caps") for device in each["caps"]}

    @cached_property
    def revoked(self) -> dict[str, float]:
        return {line["device"]: line["t"] for line in self.lines("revoked")}

    @cached_property
    def logs(self) -> dict[str, list[Line]]:
        """The split servers'."""
        logs = {p.name.removesuffix(".server.log"): p.read_bytes() for p in self.run.glob("logs/*split*.server.log")}
        near = self.happenings[0]["t"]
        return {name: [e | {"t": true_time(e["t"], near)} for e in json_lines(log)] for name, log in logs.items()}

    @cached_property
    def witnessed(self) -> list[list[Line]]:
        """What each worker's engines wrote down."""
        return [json_lines(path.read_bytes()) for path in self.run.glob("witness/*.jsonl")]

    @cached_property
    def _first_sent(self) -> dict[int, float]:
        return {line["sending"]: line["t"] for its in self.records.values() for line in its[::-1] if "sending" in line}

    def _surviving(self, device: str, history: list[Line]) -> list[Line]:
        """Less what it says of legs that a restore undid, in whole or in part.

        Twins fetch their clusters' releases side by side, so only one's are here. V3 and V10 read both twins' calls.
        """
        history = [line for line in history if not (line.get("to_use") and line.get("is_twin"))]
        lost = [line for line in self.whole_ledger if self.is_lost(line["t"])]
        legs = {line["leg"] for line in lost if "leg" in line}
        legs |= {leg for leg, its in self.tickets.items() if self.is_lost(its["t"])}
        legs |= {leg for leg, t in self._first_sent.items() if self.is_lost(t)}  # perhaps after the last archive
        updates = {f"u{leg}" for leg in legs}
        kept = (line for line in history if line.get("leg") not in legs and line.get("update") not in updates)
        return [line | {"device": device} for line in kept if not (line.get("to_use") and self.is_lost(line["t"]))]


def _in_one_sequence(ledger: list[Line]) -> list[Line]:
    """A restored store counts its records afresh."""
    offset, before, lines = 0, 0, []
    for line in ledger:
        offset += before if line["sequence"] < before else 0
        before = line["sequence"]
        lines.append(line | {"sequence": offset + before})
    return lines


def _as_emulated(fault: Line) -> Line:
    roles = [fault["role"]] if "role" in fault else ["store", "coordinator", "aggregator", "split"]
    action = "full_disk" if fault["fault"].endswith("_full") else fault["fault"]
    nodes = [f"{host}-{role}-1" for host in fault["on"] for role in roles]
    extent = {"t": fault["t0"], "for_s": fault["t"] - fault["t0"]}
    return extent | {"role": fault.get("role", "machine"), "action": action, "nodes": nodes}
