"""What a device's own application allows it: memory, bytes on its link, and when it may work."""

import gc
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from fleettune.device.memory import resident_bytes
from fleettune.device.stop_flag import StopFlag
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.batch import Batch, Layout, Tokens
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.heap import return_freed_memory
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import update_rank
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import update_codec
from fleettune.wire.traffic import Traffic

log = logging.getLogger(__name__)

ASK_EVERY_S = 2.0
MEMORY_SLACK = 24 << 20
"""Memory for what no plan counts: messages in flight, the kernels' scratch space, gaps in the heap."""
MEMORY_STEP = 4 << 20
_FRAMING = 1.1
"""What HTTP/2, TLS and the packets' headers make of a byte, at most."""
_SMALL_CALLS_BYTES = 40_000
"""Three handshakes and two check-ins."""
_BOOKED_AHEAD = 0.02
"""Of the cap, so that the count is written some fifty times in a night at most, and not at every step."""
DAY_S = 24 * 3600
_RESERVE = 0.05
"""Of the cap, for the calls by which the device hears of the next round. No other work may spend it."""
RESERVE_LASTS_S = 1.5 * DAY_S
_SPARE, _MOST_SPARE_BYTES = 0.04, 40_000
"""Also kept back, to call again soon if a call or an idle line fails. Those bytes pay for about seven calls."""

NotNow = Callable[[], str | bool | None]


class Stopped(Exception):
    """The application has told the device to stop."""


