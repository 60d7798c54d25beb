"""A coordinator's part in the record of each night: its settings in the ledger, and its report for `on_night`."""

import asyncio
import json
import logging
from collections.abc import AsyncIterator
from contextlib import suppress
from importlib.metadata import version
from typing import Any

from fleettune.ledger.records import NightSettings
from fleettune.ops.launch.children import Child
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire.files import replace_file

log = logging.getLogger(__name__)

LAST_FILE = "last-night.txt"
"""Has the number of the latest night for which `on_night` has run to its end."""
_LOOK_S, _RETRY_S = 0.25, 60.0
_RECORDED = {"model", "token_limit", "recipe", "coordinator", "aggregator", "split", "privacy", "releases"}


def night_settings(deployment: Deployment) -> dict[str, Any]:
    """Those that bear on training, by their dotted names. The rules for secrets may spell some, so they are counted."""
    settings = {"fleettune": version("fleettune"), "split_cores": deployment.split_cores}
    for name, value in deployment.model_dump(mode="json", include=_RECORDED).items():
        settings |= {f"{name}.{key}": each for key, each in value.items()} if isinstance(value, dict) else {name: value}
    return settings | {"privacy.replace": len(deployment.privacy.replace)}


async def record_settings(context: Context, deployment: Deployment) -> None:
    """Puts the settings that this server runs with into each round, since the file may have changed by the morning."""
    recorded = 0
    async for ledger in _looks(context):
        if (now := ledger.state.round).open and now.opened_in != recorded:
            with suppress(StoreUnavailable):
                await ledger.propose(NightSettings(night_settings(deployment)))
                recorded = now.opened_in


async def report_nights(context: Context, deployment: Deployment, server: Server) -> None:
    """Has another process report each night that ends from now on, and those that ended while this server was down."""
    reports = deployment.folder(server) / "reports"
    given = json.dumps(deployment.store_addresses), deployment.keys_of(server), reports, deployment.on_night
    async for ledger in _looks(context):
        ended = ledger.state.round.number - (ledger.state.round.number > 0 and not ledger.state.reviewed)
        try:
            reports.mkdir(parents=True, exist_ok=True)
            last = path.read_bytes().strip() if (path := reports / LAST_FILE).exists() else b""
            if not last.isdigit() or int(last) > ended:  # at the first start, and after a restore
                replace_file(path, b"%d" % ended)
            elif int(last) < ended:
                with (reports / "on_night.log").open("ab") as output:
                    child = Child(["fleettune.ops.console.nightly", *given, ended], stdout=output, stderr=output)
                if await child.wait():
                    raise OSError(f"see {output.name}")
        except OSError as error:
            log.error("on_night has failed: %s", error)
            await asyncio.sleep(_RETRY_S)


def has_its_name(context: Context) -> bool:
    """False for a replaced machine's coordinator, and until the ledger can say."""
    return (ledger := context.vitals.ledger) is not None and not ledger.state.has_replaced(context.name, context.term)


async def _looks(context: Context) -> AsyncIterator[Ledger]:
    while True:
        await asyncio.sleep(_LOOK_S)
        if (ledger := context.vitals.ledger) and has_its_name(context):
            yield ledger
