"""What every server is given at its start, whatever its role."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any

from fleettune.model.base import BaseModel
from fleettune.model.recipe import Recipe
from fleettune.store.client import Store
from fleettune.store.presence import Member
from fleettune.wire.identity import Credentials
from fleettune.wire.seal import Seal


@dataclass(frozen=True)
class Context:
    credentials: Credentials
    seal: Seal
    address: str
    """Where devices reach this server."""
    listen: str
    store: Store
    base: BaseModel
    recipe: Recipe
    token_limit: int
    stopping: asyncio.Event
    """Once it is set, the server finishes the work in hand and returns."""
    boot: int = field(default_factory=lambda: secrets.randbits(63))

    @property
    def name(self) -> str:
        return self.credentials.name

    def member(self, **details: Any) -> Member:
        return Member(self.credentials.role, self.name, self.address, self.boot, self.stopping.is_set(), **details)


@asynccontextmanager
async def running(*duties: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Keeps a server's endless loops going. If one fails, the server ends with it, to be started afresh."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(duty) for duty in duties]
        yield
        for task in tasks:
            task.cancel()
