"""Forward passes under a fixed version, for devices that measure their loss. Nothing here is ever trained."""

from fleettune.model import footprint
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode
from fleettune.split.evaluation_queue import EvaluationQueue, EvaluationSession
from fleettune.split.pool import SlotPool
from fleettune.split.versions import VersionCache
from fleettune.split.worker.head import Head
from fleettune.store.context import Context
from fleettune.store.presence import Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import refuse_replaced
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.tensors import refusing_bad_tensors

MOST_SESSIONS = 32
MOST_EXAMPLES = 256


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
        self._queue = EvaluationQueue(MOST_SESSIONS * (context.cores or 1), self._most_versions)

    def session_of(self, device: str) -> EvaluationSession:
        session = self._queue.sessions.get(device)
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
        session = EvaluationSession(version, ticket, request.examples)
        await self._queue.begin(device, session)
        below_cut = packed_size(self._config, range(self._config.least_cut), version.rank, VERSION_CODEC)
        with session.being_answered():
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
            self._queue.end(device)
        with session.being_answered(), refusing_bad_tensors():
            under = version.weights, version.rank
            prediction = await self._versions.compute_under(*under, Head.predict, hidden_TD, layout)
        hidden, log_sum_exp = (encode(part, Codec.EXACT) for part in prediction)
        return pb.PredictReply(version=version.number, hidden=hidden, log_sum_exp=log_sum_exp)

    def tidy(self, now: float) -> None:
        self._queue.tidy(now)

    def is_measuring(self, device: str) -> bool:
        return device in self._queue.sessions

    def _most_versions(self, rank: int) -> int:
        """Versions share what the legs leave of the budget, which is all of it once a round has closed."""
        spare_bytes = self._pool.budget_bytes - self._pool.used_bytes
        return max(1, spare_bytes // footprint.replica_bytes(self._config, rank))
