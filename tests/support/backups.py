"""A night in a store, to be backed up and restored."""

import os

from msgspec.structs import replace

from fleettune.ledger import records as r
from fleettune.store.client import Store
from tests.support.states import Script


class Night(Script):
    """A script whose records and versions are also put in a store."""

    def __init__(self, store: Store) -> None:
        self.store, self.unsent, self.weights = store, [], ""
        super().__init__("a")
        self.report_backlog("a", 10**6)

    def write(self, record, at=0.0):
        self.unsent.append(record := replace(record, weights=self.weights) if isinstance(record, r.Publish) else record)
        return super().write(record, at)

    async def new_version(self) -> str:
        leg = self.state.legs.get(self.state.devices["a"].leg) or self.assign("a")
        label = f"version-c1.{self.state.clusters['c1'].head.generation + 1}"
        self.weights = await self.store.blobs.put(label, os.urandom(30_000))
        self.write(self.replica_update(leg, examples=1))
        while self.unsent:
            await self.store.log.append(r.encode(r.Envelope(self.unsent.pop(0), 0, 0.0)))
        return self.weights

    async def latest(self):
        return self.state


class Killed(BaseException):
    pass
