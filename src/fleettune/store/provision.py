"""The streams' settings and quotas, applied by the first node of a group each time that it starts."""

import asyncio
import logging
from contextlib import suppress
from typing import Any

from fleettune.store.errors import StoreUnavailable
from fleettune.store.identity import replaced_in, replacing
from fleettune.store.layout import BLOB_PREFIX, BLOB_STREAM, LOG_ECHO, LOG_STREAM, LOG_SUBJECT, NODES_PER_GROUP
from fleettune.store.link import Link
from fleettune.store.server import StoreNode
from fleettune.store.stream import RETRY_PAUSE_S, Stream
from fleettune.store.tls import tls_context

logger = logging.getLogger(__name__)

_LOG_SHARE = 0.25  # of a node's quota; blobs can never take it
_REMEMBER_APPENDS_NS = 15 * 60 * 10**9  # a copy of an append that sat in a paused node's socket is still recognised
_ATTEMPT_S = 0.5


def stream_settings(node: StoreNode) -> list[dict[str, Any]]:
    shared = {"storage": "file", "num_replicas": NODES_PER_GROUP, "allow_direct": True, "discard": "new"}
    log_bytes = int(node.max_bytes * _LOG_SHARE) if LOG_STREAM in node.streams else 0
    log = {
        "name": LOG_STREAM,
        "subjects": [LOG_SUBJECT],
        "max_bytes": log_bytes,
        "duplicate_window": _REMEMBER_APPENDS_NS,
        "republish": {"src": LOG_SUBJECT, "dest": LOG_ECHO},
        "deny_delete": True,
    }
    blobs = {
        "name": BLOB_STREAM,
        "subjects": [f"{BLOB_PREFIX}.>"],
        "max_bytes": node.max_bytes - log_bytes,
        "max_msgs_per_subject": 1,  # a chunk that is sent again replaces itself
    }
    return [shared | settings for settings in (log, blobs) if settings["name"] in node.streams]


async def provision(node: StoreNode) -> None:
    link = Link(node.local_address, tls_context(node.credentials_folder))
    try:
        await asyncio.gather(
            *(_apply(Stream(each["name"], [link], _ATTEMPT_S), each) for each in stream_settings(node))
        )
    finally:
        await link.close()


async def _apply(stream: Stream, settings: dict[str, Any]) -> None:
    while True:
        with suppress(StoreUnavailable):  # it succeeds too if the stream exists with these very settings
            await stream.call("CREATE", settings, patience=0)
            return
        with suppress(StoreUnavailable):
            present = (await stream.call("INFO", {}, patience=0))["config"]
            settings, quota = replacing(settings, replaced_in(present)), present["max_bytes"]
            if quota > settings["max_bytes"]:  # NATS would meet a lower quota by dropping the oldest messages
                logger.warning("The %s stream keeps its quota of %d bytes: a quota only grows.", stream.name, quota)
            await stream.call("UPDATE", settings | {"max_bytes": max(quota, settings["max_bytes"])}, patience=0)
            return
        await asyncio.sleep(RETRY_PAUSE_S)
