"""Takes an update from a device: checks it, stores it, and gives the ledger's answer.

Any aggregator can do this for any cluster, since the answer comes from the ledger and not from the aggregator.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import NamedTuple

from google.protobuf.message import DecodeError

from fleettune.aggregator.batches import Batches
from fleettune.aggregator.updates import UpdateCache, checked_probe, in_turn
from fleettune.ledger import records
from fleettune.ledger.answers import Answer
from fleettune.ledger.spending import Spending
from fleettune.ledger.state import EPOCH, Leg
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.labels import HALF, Label
from fleettune.store.settling import Settling, Unfinished
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import caller_key
from fleettune.wire.calls import Call
from fleettune.wire.enrollment import depot_of
from fleettune.wire.refusals import REVOKED, Crowded, Reason, Refused, TryAgain
from fleettune.wire.tensors import refusing_bad_tensors

RECOUNT_HOLD_S = 2.0
"""A device waits 3 s for its answer."""
MAX_WAITING = 96
"""About two seconds of work. Any more go on to the next aggregator, which is how intake spreads."""
READERS_A_SLOT = 8
"""Uploads are read apart from the slots, so that slow or silent ones do not hold up those that have arrived."""
STORED_A_SLOT = 4
"""Updates go to the store as bytes, which take a quarter of their matrices' room."""
DEPOT_SHARE = 0.75
"""The most that one depot may take of the readers and free places, so that a leaked token cannot shut the fleet out."""
_COUNTS = "steps", "examples", "tokens", "answer_tokens"


class _Arrival(NamedTuple):
    leg: Leg
    factors: bytes


class _Stored(NamedTuple):
    key: str
    probe: bytes


