"""The store that an upgrade begins with: which release wrote it, which store it is, and how to run it."""

import asyncio
import logging
from collections.abc import Sequence
from itertools import count
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.writing import as_toml
from fleettune.store.blobs.calls import FOLDER, NODES, Peer, Request, Status, tls_for
from fleettune.store.folder_format import FIRST_FORMAT, FORMAT, check_format, format_of
from fleettune.store.identity import identity_of
from fleettune.store.layout import NODES_PER_GROUP, Address
from fleettune.store.server import DATA_FOLDER
from fleettune.upgrade.frozen import RELEASES, Release

log = logging.getLogger(__name__)

_PORTS_ABOVE = 15
"""Half of the ports that a firewall opens for store nodes."""
_KEYS: dict[str, Any] = dict.fromkeys(("authority", "keys", "data", "token_limit"), True) | {
    "store": {"max_gb", "blobs", "s3_endpoint", "s3_region"},
    "machines": {"__all__": {"hosts", "port", "store", "coordinator", "aggregator"}},
}
"""The settings that an old release's store needs. It would refuse any that has been added since."""
_ASK_EVERY_S, _ASKS_A_COMPLAINT = 0.2, 100


async def release_of(deployment: Deployment, nodes: Sequence[Server]) -> Release | None:
    """None if the machine of these nodes has no part in an upgrade. One with no disk of the store asks the others."""
    formats = {folder: found for folder in map(deployment.folder, nodes) if (found := format_of(folder))}
    for folder, found in formats.items():
        if found > FORMAT:
            check_format(folder)
    if len(set(formats.values())) > 1:
        raise UserError(
            f"{min(formats, key=formats.__getitem__)} is from an earlier release than this machine's other store "
            "nodes. If it is an old copy, move it away, and its node catches up with the others."
        )
    if formats:
        return next((each for each in RELEASES.values() if each.folder_format in formats.values()), None)
    if len(nodes) < len(deployment.of_role("store")) and (nodes or deployment.operator_keys.is_dir()):
        return await _release_of_peers(deployment, keys_of(deployment, nodes))
    return None


async def _release_of_peers(deployment: Deployment, keys: Path) -> Release | None:
    """Waits until a node is being upgraded, or most run as this release's."""
    peers, asks = [Peer(Address.parse(each), tls_for(keys)) for each in deployment.store_addresses[0]], count(1)
    try:
        while True:
            replies = await asyncio.gather(*(peer.call(Request("upgrading"), silence_s=2) for peer in peers))
            names = [reply.text for reply in replies if reply.status is Status.OK]
            if any(names) or len(names) > NODES_PER_GROUP // 2:
                return RELEASES.get(max(names))
            if next(asks) % _ASKS_A_COMPLAINT == 1:
                log.info("Waiting for the store's machines: on each, stop `fleettune up` and run `fleettune upgrade`.")
            await asyncio.sleep(_ASK_EVERY_S)
    finally:
        for peer in peers:
            peer.hang_up()


def keys_of(deployment: Deployment, nodes: Sequence[Server]) -> Path:
    return deployment.operator_keys if deployment.operator_keys.is_dir() else deployment.keys_of(nodes[0])


def identities(deployment: Deployment, nodes: Sequence[Server]) -> set[str]:
    """Those of the stores whose log is on these nodes' disks. Earlier releases gave it to the file's first three."""
    with_the_log = (node for node in nodes if node in deployment.of_role("store")[:NODES_PER_GROUP])
    return {identity_of(deployment.folder(node) / DATA_FOLDER) for node in with_the_log} - {""}


def beside_the_new(deployment: Deployment, nodes: Sequence[Server], release: Release) -> tuple[Deployment, str]:
    """The deployment on other ports, and its file for that release. Blobs on its own disks are read where they lie."""
    keys = _KEYS | {"store": {"max_gb"}} if release.folder_format == FIRST_FORMAT else _KEYS
    settings = deployment.model_dump(include=keys)
    for group in settings["machines"]:
        group["port"] += max(_PORTS_ABOVE, 3 * group["store"])
    notes = (note for node in nodes for note in deployment.folder(node).glob("blobs-place"))
    for place in {note.read_text(errors="replace") for note in notes} & {FOLDER, NODES}:
        settings["store"] |= {"blobs": place, "s3_endpoint": None}
    return (old := Deployment.model_validate(settings)), as_toml(old, keys)
