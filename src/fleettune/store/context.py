"""What every server is given at its start, whatever its role."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.records import Envelope, PrivacyWish, ServerTerm, Terms, encode
from fleettune.ledger.recovery import needed_among
from fleettune.ledger.state import State
from fleettune.model.base import BaseModel
from fleettune.model.footprint import longest_piece_s
from fleettune.model.noise import Guarantee
from fleettune.model.parts import identity_of
from fleettune.model.recipe import Recipe
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger, patiently
from fleettune.store.labels import REBASING, Label
from fleettune.store.presence import Member, Sizes
from fleettune.wire import meters
from fleettune.wire.identity import Credentials, Signer
from fleettune.wire.seal import Seal
from fleettune.wire.tensors import max_positions


class Joining(NamedTuple):
    """Where a coordinator lets new devices in, and the authority with which it signs their certificates."""

    listen: str
    signer: Signer


@dataclass
class Vitals:
    """What a server has last said of itself, for its health check and its metrics."""

    member: Member | None = None
    beat_at: float = 0.0
    ledger: Ledger | None = None
    no_room: str = ""
    found_store_full_at: float = float("-inf")


@dataclass(frozen=True)
class Context:
    credentials: Credentials
    seal: Seal
    address: str
    """Where devices reach this server."""
    listen: str
    store: Store
    base: BaseModel
    recipe: Recipe
    token_limit: int
    stopping: asyncio.Event
    """Once it is set, the server finishes the work in hand and returns."""
    joining: Joining | None = None
    replace: tuple[str, ...] = ()
    """The secrets that devices are told to replace."""
    ignore_fields: tuple[str, ...] = ()
    """The fields of a line that devices are told to pass over."""
    model_gguf: Path | None = None
    """The file that devices are given for llama.cpp."""
    guarantee: Guarantee | None = None
    """That of `privacy.epsilon`."""
    read_privacy: Callable[[], tuple[Sequence[str], Guarantee | None]] = lambda: ((), None)
    """Those two, as the deployment file has them now. Raises `UserError` if it cannot tell."""
    coordinators: tuple[str, ...] = ()
    """Those that the file names."""
    coordinator_here: str = ""
    """One that has this very copy of the file, if any has."""
    needs_approval: bool = False
    """Whether a version that passes the gate waits for `fleettune release`."""
    peer_address: str = ""
    """Where other servers reach a split server: directly, never through a proxy."""
    peer_listen: str = ""
    machine: str = ""
    """A deployment's split servers share one worker if they run on one computer and have the same word here."""
    cores: int = 1
    """The cores or GPUs that a split server brings to its worker. Most of a GPU's servers bring none."""
    routes: Mapping[str, str] = field(default_factory=dict)
    vitals: Vitals = field(default_factory=Vitals)
    boot: int = field(default_factory=lambda: secrets.randbits(63))
    term: ServerTerm = field(default_factory=ServerTerm)

    @property
    def name(self) -> str:
        return self.credentials.name

    @property
    def is_proxied(self) -> bool:
        return "@" in self.address

    @property
    def sizes(self) -> Sizes:
        return Sizes(self.token_limit, self.recipe.batch)

    @property
    def longest_piece_s(self) -> float:
        positions = max_positions(self.recipe.batch, self.token_limit)
        return longest_piece_s(self.base.config, self.recipe.version_rank, positions, self.token_limit)

    def route(self, peer_address: str) -> str:
        """The address to dial for a peer: its own, unless a relay stands in between."""
        return self.routes.get(peer_address, peer_address)

    def member(self, **details: Any) -> Member:
        details |= {"peer_address": self.peer_address, "sizes": self.sizes, "term": self.term}
        if (ledger := self.vitals.ledger) and (missed := self.store.blobs.missed):
            details["lost_blobs"] = sorted(needed_among(ledger.state, missed))
            missed.clear()  # garbage is never needed again, and each look for it would pass over the whole fleet
            missed.extend(details["lost_blobs"])
        role, draining = self.credentials.role, self.stopping.is_set()
        member = Member(role, self.name, self.address, self.boot, draining, dict(meters.refusals), **details)
        self.vitals.member, self.vitals.beat_at = member, time.monotonic()
        return member

    @property
    def terms(self) -> Terms:
        self.base.config.check_token_limit(self.token_limit)
        self.recipe.check_fits(self.base.config)  # once they are in the ledger, they cannot be corrected
        return Terms(identity_of(self.base), self.recipe.version_rank, self.recipe.cut, *self.guarantee or ())

    def wish(self, rules: Sequence[str], guarantee: Guarantee | None) -> PrivacyWish:
        name = self.name if self.credentials.role == "coordinator" else self.coordinator_here
        return PrivacyWish(name, guarantee, self.seal.encrypt(msgspec.json.encode(rules)) if rules else b"")

    async def leave_wish(self) -> None:
        """Records an epsilon for which this server refuses to start. `up` may end before its coordinator does that."""
        if self.guarantee and (wish := self.wish(self.replace, self.guarantee)).coordinator:
            entry = encode(Envelope(wish, secrets.randbits(63), None))
            await patiently(lambda: self.store.log.append(entry))

    @asynccontextmanager
    async def following_ledger(self) -> AsyncIterator[Ledger]:
        """Follows the ledger for as long as this server's model and settings match the deployment's terms. The first
        server sets them."""
        terms = await asyncio.to_thread(lambda: self.terms)
        async with Ledger.following(self.store) as ledger:
            while ledger.state.terms is None:
                with suppress(StoreUnavailable):
                    await ledger.propose(terms)
            if await patiently(lambda: is_amid_rebase(self.store, ledger.state)):
                raise UserError(
                    "A rebase of this store has not finished: run `fleettune up --only store`, "
                    "and `fleettune rebase` again."
                )
            if terms != ledger.state.terms:
                await self.leave_wish()
            ledger.check = lambda: check_terms(terms, ledger.state.terms or terms)
            ledger.check()
            self.vitals.ledger = ledger
            yield ledger


async def is_amid_rebase(store: Store, state: State) -> bool:
    """Whether the ledger has a new model, and the old one's blobs are not all deleted."""
    return any(Label.of(key).number < state.answers.rebased_in for key in await store.blobs.keys(REBASING))


def check_terms(own: Terms, cluster: Terms) -> None:
    for name, mine in msgspec.structs.asdict(own).items():
        if mine != (theirs := getattr(cluster, name)):
            raise UserError(
                f"This machine's {name} is {mine or 'off'} and the deployment's is {theirs or 'off'}: give it the same "
                f"{'model folder' if name == 'model' else 'setting'}, or see `fleettune rebase --help`."
            )


def start_duty(group: asyncio.TaskGroup, duty: Coroutine[Any, Any, object]) -> asyncio.Task[None]:
    """Starts a task that cannot end unseen. A group ignores a `CancelledError`, even one that nobody asked for."""

    async def perform() -> None:
        try:
            await duty
        except asyncio.CancelledError as error:
            if not (own := asyncio.current_task()) or own.cancelling():
                del own  # or the traceback would hold its own task, and all that the duty has, in a cycle
                raise
            raise RuntimeError("something that a duty waited for was cancelled") from error

    task = group.create_task(perform())
    task.add_done_callback(lambda _: duty.close())  # it may have been cancelled before it began
    return task


@asynccontextmanager
async def running(*duties: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Keeps a server's endless loops going. If one fails, the server ends with it, to be started afresh."""
    async with asyncio.TaskGroup() as group:
        tasks = [start_duty(group, duty) for duty in duties]
        yield
        for task in tasks:
            task.cancel()
