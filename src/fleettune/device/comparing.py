"""A device's own decision: whether a release is no worse than its adapter, on the examples that it has held back."""

import logging
from collections.abc import Sequence

import numpy as np

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.memo import Finding
from fleettune.device.servers import Servers
from fleettune.device.training.measuring import Example, Measurer
from fleettune.model.votes import FAR_WORSE, LEAST_TOLERANCE, Rise, badness, rise, ruined_night
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import KEPT_ROUNDS
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain

log = logging.getLogger(__name__)

TRIES, TRIES_IN_A_CROWD = 6, 30
"""About ten seconds, and three minutes."""
LINK_NIGHTS = 3


class Unmeasured(Exception):
    """No split server would measure for the device just now, or it has yet to read its examples again."""

    until = "a split server lets it measure"


class _Erased(Unmeasured):
    until = "its next round, since a new rule for secrets has erased the examples on which it would measure"


class _Unproven(Unmeasured):
    until = "the operator names the cluster, or it has examples and an adapter of its former task with which to measure"


class _Gone(Unmeasured):
    """The servers no longer have those weights."""


def worse_nights(rises_E: np.ndarray, nights_E: np.ndarray, tolerance: float = LEAST_TOLERANCE) -> set[int]:
    """The latest night, and the earlier ones, if their examples show a rise that their noise does not explain."""
    is_latest_E = nights_E == nights_E.max()
    groups = (each_E for each_E in (is_latest_E, ~is_latest_E) if each_E.any())
    worse = (each_E for each_E in groups if rise([rises_E[each_E]], tolerance) == Rise.CLEAR)
    return {night for each_E in worse for night in nights_E[each_E].tolist()}


