"""Refuses a check-in that no honest device would send."""

from fleettune.wire import fingerprint
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MAX_EXAMPLES, is_a_kind
from fleettune.wire.refusals import Reason, Refused

MAX_ROWS_BYTES = 3088
LONGEST_LABEL = 64
BAD_LABEL = "a label is too long, or cannot be printed"


def validate_pause(why: str) -> None:
    if len(why) > LONGEST_LABEL or not why.isprintable():
        raise Refused(Reason.MALFORMED, BAD_LABEL)


def validate_check_in(request: pb.CheckInRequest, token_limit: int) -> None:
    backlog = request.backlog
    if not request.round or not request.kind:
        raise Refused(Reason.MALFORMED, "a check-in names its round and the device's kind")
    if not is_a_kind(request.kind) or len(request.avoid) > LONGEST_LABEL:
        raise Refused(Reason.MALFORMED, BAD_LABEL)
    validate_pause(request.pause)
    if not 0 <= backlog.total - backlog.position <= MAX_EXAMPLES:
        raise Refused(Reason.MALFORMED, f"a device has from 0 to {MAX_EXAMPLES} examples left")
    has_examples = backlog.total > backlog.position
    if ((has_examples and not (request.pause or request.replays)) or request.fingerprint) and not fingerprint.is_valid(
        request.fingerprint
    ):
        raise Refused(Reason.MALFORMED, "this is not a fingerprint")
    if len(request.rows) > MAX_ROWS_BYTES:
        raise Refused(Reason.MALFORMED, "its note of its next examples is too long")
    if request.replays and not (has_examples and request.taught.examples and not request.rehearses):
        raise Refused(Reason.MALFORMED, "it has nothing to replay")
    if has_examples and not 1 <= backlog.mean_answer <= backlog.mean_positions < max(token_limit, backlog.longest):
        raise Refused(Reason.MALFORMED, "the examples' mean lengths are impossible")
