"""A device's own decision: whether a release is no worse than its adapter, on the examples that it has held back."""

import logging
from collections.abc import Sequence

import numpy as np

from fleettune.device.adapter_folder import AdapterFolder, Finding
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
    """No split server would measure for the device just now."""


def is_worse(rises_E: np.ndarray, nights_E: np.ndarray, tolerance: float = LEAST_TOLERANCE) -> bool:
    """Whether the latest night's examples, or the earlier ones, show a rise that their noise does not explain."""
    is_latest_E = nights_E == nights_E.max()
    groups = (each_E for each_E in (rises_E[is_latest_E], rises_E[~is_latest_E]) if len(each_E))
    return any(rise([each_E], tolerance) == Rise.CLEAR for each_E in groups)


class Comparer:
    """Its decisions raise `Unmeasured`, or `Refused` at the byte cap, if the device cannot make them now."""

    def __init__(self, servers: Servers, measurer: Measurer, folder: AdapterFolder) -> None:
        self._servers, self._measurer, self._folder = servers, measurer, folder
        self.held = measurer.held

    def may_replace(self, offer: pb.AdapterReply, own_sha256: str) -> bool:
        """Whether the release may replace that cluster's adapter. With no example to ask, the verdict stands."""
        examples = self._measurer.examples(each for each in offer.counted if each.cluster == offer.cluster)
        if not examples:
            return True
        try:
            new_E, own_E = self._losses(offer.sha256.hex(), examples), self._losses(own_sha256, examples)
        except (Unmeasured, Refused):
            self._note(offer.cluster, Finding(offer.sha256.hex()))
            raise
        tokens_E, nights_E = np.array([(each.scored, each.night) for each in examples]).T
        beyond_E = badness(new_E / tokens_E) - badness(offer.usual_loss)
        ruined = ruined_night(rises_E := badness(new_E) - badness(own_E), nights_E)
        finding = Finding(
            offered_sha256=offer.sha256.hex(),
            examples=len(examples),
            loss=float(np.mean(new_E / tokens_E)),
            former_loss=float(np.mean(own_E / tokens_E)),
            is_worse=bool(ruined) or is_worse(rises_E, nights_E),
            is_answered_badly=bool(offer.usual_loss) and is_worse(beyond_E, nights_E, FAR_WORSE),
            ruined_night=ruined,
        )
        if self._note(offer.cluster, finding) and finding.is_answered_badly:
            log.warning(
                "The release of %s answers this device's own examples badly. Check their answers. If they are of "
                "another task, ask the operator to declare it, and name it with --task.",
                offer.label or offer.cluster,
            )
        return not finding.is_worse

    def may_move(self, offer: pb.AdapterReply, new_sha256: str, own_sha256: str) -> bool:
        """Whether another cluster's adapter is shown to be no worse at each task of its last few released nights.

        One that the operator has not confirmed must be so at the task that it would leave, however long ago that was.
        """
        counted = offer.counted
        if offer.is_unconfirmed and all(each.cluster != self._folder.preferred() for each in counted):
            return False
        nights = sorted({each.night for each in counted})[0 if offer.is_unconfirmed else -LINK_NIGHTS :]
        for cluster in sorted({each.cluster for each in counted}):
            if examples := self._measurer.examples(e for e in counted if e.cluster == cluster and e.night in nights):
                new_E, own_E = (badness(self._losses(each, examples)) for each in (new_sha256, own_sha256))
                if rise([new_E - own_E]) != Rise.NONE:
                    return False
        return True

    def _losses(self, sha256: str, examples: Sequence[Example]) -> np.ndarray:
        """The base model stands for weights that the servers no longer have."""
        if (losses_E := self._measurer.recall(sha256, examples)) is not None:
            return losses_E
        for failures in range(TRIES_IN_A_CROWD):
            reply = self._servers.compare(pb.CompareRequest(sha256=bytes.fromhex(sha256)))
            if reply.is_gone and sha256:
                return self._losses("", examples)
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

    def _note(self, cluster: str, finding: Finding) -> bool:
        """Returns whether it is news."""
        if self._folder.memo().findings.get(cluster) == finding:
            return False
        with self._folder.changing_memo() as memo:
            memo.findings[cluster] = finding
        return True
