"""If a device is chosen to measure, it waits for the night's last version and reports its losses under it."""

import logging
from statistics import fmean

import numpy as np

from fleettune.device.disk import Disk
from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.servers import Servers
from fleettune.device.training.evaluation import losses_under
from fleettune.model.base import BaseModel
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)


def measure(
    servers: Servers, link: Link, base: BaseModel, disk: Disk, night: int, token_limit: int, limits: Limits
) -> None:
    request, failures = pb.MeasureRequest(round=night), 0
    while True:
        reply, request = servers.measure(request), pb.MeasureRequest(round=night)
        if reply.cluster:
            disk.held_back.keep_for(night, reply.cluster, reply.trusted_nights)
        if reply.HasField("call_again_s"):
            servers.rest(reply.call_again_s)
            continue
        if not reply.HasField("ticket"):
            return
        held = disk.held_back.within(token_limit)
        ticket = pb.EvaluationTicket.FromString(reply.ticket.body)
        request.version = ticket.versions[0].number
        if not held or not limits.affords(measuring_bytes(base.config, ticket, [example for _, example in held])):
            continue  # to say so, since it is awaited
        try:
            measured = losses_under(link, base, reply.ticket, [example for _, example in held])
        except (Refused, TryAgain) as failure:
            log.debug("could not measure version %d: %s", request.version, failure)
            servers.back_off(failures)
            request.version, failures = 0, failures + 1
            continue
        new, released = np.nan_to_num(np.array(measured, np.float32), nan=1e30).tolist()
        request.MergeFrom(pb.MeasureRequest(nights=[n for n, _ in held], losses=new, released_losses=released))
        losses = {"loss": fmean(new), "released_loss": fmean(released)}
        disk.record(night, "measured", version=request.version, examples=len(held), **losses, **limits.traffic.report())
        log.info(
            "Round %d: loss %.3f on %d held-back examples; it was %.3f.", night, fmean(new), len(held), fmean(released)
        )
