"""Fetches released adapters: no worse than the device's own, checked by hash, and never under a lower number."""

import logging
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from itertools import count
from pathlib import Path
from typing import NamedTuple

from fleettune.device.adapter_files import Facts, write_settings
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.adapter_install import Installer
from fleettune.device.base_gguf import BaseGguf
from fleettune.device.comparing import Comparer, Unmeasured
from fleettune.device.deciding import Situation, Step, next_step
from fleettune.device.disk import Disk
from fleettune.device.download import Download, has_damage
from fleettune.device.examples.replacing import Rule
from fleettune.device.examples.tasks import home_after_retraining
from fleettune.device.folder_term import Fenced, is_fenced
from fleettune.device.holdings import holdings_in
from fleettune.device.limits import Limits
from fleettune.device.linking import Linker
from fleettune.device.servers import Servers
from fleettune.device.state_folder import give_to_the_device
from fleettune.device.training.measuring import Measurer
from fleettune.device.vouching import drop_undone
from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import short_hash
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)


class Released(NamedTuple):
    folder: Path
    """The adapter's folder, as PEFT loads it."""
    cluster: str
    """Its name, if the operator has given it one."""
    version: int


def fetch_adapter(
    state: Path | str, base: str | None = None, task: str = "", gguf: bool = False, replace: Sequence[Rule] = ()
) -> Released:
    """Fetches the released adapter for the device whose state folder this is, even while it trains.

    It waits for a coordinator as long as it takes. The device keeps the adapter that it has if the release is worse on
    its own held-back examples, or if no split server is up to measure that.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find. Later downloads
    name it too. With `gguf`, this adapter and later ones also have an adapter.gguf, for llama.cpp, and the base
    model's file is fetched if the servers offer one. `task` names a cluster other than the one that the device is in.
    This is the application's own request, so the cap never refuses it, but it leaves the device that much less.

    If the device has functions for secrets, give them in `replace`. Without them no example is sent, so the device
    keeps its adapter unless it has measured the release already.
    """
    with calling(state := Path(state), replace) as (servers, link, disk, limits):
        if has_damage(state / "model"):
            Download(servers, state / "model").complete(1, disk.notes.model)
        model, folder = BaseModel(state / "model"), AdapterFolder(state)
        if gguf:
            folder.want_gguf()
        hello = servers.hello()
        if disk.held_back.lacks_rules:
            log.warning("This fetch can measure no release: give it the device's functions for secrets, as --finder.")
        comparer = Comparer(servers, Measurer(link, model, disk, folder, limits, hello.token_limit), folder)
        adapters = Adapters(servers, model.config, folder, limits, comparer, disk.notes.model)
        home, on_offer = home_after_retraining(disk.database), partial(disk.record_fetch, disk.notes.spending[0])
        is_away = bool(hello.cluster) and home in hello.weights
        released = adapters.fetch(task, on_offer, disk.notes.highest_version, home if is_away else "")
        servers.say_holdings(holdings_in(folder, hello.era))
        if gguf:
            folder.mend_gguf(released.folder)
        if gguf and hello.gguf_sha256:
            base_gguf = BaseGguf(servers, state / "model", hello)
            base_gguf.drop_if_damaged()
            base_gguf.fetch()
        if base:
            with folder.alone():
                folder.note_base(released.folder, base)
                write_settings(released.folder, base)
        return released


@contextmanager
def calling(state: Path, replace: Sequence[Rule] = ()) -> Iterator[tuple[Servers, GrpcLink, Disk, Limits]]:
    """For the application's own calls, beside a device that may be running. They count against its cap."""
    if not ((state / "model").is_dir() and (state / "coordinators").exists()):
        raise UserError(f"No device has trained with {state} as its state folder: run `fleettune device` first.")
    credentials, limits = Credentials.load(state / "keys"), Limits()
    if is_fenced(state):
        raise Fenced(state, credentials.name)
    link = GrpcLink(credentials, limits.traffic)
    try:
        disk = Disk(state)
        servers = Servers(link, (state / "coordinators").read_text().split(), credentials.name)
        rounds = [disk.notes.spending[0]]
        servers.on_rules = lambda rules: disk.hear_of_rules([*rules, *replace])
        servers.on_round = lambda round, _: rounds.append(round)
        servers.erasing_if_revoked = disk.erasing_if_revoked
        try:
            with disk.erasing_if_revoked():
                yield servers, link, disk, limits
        finally:
            with suppress(OSError):  # an application that may only read the folder is still told what is there
                AdapterFolder(state).count_fetch(rounds[-1], limits.spending[1])
    except OSError as error:
        raise UserError(
            f"Cannot use {error.filename or state} ({error.strerror}): make room or allow access."
        ) from None
    except Refused as refusal:
        raise UserError(f"The cluster refused {credentials.name}: {refusal.why}.") from None
    except TryAgain as error:
        raise UserError(f"The model's download failed ({error}): try again.") from None
    finally:
        link.hang_up()
        give_to_the_device(state, "adapters", "history.jsonl", "model")


