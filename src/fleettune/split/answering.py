"""Answers devices' questions under released versions, a token for each call. Nothing of them is stored."""

import asyncio
import logging
import time
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

import numpy as np

from fleettune.model.adapter import VERSION_CODEC, of_layers, unpack
from fleettune.model.arrays import Adapter, Floats
from fleettune.model.codec import Codec, decode
from fleettune.model.shared_writing import SharedWriter, Text
from fleettune.model.writing import cache_bytes
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import refuse_replaced
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain
from fleettune.wire.tensors import refusing_bad_tensors

log = logging.getLogger(__name__)

MOST_QUESTIONS, MOST_CACHE_BYTES = 256, 512 << 20
"""Of those that are under way at one split server."""
KEPT_VERSIONS = 8
FORGOTTEN_AFTER_S = 10.0
"""A device does not say that it has its answer. If it was only slow, it sends its activations again."""
MINUTE_S = 60.0


@dataclass
class _Question:
    number: int
    ticket: pb.AskingTicket
    cache_bytes: int
    next_place: int
    last_place: int
    text: Text | None = None
    """None until its prompt has been read."""
    answered_at: float | None = None
    """None while a call of its own is in hand."""


class _Job(NamedTuple):
    text: Text
    hidden_TD: Floats
    room: int | None
    """A prompt's. None for a later position."""
    token: asyncio.Future[int]


