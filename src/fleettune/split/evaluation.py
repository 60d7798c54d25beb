"""Forward passes under a fixed version, for devices that measure their loss. Nothing here is ever trained."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from fleettune.model import footprint
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.split.pool import SlotPool
from fleettune.split.versions import VersionCache
from fleettune.split.worker.engines import EngineLost
from fleettune.split.worker.head import Head
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import refuse_replaced
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain
from fleettune.wire.tensors import refusing_bad_tensors

MOST_SESSIONS = 32
MOST_EXAMPLES = 256
PATIENCE_S = 60.0


@dataclass
class EvaluationSession:
    """One device's evaluation in progress."""

    version: pb.FixedVersion
    ticket: pb.EvaluationTicket
    examples_left: int
    heard_at: float = 0.0

    @contextmanager
    def being_answered(self) -> Iterator[None]:
        """The time that this server takes is not the device's silence."""
        self.heard_at = math.inf
        try:
            yield
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None
        except EngineLost:
            raise TryAgain("an engine was lost") from None
        finally:
            self.heard_at = time.monotonic()


class Evaluator:
    """Answers the `Evaluate` and `Predict` calls."""

    def __init__(
        self,
        context: Context,
        versions: VersionCache,
        pool: SlotPool,
        coordinators: Roster,
    ) -> None:
        self._context = context
        self._config = context.base.config
        self._versions = versions
        self._pool = pool
        self._coordinators = coordinators
        self._sessions: dict[str, EvaluationSession] = {}

    def session_of(self, device: str) -> EvaluationSession:
        session = self._sessions.get(device)
        if session is None or session.ticket.revocations < self._coordinators.revocations():
            raise Refused(Reason.NO_SLOT, "this device is evaluating no version here")
        refuse_replaced(session.ticket.replaced_keys)
        return session

    async def evaluate(self, device: str, request: pb.EvaluateRequest) -> pb.EvaluateReply:
        ticket = self._context.seal.verify(request.ticket, pb.EvaluationTicket, device)
        refuse_replaced(ticket.replaced_keys)
        if (now := self._coordinators.ledger_time()) is None:
            raise TryAgain("no coordinator has been heard yet")
        has_expired = now > ticket.expires_at or ticket.revocations < self._coordinators.revocations()
        if ticket.server != self._context.name or has_expired:
            raise Refused(Reason.EXPIRED, "this ticket has expired, or is for another server")
        version = next((each for each in ticket.versions if each.number == request.version), None)
        if version is None or not 1 <= request.examples <= MOST_EXAMPLES:
            raise Refused(Reason.OVER_TICKET, "the ticket does not allow that version, or so many examples")
        self._sessions.pop(device, None)
        if len(self._sessions) >= MOST_SESSIONS * (self._context.cores or 1) or not self._has_room_for(version):
            raise Crowded("too many devices are evaluating")
        self._sessions[device] = EvaluationSession(version, ticket, request.examples)
        below_cut = packed_size(self._config, range(self._config.least_cut), version.rank, VERSION_CODEC)
        with self._sessions[device].being_answered():
            return pb.EvaluateReply(adapter=await self._versions.from_below(version.weights, below_cut))

    async def predict(self, device: str, request: pb.PredictRequest) -> pb.PredictReply:
        session = self.session_of(device)
        if request.version != (version := session.version).number:
            raise Refused(Reason.STALE_STAMP, f"got activations of version {request.version}, not {version.number}")
        layout = Layout(tuple(request.lengths), tuple(request.answers))
        if not 1 <= len(layout.lengths) == len(layout.answers) <= session.examples_left:
            raise Refused(
                Reason.MALFORMED, "each example has a length and an answer, and they must have been asked for"
            )
        is_sound = all(1 <= answer <= length for length, answer in zip(layout.lengths, layout.answers, strict=True))
        if not is_sound or layout.positions >= self._context.token_limit:
            raise Refused(Reason.MALFORMED, "the examples are over the token limit, or an answer does not fit in one")
        with refusing_bad_tensors():
            hidden_TD = decode(request.hidden, (layout.positions, self._config.width), Codec(session.ticket.codec))
        session.examples_left -= len(layout.lengths)
        if not session.examples_left:
            del self._sessions[device]
        with session.being_answered(), refusing_bad_tensors():
            under = version.weights, version.rank
            prediction = await self._versions.compute_under(*under, Head.predict, hidden_TD, layout)
        hidden, log_sum_exp = (encode(part, Codec.EXACT) for part in prediction)
        return pb.PredictReply(version=version.number, hidden=hidden, log_sum_exp=log_sum_exp)

    def tidy(self, now: float) -> None:
        self._sessions = {name: each for name, each in self._sessions.items() if now < each.heard_at + PATIENCE_S}

    def _has_room_for(self, version: pb.FixedVersion) -> bool:
        """Versions share what the legs leave of the budget, which is all of it once a round has closed."""
        in_use = {each.version.weights for each in self._sessions.values()} | {version.weights}
        spare_bytes = self._pool.budget_bytes - self._pool.used_bytes
        return len(in_use) <= max(1, spare_bytes // footprint.replica_bytes(self._config, version.rank))
