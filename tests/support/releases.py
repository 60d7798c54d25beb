"""An earlier release of Fleettune, from this repository's history, laid out as a virtual environment."""

import subprocess
import sys
from pathlib import Path

import pytest

RULES_VERSION_1 = "f504c53"


def check_out(commit: str, folder: Path) -> Path:
    """It borrows this interpreter and its packages, and has no native kernels."""
    root = Path(__file__).parents[2]
    archive = subprocess.run(["git", "archive", commit, "src"], cwd=root, capture_output=True)
    if archive.returncode:
        pytest.skip(f"this copy of the repository lacks the history of commit {commit}")
    (folder / "bin").mkdir(parents=True)
    subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    (python := folder / "bin/python").write_text(f'#!/bin/sh\nPYTHONPATH="{folder}/src" exec "{sys.executable}" "$@"\n')
    python.chmod(0o755)
    return folder
