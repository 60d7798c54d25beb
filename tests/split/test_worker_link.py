"""A split server outlives a worker that dies as it is dialled."""

import asyncio
import secrets
import socket
from unittest.mock import Mock

import pytest
import uvloop

from fleettune.split.worker.link import WorkerLink


class StartsAnother(Exception):
    pass


def test_a_worker_that_dies_before_it_has_accepted_the_call_is_replaced(monkeypatch):
    async def reset_at_once(**how):
        reader, writer = await connect(**how)
        listener.close()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        return reader, writer

    connect = asyncio.open_unix_connection
    monkeypatch.setattr(asyncio, "open_unix_connection", reset_at_once)
    monkeypatch.setattr(WorkerLink, "_start_if_there_is_none", Mock(side_effect=[None, StartsAnother]))
    monkeypatch.setattr(WorkerLink, "_watch", lambda *_: asyncio.sleep(0))
    link = WorkerLink(Mock(seal=Mock(key=secrets.token_bytes())), setup=None)
    with socket.socket(socket.AF_UNIX) as listener, pytest.raises(StartsAnother):
        listener.bind(link._address)
        listener.listen()
        uvloop.run(link.keep_up())
