"""Forward passes through a split server under fixed versions, which give a device its losses and move nothing."""

from collections.abc import Sequence
from typing import Any

from fleettune.model.adapter import VERSION_CODEC, unpack
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encode
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import EncodedPrediction, decode_prediction
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import refusing_bad_tensors

TIMEOUT_S = 120.0


def losses_under(
    link: Link, base: BaseModel, sealed: pb.Sealed, examples: Sequence[tuple[Any, ...]]
) -> list[list[float]]:
    """For each version of the ticket, each example's mean loss. Raises `Refused` or `TryAgain` if it cannot go on."""
    ticket = pb.EvaluationTicket.FromString(sealed.body)

    def under(version: pb.FixedVersion) -> list[float]:
        opening = pb.EvaluateRequest(ticket=sealed, version=version.number, examples=len(examples))
        opened = link.call(ticket.server_address, calls.EVALUATE, opening, TIMEOUT_S)
        with refusing_bad_tensors():
            layers = unpack(opened.adapter, base.config, range(1), version.rank, VERSION_CODEC)
        half = DeviceHalf(base, layers, cut=1, rank=1, rate=0.0, exact=False)
        return [loss_of(half, Batch.of([example]), version.number) for example in examples]

    def loss_of(half: DeviceHalf, batch: Batch, version: int) -> float:
        (length,), (answer,) = batch.layout.lengths, batch.layout.answers
        hidden = encode(half.forward(batch), Codec(ticket.codec))
        request = pb.PredictRequest(version=version, length=length, answer=answer, hidden=hidden)
        reply = link.call(ticket.server_address, calls.PREDICT, request, TIMEOUT_S)
        if reply.version != version:
            raise Refused(Reason.STALE_STAMP, f"version {reply.version} answered in place of {version}")
        prediction = EncodedPrediction(reply.mean_row, reply.hidden, reply.log_sum_exp)
        with refusing_bad_tensors():
            return half.loss(decode_prediction(prediction, (answer, base.config.width), Codec.EXACT))[0]

    try:
        return [under(version) for version in ticket.versions]
    finally:
        link.hang_up("split")  # it holds no slot, so a connection that it kept would be one of a few spare ones
