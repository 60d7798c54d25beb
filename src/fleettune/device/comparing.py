"""A device's own decision: whether a release is no worse than its adapter, on the examples that it has held back."""

import logging
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.memo import Finding
from fleettune.device.servers import Servers
from fleettune.device.training.measuring import Example, Measurer
from fleettune.model.votes import FAR_WORSE, LEAST_TOLERANCE, Rise, badness, rise, ruined_night
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain

log = logging.getLogger(__name__)

TRIES, TRIES_IN_A_CROWD = 6, 30
"""About ten seconds, and three minutes."""
LINK_NIGHTS = 3


class Unmeasured(Exception):
    """No split server would measure for the device just now, or it cannot search its examples for secrets."""

    until = "a split server lets it measure"


class _Unsearched(Unmeasured):
    until = "it is run with the device's own functions for secrets, and those do not raise"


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
        return self._measurer.held(self._folder.objections())

    def nights(self, offer: pb.AdapterReply) -> set[int]:
        """Those on whose examples it can compare the release."""
        return {each.night for each in self._examples(offer)}

    def _examples(self, offer: pb.AdapterReply) -> list[Example]:
        return self._measurer.examples(each for each in offer.counted if each.cluster == offer.cluster)

    def compare(self, offer: pb.AdapterReply, own_sha256: str) -> None:
        """Notes how the release measures beside these weights."""
        if not (examples := self._examples(offer)):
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

        With no examples to measure on, it is not.
        """
        counted = self._measurer.examples(offer.counted)
        nights = sorted({each.night for each in counted})[-LINK_NIGHTS:]
        by_task = defaultdict[str, list[Example]](list)
        for example in counted:
            if example.night in nights:
                by_task[example.cluster].append(example)
        return bool(by_task) and all(self._is_no_worse(new_sha256, own_sha256, each) for each in by_task.values())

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
        if any(each.may_have_secrets for each in examples):
            raise _Unsearched
        for failures in range(TRIES_IN_A_CROWD):
            reply = self._servers.compare(pb.CompareRequest(sha256=bytes.fromhex(sha256)))
            if reply.is_gone:
                raise _Gone
            if not reply.HasField("ticket"):
                break
            try:
                return self._measurer.measure(reply.ticket, examples)[0]
            except (Refused, TryAgain) as failure:
                if isinstance(failure, Refused) and failure.reason == Reason.BYTE_CAP:
                    raise
                log.debug("could not measure: %s", failure)
                if failures >= TRIES and not isinstance(failure, Crowded):
                    break
                self._servers.back_off(failures)
        raise Unmeasured
