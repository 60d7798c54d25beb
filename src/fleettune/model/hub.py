"""Models by their names on the Hugging Face Hub: OWNER/NAME, or OWNER/NAME@REVISION. They are kept in its own cache."""

import logging
import re
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.model.config import ModelConfig

_NAME = re.compile(r"\w[\w.-]*/\w[\w.-]*(?<!\.gguf)(@.+)?", re.ASCII)
_SNAPSHOT = re.compile(r".*/models--([^/]+)--([^/]+)/snapshots/([0-9a-f]{40})")
_SETTINGS = [
    "config.json", "generation_config.json", "adapter_config.json", "tokenizer.json", "tokenizer_config.json",
    "special_tokens_map.json", "added_tokens.json", "chat_template.jinja", "additional_chat_templates/*",
]  # fmt: skip
_WEIGHTS = ["model.safetensors", "model.safetensors.index.json", "model*-of-*.safetensors"]
_LONGEST_TIMEOUT_S = 600


def is_name(model: Path | str, folder: Path = Path()) -> bool:
    """Whether this names a model on the Hub. As in transformers, a path that exists, from `folder`, comes first."""
    return bool(_NAME.fullmatch(str(model))) and not (folder / model).exists()


def folder_of(model: Path, weights: bool = True) -> Path:
    """A path as it is, or the `download` of a name."""
    return download(str(model), weights) if is_name(model) else model


def download(name: str, weights: bool = True) -> Path:
    """The model's folder in the cache. One that is not computed here is refused before its weights are fetched."""
    repository, _, revision = name.partition("@")
    folder = _snapshot(repository, revision or None, _SETTINGS)
    if not (folder / "config.json").exists():
        raise UserError(f"{name} has no config.json: name a transformers model, or download its .gguf file yourself.")
    ModelConfig.load(folder)
    return _snapshot(repository, folder.name, _WEIGHTS) if weights else folder


def name_of(folder: Path) -> str | None:
    """OWNER/NAME@COMMIT, for a folder in the Hub's cache."""
    return "{}/{}@{}".format(*match.groups()) if (match := _SNAPSHOT.fullmatch(str(folder))) else None


def _snapshot(repository: str, revision: str | None, files: list[str]) -> Path:
    from huggingface_hub import constants, get_session, snapshot_download
    from huggingface_hub.utils.tqdm import tqdm

    class Bar(tqdm):
        def __init__(self, *arguments: Any, **options: Any) -> None:
            """Shows only on a terminal, and only once there is something to wait for."""
            super().__init__(*arguments, **options | {"delay": 1, "disable": None})

    logging.getLogger("httpx2").setLevel(logging.WARNING)  # or each request is in the servers' logs
    # The client prefers this variable to its `etag_timeout` argument, and from release 1 overflows on a huge one.
    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _LONGEST_TIMEOUT_S)
    if _limit_waits not in get_session().event_hooks["request"]:
        get_session().event_hooks["request"].append(_limit_waits)
    fetch = partial(snapshot_download, repository, revision=revision, allow_patterns=files, tqdm_class=Bar)
    try:
        return Path(fetch())
    except Exception as error:  # the client passes on its HTTP library's errors, such as a proxy's refusal
        with suppress(FileNotFoundError):
            return Path(fetch(local_files_only=True))
        why, at = str(error).strip().partition("\n")[0], f" at the revision {revision}" * bool(revision)
        raise UserError(
            f"There is no folder {repository}, and the Hugging Face Hub gave no model of that name{at}. Check the "
            f"spelling and the network, and set HF_TOKEN for a gated or private model. Its client said: {why}"
        ) from None


def _limit_waits(request: Any) -> None:
    """Gives the Hub's timeout for metadata to the requests that its client sends with none."""
    from huggingface_hub.constants import HF_HUB_ETAG_TIMEOUT

    limits = request.extensions["timeout"]
    request.extensions["timeout"] = {stage: seconds or HF_HUB_ETAG_TIMEOUT for stage, seconds in limits.items()}
