"""One pass on its two trips, as the worker's head knows it."""

import asyncio
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from fleettune.model.codec import BadTensor
from fleettune.split.worker.trays import Parcel, Tray
from fleettune.wire.steps import PassKey

Predicted = tuple[int, Parcel]
"""The number of a pass's product, and its prediction."""
ForwardReply = asyncio.Future[Predicted | BadTensor | None]
BackwardReply = asyncio.Future[Parcel | BadTensor | None]


def no_reply() -> asyncio.Future[Any]:
    reply = asyncio.Future[Any]()
    reply.set_result(None)
    return reply


class Terms(NamedTuple):
    """What a split server says of a pass, so that the head need not unpack it."""

    positions: int
    patience_s: float
    is_slow: bool


@dataclass(eq=False)
class Trip:
    key: PassKey
    work: Parcel
    positions: int
    patience_s: float
    is_slow: bool = False
    prediction: ForwardReply = field(default_factory=asyncio.Future)
    gradient: asyncio.Future[Parcel | None] = field(default_factory=asyncio.Future)
    weight: float = 0.0
    result: BackwardReply = field(default_factory=asyncio.Future)

    @property
    def tray(self) -> Tray | None:
        return None if isinstance(self.work, bytes) else self.work

    def give_up(self) -> None:
        for future in self.prediction, self.gradient, self.result:
            if not future.done():
                future.set_result(None)
