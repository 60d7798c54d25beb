"""A new deployment's folder: its file, its authorities, and the keys of its servers and its operator."""

import os
import socket
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel, check_whole
from fleettune.model.end_token import check_end_tokens
from fleettune.model.gguf import as_setting
from fleettune.model.gpu.claim import check_gpus, count_gpus
from fleettune.ops.launch.deployment import LOOPBACK, Deployment, new_settings
from fleettune.ops.launch.keys import REKEYING_FILE, discard_keys, issue_keys
from fleettune.ops.launch.pool import issue_secret
from fleettune.ops.launch.proxy import write_proxy_file
from fleettune.ops.launch.reading import override
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.options import DEPLOYMENT_FILE
from fleettune.split.pool import SlotPool
from fleettune.store.layout import NODES_PER_GROUP
from fleettune.wire.files import erase_file, replace_file
from fleettune.wire.identity import Authority
from fleettune.wire.tensors import max_positions


def found(
    folder: Path,
    hosts: Sequence[str],
    port: int,
    model: Path | None,
    assignments: Sequence[str],
    cores: int | None = None,
    gpus: int | None = None,
) -> Deployment:
    """Everything is checked first. Until the file has its real name, the authority that it names may be made anew."""
    if (file := folder / DEPLOYMENT_FILE).exists():
        raise UserError(f"{file} exists already: edit it, or name another folder.")
    settings = new_settings(machines(hosts or [LOOPBACK], port, cores, gpus))
    if gpus:
        settings["split"] = {"gpu": True}
    if model:
        settings["model"] = as_setting(model, folder / "model")
    override(settings, assignments)
    deployment = Deployment.new(settings, folder, "The options")
    if gpus and any(map(is_here, deployment.hosts)):
        _check_own_gpus(gpus)
    check_whole(deployment.model_folder)
    check_end_tokens(BaseModel(deployment.model_folder))
    _check_sizes(deployment)
    unfinished = file.with_suffix(".unfinished")
    try:
        if not (unfinished.exists() and Deployment.load(unfinished).authority == deployment.authority):
            Authority.refuse_a_second(deployment.authority)
        folder.mkdir(parents=True, exist_ok=True)
        replace_file(unfinished, as_toml(_portable(deployment, folder.resolve())).encode())
        _equip(deployment, Authority.replace(deployment.authority))
        write_proxy_file(deployment, folder)
        unfinished.replace(file)
    except OSError as error:
        raise UserError(f"Cannot write in {folder} ({error.strerror}): name a folder that you may write to.") from None
    return deployment


def rekey(deployment: Deployment) -> None:
    if not deployment.authority.is_dir():
        raise UserError(f"There is no {deployment.authority}: run this where you ran `fleettune init`.")
    replace_file(mark := deployment.authority / REKEYING_FILE, b"")
    discard_keys(deployment)
    _equip(deployment, Authority.replace(deployment.authority))
    erase_file(mark)


def machines(hosts: Sequence[str], port: int, cores: int | None, gpus: int | None = None) -> list[dict[str, Any]]:
    """The first three hosts, or fewer, also run the store, coordinators and aggregators. Unknown cores count as one."""

    def split(host: str) -> int:
        return gpus or min(max(1, (cores or (len(os.sched_getaffinity(0)) if is_here(host) else 1)) - 1), 128)

    first, others = hosts[:NODES_PER_GROUP], hosts[NODES_PER_GROUP:]
    stores = [len(range(index, NODES_PER_GROUP, len(first))) for index in range(len(first))]
    tables: list[dict[str, Any]] = [
        {"hosts": [host], "store": store, "coordinator": 1, "aggregator": 1}
        for host, store in zip(first, stores, strict=True)
    ]
    tables += [{"hosts": list(alike)} for _, alike in groupby(others, split)]
    return [table | {"port": port, "split": split(table["hosts"][0])} for table in tables]


def is_here(host: str) -> bool:
    return host in (LOOPBACK, "localhost", socket.gethostname(), socket.getfqdn())


def _check_own_gpus(wanted: int) -> None:
    check_gpus()
    if count_gpus() < wanted:
        raise UserError(f"The NVIDIA driver shows {count_gpus()} of the {wanted} GPUs here: lower --gpus.")


def _check_sizes(deployment: Deployment) -> None:
    config, recipe = BaseModel(deployment.model_folder).config, deployment.recipe
    recipe.check_fits(config)
    config.check_token_limit(deployment.token_limit)
    SlotPool(config, recipe, deployment.split, max_positions(recipe.batch, deployment.token_limit)).check_has_room()


def _equip(deployment: Deployment, authority: Authority) -> None:
    authority.issue("operator", "operator").save(deployment.operator_keys)
    issue_keys(deployment, authority, deployment.servers.values())
    issue_secret(deployment, authority)


def _portable(deployment: Deployment, folder: Path) -> Deployment:
    """Paths inside the folder become relative, so that the file can be copied to other machines."""
    inside = {name: path for name, path in deployment if isinstance(path, Path) and path.is_relative_to(folder)}
    return deployment.model_copy(
        update={name: path.relative_to(folder) for name, path in inside.items() if path != SMALL_MODEL}
    )
