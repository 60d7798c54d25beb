"""Gives a device's name to the state folder that started last, and refuses the others: see `ledger/folder_terms.py`."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.ledger import folder_terms
from fleettune.ledger.records import FolderFenced, FolderTerm
from fleettune.ledger.state import Device
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import serial_digest
from fleettune.wire.refusals import Reason, Refused, TryAgain

Request = TypeVar("Request", pb.CheckInRequest, pb.MeasureRequest)
Reply = TypeVar("Reply")
Hello = Callable[[str, pb.HelloRequest], Awaitable[pb.HelloReply]]


class FolderTerms:
    def __init__(self, ledger: Ledger, enrolled: Callable[[str], Awaitable[Device]]) -> None:
        self._ledger, self._enrolled = ledger, enrolled
        self._limiter = RateLimiter(burst=16, every_s=1.0)

    def taking(self, answer: Hello) -> Hello:
        """The same handler, which first gives a start its term, and says if it has been overtaken."""

        async def taken(name: str, request: pb.HelloRequest) -> pb.HelloReply:
            device = await self._enrolled(name)
            if request.is_fenced:
                await self._record(FolderFenced(name, request.folder_term))
                raise _fenced()
            if request.HasField("start") and request.folder_term != device.folder_term:
                await self._take(name, request.folder_term, request.start)
            else:
                await self._refuse_superseded(device, request.folder_term)
            reply = await answer(name, request)
            if request.folder_term not in (0, device.folder_term):
                reply.other_term = device.folder_term
            return reply

        return taken

    def fencing(self, answer: Callable[[str, Request], Awaitable[Reply]]) -> Callable[[str, Request], Awaitable[Reply]]:
        """The same handler, which refuses a folder whose name a later start has taken."""

        async def checked(name: str, request: Request) -> Reply:
            await self._refuse_superseded(await self._enrolled(name), request.folder_term)
            return await answer(name, request)

        return checked

    async def _take(self, name: str, term: int, start: pb.Start) -> None:
        serial = serial_digest(name, start.serial)
        record = FolderTerm(device=name, term=term, former=start.former, replaces=start.replaces, serial=serial)
        await self._record(record)
        if folder_terms.why_not_take(self._ledger.state, record) == folder_terms.FENCED:
            raise _fenced()

    async def _refuse_superseded(self, device: Device, term: int) -> None:
        if folder_terms.is_superseded(device, term):  # or it took its term at a coordinator that has read further
            await self._ledger.up_to_date()
        if folder_terms.is_superseded(device, term):
            raise _fenced()

    async def _record(self, record: FolderTerm | FolderFenced) -> None:
        if not self._limiter.take(record.device, self._ledger.now()):
            raise TryAgain("this device starts too often")
        try:
            await self._ledger.propose(record)
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None


def _fenced() -> Refused:
    return Refused(Reason.FENCED, folder_terms.FENCED)