OnOffer = Callable[[pb.AdapterReply], None]
"""Is told of each version before the device takes it."""
WITHHELD = 0
"""The version of an offer whose number is lower than one that the device has had."""


class _Taken(Enum):
    DONE = auto()
    OFFER_CHANGED = auto()
    NO_NUMBER = auto()
    """The release has no number yet that the device may have."""


class Adapters:
    """Brings each cluster's adapter, and the `adapter` link, to where `deciding.py` says that they should be."""

    def __init__(
        self,
        servers: Servers,
        config: ModelConfig,
        folder: AdapterFolder,
        limits: Limits,
        comparer: Comparer,
        model: str = "",
    ) -> None:
        """`model` is the identity of the model that `config` describes."""
        self._servers, self._folder, self._comparer, self._model = servers, folder, comparer, model
        self.installer = Installer(servers, config, folder, limits)
        self.linker = Linker(servers, folder, comparer)
        self.commanded_in = 0
        """The operator's latest command that the device has heard of. An offer from before it is not acted on."""

    def fetch(self, task: str, on_offer: OnOffer, floor: int = 0, home: str = "") -> Released:
        """Returns an adapter for an application, which needs one: a release that is not measured, rather than none."""
        folder = self._folder
        folder.drop_damaged()
        offer = self._offer(task or home)
        self.linker.follow(offer.link)
        cluster = offer.cluster
        with suppress(Unmeasured):
            self.update(cluster, on_offer, floor, is_needed=True)
        if not task and folder.preferred() not in ("", cluster):
            with suppress(Unmeasured):
                self.update(folder.preferred(), on_offer, max(floor, folder.version_of(cluster)))
        if not task:
            with suppress(Unmeasured):
                self.link(cluster)
        offer = self._offer(cluster)
        link = folder.link_of(cluster) if task else folder.in_use
        if not Facts.read(link) and (offer.is_released or offer.is_base):
            self.installer.install_base(offer, version=0)
            if not task:
                folder.prefer(cluster)
        if have := Facts.read(link):
            return Released(link, have.cluster, have.version)
        title = offer.label or cluster
        raise UserError(f"No version of {title} has been released: wait for a round, or for the operator's approval.")

    def update(
        self,
        cluster: str,
        on_offer: OnOffer,
        floor: int,
        *,
        announced: int | None = None,
        is_needed: bool = False,
        may_download: bool = True,
        only_commands: bool = False,
        may_renumber: bool = True,
    ) -> bool:
        """Takes the steps of `next_step`, and returns whether the cluster's adapter is then the one that it should be.

        `floor` is the highest number that the device has had, and `announced` the release that it was just told of.
        With `only_commands`, it leaves a release that the operator has not ordered for later, and without
        `may_renumber`, such a release if it needs a new number. Once it has done what it can, it raises whatever has
        hindered it: `Unmeasured`, `Refused` by the cap, `OSError` or `UserError`.
        """
        folder, can_measure, can_take = self._folder, True, True
        hindrance: Exception | None = None
        offer, asked_about, refusals = None, "", count()
        while True:
            have = Facts.read(folder.link_of(cluster))
            own_sha256 = have.sha256 if have else ""
            if offer is None or own_sha256 not in ("", asked_about, offer.sha256.hex()):
                offer, asked_about = self._offer(cluster, own_sha256), own_sha256
                if offer.commanded_in < self.commanded_in:  # from a coordinator that lags
                    return False
                floor = max(floor, folder.version_of(cluster), 1)
                if offer.version < floor:  # promise 2
                    offer.version = WITHHELD
                continue
            now = Situation(
                offer=offer,
                have=have,
                finding=folder.memo().findings.get(cluster),
                nights=self._comparer.nights(offer),
                is_needed=is_needed or folder.awaits_successor(cluster),
                can_measure=can_measure,
                can_take=can_take and (may_download or self.installer.is_here(offer)),
            )
            can_wait = only_commands or (offer.version == WITHHELD and not may_renumber)
            if can_wait and not (offer.is_ordered or now.is_withdrawn or now.is_needed):
                return True
            step = next_step(now)
            if step == Step.STAND_IN or (step in (Step.KEEP, Step.WAIT) and folder.is_empty(cluster)):
                if not self.installer.stand_in(offer, have):
                    can_take = True  # deleting the withdrawn weights may have made room
                continue
            if step in (Step.KEEP, Step.WAIT):
                break
            try:
                if step == Step.MEASURE:
                    self._comparer.compare(offer, now.own_sha256)
                    continue
                taken = self._take(offer, floor, on_offer)
            except (Unmeasured, Refused, OSError, UserError) as error:
                if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                    raise
                hindrance = error
                if step == Step.MEASURE:
                    can_measure = False
                else:
                    can_take = False
                continue
            if taken == _Taken.OFFER_CHANGED:
                offer = None
            elif taken == _Taken.NO_NUMBER and is_needed:
                self._servers.back_off(next(refusals))
                offer = None
            elif taken == _Taken.NO_NUMBER:
                can_take = False
        self._note_outcome(now, step)
        if hindrance and step == Step.WAIT:
            raise hindrance
        return step == Step.KEEP and announced in (None, short_hash(offer.sha256.hex()))

    def link(self, cluster: str) -> bool:
        """Moves `adapter` to the device's own cluster if it should go there. False if that cannot be told yet."""
        if self._folder.preferred() == cluster:
            return True
        offer = self._offer(cluster)
        return offer.commanded_in >= self.commanded_in and self.linker.move(offer)

    def measure_link(self, cluster: str) -> None:
        """Makes the passes that `link` will need once the release is here."""
        if Facts.read(self._folder.in_use) and self._folder.preferred() != cluster:
            self.linker.measure_ahead(self._offer(cluster))

    def _note_outcome(self, now: Situation, step: Step) -> None:
        cluster = now.offer.cluster
        if step == Step.KEEP and self._folder.awaits_successor(cluster):
            self._folder.end_waiting(cluster)
        with self._folder.changing_memo() as memo:
            if next_step(replace(now, can_take=True)) == Step.WAIT:
                memo.unmeasured[cluster] = now.offer.sha256.hex()
            else:
                memo.unmeasured.pop(cluster, None)

    def _take(self, offer: pb.AdapterReply, floor: int, on_offer: OnOffer) -> _Taken:
        """Installs the release, after asking for a higher number for it if the device has had a higher one."""
        self.installer.make_room(offer)
        floor = max(floor, self._folder.version_of(offer.cluster))
        if offer.version < floor:
            renumbered = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, floor=floor))
            if renumbered.sha256 != offer.sha256:
                return _Taken.OFFER_CHANGED
            if renumbered.version < floor:
                return _Taken.NO_NUMBER
            offer = renumbered
        on_offer(offer)
        return _Taken.DONE if self.installer.install(offer) else _Taken.OFFER_CHANGED

    def _offer(self, task: str, kept_sha256: str = "") -> pb.AdapterReply:
        request = pb.AdapterRequest(cluster=task, kept_sha256=bytes.fromhex(kept_sha256), held=self._comparer.held())
        finding = self._folder.memo().findings.get(task)
        if finding and finding.is_worse:
            request.worse_sha256 = bytes.fromhex(finding.offered_sha256)
        offer = self._servers.adapter(request)
        drop_undone(self._folder, self._servers, offer.era)
        if self._model not in ("", offer.model):
            raise UserError("The deployment has another base model now: let the device run until it has that one.")
        if not offer.cluster:
            raise UserError(
                f"There is no task {task!r}: see `fleettune status`."
                if task
                else "This device is in no cluster yet: let it train for a night first."
            )
        return offer
