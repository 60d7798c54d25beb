"""Brings a coordinator's copy of the ledger up to date when a device knows something that it does not."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.ledger.records import Outdated, Tick
from fleettune.ledger.state import Device
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import caller_key, is_caller_of_another_release
from fleettune.wire.refusals import REVOKED, Reason, Refused, TryAgain

TICK_GATHER_S = 0.05

Request = TypeVar("Request", pb.CheckInRequest, pb.MeasureRequest)
Reply = TypeVar("Reply")


class LedgerCatchUp:
    """Reads the ledger to its end before a device is told that it is unknown, or given an old position."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._next_tick: asyncio.Task[bool] | None = None
        self._limiter = RateLimiter(burst=8, every_s=2.0)

    async def enrolled(self, name: str) -> Device:
        """Returns the caller's device. Refuses one that is not enrolled with this key, or has another release."""

        def is_unknown() -> bool:
            """A key that is not the latest may have joined in a record that this coordinator has yet to read."""
            device = self._ledger.state.devices.get(name)
            return device is None or (not device.revoked and device.keys[-1:] not in ((), (caller_key(),)))

        await self._catch_up_if(name, is_unknown)
        if not (self._ledger.state.devices or self._ledger.state.epoch):  # so its certificate is from another ledger
            raise TryAgain("the ledger is empty: its disks or its backup have yet to be put back")
        if is_unknown() or (device := self._ledger.state.devices[name]).is_shut_out(caller_key()):
            if not is_unknown() and device.revoked:
                raise Refused(Reason.NOT_ENROLLED, REVOKED)
            raise Refused(Reason.NOT_ENROLLED, "this device is not enrolled, or has been replaced: give it a new token")
        await self._check_release(name, device)
        return device

    async def _check_release(self, name: str, device: Device) -> None:
        is_outdated = is_caller_of_another_release()
        is_first_in_round = is_outdated and device.outdated_in != self._ledger.state.round.number
        if (is_outdated != device.is_outdated or is_first_in_round) and self._limiter.take(name, self._ledger.now()):
            with suppress(StoreUnavailable):
                await self._ledger.propose(Outdated(name, is_outdated))
        if is_outdated:  # for this reason alone a device of 0.1.0 stops, says why, and keeps all that it has
            why = (
                "it runs another release of Fleettune than the servers: install the servers' release. Its data is kept"
            )
            raise Refused(Reason.WRONG_MODEL, why)

    async def to_device(self, name: str, device: Device, request: pb.CheckInRequest) -> None:
        await self._catch_up_if(name, lambda: self._is_ahead(device, request))

    def in_this_era(
        self, answer: Callable[[str, Request], Awaitable[Reply]]
    ) -> Callable[[str, Request], Awaitable[Reply]]:
        """The same handler, which refuses a device whose night began before a restore or a rebase."""

        async def checked(name: str, request: Request) -> Reply:
            if request.HasField("era") and request.era < self._ledger.state.era:
                raise Refused(Reason.NEW_ERA, "a backup was restored or the base model was changed")
            return await answer(name, request)

        return checked

    def _is_ahead(self, device: Device, request: pb.CheckInRequest) -> bool:
        state, backlog = self._ledger.state, request.backlog
        return (
            request.round > state.round.number
            or request.highest_version > state.number
            or backlog.position > device.position
        )

    async def _catch_up_if(self, name: str, lagging: Callable[[], bool]) -> None:
        """Catching up costs a `Tick` record, so waiting devices share one, and each device is rate-limited."""
        if lagging():
            await self._ledger.changed(self._ledger.state.sequence, TICK_GATHER_S)
        if lagging():
            if not self._limiter.take(name, self._ledger.now()):
                raise TryAgain("this device is ahead of the ledger too often")
            self._next_tick = self._next_tick or asyncio.create_task(self._tick())
            if not await asyncio.shield(self._next_tick):
                raise TryAgain("the store is unavailable")

    async def _tick(self) -> bool:
        await asyncio.sleep(TICK_GATHER_S)
        self._next_tick = None
        with suppress(StoreUnavailable):
            await self._ledger.propose(Tick())
            return True
        return False
