"""The replies that tell a device to check in again later. Each says what the device waits for."""

from fleettune.coordinator.admission.backlog_reports import REPORT_EVERY_S
from fleettune.wire import fleet_pb2 as pb

RATE_LIMITED_S = 2 * REPORT_EVERY_S


def call_again(seconds: float, why: str, *, may_rehearse: bool = False) -> pb.CheckInReply:
    """The device logs "waiting, since" and `why`."""
    return pb.CheckInReply(call_again_s=seconds, why=why, may_rehearse=may_rehearse)


def rate_limited() -> pb.CheckInReply:
    return call_again(RATE_LIMITED_S, "there have been too many calls under its name")
