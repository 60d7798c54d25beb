"""What an emulated run and its workload left on disk, read with none of Fleettune's code."""

import csv
import json
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer

Line = dict[str, Any]
TOKEN_LIMIT = 192
ELECTION_S = 15.0  # how long after its end a fault is still near
OWN_FAULTS = ("silent_at", "behaviour", "lost_acks", "lost_replies", "deaf_at", "restart_at", "clock_skew_s")


@dataclass(frozen=True)
class Example:
    prompt: str
    completion: str
    ids: list[int]
    answer: int
    row: int
    """Among its file's unbroken lines."""


class Record:
    def __init__(self, workload: Path, run: Path) -> None:
        self.workload, self.run = workload, run
        with (workload / "devices.csv").open() as file:
            self.devices = {row["id"]: row for row in csv.DictReader(file)}
        self.ledger = _lines(run / "ledger.jsonl")
        emulation = json.loads((run / "emulation.json").read_text())
        most = emulation["settings"]["coordinator"]["held_back"]
        self.held_back = most if most is not None else 16 if len(self.devices) < 40 else 8
        self.faults = [fault for night in emulation["nights"] for fault in night["faults"]]
        self.ended = [device for night in emulation["nights"] for device in night["ended"]]
        self.cut_short = {(d, night["night"]) for night in emulation["nights"] for d in night["histories_cut_short"]}
        self.histories = {device: self._history(device) for device in self.devices}
        self.logs = {log.parent.name: _lines(log) for log in run.glob("servers/*split*/server.log")}
        self.captures = [capture for path in run.glob("capture/*.json") for capture in _lines(path)]
        self.tokenizer = Tokenizer.from_file(str(run / "base" / "tokenizer.json"))
        self._eos = json.loads((run / "base" / "config.json").read_text())["eos_token_id"]

    def lines(self, kind: str) -> list[Line]:
        return [line for line in self.ledger if line["kind"] == kind]

    def updates(self) -> list[Line]:
        """Of devices' own layers."""
        return [line for line in self.lines("update") if line["device"]]

    def replica_updates(self) -> list[Line]:
        return [line for line in self.lines("update") if not line["device"]]

    def stored_steps(self) -> dict[int, list[tuple[Line, Line]]]:
        """For each leg, the replicas' updates that name it, and what each says of it."""
        stored = defaultdict(list)
        for update in self.replica_updates():
            for part in update["legs"]:
                stored[part["leg"]].append((update, part))
        return stored

    def replays(self) -> dict[int, int]:
        """Each replay, with the leg that it replays: its device's last that taught any examples, or else 0."""
        stored, latest, replays = self.stored_steps(), {}, {}
        for leg in self.lines("leg"):
            if leg.get("is_replay"):
                replays[leg["leg"]] = latest.get(leg["device"], 0)
            elif not leg.get("is_rehearsal") and any(part["examples"] for _, part in stored[leg["leg"]]):
                latest[leg["device"]] = leg["leg"]
        return replays

    def stored_passes(self) -> dict[int, list[tuple[int, int]]]:
        """For each leg, the replica and the step of each of its passes that is in a version, in order."""
        passes = defaultdict(list)
        for leg, parts in self.stored_steps().items():
            passes[leg] = [(update["replica"], step) for update, part in parts for step in part["steps"]]
        return passes

    def served(self) -> dict[int, Line]:
        """What each leg's split server logged as it ended."""
        return {line["leg"]: line for log in self.logs.values() for line in log if "outcome" in line}

    def was_opened(self, leg: int) -> bool:
        """Of a leg in which its device was struck. The emulator strikes only in mid-step."""
        return True

    def is_troubled(self, start: float, end: float) -> bool:
        return any(fault["t"] < end and start < end_of(fault) + ELECTION_S for fault in self.faults)

    def events(self, *events: str) -> list[Line]:
        """Device by device, each in the order in which it wrote them."""
        return [line for history in self.histories.values() for line in history if line["event"] in events]

    def by(self, kind: str, key: str) -> dict[Any, Line]:
        return {line[key]: line for line in self.lines(kind)}

    def homes(self) -> dict[str, list[Line]]:
        """The versions that name each update."""
        homes = defaultdict(list)
        for version in self.lines("version"):
            for update in version["updates"]:
                homes[update].append(version)
        return homes

    def origin_of(self, version: Line) -> tuple:
        """A release whose number was never a head's stands for the first version that has its weights."""
        return self._renumbered.get(origin := tuple(version["origin"] or ()), origin)

    def is_slow(self, device: str) -> bool:
        return float(self.devices[device]["slowdown"]) > 1

    def has_own_fault(self, device: str) -> bool:
        return any(self.devices[device].get(column) for column in OWN_FAULTS)

    def is_normal(self, device: str) -> bool:
        return not self.is_slow(device) and not self.has_own_fault(device)

    @cached_property
    def report(self) -> Line:
        return json.loads((self.run / "report.json").read_text())

    @cached_property
    def data(self) -> dict[tuple[str, str], list[Example]]:
        """The usable examples of each device's each file."""
        return {(path.parent.name, path.name): self.examples(path) for path in self.workload.glob("data/*/*.jsonl")}

    @cached_property
    def _renumbered(self) -> dict[tuple, tuple]:
        heads = {(line["cluster"], line["version"]): line["blob"] for line in self.lines("version")}
        firsts = {blob: head for head, blob in reversed(heads.items())}
        releases = {(line["cluster"], line["version"]): line["blob"] for line in self.lines("released")}
        return {release: firsts.get(blob, release) for release, blob in releases.items() if release not in heads}

    def examples(self, path: Path) -> list[Example]:
        examples = []
        for row, (prompt, completion) in enumerate(filter(None, map(_texts, path.read_bytes().split(b"\n")))):
            answer = [*self.ids(completion), self._eos]
            if len(answer) < TOKEN_LIMIT:
                ids = (self.ids(prompt + "\n") + answer)[-TOKEN_LIMIT:]
                examples.append(Example(prompt, completion, ids, len(answer), row))
        return examples

    def ids(self, text: str) -> list[int]:
        return self.tokenizer.encode(text, add_special_tokens=False).ids

    def _history(self, device: str) -> list[Line]:
        path = self.run / "devices" / device / "history.jsonl"
        skew_s = float(self.devices[device].get("clock_skew_s") or 0)
        return [line | {"t": line["t"] - skew_s, "device": device} for line in _lines(path)] if path.exists() else []


def file_of(update: Line) -> str:
    return f"night-{update['trained_for']}.jsonl"


def end_of(fault: Line) -> float:
    return fault["t"] + (fault.get("for_s") or 0)


def _texts(line: bytes) -> tuple[str, str] | None:
    try:
        example = json.loads(line.decode())
        texts = example["prompt"], example["completion"]
        "".join(texts).encode()
    except (ValueError, KeyError, TypeError):
        return None
    return texts


def _lines(path: Path) -> list[Line]:
    return json_lines(path.read_bytes())


def json_lines(data: bytes) -> list[Line]:
    """A kill, a power cut or a full disk may have left part of a line."""
    lines = []
    for text in data.splitlines():
        try:
            lines.append(json.loads(text))
        except ValueError:
            continue
    return lines
