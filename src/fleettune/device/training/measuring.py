"""A device's losses on its held-back examples, and its vote on a night's last version."""

import hashlib
import logging
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import Disk
from fleettune.device.examples.erasing import Erased, Permit
from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.servers import CROWD_HEAD_START, Servers
from fleettune.device.training.evaluation import Known, losses_under
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import KEPT_ROUNDS, MOST_MEASURED
from fleettune.wire.link import Link
from fleettune.wire.refusals import Crowded, Reason, Refused, TryAgain

log = logging.getLogger(__name__)

KEPT_WEIGHTS = 16


class Example(NamedTuple):
    night: int
    cluster: str
    tokens: Tokens
    scored: int
    """How many of its tokens are."""
    key: str
    permit: Permit
    may_have_secrets: bool
    """Whether the rules for secrets could not be run over it. Its losses may then be recalled, and not measured."""


class Measurer:
    """Measures through a split server. It remembers each loss on disk, so no pass is made twice."""

    def __init__(
        self, link: Link, base: BaseModel, disk: Disk, folder: AdapterFolder, limits: Limits, token_limit: int
    ) -> None:
        self._link, self._base, self._disk, self._folder, self._limits = link, base, disk, folder, limits
        self._token_limit = token_limit
        self._unfinished: Known = {}

    def held(self, also: Iterable[tuple[int, str]] = ()) -> list[pb.HeldBack]:
        groups = sorted({*also, *((each.number, each.cluster) for each in self._disk.held_back.nights if each.cluster)})
        return [pb.HeldBack(night=night, cluster=cluster) for night, cluster in groups[-MOST_MEASURED:]]

    def erase(self, groups: Iterable[pb.HeldBack], tonight: int) -> None:
        """But for those that show why it has turned a release down."""
        kept = {(night, cluster) for night, cluster in self._folder.objections() if night > tonight - KEPT_ROUNDS}
        self._disk.held_back.drop({(each.night, each.cluster) for each in groups} - kept)

    def examples(self, groups: Iterable[pb.HeldBack]) -> list[Example]:
        """The newest first."""
        permit, held_back, examples = Permit(self._disk.database), self._disk.held_back, []
        for group in sorted(groups, key=lambda each: -each.night):
            for night, tokens in held_back.within(self._token_limit, [(group.night, group.cluster)]):
                example = Example(
                    night=night,
                    cluster=group.cluster,
                    tokens=tokens,
                    scored=int(Batch.of([tokens]).scored_A.sum()),
                    key=self._key(tokens),
                    permit=permit,
                    may_have_secrets=held_back.may_have_secrets,
                )
                examples.append(example)
        return [each for each in examples if not each.may_have_secrets] or examples

    def recall(self, sha256: str, examples: Sequence[Example]) -> np.ndarray:
        """The loss of each whole answer under these weights, or NaN where it has not measured that."""
        losses = self._folder.memo().losses.get(sha256, {})
        return np.array([losses.get(each.key, np.nan) for each in examples])

    def measure(self, sealed: pb.Sealed, *examples: Sequence[Example]) -> list[np.ndarray]:
        """Returns the losses of some examples under each of a ticket's versions, which it measures on one connection.

        Raises `Refused` or `TryAgain` if it cannot go on.
        """
        try:
            return [self._measure_one(sealed, index, which) for index, which in enumerate(examples)]
        finally:
            self._link.hang_up("split")

    def _measure_one(self, sealed: pb.Sealed, index: int, examples: Sequence[Example]) -> np.ndarray:
        ticket = pb.EvaluationTicket.FromString(sealed.body)
        version = ticket.versions[index]
        losses = self._folder.memo().losses.get(sha256 := version.weights[-64:], {})
        if missing := [each for each in examples if each.key not in losses]:
            if any(each.may_have_secrets for each in missing):
                raise TryAgain("the rules for secrets cannot be run over its examples")
            tokens = [each.tokens for each in missing]
            one = pb.EvaluationTicket(codec=ticket.codec, versions=[version])
            self._limits.require(measuring_bytes(self._base.config, one, tokens))
            counts = [len(tokens) * (at == index) for at in range(len(ticket.versions))]
            link = self._link
            for permit in {each.permit for each in missing}:
                link = permit.over(link)
            try:
                means = losses_under(link, self._base, sealed, tokens, self._token_limit - 1, counts, self._unfinished)
            except Erased:
                raise TryAgain("its examples have been erased") from None
            for each, mean in zip(missing, np.nan_to_num(means[index], nan=1e3, posinf=1e3), strict=True):
                losses[each.key] = float(mean * each.scored)
            self._remember(sha256, losses)
        return np.array([losses[each.key] for each in examples])

    def _remember(self, sha256: str, losses: dict[str, float]) -> None:
        held = {each.key for each in self.examples(self.held())}
        own = {facts.sha256 for facts in self._folder.links().values()}  # the servers may lose these weights
        with self._folder.changing_memo() as memo:
            others = sorted((each for each in memo.losses.items() if each[0] != sha256), key=lambda e: e[0] in own)
            memo.losses = {
                weights: {key: loss for key, loss in known.items() if key in held}
                for weights, known in [*others, (sha256, losses)][-KEPT_WEIGHTS:]
            }

    def _key(self, tokens: Tokens) -> str:
        text = repr([self._disk.notes.model, *(np.asarray(part).tolist() for part in tokens)])
        return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def vote(servers: Servers, measurer: Measurer, disk: Disk, night: int, limits: Limits) -> None:
    """If the device is drawn, it waits for the night's last versions and reports its losses under them."""
    request, failures = pb.MeasureRequest(round=night), 0
    while True:
        request.held.extend(measurer.held())
        reply, request = servers.measure(request), pb.MeasureRequest(round=night)
        measurer.erase(reply.worthless, night)
        if reply.HasField("call_again_s") and limits.affords(0):
            servers.rest(reply.call_again_s)
            continue
        if not reply.HasField("ticket"):
            return
        fresh = measurer.examples(reply.fresh)[: MOST_MEASURED // 2]
        examples = [*fresh, *measurer.examples(reply.counted)][:MOST_MEASURED]
        request.cluster = reply.cluster
        request.version = pb.EvaluationTicket.FromString(reply.ticket.body).versions[0].number
        try:
            new_E, before_E, base_F = measurer.measure(reply.ticket, examples, examples, fresh)
        except (Refused, TryAgain) as failure:
            log.debug("could not measure version %d: %s", request.version, failure)
            if isinstance(failure, Crowded):  # its queue has seconds of work
                failures = max(failures, CROWD_HEAD_START)
            if not (isinstance(failure, Refused) and failure.reason == Reason.BYTE_CAP):  # which it is awaited to say
                servers.back_off(failures)
                request.version, failures = 0, failures + 1
            continue
        if examples:
            tokens = [each.scored for each in examples]
            request.MergeFrom(pb.MeasureRequest(nights=[each.night for each in examples], tokens=tokens))
            request.MergeFrom(pb.MeasureRequest(losses=new_E, released_losses=before_E, base_losses=base_F))
            loss, before = float(np.mean(new_E / tokens)), float(np.mean(before_E / tokens))
            about = {"cluster": reply.cluster, "version": request.version, "examples": len(examples)}
            disk.record(night, "measured", **about, loss=loss, released_loss=before, **limits.traffic.report())
            words = "Round %d: loss %.3f nats per token on %d held-back examples; it was %.3f."
            log.info(words, night, loss, len(examples), before)
