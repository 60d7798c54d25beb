"""An operator's question about the ledger, and a coordinator's answer, over the store's bus."""

import asyncio
import logging
import secrets
from contextlib import suppress
from typing import NoReturn

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.versioning import RULES, version_of, with_version
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import Explanation, explain_device, explain_update
from fleettune.ops.status.progress import Progress, progress
from fleettune.store.client import Store
from fleettune.store.context import Context
from fleettune.store.presence import BEAT_S

log = logging.getLogger(__name__)

_QUESTIONS = "status.questions"
_MOST_WAITING = 4
_CATCHING_UP_S = 1.0
_ASK_AGAIN_S = 3.0


class Question(msgspec.Struct):
    """About the round, unless it names a device or an update."""

    device: str | None = None
    update: str | None = None
    sequence: int = 0
    """The log's end when it was asked."""
    reply_to: str = msgspec.field(default_factory=lambda: f"status.answers.{secrets.token_hex(8)}")


class Answer(msgspec.Struct):
    records_behind: int
    progress: Progress | None = None
    explanation: Explanation | None = None
    error: str = ""


def answer(question: Question, digest: Digest, now: float, close_at_share: float) -> Answer:
    behind = max(0, question.sequence - digest.state.sequence)
    try:
        if question.device:
            return Answer(behind, explanation=explain_device(digest, now, question.device))
        if question.update:
            return Answer(behind, explanation=explain_update(digest, now, question.update))
    except UserError as error:
        return Answer(behind, error=str(error))
    return Answer(behind, progress(digest, now, close_at_share))


async def ask(store: Store, question: Question) -> Answer:
    """Waits for the first answer, for ever. The bus may lose a message, so it asks again now and then."""
    answers: asyncio.Queue[bytes] = asyncio.Queue()
    await store.bus.subscribe(question.reply_to, answers.put_nowait)
    while True:
        await store.bus.publish(_QUESTIONS, with_version(msgspec.msgpack.encode(question)))
        with suppress(TimeoutError):
            async with asyncio.timeout(_ASK_AGAIN_S):
                return msgspec.msgpack.decode(await answers.get(), type=Answer)


async def answer_questions(context: Context, close_at_share: float) -> NoReturn:
    """A server's duty. It digests each record as the server applies it, and does no more until it is asked.

    Every coordinator answers, but one that lags first tries to catch up, so the first answer is a current one.
    """
    while (ledger := context.vitals.ledger) is None:
        await asyncio.sleep(BEAT_S / 20)
    digest, questions = Digest(ledger.state), asyncio.Queue[Question](_MOST_WAITING)
    ledger.apply = digest.apply
    in_hand: Question | None = None

    def hear(data: bytes) -> None:
        heard = msgspec.msgpack.decode(data[1:], type=Question) if version_of(data) == RULES else None
        if heard and heard != in_hand and not questions.full():
            questions.put_nowait(heard)

    await context.store.bus.subscribe(_QUESTIONS, hear)
    while True:
        in_hand = None
        in_hand = question = await questions.get()
        with suppress(TimeoutError):
            async with asyncio.timeout(_CATCHING_UP_S):
                while ledger.state.sequence < question.sequence:
                    await ledger.changed(ledger.state.sequence, _CATCHING_UP_S)
        try:
            if question.device or question.update:
                reply = answer(question, digest, ledger.now(), close_at_share)
            else:  # it walks every device, which in a large fleet would stop the heartbeats
                reply = await asyncio.to_thread(answer, question, digest.steady_copy(), ledger.now(), close_at_share)
        except Exception:  # no question is worth a coordinator
            log.exception("Could not answer %s", question)
        else:
            await context.store.bus.publish(question.reply_to, msgspec.msgpack.encode(reply))
