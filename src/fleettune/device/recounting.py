"""Gets a receipt from an aggregator for a leg that was cut off, so that its stored passes are not trained again."""

import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from fleettune.device.limits import Limits
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused, TryAgain

STORED_WITHIN_S = 6.0
"""By then a pass is in a version, unless it was lost or the budget for versions is spent: asking hastens one."""
TIMEOUT_S = 3.0
MOST_ASKED = 3
"""The leg's update is not on the disk yet, so the device soon makes do with the receipt that it has."""
CALL_BYTES = 12_000
"""With its handshake."""


def recount(
    link: Link,
    aggregators: Sequence[str],
    limits: Limits,
    update_bytes: int,
    request: pb.RecountRequest,
    stepped_at: float,
) -> pb.Sealed | None:
    """Asks at once, and if some passes may yet be stored, again when they have had time to be, even if stopped."""
    ask = partial(_ask, link, aggregators, limits, update_bytes, request)
    receipt, stored_by = None, stepped_at + STORED_WITHIN_S
    with suppress(Refused):
        receipt, is_final = ask()
        is_early = not is_final and time.monotonic() < stored_by
        if is_early and not (receipt and pb.Receipt.FromString(receipt.body).steps == request.stamp.step):
            time.sleep(max(stored_by - time.monotonic(), 0.0))
            receipt = ask()[0] or receipt
    return receipt


def _ask(
    link: Link, aggregators: Sequence[str], limits: Limits, update_bytes: int, request: pb.RecountRequest
) -> tuple[pb.Sealed | None, bool]:
    for address in aggregators[:MOST_ASKED]:
        if not limits.affords(CALL_BYTES + update_bytes):
            raise Refused(Reason.BYTE_CAP, "what is left of the cap is for the update")
        with suppress(TryAgain):
            reply = link.call(address, calls.RECOUNT, request, TIMEOUT_S)
            return reply.receipt if reply.HasField("receipt") else None, reply.is_final
    return None, False