class Intake:
    def __init__(self, context: Context, ledger: Ledger, cache: UpdateCache, slots: int) -> None:
        self._context = context
        self._ledger = ledger
        self._cache = cache
        self._slots = asyncio.Semaphore(STORED_A_SLOT * slots)
        self._batches = Batches(self._store_all)
        self._readers = asyncio.Semaphore(READERS_A_SLOT * slots)
        self._readers_a_depot = int(DEPOT_SHARE * READERS_A_SLOT * slots)
        self._depot_readers: dict[str, asyncio.Semaphore] = {}
        self._depot_places: Counter[str] = Counter()
        self.arriving: set[str] = set()
        """The devices whose update is being read or is waiting to be."""
        self._unsummed = 0

    def free(self) -> int:
        """How many more updates it would take. None while any wait for a slot, however few that is a second."""
        return 0 if self._slots.locked() else MAX_WAITING - len(self.arriving) - self._unsummed

    @contextmanager
    def giving_way(self, unsummed: int) -> Iterator[None]:
        """Intake yields to merging: only a cluster's owner can sum its updates, while any aggregator can take one
        in."""
        self._unsummed += unsummed
        try:
            yield
        finally:
            self._unsummed -= unsummed

    @asynccontextmanager
    async def admit(self, device: str, call: Call) -> AsyncIterator[None]:
        known = self._ledger.state.devices.get(device)
        if known and known.is_shut_out(caller_key()):
            raise Refused(Reason.NOT_ENROLLED, REVOKED if known.revoked else "this device has been replaced")
        depot, free = depot_of(device), MAX_WAITING - len(self.arriving) - self._unsummed
        held = self._depot_places[depot]
        if device in self.arriving or held >= DEPOT_SHARE * (held + free):
            raise Crowded("the aggregator is busy")
        self.arriving.add(device)
        self._depot_places[depot] += 1
        try:
            async with self._depot_readers.setdefault(depot, asyncio.Semaphore(self._readers_a_depot)), self._readers:
                yield
        finally:
            self.arriving.remove(device)
            self._depot_places[depot] -= 1
            if not self._depot_places[depot]:
                del self._depot_places[depot], self._depot_readers[depot]

    async def recount(self, settling: Settling, device: str, request: pb.RecountRequest) -> pb.RecountReply:
        """The receipt that the leg's split server would have given, from what that told the cluster's owner."""
        give_up_at = time.monotonic() + RECOUNT_HOLD_S
        await self._ledger.up_to_date()
        leg = self._ledger.state.legs.get(request.stamp.leg)
        if leg is None or leg.assignment.device != device:
            raise Refused(Reason.LEG_VOID, "the leg has expired, or a later one has replaced it")
        is_final = False
        if leg.stored_steps < request.stamp.step and (left_s := give_up_at - time.monotonic()) > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s):
                    is_final = await self._settle(settling, leg)
        if leg.stored_steps > request.stamp.step + (leg.last_stored_pass is not None):
            raise Refused(Reason.STALE_STAMP, "a pass is stored whose gradient the device has not had")
        receipt = pb.Receipt(
            leg=leg.number,
            device=device,
            steps=leg.stored_steps,
            examples=leg.stored_examples,
            tokens=leg.stored_tokens,
            answer_tokens=leg.stored_answer_tokens,
            seconds=leg.heard_at - leg.assigned_at,
        )
        if leg.stored_steps > request.stamp.step and leg.last_stored_pass:  # its reply never came
            for name, count in zip(_COUNTS, (1, *leg.last_stored_pass), strict=True):
                setattr(receipt, name, getattr(receipt, name) - count)
        sealed = self._context.seal.sign(receipt) if receipt.steps and receipt.examples else None
        return pb.RecountReply(receipt=sealed, is_final=is_final)

    async def _settle(self, settling: Settling, leg: Leg) -> bool:
        """Has its owner end the leg. Returns whether this ledger then has every pass of it that will ever be stored."""
        state, cluster = self._ledger.state, leg.assignment.cluster
        term = state.clusters[cluster].term
        legs = Unfinished(cluster=cluster, term=term, device=leg.assignment.device, through=leg.number)
        sequence = await settling.settle(legs)
        while sequence and state.sequence < sequence:
            await self._ledger.changed(state.sequence, RECOUNT_HOLD_S)
        return bool(sequence)

    async def hand_in(self, device: str, request: pb.HandInRequest) -> pb.HandInReply:
        try:
            receipt = self._context.seal.verify(request.receipt, pb.Receipt, device)
        except Refused as refusal:
            if refusal.reason == Reason.FORGED and self._was_saved_under_former_keys(device, request):
                receipt = pb.Receipt.FromString(request.receipt.body)
            else:
                raise
        try:
            answer = self._ledger.state.answers.get(receipt.leg) or await self._to_the_end(
                self._decide(receipt, request)
            )
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None
        if answer.reason:
            raise Refused(answer.reason, answer.why)
        return pb.HandInReply(carried=answer.carried)

    def _was_saved_under_former_keys(self, device: str, request: pb.HandInRequest) -> bool:
        """Whether an update whose signature cannot be checked is the device's latest in the restored backup.

        A `rekey` comes with a restore, which ends every leg. So any other leg of an earlier epoch is refused as void,
        whoever signed for it.
        """
        state, leg = self._ledger.state, 0
        with suppress(DecodeError):
            leg = pb.Receipt.FromString(request.receipt.body).leg
        if not 0 < leg < state.epoch * EPOCH:
            return False
        if (known := state.devices.get(device)) and known.saved_leg == leg:
            return True
        raise Refused(
            Reason.LEG_VOID, "a restore has ended the leg, and its receipt is not of the servers' present keys"
        )

    async def _decide(self, receipt: pb.Receipt, request: pb.HandInRequest) -> Answer:
        ledger = self._ledger
        if receipt.leg > ledger.state.number:
            await ledger.propose(records.Tick())
        record: records.Update | records.Refusal
        if (leg := ledger.state.legs.get(receipt.leg)) is None:
            why = "the leg has expired, or a later one has replaced it"
            record = records.Refusal(receipt.leg, Reason.LEG_VOID, why)
        else:
            async with self._slots:
                record = await self._store(leg, receipt, request)
        answer = await ledger.propose(record)
        assert isinstance(answer, Answer)
        return answer

    async def _store(
        self, leg: Leg, receipt: pb.Receipt, request: pb.HandInRequest
    ) -> records.Update | records.Refusal:
        factors = request.factors  # each reading of the field makes a copy
        stored = await self._batches.submit(_Arrival(leg, factors), len(factors))
        if isinstance(stored, records.Refusal):
            return stored
        work = records.Work(receipt.steps, receipt.examples, receipt.tokens, receipt.answer_tokens, receipt.seconds)
        loss = request.loss if math.isfinite(request.loss) else 0.0
        spending = Spending(request.spending.round, request.spending.bytes)
        return records.Update(
            leg.number, factors=stored.key, work=work, loss=loss, probe=stored.probe, spending=spending
        )

    async def _store_all(self, arrivals: list[_Arrival]) -> list[_Stored | records.Refusal]:
        """Stores the sound ones together. Their records then reach the log together too, and share its sync."""
        verdicts = await in_turn(lambda: [*map(self._check, arrivals)])
        sound = [each for each, verdict in zip(arrivals, verdicts, strict=True) if isinstance(verdict, bytes)]
        blobs = [(str(Label(HALF, each.leg.number)), each.factors) for each in sound]
        keys = await self._context.store.blobs.put_all(blobs)
        for each, key in zip(sound, keys, strict=True):
            cluster = self._ledger.state.clusters.get(each.leg.assignment.cluster)
            if cluster and cluster.owner == self._context.name:
                self._cache.put(key, each.factors)
        next_key = iter(keys)
        return [_Stored(next(next_key), each) if isinstance(each, bytes) else each for each in verdicts]

    def _check(self, arrival: _Arrival) -> bytes | records.Refusal:
        """Returns the update's probe, or why it is refused."""
        try:
            with refusing_bad_tensors():
                checksum = checked_probe(self._context.base.config, arrival.leg.assignment.plan, arrival.factors)
        except Refused as refusal:
            return records.Refusal(arrival.leg.number, refusal.reason, refusal.why)
        if self._context.guarantee and checksum.any():
            why = "privacy.epsilon freezes the devices' layers, so an update must be empty"
            return records.Refusal(arrival.leg.number, Reason.MALFORMED, why)
        return checksum.astype("<f4").tobytes()

    async def _to_the_end(self, deciding: Awaitable[Answer]) -> Answer:
        """Finishes even if the device hangs up, or it could store any number of blobs for a leg that is never answered.

        Without the store there is nothing to finish, and the device should not be kept from another aggregator.
        """
        task = asyncio.ensure_future(deciding)
        try:
            return await asyncio.shield(task)
        finally:
            if not self._context.store.is_in_reach:
                task.cancel()
            await asyncio.gather(task, return_exceptions=True)
