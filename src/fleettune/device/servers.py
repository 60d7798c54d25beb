"""A device's calls to coordinators and aggregators. Any one can answer, so each call tries them in turn."""

import logging
import random
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from itertools import count

from fleettune.device.examples.erasing import Erased
from fleettune.device.folder_term import Term
from fleettune.device.limits import DAY_S, Limits
from fleettune.errors import UserError
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import Call, Reply, Request
from fleettune.wire.link import Link
from fleettune.wire.refusals import Crowded, Misconfigured, Reason, Refused, TryAgain

log = logging.getLogger(__name__)

TIMEOUT_S = 8.0
LONGEST_TIMEOUT_S = 600.0
LONGEST_PAUSE_S = 10.0
CAPPED_PAUSE_S = 30.0
"""After a first failure, for a device that has spent its byte cap. It can pay for only a few more tries."""
CROWD_HEAD_START = 4
"""A crowded coordinator counts as this many failures, since every device in the fleet may be calling it."""
KEEP_LINE_S = 8.0
COMPLAIN_AFTER = 6

Listen = Callable[[pb.ListenRequest, Callable[[], None]], int]


class Servers:
    def __init__(self, link: Link, coordinators: Sequence[str], device: str, limits: Limits | None = None) -> None:
        self._link = link
        self._limits = limits or Limits()
        self._hello = pb.HelloRequest(pause="" if limits else None)  # a `fetch` knows nothing of the device's pauses
        self._told: set[str] = set()
        self._coordinators = coordinators
        self._aggregators = list[str]()
        self._turn = zlib.crc32(device.encode())
        self._until_round_s = 0.0
        """To the next scheduled opening, which renews the byte cap. 0 if none is known."""
        self.era: int | None = None
        """That in which the device's night began. A coordinator refuses to go on with it in a later one."""
        self.epoch = 0
        """As in the latest hello."""
        self.term: Term | None = None
        """By which this start of the state folder has the device's name. A `fetch` has none."""
        self.on_pause: Callable[[str], None] | None = None
        """Is given the reason, before the device pauses in place of a call."""
        self.keep_up: Callable[[int], int] = lambda _: 0
        """Is given the `commanded_in` of each reply in a round. Returns a number that no ticket may be below."""
        self.before_check_in: Callable[[], None] = lambda: None
        """Is called before each try, and raises if the request no longer holds, as it may not after a pause."""
        self.on_rules: Callable[[Sequence[str]], bool | None] = lambda _: False
        """Is given `privacy.replace` whenever a coordinator says it. Returns whether examples were read under fewer."""
        self.on_round: Callable[[int, int], None] = lambda *_: None
        """Is given the latest round whenever a reply names it, and the bytes of that call."""
        self.erasing_if_revoked: Callable[[], AbstractContextManager[None]] = nullcontext
        """Is put around each call whose refusal goes no further."""
        self.listen: Listen | None = None

    def hello(self) -> pb.HelloReply:
        while True:
            if self.term:
                self.term.sign(self._hello)
            hello = self._ask_coordinator(calls.HELLO, self._hello, 0.0)
            if hello.protocol != calls.PROTOCOL:
                raise UserError("The servers run an earlier release of Fleettune than this device: upgrade them first.")
            if not self.term or self.term.hear(hello):
                break
        self._until_round_s = hello.next_round_s
        self._aggregators = list(hello.aggregators)
        self.on_rules(hello.replace)
        return hello

    def check_in(self, request: pb.CheckInRequest) -> pb.CheckInReply:
        request.MergeFrom(pb.CheckInRequest(era=self.era, folder_term=self._folder_term))
        request.spending.CopyFrom(self._spending())
        while True:
            reply = self._ask_coordinator(calls.CHECK_IN, request, calls.CHECK_IN_HOLD_S, self.before_check_in)
            if self.on_rules(reply.replace) and reply.HasField("ticket"):
                raise Erased
            fetched = self.keep_up(reply.commanded_in)
            request.highest_version = max(request.highest_version, fetched)
            if not reply.HasField("ticket") or pb.Ticket.FromString(reply.ticket.body).version >= fetched:  # promise 2
                return reply

    def say_stopped(self, request: pb.CheckInRequest) -> None:
        """Tells a coordinator why the device has stopped. A round waits for word of a byte cap, so that is said
        until the ledger has it."""
        request.folder_term = self._folder_term
        request.spending.CopyFrom(self._spending())
        try:
            with suppress(Refused), self.erasing_if_revoked():
                if not request.at_byte_cap:
                    self._link.call(self._coordinator, calls.CHECK_IN, request, TIMEOUT_S)
                    return
                while (reply := self._ask_coordinator(calls.CHECK_IN, request, 0.0)).call_again_s:
                    self.rest(reply.call_again_s)
        except TryAgain:
            self._turn += 1

    def candidates(self, clusters: Sequence[str]) -> pb.CandidatesReply:
        return self._ask_coordinator(calls.CANDIDATES, pb.CandidatesRequest(clusters=clusters), 0.0)

    def catalogue(self) -> pb.CatalogueReply:
        return self._ask_coordinator(calls.CATALOGUE, pb.CatalogueRequest(), 0.0)

    def fetch(self, request: pb.FetchRequest) -> pb.FetchReply:
        self._limits.require(calls.PIECE_BYTES)
        return self._download(calls.FETCH, request)

    def measure(self, request: pb.MeasureRequest) -> pb.MeasureReply:
        request.MergeFrom(pb.MeasureRequest(folder_term=self._folder_term, era=self.era))
        reply = self._ask_coordinator(calls.MEASURE, request, 0.0)
        self.on_rules(reply.replace)
        self.keep_up(reply.commanded_in)
        return reply

    def adapter(self, request: pb.AdapterRequest) -> pb.AdapterReply:
        if request.sha256:
            return self._download(calls.ADAPTER, request)
        return self._ask_coordinator(calls.ADAPTER, request, TIMEOUT_S)

    def compare(self, request: pb.CompareRequest) -> pb.CompareReply:
        return self._ask_coordinator(calls.COMPARE, request, 0.0)

    def say_holdings(self, request: pb.HoldingsRequest) -> bool:
        """Tells a coordinator which adapters the device has. It is tried once, and returns whether it was heard."""
        report = pb.HoldingsRequest(holdings=request.holdings, era=request.era, spending=self._spending())
        with suppress(Refused, TryAgain), self.erasing_if_revoked():
            self._link.call(self._coordinator, calls.HOLDINGS, report, TIMEOUT_S)
            return True
        return False

    def hand_in(self, request: pb.HandInRequest, aggregators: Sequence[str]) -> pb.HandInReply:
        """Until it is answered, or the cap has no room for another try."""
        request.spending.CopyFrom(self._spending(about_to_send=len(request.factors)))
        return self._ask_aggregator(calls.HAND_IN, request, aggregators, len(request.factors))

    def store_list(self, request: pb.StoreListRequest) -> pb.StoreListReply:
        return self._ask_aggregator(calls.STORE_LIST, request, self._shuffled_aggregators(), len(request.page))

    def fetch_list(self, request: pb.FetchListRequest) -> pb.FetchListReply:
        """The cap counts its reply, whose size is not known before."""
        return self._ask_aggregator(calls.FETCH_LIST, request, self._shuffled_aggregators(), 0, calls.PIECE_BYTES)

    def over(self, link: Link) -> "Servers":
        """The same aggregators, called with another name's key."""
        other = Servers(link, self._coordinators, "", self._limits)
        other._aggregators = self._aggregators
        return other

    def _shuffled_aggregators(self) -> list[str]:
        return random.sample(self._aggregators, len(self._aggregators))

    def _ask_aggregator(
        self, call: Call[Request, Reply], request: Request, aggregators: Sequence[str], size: int, reply_size: int = 0
    ) -> Reply:
        moving_s = (size + reply_size) / calls.SLOWEST_BYTES_PER_S
        failures = crowds = 0
        while True:
            earlier_crowds = crowds
            for address in [*aggregators[:1], *random.sample(aggregators[1:], len(aggregators[1:]))]:
                self._limits.require(size)
                try:
                    return self._link.call(address, call, request, moving_s + _timeout_s(failures))
                except TryAgain as error:
                    log.debug("no answer to %s: %s", call.name, error)
                    self._note_failure(error)
                    if isinstance(error, Crowded):
                        self.back_off(crowds)
                        crowds += 1
            if crowds == earlier_crowds:
                self.back_off(failures)
            if failures % 2:
                with suppress(Refused), self.erasing_if_revoked():  # only an aggregator's refusal answers an update
                    aggregators = self.hello().aggregators or aggregators
            failures += 1

    def rest(self, seconds: float, until_after: int | None = None, failures: int | None = None) -> None:
        """Waits between two calls: for longer than that, if they are spending the cap's reserve.

        With no schedule, such a wait ends as soon as it hears of a round `until_after` that one, which renews the cap.
        It is short if the line breaks, or if the last call failed after so many earlier `failures`.
        """
        owed_s = self._limits.rest_owed_s(self._until_round_s or DAY_S)
        is_capped = owed_s > max(seconds, 60)
        if is_capped and not self._until_round_s:
            if self.listen and until_after is not None:
                log.info("The byte cap is spent, so it listens for a round for %d minutes.", round(owed_s / 60))
                began, request = time.monotonic(), pb.ListenRequest(round=until_after, seconds=int(owed_s))
                if (latest := self.listen(request, partial(self._limits.sleep, 0))) > until_after:
                    return self.on_round(latest, 0)
                seconds, owed_s, failures = 0.0, owed_s - (time.monotonic() - began), 0
            if failures is not None:
                owed_s = self._limits.shorten_rest(owed_s, CAPPED_PAUSE_S * 2 ** min(failures, 10))
        if is_capped and owed_s > 60:
            log.info("The byte cap is spent, so the next call is in %d minutes.", round(owed_s / 60))
        self.leave_for(seconds := max(seconds, owed_s))
        self._until_round_s = max(self._until_round_s - seconds, 0.0)
        self._limits.sleep(seconds)

    def leave_for(self, seconds: float) -> None:
        """A connection that would lie idle for long is closed, so that a server's do not grow with the fleet."""
        if seconds > KEEP_LINE_S:
            self._link.hang_up()

    def back_off(self, failures: int) -> None:
        """Two of these never come between one call and the next, so the longest is what a recovery costs."""
        self.rest(pause_s(failures), failures=failures)

    @property
    def _folder_term(self) -> int:
        return self.term.number if self.term else 0

    @property
    def _coordinator(self) -> str:
        return self._coordinators[self._turn % len(self._coordinators)]

    def _note_failure(self, error: TryAgain) -> None:
        if isinstance(error, Misconfigured) and str(error) not in self._told:
            self._told.add(str(error))
            log.warning("%s Still trying.", error)

    def _pause_if_told(self) -> bool:
        """Whether it has paused. Once a coordinator has heard why, the device makes no call until it goes on."""
        if (why := self._limits.why_not_now()) and self.on_pause:
            self.on_pause(why)
        self._limits.sleep(0)
        if not why:
            return False
        log.info("Paused: %s.", why)
        failures = 0
        while self._limits.not_now() and not self._say_pause(why):
            self.back_off(failures := failures + 1)
        self._link.hang_up()
        self._limits.wait_while_paused()
        log.info("Going on.")
        return True

    def _say_pause(self, why: str) -> bool:
        """Whether a coordinator answered."""
        try:
            with suppress(Refused), self.erasing_if_revoked():
                request = pb.HelloRequest(pause=why, folder_term=self._folder_term)
                hello = self._link.call(self._coordinator, calls.HELLO, request, TIMEOUT_S)
                self.on_rules(hello.replace)
        except TryAgain:
            self._turn += 1
            return False
        return True

    def _spending(self, about_to_send: int = 0) -> pb.Spending:
        round, spent = self._limits.spending
        return pb.Spending(round=round, bytes=spent + self._limits.spent_by_fetch(round) + about_to_send)

    def _download(self, call: Call[Request, Reply], request: Request) -> Reply:
        """A piece, for whose first try the cap has been asked.

        It gives up an adapter's that does not come though coordinators answer, since withdrawn weights may be in use.
        """
        tries = count()

        def before_try() -> None:
            failures = next(tries)
            gives_up = call is calls.ADAPTER and failures >= COMPLAIN_AFTER * len(self._coordinators)
            if gives_up or (failures and self._limits.bytes_a_night is not None):
                self.hello()  # which outlasts an outage, and names any new round
                self._limits.require(calls.PIECE_BYTES)
            if gives_up and failures > COMPLAIN_AFTER * len(self._coordinators):
                raise UserError("The coordinators answer, but the adapter does not arrive: try again later.")

        return self._ask_coordinator(call, request, TIMEOUT_S, before_try)

    def _try(self, call: Call[Request, Reply], request: Request, timeout_s: float) -> Reply:
        _, before = self._limits.spending
        try:
            reply = self._link.call(self._coordinator, call, request, timeout_s)
        except Refused as refusal:
            if refusal.reason != Reason.FENCED or not self.term:
                raise
            fenced = self.term.fence()
            with suppress(Refused, TryAgain):
                self._link.call(self._coordinator, calls.HELLO, self.term.last_words(), TIMEOUT_S)
            raise fenced from None
        self.epoch = reply.epoch if isinstance(reply, pb.HelloReply) else self.epoch
        if (round := getattr(reply, "round", 0)) or call is calls.HELLO:
            self.on_round(round, self._limits.spending[1] - before)
        return reply

    def _ask_coordinator(
        self, call: Call[Request, Reply], request: Request, hold_s: float, before_try: Callable[[], None] = lambda: None
    ) -> Reply:
        failures = crowds = 0
        while True:
            earlier_crowds = crowds
            for _ in self._coordinators:
                if self._pause_if_told() and call is not calls.HELLO:
                    self._say_pause("")
                before_try()
                try:
                    return self._try(call, request, hold_s + min(_timeout_s(failures), 4 * TIMEOUT_S))
                except TryAgain as error:
                    log.debug("no answer to %s: %s", call.name, trouble := str(error))
                    self._turn += 1
                    self._note_failure(error)
                    if isinstance(error, Crowded):
                        self.back_off(CROWD_HEAD_START + crowds)
                        crowds += 1
            if failures == COMPLAIN_AFTER and trouble not in self._told:
                log.warning("No coordinator answers at %s (%s). Still trying.", ", ".join(self._coordinators), trouble)
            if crowds == earlier_crowds:
                self.back_off(failures)
            failures += 1


def pause_s(failures: int) -> float:
    return random.uniform(0.5, 1) * min(0.2 * 2 ** min(failures, 10), LONGEST_PAUSE_S)


def _timeout_s(failures: int) -> float:
    """Short at first, to get past a server that is alive but stuck; then longer, to suit a slow link."""
    return min(TIMEOUT_S * (1 + failures / 2), LONGEST_TIMEOUT_S)
