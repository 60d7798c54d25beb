"""`fleettune lend`: writes a pool machine's deployment file and keys, and runs its split servers as `up` would."""

import asyncio
import logging
import os
import shutil
import signal
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from pathlib import Path

from fleettune.model.base import check_whole
from fleettune.ops.launch import pool
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import override
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.machine import Machine
from fleettune.ops.operator.options import DEPLOYMENT_FILE
from fleettune.store.layout import Address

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
        check_whole(deployment.model)
        for server in deployment.on(str(host)):
            shutil.copytree(folder / "secret", deployment.keys_of(server))
        (file := folder / DEPLOYMENT_FILE).write_text(as_toml(deployment))
        log.info("Joining as %s. The servers' logs are in %s.", host, deployment.data)
        await Machine(file, str(host), ["split"]).run()
