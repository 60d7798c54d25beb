"""`fleettune lend`: writes a pool machine's deployment file and keys, and runs its split servers as `up` would."""

import asyncio
import json
import logging
import os
import shutil
import signal
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from pathlib import Path
from typing import NoReturn

from fleettune.model.base import check_whole
from fleettune.ops.launch import pool
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import override
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.machine import Machine
from fleettune.ops.operator.options import DEPLOYMENT_FILE
from fleettune.store.context import running
from fleettune.store.layout import Address
from fleettune.store.presence import LOST_AFTER_S, Sizes
from fleettune.wire.files import replace_file

log = logging.getLogger(__name__)


async def lend(
    secret: bytes,
    store: Sequence[str],
    host: IPv4Address | None,
    servers: int,
    logs: Path,
    assignments: Sequence[str],
) -> None:
    """The keys lie in a private folder, which is removed at the end."""
    task = asyncio.current_task()
    assert task
    for number in (signal.SIGHUP, signal.SIGTERM):  # until `Machine` takes them over
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    with suppress(asyncio.CancelledError), tempfile.TemporaryDirectory(prefix="fleettune-") as name:
        folder = Path(name)
        pool.unpack_secret(secret, folder / "secret")
        settings, node = await pool.hear_settings([Address.parse(each) for each in store], folder / "secret")
        override(settings, assignments)
        settings |= {"keys": os.fspath(folder / "keys"), "data": os.fspath(logs)}
        host = host or pool.own_address(node)
        deployment = pool.with_pool_machine(Deployment.of(settings, Path(), "The settings"), host, servers)
        check_whole(deployment.model_folder)
        for server in deployment.on(str(host)):
            shutil.copytree(folder / "secret", deployment.keys_of(server))
        (file := folder / DEPLOYMENT_FILE).write_text(as_toml(deployment))
        log.info("Joining as %s. The servers' logs are in %s.", host, deployment.data)
        machine, heard = Machine(file, str(host), ["split"]), set[bytes]()
        async with (
            pool.listening([*map(Address.parse, store)], folder / "secret", lambda data, _: heard.add(data)),
            running(_follow_sizes(machine, deployment, file, heard, assignments)),
        ):
            await machine.run()


async def _follow_sizes(
    machine: Machine, deployment: Deployment, file: Path, heard: set[bytes], assignments: Sequence[str]
) -> NoReturn:
    """`fleettune restart` does not reach the pool. While the coordinators differ, it goes by the highest."""
    own = Sizes(deployment.token_limit, deployment.recipe.batch)
    while True:
        await asyncio.sleep(LOST_AFTER_S)
        wanted = max((_sizes_in(each, assignments) for each in heard), default=own)
        heard.clear()
        if wanted != own:
            log.info("Restarting the servers, for token_limit %d and a batch of %d.", wanted.token_limit, wanted.batch)
            settings, own = deployment.model_dump(), wanted
            settings["token_limit"], settings["recipe"]["batch"] = own.token_limit, own.batch
            replace_file(file, as_toml(Deployment.model_validate(settings)).encode())
            machine.restart_all()


def _sizes_in(published: bytes, assignments: Sequence[str]) -> Sizes:
    override(settings := json.loads(published), assignments)
    return Sizes(int(settings["token_limit"]), int(settings["recipe"]["batch"]))