@dataclass
class Limits:
    traffic: Traffic = field(default_factory=Traffic)
    """The link's."""
    process_bytes: int | None = None
    """The most memory for the whole process."""
    bytes_a_night: int | None = None
    """Both ways together, from one round's opening to the next's."""
    not_now: NotNow = lambda: None
    """The application's reason why the device should not work just now, if it has one."""
    stopping: StopFlag = field(default_factory=StopFlag)
    """Once it is set, the device hands in what it has, and its next wait raises `Stopped`."""
    save_count: Callable[[], None] = lambda: None
    """Called when `booked` has risen, before those bytes are spent."""
    spent_by_fetch: Callable[[int], int] = lambda _: 0
    """What the application's own fetches, which any process may make, have taken of a round's cap."""
    _round: int | None = None
    _uncounted: int = 0
    _booked: int = 0
    _rested_at: int = 0
    """The link's bytes at the last rest."""
    _spare_spent: float = 0.0

    def memory_for_training(self, most: int) -> int:
        """Call when all else that the night needs is in memory."""
        if self.process_bytes is None:
            return most
        if (peak := resident_bytes("VmHWM")) > self.process_bytes:
            log.warning("Its memory has peaked at %d MB, and it cannot read its examples in less.", peak >> 20)
        gc.collect()  # earlier nights' layers may still be in cycles of references
        return_freed_memory()
        return min(most, max(0, self.process_bytes - resident_bytes() - MEMORY_SLACK) // MEMORY_STEP * MEMORY_STEP)

    def why_not_now(self) -> str:
        why = "stopped" if self.stopping.is_set() else self.not_now()
        return "".join(filter(str.isprintable, why if isinstance(why, str) else ""))[:64] or "not now" if why else ""

    def wait_while_paused(self) -> None:
        while self.not_now():
            self.sleep(ASK_EVERY_S)

    def sleep(self, seconds: float) -> None:
        if self.stopping.wait(seconds):
            raise Stopped

    @property
    def spending(self) -> tuple[int, int]:
        """The latest round, and the bytes since it opened."""
        return self._round or 0, self.traffic.up + self.traffic.down - self._uncounted

    @property
    def booked(self) -> tuple[int, int]:
        """The count to keep on disk. It runs ahead of the spending, so that a kill forgets none."""
        round, spent = self.spending
        return round, max(spent, self._booked)

    def count_from(self, round: int, spent: int = 0) -> None:
        self._round, self._uncounted, self._booked = round, self.traffic.up + self.traffic.down - spent, 0
        self._spare_spent = 0.0

    def resume(self, round: int, spent: int) -> None:
        """Takes the disk's count, unless this process has been counting, and so knows better."""
        if self._round is None:
            self.count_from(round, spent)

    def settle(self) -> None:
        """Gives back what was booked and not spent. Call it when nothing is under way."""
        self._booked = 0

    def affords(self, size: int) -> bool:
        """Whether the cap allows these bytes, with its reserve left, and enough to say that the device has stopped.

        If so, they are booked.
        """
        round, spent = self.spending
        needed = spent + _FRAMING * size + _SMALL_CALLS_BYTES
        if self.bytes_a_night is None or needed + self.spent_by_fetch(round) > bytes_for_work(self.bytes_a_night):
            return self.bytes_a_night is None
        if needed > self._booked:
            self._booked = int(needed + _BOOKED_AHEAD * self.bytes_a_night)
            self.save_count()
        return True

    def rest_owed_s(self, most_s: float) -> float:
        """How long to rest for what calls have taken of the reserve since the last rest, so that it lasts."""
        before, self._rested_at = self._rested_at, self.traffic.up + self.traffic.down
        if not (cap := self.bytes_a_night):
            return 0.0
        round, spent = self.spending
        taken = min(spent + self.spent_by_fetch(round) - bytes_for_work(cap), self._rested_at - before)
        return min(most_s, RESERVE_LASTS_S * max(0, min(taken, _SMALL_CALLS_BYTES)) / (_RESERVE * cap))

    def shorten_rest(self, owed_s: float, wanted_s: float) -> float:
        """Returns `wanted_s` if the spare bytes can pay for resting only so long, and else `owed_s`."""
        cap = self.bytes_a_night or 0
        cost = (owed_s - wanted_s) * _RESERVE * cap / RESERVE_LASTS_S
        if not 0 < cost <= _spare_bytes(cap) - self._spare_spent:
            return owed_s
        self._spare_spent += cost
        return wanted_s

    def has_half_left(self) -> bool:
        """Whether at least half of the cap is unspent. Only then does the device do work that is not its own."""
        round, spent = self.spending
        return self.bytes_a_night is None or 2 * (spent + self.spent_by_fetch(round)) < self.bytes_a_night

    def require(self, size: int) -> None:
        if not self.affords(size):
            raise Refused(Reason.BYTE_CAP, f"it would pass its cap of {(self.bytes_a_night or 0) / 2**20:g} MB a night")


def bytes_for_work(cap: float) -> float:
    """Returns what training and fetching may spend of a byte cap."""
    return (1 - _RESERVE) * cap - _spare_bytes(cap)


def _spare_bytes(cap: float) -> float:
    return min(_SPARE * cap, _MOST_SPARE_BYTES)


def opening_bytes(config: ModelConfig, ticket: pb.Ticket) -> int:
    return packed_size(config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)


def closing_bytes(config: ModelConfig, ticket: pb.Ticket) -> int:
    return packed_size(config, range(ticket.cut), update_rank(ticket.rank), update_codec(ticket.codec))


def step_bytes(config: ModelConfig, ticket: pb.Ticket, layout: Layout, tries: int = 2) -> int:
    """A step's worst-case traffic, by default with one retry."""
    codec, every, answers = (
        Codec(ticket.codec),
        (layout.positions, config.width),
        (layout.answer_positions, config.width),
    )
    prediction = prediction_size(config, layout.answer_positions, codec)
    return tries * (2 * encoded_size(every, codec) + encoded_size(answers, codec) + prediction)


def measuring_bytes(config: ModelConfig, ticket: pb.EvaluationTicket, examples: Sequence[Tokens]) -> int:
    layout = Batch.of(examples).layout
    tensors = encoded_size((layout.positions, config.width), Codec(ticket.codec))
    tensors += encoded_size((layout.answer_positions, config.width + 1), Codec.EXACT)  # with each log-sum-exp
    return sum(tensors + packed_size(config, range(1), version.rank, VERSION_CODEC) for version in ticket.versions)
