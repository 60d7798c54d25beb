"""Fetches released adapters: no worse than the device's own, checked by hash, and never under a lower number."""

import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from typing import NamedTuple

from fleettune.device.adapter_files import Facts, remove, write_settings
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.comparing import Comparer, Unmeasured
from fleettune.device.deciding import Situation, Step, next_step, next_step_of_link
from fleettune.device.disk import Disk
from fleettune.device.download import Download, has_damage, sha256_of
from fleettune.device.examples.tasks import home_after_retraining
from fleettune.device.folder_term import Fenced, is_fenced
from fleettune.device.limits import Limits
from fleettune.device.servers import Servers
from fleettune.device.state_folder import give_to_the_device, require_room
from fleettune.device.training.measuring import Measurer
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, PackedFile, initial_adapter, packed_size
from fleettune.model.arrays import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import PIECE_BYTES, short_hash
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


def fetch_adapter(state: Path | str, base: str | None = None, task: str = "", gguf: bool = False) -> Released:
    """Fetches the released adapter for the device whose state folder this is, even while it trains.

    It waits for a coordinator as long as it takes. The device keeps the adapter that it has if the release is worse on
    its own held-back examples, or if no split server is up to measure that.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find. Later downloads
    name it too. With `gguf`, this adapter and later ones also have an adapter.gguf, for llama.cpp. `task` names a
    cluster other than the one that the device is in. This is the application's own request, so the cap never refuses
    it, but it leaves the device that much less.
    """
    with calling(state := Path(state)) as (servers, link, disk, limits):
        if has_damage(state / "model"):
            Download(servers, state / "model").complete(1, disk.notes.model)
        model, folder = BaseModel(state / "model"), AdapterFolder(state)
        if gguf:
            folder.want_gguf()
        folder.link_again(hello := servers.hello())
        comparer = Comparer(servers, Measurer(link, model, disk, folder, limits, hello.token_limit), folder)
        adapters = Adapters(servers, model.config, folder, limits, comparer, disk.notes.model)
        home, on_offer = home_after_retraining(disk.database), partial(disk.record_fetch, disk.notes.spending[0])
        is_away = bool(hello.cluster) and home in hello.weights
        released = adapters.fetch(task, on_offer, disk.notes.highest_version, home if is_away else "")
        servers.say_holdings(folder.holdings(hello.era))
        if gguf:
            folder.mend_gguf(released.folder)
        if base:
            with folder.alone():
                folder.note_base(released.folder, base)
                write_settings(released.folder, base)
        return released


@contextmanager
def calling(state: Path) -> Iterator[tuple[Servers, GrpcLink, Disk, Limits]]:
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
        servers.on_rules, rounds = disk.hear_of_rules, [disk.notes.spending[0]]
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


