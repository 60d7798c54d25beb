"""The Hugging Face Hub: the real one, and a cache of it that holds the small model."""

import shutil
from pathlib import Path

import pytest

from fleettune.model import hub
from fleettune.model.base import SMALL_MODEL

SMOLLM2 = "HuggingFaceTB/SmolLM2-135M-Instruct"


def smollm2() -> Path:
    """Its folder. The test is skipped if the Hub does not answer, and fails if it does and the download goes wrong."""
    from huggingface_hub import model_info

    try:
        model_info(SMOLLM2, timeout=20)
    except Exception as error:
        pytest.skip(f"the Hugging Face Hub cannot be reached: {error}")
    return hub.download(SMOLLM2)


def publish(cache: Path, name: str, commit: str) -> Path:
    """Makes a copy of the small model the latest commit of that name."""
    repository = cache / f"models--{name.replace('/', '--')}"
    (repository / "refs").mkdir(parents=True, exist_ok=True)
    (repository / "refs" / "main").write_text(commit)
    return shutil.copytree(SMALL_MODEL, repository / "snapshots" / commit)
