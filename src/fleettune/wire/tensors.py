"""The checks that both ends make on a tensor before they use it: its stamp, its shape and its finiteness."""

from collections.abc import Iterator
from contextlib import contextmanager

from fleettune.model.codec import BadTensor, Codec
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

SHORT_EXAMPLE = 192
"""A pass has room for a whole batch of examples that average half this many tokens."""


def check_stamp(got: pb.Stamp, due: pb.Stamp) -> None:
    if _fields(got) != _fields(due):
        raise Refused(Reason.STALE_STAMP, f"got {_describe(got)}, but {_describe(due)} is due")


@contextmanager
def refusing_bad_tensors() -> Iterator[None]:
    try:
        yield
    except BadTensor as error:
        raise refusal_of(error) from error


def refusal_of(error: BadTensor) -> Refused:
    return Refused(Reason.NOT_FINITE if "finite" in str(error) else Reason.MALFORMED, str(error))


def max_positions(batch: int, token_limit: int) -> int:
    """The most in one step. Long examples make a smaller batch, so that memory is not sized for the rare worst case."""
    return max(token_limit, batch * min(token_limit, SHORT_EXAMPLE) // 2)


def trains_own_layers(ticket: pb.Ticket, step: int) -> bool:
    return not ticket.is_rehearsal and step % (1 + ticket.skips) == 0


def update_codec(step_codec: int) -> Codec:
    """Four bits are enough for one step's tensors, whose errors average out, but not for a whole leg's change."""
    return Codec.EXACT if step_codec == Codec.EXACT else Codec.INT8


def _fields(stamp: pb.Stamp) -> tuple[int, ...]:
    return stamp.leg, stamp.version, stamp.step, stamp.replica, stamp.replica_step


def _describe(stamp: pb.Stamp) -> str:
    weights = f", from step {stamp.replica_step} of replica {stamp.replica:x}" if stamp.replica else ""
    return f"step {stamp.step} of leg {stamp.leg} on version {stamp.version}{weights}"