class Comparer:
    """Its decisions raise `Unmeasured`, or `Refused` at the byte cap, if the device cannot make them now."""

    def __init__(self, servers: Servers, measurer: Measurer, folder: AdapterFolder) -> None:
        self._servers, self._measurer, self._folder = servers, measurer, folder

    def held(self) -> list[pb.HeldBack]:
        """The nights of its examples, and of its findings, which last though their examples are erased."""
        return self._measurer.held(self._folder.objections() | self._measurer.awaited())

    def nights(self, offer: pb.AdapterReply) -> set[int]:
        """Those on whose examples it can compare the release, now or once it has read them again."""
        awaited = self._measurer.awaited() if self._folder.version_of(offer.cluster) else set()
        awaited &= {(each.night, offer.cluster) for each in offer.counted}
        return {each.night for each in self._examples(offer)} or {night for night, _ in awaited}

    def _examples(self, offer: pb.AdapterReply) -> list[Example]:
        return self._measurer.examples(each for each in offer.counted if each.cluster == offer.cluster)

    def compare(self, offer: pb.AdapterReply, own_sha256: str) -> None:
        """Notes how the release measures beside these weights."""
        if not (examples := self._examples(offer)):
            if self._measurer.awaited():
                raise _Erased
            return
        new_E, own_E = self._losses(offer.sha256.hex(), examples), self._own_losses(own_sha256, examples)
        tokens_E, nights_E = np.array([(each.scored, each.night) for each in examples]).T
        beyond_E = badness(new_E / tokens_E) - badness(offer.usual_loss)
        ruined = ruined_night(rises_E := badness(new_E) - badness(own_E), nights_E)
        nights = {each.night for each in examples}
        worse = {night for night in nights if night <= ruined} or worse_nights(rises_E, nights_E)
        finding = Finding(
            offered_sha256=offer.sha256.hex(),
            examples=len(examples),
            loss=float(np.mean(new_E / tokens_E)),
            former_loss=float(np.mean(own_E / tokens_E)),
            is_worse=bool(worse),
            is_answered_badly=bool(offer.usual_loss and worse_nights(beyond_E, nights_E, FAR_WORSE)),
            own_sha256=own_sha256,
            nights=tuple(sorted(worse or nights)),
        )
        with self._folder.changing_memo() as memo:
            memo.findings[offer.cluster] = finding
        if finding.is_answered_badly:
            log.warning(
                "The release of %s answers this device's own examples badly. Check their answers. If they are of "
                "another task, ask the operator to declare it, and name it with --task.",
                offer.label or offer.cluster,
            )
        if finding.is_worse and not offer.is_ordered:
            log.warning("It keeps what it has, since the release of %s is worse on its own examples.", offer.cluster)

    def may_move(self, offer: pb.AdapterReply, new_sha256: str, own_sha256: str) -> bool:
        """Whether another cluster's adapter is shown to be no worse at each task of its last few released nights.

        One that the operator has not confirmed must be so at the task that it would leave, however long ago that was.
        A side cluster would pass that only until it has learnt its own work, so it needs the operator's word.
        """
        if offer.is_unconfirmed and offer.is_side:
            return False
        counted = self._measurer.examples(offer.counted)
        if offer.is_unconfirmed and all(each.cluster != self._folder.preferred() for each in counted):
            return False
        if not counted and self._measurer.awaited():
            raise _Erased
        if not counted:
            return self._folder.memo().declined != offer.cluster
        nights = sorted({each.night for each in counted})[0 if offer.is_unconfirmed else -LINK_NIGHTS :]
        recent = [each for each in counted if each.night in nights]
        tasks = ([each for each in recent if each.cluster == name] for name in sorted({e.cluster for e in recent}))
        may_move = all(self._is_no_worse(new_sha256, own_sha256, examples) for examples in tasks)
        with self._folder.changing_memo() as memo:
            memo.declined = "" if may_move else offer.cluster
        return may_move

    def former(self, offer: pb.AdapterReply) -> str:
        """The cluster whose task this release must do too, if it is to have the link."""
        if not offer.is_unconfirmed and offer.cluster in self._folder.memo().formers:
            self._folder.note_former(offer.cluster)
        is_new = offer.is_released and offer.sha256.hex() != self._folder.sha256_of(offer.cluster)
        return self._folder.former() if is_new and offer.cluster == self._folder.preferred() else ""

    def note_former(self, offer: pb.AdapterReply, former: str) -> None:
        nights = [each.night for each in offer.counted if each.cluster == former]
        self._folder.note_former(offer.cluster, former if offer.is_unconfirmed else "", max(nights, default=0))

    def does_former_task(self, offer: pb.AdapterReply, former: str) -> bool:
        """A task that the device has not had for as long as it keeps examples is no longer its own."""
        examples = self._measurer.examples(each for each in offer.counted if each.cluster == former)
        if examples and self._folder.version_of(former):
            self.note_former(offer, former)
            return self._is_no_worse(offer.sha256.hex(), self._folder.sha256_of(former), examples)
        _, night = self._folder.memo().formers.get(offer.cluster, ("", 0))
        if examples or (night and offer.round < night + KEPT_ROUNDS):
            raise _Unproven
        self._folder.note_former(offer.cluster)
        return True

    def _is_no_worse(self, new_sha256: str, own_sha256: str, examples: Sequence[Example]) -> bool:
        new_E, own_E = self._losses(new_sha256, examples), self._own_losses(own_sha256, examples)
        return rise([badness(new_E) - badness(own_E)]) == Rise.NONE

    def _own_losses(self, sha256: str, examples: Sequence[Example]) -> np.ndarray:
        """For weights that the servers no longer have, the base model's stand for those that it does not remember."""
        try:
            return self._losses(sha256, examples)
        except _Gone:
            known_E = self._measurer.recall(sha256, examples)
            return np.where(np.isnan(known_E), self._losses("", examples), known_E)

    def _losses(self, sha256: str, examples: Sequence[Example]) -> np.ndarray:
        if not np.isnan(losses_E := self._measurer.recall(sha256, examples)).any():
            return losses_E
        for failures in range(TRIES_IN_A_CROWD):
            reply = self._servers.compare(pb.CompareRequest(sha256=bytes.fromhex(sha256)))
            if reply.is_gone:
                raise _Gone
            if not reply.HasField("ticket"):
                break
            try:
                return self._measurer.measure(reply.ticket, 0, examples)
            except (Refused, TryAgain) as failure:
                if isinstance(failure, Refused) and failure.reason == Reason.BYTE_CAP:
                    raise
                log.debug("could not measure: %s", failure)
                if failures >= TRIES and not isinstance(failure, Crowded):
                    break
                self._servers.back_off(failures)
        raise Unmeasured
