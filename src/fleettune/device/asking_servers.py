"""Answers questions through the split servers, for a device that cannot hold the whole model."""

import random
import secrets
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Lock
from typing import NamedTuple, Self

import numpy as np

from fleettune.device.adapter import calling
from fleettune.device.adapter_files import Facts
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.asking import adapter_for, link_for
from fleettune.device.asking_memory import limit_bytes, require_memory_for_own_layers
from fleettune.device.disk import Disk
from fleettune.device.download import Download, has_damage
from fleettune.device.examples.replacing import Replacer, Rule
from fleettune.errors import UserError
from fleettune.model import kernels
from fleettune.model.adapter import of_layers
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.codec import Codec, encode
from fleettune.model.export import import_peft
from fleettune.model.heap import return_freed_memory
from fleettune.model.layer import Layer
from fleettune.model.parts import COMMON_PARTS, part_name
from fleettune.model.tokens import Encoder, Unusable
from fleettune.model.writing import layer_under, read_prompt, write_next
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain

PATIENCE_S = 30.0
"""How long it tries for one token, through any servers, before it says that they do not answer."""
CALL_S = 120.0
"""A server's first question waits for its version. The link gives up sooner on one that is silent."""
RETRY_S = 0.5


class _Lower(NamedTuple):
    """The device's own layers under one release."""

    facts: Facts
    base: BaseModel
    layers: list[Layer]


class _Sent:
    """A question's activations so far. Any server can go on from them."""

    def __init__(self, prompt_TD: Floats, last_place: int) -> None:
        self.rows, self.last_place = [prompt_TD], last_place
        self.number = 0
        """By which its server knows it. 0 while none has it."""

    def request(self, ticket: pb.Sealed) -> pb.AskRequest:
        positions = sum(map(len, self.rows))
        if self.number:
            hidden = encode(self.rows[-1], Codec.INT8)
            return pb.AskRequest(question=self.number, place=positions - 1, positions=1, hidden=hidden)
        self.number, hidden = 1 + secrets.randbits(62), encode(np.concatenate(self.rows), Codec.INT8)
        room = self.last_place + 1 - positions
        return pb.AskRequest(question=self.number, ticket=ticket, positions=positions, room=room, hidden=hidden)


