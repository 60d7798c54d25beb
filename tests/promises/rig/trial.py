"""A run of the rig from a test or a benchmark. It takes over the process that runs it, so it gets one of its own."""

import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from tests.promises.calls.run import Files, Run
from tests.support.tiers import skip_if_quick

ROOT = Path(__file__).parents[3]


@dataclass(frozen=True)
class RigTrial:
    seed: int
    devices: int
    examples: int
    nights: tuple[str, ...]
    held_back: int = 0

    def run(self, folder: Path) -> None:
        skip_if_quick()
        sizes = f"--seed={self.seed}", f"--devices={self.devices}", f"--examples={self.examples}"
        settings = "--set=coordinator.idle_call_s=1", f"--set=coordinator.held_back={self.held_back}"
        options = *sizes, *settings, f"--nights={','.join(self.nights)}", "--feeds=files", "--no-links", "--no-judge"
        subprocess.run([sys.executable, "-m", "tests.promises", "run", folder, *options], cwd=ROOT, check=True)

    def read(self, folder: Path) -> Run:
        return Run(folder, Files.read(folder))
