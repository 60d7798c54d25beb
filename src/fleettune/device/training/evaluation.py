"""Measures a device's losses under fixed versions, by forward passes through a split server. Nothing is trained."""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

import numpy as np

from fleettune.device.training.leg import TIMEOUT_S
from fleettune.model.adapter import VERSION_CODEC, unpack
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import Prediction
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import SHORT_EXAMPLE, refusing_bad_tensors

Known = dict[tuple[int, str, bytes, str], float]
"""Mean losses, by version and example."""


def losses_under(
    link: Link,
    base: BaseModel,
    sealed: pb.Sealed,
    examples: Sequence[Tokens],
    max_positions: int = 0,
    counts: Sequence[int] = (),
    known: Known | None = None,
) -> list[list[float]]:
    """For each version of the ticket, each example's mean loss. Raises `Refused` or `TryAgain` if it cannot go on.

    Examples share a round trip while they fit in `max_positions`. `counts` limits each version to its first so many.
    Each loss goes into `known` as it comes, so that a try with the next ticket goes on where this one stopped.
    Hang up afterwards: the device has no slot, so its connection is one of the server's few spare ones.
    """
    ticket, losses = pb.EvaluationTicket.FromString(sealed.body), {} if known is None else known

    def under(version: pb.FixedVersion, examples: Sequence[Tokens]) -> list[float]:
        keys = [(version.number, version.weights, each[0].tobytes(), repr(each[1:])) for each in examples]
        if missing := {key: each for key, each in zip(keys, examples, strict=True) if key not in losses}:
            for key, loss in zip(missing, measured(version, [*missing.values()]), strict=True):
                losses[key] = loss
        return [losses[key] for key in keys]

    def measured(version: pb.FixedVersion, examples: Sequence[Tokens]) -> Iterator[float]:
        opening = pb.EvaluateRequest(ticket=sealed, version=version.number, examples=len(examples))
        opened = link.call(ticket.server_address, calls.EVALUATE, opening, TIMEOUT_S)
        cut = base.config.least_cut
        with refusing_bad_tensors():
            layers = unpack(opened.adapter, base.config, range(cut), version.rank, VERSION_CODEC)
        half = DeviceHalf(base, layers, cut, rank=1, exact=False)
        return (loss for batch in _batches(examples, max_positions) for loss in losses_of(half, batch, version.number))

    def losses_of(half: DeviceHalf, batch: Batch, version: int) -> list[float]:
        layout, hidden = batch.layout, encode(half.forward(batch), Codec(ticket.codec))
        request = pb.PredictRequest(version=version, lengths=layout.lengths, answers=layout.answers, hidden=hidden)
        reply = link.call(ticket.server_address, calls.PREDICT, request, TIMEOUT_S)
        if reply.version != version:
            raise Refused(Reason.STALE_STAMP, f"version {reply.version} answered in place of {version}")
        shape = layout.answer_positions, base.config.width
        with refusing_bad_tensors():
            prediction = Prediction(
                decode(reply.hidden, shape, Codec.EXACT), decode(reply.log_sum_exp, shape[:1], Codec.EXACT)
            )
        starts = np.cumsum([0, *layout.answers[:-1]])
        sums = np.add.reduceat([half.losses(prediction) * batch.scored_A, batch.scored_A], starts, axis=1)
        return (sums[0] / sums[1]).tolist()

    return [under(version, examples[:count]) for version, count in zip_longest(ticket.versions, counts)]


def _batches(examples: Sequence[Tokens], max_positions: int) -> Iterator[Batch]:
    """None is longer than its one example, or than the pass that the smallest device has memory for."""
    batch: list[Tokens] = []
    for example in examples:
        if batch and sum(len(each[0]) - 1 for each in (*batch, example)) > min(max_positions, SHORT_EXAMPLE):
            yield Batch.of(batch)
            batch = []
        batch.append(example)
    yield Batch.of(batch)