class Asker:
    """Keeps the tokenizer, the device's layers and its connection from one question to the next.

    Threads may share one, and take turns. Its bytes count against the device's cap, and are never refused.
    """

    def __init__(
        self, state: Path | str, task: str = "", memory_mb: int | None = None, replace: Sequence[Rule] = ()
    ) -> None:
        """Asks the adapter in use, or that task's. `memory_mb` is for the whole process, by default the device's.

        Secrets are replaced in a question as in an example. If the device has functions for them, give those.
        """
        self._state, self._task, self._memory_mb = Path(state), task, memory_mb
        self._turn = Lock()
        self._lower: _Lower | None = None
        self._encoder: Encoder | None = None
        self._sealed: pb.Sealed | None = None
        self._ticket = pb.AskingTicket()
        self._ticket_ends_at = 0.0
        self._lost: list[str] = []
        with ExitStack() as stack:
            self._servers, self._link, self._disk, self._limits = stack.enter_context(calling(self._state, replace))
            self._coordinators = (self._state / "coordinators").read_text().split()
            random.shuffle(self._coordinators)
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._stack.close()

    def ask(self, question: str, most_tokens: int = 100, plain: bool = False) -> str:
        """Returns the greedy answer. Only activations at the cut are sent, but a split server could read them.

        Raises `UserError` if the servers refuse, or do not answer.
        """
        with self._turn:
            try:
                with self._disk.erasing_if_revoked():
                    return self._answer(question, most_tokens, plain)
            except Refused as refusal:
                raise UserError(f"The servers refused the question, since {refusal.why}.") from None
            finally:
                self._count_bytes()

    def _answer(self, question: str, most_tokens: int, plain: bool) -> str:
        lower = self._prepared()
        encoder = self._encoder = self._encoder or Encoder(lower.base.folder)
        if not self._sealed or time.monotonic() > self._ticket_ends_at:  # a new one brings the latest rules for secrets
            self._fetch_ticket(lower.facts, time.monotonic() + PATIENCE_S)
        prompt, config = encoder.prompt(self._without_secrets(question), plain), lower.base.config
        if len(prompt) > self._ticket.token_limit:
            raise UserError(f"The question has {len(prompt):,} tokens: shorten it to {self._ticket.token_limit:,}.")
        room = min(most_tokens - 1, self._ticket.token_limit - len(prompt))
        limit = limit_bytes(self._state, self._memory_mb)
        require_memory_for_own_layers(config, len(lower.layers), positions=len(prompt) + room, limit=limit)
        hidden_TD, caches = read_prompt(lower.layers, lower.base.embed(np.array(prompt)), room)
        sent, written = _Sent(hidden_TD, last_place=len(prompt) + room - 1), list[int]()
        end_ids = {config.eos_id, *encoder.end_ids()}
        while (token := self._next_token(sent, lower)) not in end_ids:
            written.append(token)
            if len(written) > room:
                break
            place_E = np.array([len(prompt) + len(written) - 1])
            sent.rows.append(write_next(lower.layers, lower.base.embed(np.array([token])), [caches], place_E))
        return encoder.answer_in(written)

    def _without_secrets(self, question: str) -> str:
        if self._disk.held_back.lacks_rules:
            raise UserError("This device has functions for secrets: give them as --finder, or to Asker as `replace`.")
        replacer = Replacer(self._disk.held_back.replacer.rules, secrets.token_bytes())
        try:
            return replacer.replace({"text": question})["text"]
        except Unusable as why:
            raise UserError(f"The question cannot be sent, since {why}.") from None

    def _prepared(self) -> _Lower:
        """Follows the device's link to its adapter, which a release or a rollback may have moved."""
        known = self._lower.facts if self._lower else None
        facts = Facts.read(link_for(self._state, self._task))
        if self._lower and facts == known and len(self._lower.layers) == self._ticket.cut:
            return self._lower
        self._lower = self._sealed = None
        folder, facts = adapter_for(self._state, self._task)
        if not facts.version:
            raise UserError(f"{facts.cluster} has no release on this device: run `fleettune fetch` once it has one.")
        if known and known.model != facts.model:
            self._encoder = None
        self._fetch_ticket(facts, time.monotonic() + PATIENCE_S)
        model, cut = self._state / "model", self._ticket.cut
        if has_damage(model) or not (model / part_name(len(COMMON_PARTS) + cut - 1)).exists():
            Download(self._servers, model).complete(cut, facts.model)
        base = BaseModel(model)
        adapter, run = of_layers(import_peft(folder, base.config), range(cut)), kernels.for_model(base.config)
        self._lower = _Lower(facts, base, [layer_under(base, adapter, index, run) for index in range(cut)])
        return_freed_memory()
        return self._lower

    def _next_token(self, sent: _Sent, lower: _Lower) -> int:
        give_up_at = time.monotonic() + PATIENCE_S
        while True:
            ticket = self._sealed or self._fetch_ticket(lower.facts, give_up_at)
            if self._ticket.cut != len(lower.layers):
                raise UserError("The deployment's cut has changed during the answer: ask again.")
            try:
                token = self._link.call(self._ticket.server_address, calls.ASK, sent.request(ticket), CALL_S).token
            except Refused as refusal:
                if refusal.reason not in (Reason.NO_SLOT, Reason.EXPIRED) or time.monotonic() > give_up_at:
                    raise
                self._sealed = self._sealed if refusal.reason == Reason.NO_SLOT else None
            except TryAgain as failure:
                self._lost, self._sealed = [*self._lost, self._ticket.server], None
                if self._lost.count(self._ticket.server) > 1:
                    _pause(failure, give_up_at)
            else:
                self._lost = []
                return token
            sent.number = 0

    def _fetch_ticket(self, facts: Facts, give_up_at: float) -> pb.Sealed:
        request = pb.AskingRequest(sha256=bytes.fromhex(facts.sha256), avoid=self._lost[-calls.MOST_AVOIDED :])
        while True:
            try:
                reply = self._link.call(self._coordinators[0], calls.ASKING, request, PATIENCE_S)
            except TryAgain as failure:
                self._coordinators.append(self._coordinators.pop(0))
                _pause(failure, give_up_at)
            else:
                self._servers.on_rules(reply.replace)
                self._sealed, self._ticket = reply.ticket, pb.AskingTicket.FromString(reply.ticket.body)
                self._ticket_ends_at = time.monotonic() + calls.ASKING_TICKET_S
                return reply.ticket
            finally:
                self._link.hang_up(calls.ASKING.role)

    def _count_bytes(self) -> None:
        """An application may keep it for days, so it cannot wait for `close` to charge the cap."""
        with suppress(OSError):
            AdapterFolder(self._state).count_fetch(Disk(self._state).notes.spending[0], self._limits.spending[1])
            self._limits.count_from(0)


def _pause(failure: TryAgain, give_up_at: float) -> None:
    if time.monotonic() > give_up_at:
        raise UserError(f"The servers do not answer ({failure}): ask again later.")
    time.sleep(random.uniform(RETRY_S / 2, RETRY_S))