class Answerer:
    """Answers the `Ask` call. It computes on a thread of the split server, and loads nothing until it is asked."""

    def __init__(self, context: Context, coordinators: Roster) -> None:
        self._context, self._coordinators, self._config = context, coordinators, context.base.config
        self._layers = range(context.recipe.cut, self._config.layers)
        self._questions: dict[str, _Question] = {}
        self._begun_at: dict[str, deque[float]] = {}
        self._adapters: dict[str, asyncio.Task[Adapter]] = {}
        self._jobs = asyncio.Queue[_Job]()
        self._writer: SharedWriter | None = None

    def is_asking(self, device: str) -> bool:
        return device in self._questions

    async def ask(self, device: str, request: pb.AskRequest) -> pb.AskReply:
        if request.place:
            question = self._going_on(device, request)
        else:
            question = self._questions[device] = self._begun(device, request)
        try:
            token = await self._token(question, request)
        except BaseException:
            self._forget(device, question)
            raise
        question.answered_at = time.monotonic()
        if token == self._config.eos_id or question.next_place > question.last_place:
            self._forget(device, question)
        return pb.AskReply(token=token)

    def tidy(self, now: float) -> None:
        for device, question in list(self._questions.items()):
            if question.answered_at is not None and now > question.answered_at + FORGOTTEN_AFTER_S:
                del self._questions[device]
        self._begun_at = {device: times for device, times in self._begun_at.items() if now < times[-1] + MINUTE_S}

    async def run(self) -> NoReturn:
        """Takes all the later positions that wait in one product, and then one prompt, so that neither starves."""
        prompts = deque[_Job]()
        while True:
            waiting = [] if prompts else [await self._jobs.get()]
            waiting += [self._jobs.get_nowait() for _ in range(self._jobs.qsize())]
            prompts.extend(job for job in waiting if job.room is not None)
            await self._answer([job for job in waiting if job.room is None])
            await self._answer([prompts.popleft()] if prompts else [])

    async def _answer(self, jobs: list[_Job]) -> None:
        if not (jobs := [job for job in jobs if not job.token.done()]):
            return
        try:
            tokens = await asyncio.to_thread(self._compute, jobs)
        except Exception:  # no question is worth a split server, whose legs would end with it
            log.exception("Could not answer %d questions", len(jobs))
            for job in (job for job in jobs if not job.token.done()):
                job.token.set_exception(TryAgain("this server could not work the answer out"))
            return
        for job, token in zip(jobs, tokens, strict=True):
            if not job.token.done():
                job.token.set_result(token)

    def _compute(self, jobs: list[_Job]) -> list[int]:
        self._writer = self._writer or SharedWriter(self._context.base, self._layers.start)
        with np.errstate(all="ignore"):  # huge activations spoil only their own answer
            if (room := jobs[0].room) is not None:
                return [self._writer.begin(jobs[0].text, jobs[0].hidden_TD, room)]
            return self._writer.go_on([job.text for job in jobs], np.concatenate([job.hidden_TD for job in jobs]))

    async def _token(self, question: _Question, request: pb.AskRequest) -> int:
        question.next_place, question.answered_at = request.place + request.positions, None
        with refusing_bad_tensors():
            hidden_TD = decode(request.hidden, (request.positions, self._config.width), Codec.INT8)
        question.text = question.text or Text(await self._adapter(question.ticket.version))
        token = asyncio.get_running_loop().create_future()
        self._jobs.put_nowait(_Job(question.text, hidden_TD, room=None if request.place else request.room, token=token))
        return await token

    def _going_on(self, device: str, request: pb.AskRequest) -> _Question:
        question = self._questions.get(device)
        is_due = question and (question.number, question.next_place) == (request.question, request.place)
        if question is None or not is_due or question.answered_at is None:
            raise Refused(Reason.NO_SLOT, "this server is not at that place in the question: send it again from 0")
        self._check(question.ticket)
        if request.positions != 1:
            raise Refused(Reason.MALFORMED, "after the prompt, a call has one position")
        return question

    def _begun(self, device: str, request: pb.AskRequest) -> _Question:
        """A device has one question at a time at a server, so this ends its last."""
        ticket = self._context.seal.verify(request.ticket, pb.AskingTicket, device)
        self._check(ticket)
        if self._context.stopping.is_set():
            raise TryAgain("this server is stopping")
        positions = request.positions + request.room
        if not request.positions or positions > self._context.token_limit:
            raise Refused(Reason.MALFORMED, "a question and its answer are within the token limit")
        self._questions.pop(device, None)
        size = cache_bytes(self._config, self._layers, positions)
        taken = sum(each.cache_bytes for each in self._questions.values())
        if len(self._questions) >= MOST_QUESTIONS or (taken and taken + size > MOST_CACHE_BYTES):
            raise Crowded("this server has no room for another question")
        self._count(device, ticket.questions_a_minute)
        return _Question(request.question, ticket, cache_bytes=size, next_place=0, last_place=positions - 1)

    def _check(self, ticket: pb.AskingTicket) -> None:
        refuse_replaced(ticket.replaced_keys)
        if (now := self._coordinators.ledger_time()) is None:
            raise TryAgain("no coordinator has been heard yet")
        is_for_here = (ticket.server, ticket.cut) == (self._context.name, self._layers.start)
        if not is_for_here or now > ticket.expires_at or ticket.revocations < self._coordinators.revocations():
            raise Refused(Reason.EXPIRED, "this ticket has expired, or is for another server")

    def _count(self, device: str, most: int) -> None:
        now = time.monotonic()
        recent = deque(at for at in self._begun_at.get(device, ()) if now < at + MINUTE_S)
        if len(recent) >= most:
            wait_s = recent[0] + MINUTE_S - now
            raise Refused(Reason.OVER_TICKET, f"it may ask {most} questions a minute: ask again in {wait_s:.0f} s")
        recent.append(now)
        self._begun_at[device] = recent

    def _forget(self, device: str, question: _Question) -> None:
        if self._questions.get(device) is question:
            del self._questions[device]

    async def _adapter(self, version: pb.FixedVersion) -> Adapter:
        loading = self._adapters.pop(version.weights, None)
        if loading is None or (loading.done() and loading.exception()):
            loading = asyncio.create_task(self._load(version))
        self._adapters[version.weights] = loading
        if len(self._adapters) > KEPT_VERSIONS:
            del self._adapters[next(iter(self._adapters))]
        try:
            return await asyncio.shield(loading)
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None

    async def _load(self, version: pb.FixedVersion) -> Adapter:
        packed, every = await self._context.store.blobs.get(version.weights), range(self._config.layers)
        whole = await asyncio.to_thread(unpack, packed, self._config, every, version.rank, VERSION_CODEC)
        return of_layers(whole, self._layers)