class Adapters:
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
        self._servers, self._config, self._limits, self._model = servers, config, limits, model
        self._folder, self._comparer = folder, comparer
        self.has_downloaded = False
        """Set whenever a piece of an adapter has come."""
        self.has_discarded = False
        """Set whenever a failure has cost it a draft."""
        self.may_spend_all = False
        """Whether it begins a download that the cap has no room to finish, which would leave none for training."""
        self.commanded_in = 0
        """The operator's latest command that the device has heard of. An offer from before it is not acted on."""

    def fetch(self, task: str, on_offer: OnOffer, floor: int = 0, home: str = "") -> Released:
        """For an application, which needs something to load: a release that is not measured, rather than none."""
        self._folder.drop_damaged()
        cluster = self._offer(task or home).cluster
        with suppress(Unmeasured):
            self.update(cluster, on_offer, floor, is_needed=True)
        if not task and (linked := self._folder.preferred()) not in ("", cluster):
            with suppress(Unmeasured):
                self.update(linked, on_offer, max(floor, self._folder.version_of(cluster)))
        if not task:
            with suppress(Unmeasured):
                self.link(cluster)
        offer = self._offer(cluster)
        link = self._folder.link_of(cluster) if task else self._folder.in_use
        if not Facts.read(link) and (offer.is_released or offer.is_base):
            self._install_base(offer, version=0)
            if not task:
                self._folder.prefer(cluster, least_version=0)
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
    ) -> bool:
        """Takes the steps of `next_step`, and returns whether the cluster's adapter is then the one that it should be.

        `floor` is the highest number that the device has had, and `announced` the release that it was just told of.
        With `only_commands`, it leaves a release that the operator has not ordered for later. Once it has done what it
        can, it raises whatever has hindered it: `Unmeasured`, `Refused` by the cap, `OSError` or `UserError`.
        """
        folder, can_measure, can_take = self._folder, True, True
        hindrance: Exception | None = None
        offer, asked_about, refusals, does_former = None, "", count(), dict[bytes, bool]()
        while True:
            have = Facts.read(folder.link_of(cluster))
            if offer is None or (have and have.sha256 not in ("", asked_about, offer.sha256.hex())):
                offer = self._offer(cluster, asked_about := have.sha256 if have else "")
                if offer.commanded_in < self.commanded_in:  # from a coordinator that lags
                    return False
                floor = max(floor, folder.version_of(cluster), 1)
                offer.version *= offer.version >= floor  # promise 2
                continue
            former = "" if offer.is_ordered else self._comparer.former(offer)
            now = Situation(
                offer=offer,
                have=have,
                finding=folder.memo().findings.get(cluster),
                nights=self._comparer.nights(offer),
                is_needed=is_needed or folder.awaits_successor(cluster),
                may_have_unlearnt=bool(former) and offer.sha256 not in does_former,
                can_measure=can_measure,
                can_take=can_take and (may_download or self._is_here(offer)),
            )
            if only_commands and not (offer.is_ordered or now.is_withdrawn or now.is_needed):
                return True
            step = next_step(now)
            if step == Step.STAND_IN or (step in (Step.KEEP, Step.WAIT) and folder.is_empty(cluster)):
                can_take |= self._stand_in(offer, have)
                continue
            if step in (Step.KEEP, Step.WAIT):
                break
            back = "" if does_former.get(offer.sha256) else former
            try:
                if step == Step.MEASURE:
                    self._comparer.compare(offer, now.own_sha256)
                elif step == Step.MEASURE_FORMER:
                    does_former[offer.sha256] = self._comparer.does_former_task(offer, former)
                elif (taken := self._take(offer, floor, on_offer, back)) is None:
                    offer = None
                elif is_needed and not taken:
                    self._servers.back_off(next(refusals))
                    offer = None
                else:
                    can_take = taken
            except (Unmeasured, Refused, OSError, UserError) as error:
                if isinstance(error, Refused) and error.reason != Reason.BYTE_CAP:
                    raise
                hindrance = error
                can_measure, can_take = can_measure and step == Step.TAKE, can_take and step != Step.TAKE
        self._note_outcome(now, step)
        if hindrance and step == Step.WAIT:
            raise hindrance
        return step == Step.KEEP and announced in (None, short_hash(offer.sha256.hex()))

    def link(self, cluster: str) -> bool:
        """Moves `adapter` to the device's own cluster if it should go there. False if that cannot be told yet."""
        folder = self._folder
        if (linked := folder.preferred()) == cluster:
            return True
        offer = self._offer(cluster)
        have, in_use = Facts.read(folder.link_of(cluster)), Facts.read(folder.in_use)
        heirs = (self._servers.adapter(pb.AdapterRequest(cluster=name)).heir for name in folder.memo().tasks)
        is_named = offer.label in folder.memo().tasks or cluster in heirs
        awaits_other = bool(linked) and folder.awaits_successor(linked)
        step = next_step_of_link(offer, have, in_use, is_named=is_named, awaits_other=awaits_other)
        former = ""
        if step == Step.MEASURE and have and in_use and self._comparer.may_move(offer, have.sha256, in_use.sha256):
            is_on_loan = folder.former() not in ("", cluster) and self._offer(linked).is_unconfirmed
            step, former = Step.TAKE, folder.former() if is_on_loan else linked
        if step == Step.TAKE:
            self._comparer.note_former(offer, former)
            folder.prefer(cluster)
        return step != Step.WAIT and offer.commanded_in >= self.commanded_in

    def measure_link(self, cluster: str) -> None:
        """Makes the passes that `link` will need once the release is here."""
        if (in_use := Facts.read(self._folder.in_use)) and self._folder.preferred() != cluster:
            offer = self._offer(cluster)
            self._comparer.may_move(offer, offer.sha256.hex(), in_use.sha256)

    def _note_outcome(self, now: Situation, step: Step) -> None:
        cluster = now.offer.cluster
        if step == Step.KEEP and self._folder.awaits_successor(cluster):
            self._folder.end_waiting(cluster)
        with self._folder.changing_memo() as memo:
            if next_step(replace(now, can_take=True)) == Step.WAIT:
                memo.unmeasured[cluster] = now.offer.sha256.hex()
            else:
                memo.unmeasured.pop(cluster, None)

    def _is_here(self, offer: pb.AdapterReply) -> bool:
        return offer.is_base or bool(Facts.read(self._folder.place_for(offer)))

    def _take(self, offer: pb.AdapterReply, floor: int, on_offer: OnOffer, back: str) -> bool | None:
        """False if it is given no number that it may have yet, and None if it must look at the offer again."""
        if self._is_here(offer):
            self._folder.drop_damaged()
        if not self._is_here(offer):
            with self._folder.alone():
                self._folder.make_way_for(offer)
            left = self._bytes_to_come(offer, _draft_of(self._folder.place_for(offer)))
            self._limits.require(min(left, PIECE_BYTES) if self.may_spend_all else left)
        if offer.version < (floor := max(floor, self._folder.version_of(offer.cluster))):
            wanted, offer = offer.sha256, self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, floor=floor))
            if offer.sha256 != wanted:
                return None
        return offer.version >= floor and (self._install(offer, on_offer, back) or None)

    def _stand_in(self, offer: pb.AdapterReply, withdrawn: Facts | None) -> bool:
        """Where even that has no room, it only deletes the withdrawn weights, and returns True."""
        try:
            self._install_base(offer, version=0, in_place_of=withdrawn)
        except OSError:
            if not withdrawn:
                raise
            with self._folder.alone():
                if Facts.read(self._folder.link_of(offer.cluster)) == withdrawn:
                    self._folder.empty(offer.cluster)
                    self._folder.note_withdrawal(offer.cluster, withdrawn.cluster)
            return True
        log.warning("Its adapter of %s is withdrawn, so the base model stands in until it has another.", offer.cluster)
        return False

    def _offer(self, task: str, kept_sha256: str = "") -> pb.AdapterReply:
        request = pb.AdapterRequest(cluster=task, kept_sha256=bytes.fromhex(kept_sha256), held=self._comparer.held())
        if (finding := self._folder.memo().findings.get(task)) and finding.is_worse:
            request.worse_sha256 = bytes.fromhex(finding.offered_sha256)
        offer = self._servers.adapter(request)
        self._folder.drop_undone(self._servers, offer.era)
        if self._model not in ("", offer.model):
            raise UserError("The deployment has another base model now: let the device run until it has that one.")
        if not offer.cluster:
            raise UserError(
                f"There is no task {task!r}: see `fleettune status`."
                if task
                else "This device is in no cluster yet: let it train for a night first."
            )
        return offer

    def _install(self, offer: pb.AdapterReply, on_offer: OnOffer, back: str) -> bool:
        """False if the offer is replaced or withheld meanwhile, or its draft is lost. Weights that it has are kept.

        `adapter` first moves to the cluster `back`, if there is one, so that it never leads to these weights.
        """
        on_offer(offer)
        if offer.is_base:
            self._install_base(offer, offer.version)
            return True
        draft = _draft_of(folder := self._folder.place_for(offer))
        is_resumed = draft.exists()
        try:
            while not Facts.read(folder) and (reply := self._fetch_piece(offer, draft)):
                if not reply.data:
                    return False
            if back:
                self._folder.prefer(back, least_version=0)
            with self._folder.alone():
                if not Facts.read(folder):
                    if self._bytes_to_come(offer, draft):  # another process has made way for another release
                        return False
                    if sha256_of(draft) != offer.sha256:
                        remove(draft)
                        self.has_discarded = True
                        if is_resumed:  # a power cut leaves zeros in place of what had not reached the disk
                            return False
                        raise UserError(f"Version {offer.version} did not arrive as it was released: try again.")
                    self._convert(offer, draft, folder)
                remove(draft)
                if offer.version >= self._folder.version_of(offer.cluster):
                    self._put_in_use(offer)
            log.info("Version %d of %s is in %s.", offer.version, offer.cluster, self._folder.link_of(offer.cluster))
        except OSError:
            self.has_discarded = True
            with self._folder.alone():
                remove(draft)
                if not Facts.read(folder):
                    remove(folder)
            raise
        return True

    def _install_base(self, like: pb.AdapterReply, version: int, in_place_of: Facts | None = None) -> None:
        """An adapter that changes nothing, so that the application has one to load. It is version 0 unless released."""
        offer = pb.AdapterReply(cluster=like.cluster, label=like.label, version=version, model=like.model, era=like.era)
        folder = self._folder.place_for(offer)
        with self._folder.alone():
            if not Facts.read(folder):
                self._write(initial_adapter(self._config, 1), folder)
            have = Facts.read(self._folder.link_of(offer.cluster))
            if not have or have == in_place_of or offer.version >= have.version:
                self._put_in_use(offer)

    def _put_in_use(self, offer: pb.AdapterReply) -> None:
        if base := self._folder.base_of(offer.model):
            write_settings(self._folder.place_for(offer), base)
        self._folder.put_in_use(offer)

    def _size(self, offer: pb.AdapterReply) -> int:
        return packed_size(self._config, range(self._config.layers), offer.rank, VERSION_CODEC)

    def _bytes_to_come(self, offer: pb.AdapterReply, draft: Path) -> int:
        """The disk must have room for them, and for the converted copy beside the draft."""
        left = max(0, self._size(offer) - _size_of(draft))
        require_room(draft.parent, left + self._size(offer))
        return left

    def _fetch_piece(self, offer: pb.AdapterReply, draft: Path) -> pb.AdapterReply | None:
        """Goes on from where any earlier try stopped. None once the draft is whole."""
        if not (left := self._bytes_to_come(offer, draft)):
            return None
        self._limits.require(min(left, PIECE_BYTES))
        offset = self._size(offer) - left  # a second look might find that another process has finished it
        reply = self._servers.adapter(pb.AdapterRequest(cluster=offer.cluster, sha256=offer.sha256, offset=offset))
        if reply.version and reply.sha256 == offer.sha256 and not reply.data:
            raise UserError(f"Version {offer.version} is not for the model that this device has.")
        self.has_downloaded |= bool(reply.data)
        with self._folder.alone(), draft.open("ab") as file:
            if file.tell() == offset:
                file.write(reply.data)
        return reply

    def _convert(self, offer: pb.AdapterReply, draft: Path, folder: Path) -> None:
        with draft.open("rb") as file:
            self._write(PackedFile(file, self._config, offer.rank, VERSION_CODEC), folder)

    def _write(self, adapter: Adapter | PackedFile, folder: Path) -> None:
        export_peft(adapter, self._config, folder, dtype="float16")
        for path in folder.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())


def _draft_of(folder: Path) -> Path:
    return folder.with_name(f"{folder.name}.draft")


def _size_of(draft: Path) -> int:
    try:
        return draft.stat().st_size
    except FileNotFoundError:
        return 0
