"""Keeps in the ledger which machine has a coordinator's name. A replaced one has an old deployment file, so it must not
lead, even while its successor is down."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.fleet_view import FleetView
from fleettune.ledger.records import Coordinating, ServerTerm
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import BEAT_S, LOST_AFTER_S


class Claim:
    def __init__(self, name: str, term: ServerTerm, view: FleetView) -> None:
        self.is_called = False
        """Whether a device has reached this process."""
        self._name, self._term, self._view = name, term, view

    async def keep(self) -> NoReturn:
        """An earlier machine has the name back if devices reach it by that name, and no later one is heard."""
        ledger, machine, has_listened_at = self._view.ledger, self._term.machine, time.monotonic() + LOST_AFTER_S
        while True:
            if any(each.name == self._name and each.term.machine > machine for each in self._view.coordinators.alive()):
                self.is_called = False
            recorded = ledger.state.coordinators.get(self._name, 0)
            if machine > recorded or (machine < recorded and self.is_called and time.monotonic() > has_listened_at):
                with suppress(StoreUnavailable):
                    await ledger.propose(Coordinating(self._name, machine))
                    self.is_called = False
            await asyncio.sleep(BEAT_S)
