"""The operator's shell. Every command, and all else that the rig does or sees, is a line of `events.jsonl`."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path


def wait(is_true: Callable, limit_s: float, every_s: float = 0.05):
    """Returns the last result, which is false if the time ran out."""
    until = time.monotonic() + limit_s
    while not (result := is_true()) and time.monotonic() < until:
        time.sleep(every_s)
    return result


class Operator:
    def __init__(self, python: Path | None) -> None:
        self.python = str(python or sys.executable)
        """That of the release which is installed now."""
        self.night = 0
        self._events = Path("events.jsonl").open("a", buffering=1)  # noqa: SIM115

    @property
    def fleettune(self) -> list[str]:
        return [self.python, "-m", "fleettune"]

    def note(self, **line) -> None:
        self._events.write(json.dumps({"t": time.time(), "night": self.night, **line}) + "\n")

    def run(self, *words, tries: int = 1, limit_s: float = 100, prefix: Sequence = (), **environment) -> str | None:
        """Runs `fleettune` with those words, or `prefix` in its place. Returns the output if it succeeded."""
        words = list(map(str, words))
        for _ in range(tries):
            began, line = time.time(), [*(prefix or self.fleettune), *words]
            try:
                done = subprocess.run(
                    line, capture_output=True, text=True, timeout=limit_s, env=os.environ | environment
                )
                code, out, err = done.returncode, done.stdout, done.stderr
            except subprocess.TimeoutExpired:
                code, out, err = None, "", ""
            self.note(command=words, t0=began, code=code, out="" if "enroll" in words else out, err=err)
            if code == 0:
                return out
            time.sleep(tries > 1)
        return None

    def status(self) -> dict:
        """Empty if the command failed."""
        return json.loads(self.run("status", "--json") or "{}")

    def releases(self) -> dict[str, int | None]:
        return {each["name"]: each["released"] for each in self.status().get("clusters", [])}
