"""Mishaps that befall a real worker's engines at a chosen point of their arithmetic."""

import os
from pathlib import Path

import pytest


class Mishaps:
    """For the workers that start while `patch` lasts. `sitecustomize.py` has the points and the mishaps."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, stuck_s: float | None = None) -> None:
        self._folder = folder / "mishaps"
        self._folder.mkdir()
        patch.setenv("MISHAPS", str(self._folder))
        patch.setenv("MISHAPS_STUCK_S", str(stuck_s or ""))
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)

    def plan(self, point: str, mishap: str, seconds: float = 3600, times: int = 1) -> None:
        for number in range(times):
            (self._folder / f"{point}-{mishap}-{seconds}-{number}").touch()

    @property
    def to_come(self) -> int:
        return len([*self._folder.iterdir()])

    def call_off(self) -> None:
        for planned in self._folder.iterdir():
            planned.unlink(missing_ok=True)
