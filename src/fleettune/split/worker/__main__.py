"""Runs a machine's worker. A split server starts this, with its set-up and the socket at which the others will call."""

import asyncio
import gc
import logging
import os
import socket
import sys

import msgspec
import uvloop

from fleettune.model.heap import keep_freed_memory, return_freed_memory
from fleettune.split.worker.engine import Engine, Setup
from fleettune.split.worker.head import Head


async def work(setup: Setup, listener: socket.socket) -> None:
    listener.listen(socket.SOMAXCONN)
    engine = Engine(setup)
    gc.freeze()  # or collections in the forks would copy every page of objects
    return_freed_memory()
    keep_freed_memory()
    async with asyncio.TaskGroup() as tasks:
        await Head(engine, tasks).serve(listener)
        os._exit(os.EX_OK)


if __name__ == "__main__":
    logging.basicConfig(format='{"t": %(created).3f, "level": "warning", "message": "%(message)s"}')
    uvloop.run(work(msgspec.json.decode(sys.argv[1], type=Setup), socket.socket(fileno=int(sys.argv[2]))))
