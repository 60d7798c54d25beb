"""Finds, for a depot's newcomer, the bookmarks of the names that it had before it lost its disk.

A device that has saved a leg which began after the newcomer joined is alive, and so another machine.
"""

from fleettune.coordinator.catch_up import LedgerCatchUp
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.bookmark_label import MOST_PROOFS, TAG_BYTES, labelled, tag_of, unlabelled
from fleettune.wire.enrollment import depot_of
from fleettune.wire.refusals import Reason, Refused


class ForerunnerService:
    def __init__(self, ledger: Ledger, catch_up: LedgerCatchUp) -> None:
        self._ledger, self._catch_up = ledger, catch_up

    async def find(self, name: str, request: pb.ForerunnersRequest) -> pb.ForerunnersReply:
        if len(request.proofs) > MOST_PROOFS:
            raise Refused(Reason.MALFORMED, f"a device shows at most {MOST_PROOFS} proofs")
        if (newcomer := await self._catch_up.enrolled(name)).position:
            return pb.ForerunnersReply()
        depot, proofs = depot_of(name), {tag_of(proof): proof for proof in request.proofs}
        bookmarks = {
            other: device.bookmark
            for other, device in self._ledger.state.devices.items()
            if device.bookmark and depot_of(other) == depot and device.saved_leg <= newcomer.joined
        }
        if not proofs:
            return pb.ForerunnersReply(tags=[each[:TAG_BYTES] for each in bookmarks.values()])
        return pb.ForerunnersReply(
            bookmarks={
                other: each
                for other, each in bookmarks.items()
                if (proof := proofs.get(each[:TAG_BYTES])) and labelled(unlabelled(each), proof) == each
            }
        )
