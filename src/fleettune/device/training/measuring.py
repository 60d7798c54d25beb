"""If a device is chosen to measure, it waits for the night's last version and reports its losses under it."""

import logging
from collections.abc import Sequence
from statistics import fmean
from typing import Any

import numpy as np

from fleettune.device.disk import Disk
from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.servers import Servers
from fleettune.device.training.evaluation import losses_under
from fleettune.model.base import BaseModel
from fleettune.model.batch import Tokens
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_MEASURED
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)


def measure(
    servers: Servers, link: Link, base: BaseModel, disk: Disk, night: int, token_limit: int, limits: Limits
) -> None:
    request, failures = pb.MeasureRequest(round=night), 0
    while True:
        request.held.extend(pb.HeldBack(night=each.number, cluster=each.cluster) for each in disk.held_back.nights)
        reply, request = servers.measure(request), pb.MeasureRequest(round=night)
        disk.held_back.drop([(each.night, each.cluster) for each in reply.worthless])
        if reply.HasField("call_again_s"):
            servers.rest(reply.call_again_s)
            continue
        if not reply.HasField("ticket"):
            return
        held = disk.held_back.within(token_limit, [(each.night, each.cluster) for each in reply.counted])
        held = sorted(held, key=lambda each: -each[0])[:MOST_MEASURED]
        tonight = [example for held_on, example in held if held_on == night]
        examples = [example for _, example in held] + swap_prompts(tonight, token_limit)
        counts = len(examples), len(held), len(tonight)
        ticket = pb.EvaluationTicket.FromString(reply.ticket.body)
        request.cluster, request.version = reply.cluster, ticket.versions[0].number
        if not held or not limits.affords(measuring_bytes(base.config, ticket, examples)):
            continue  # to say so, since it is awaited
        try:
            measured = losses_under(link, base, reply.ticket, examples, token_limit - 1, counts)
        except (Refused, TryAgain) as failure:
            log.debug("could not measure version %d: %s", request.version, failure)
            servers.back_off(failures)
            request.version, failures = 0, failures + 1
            continue
        new, released, untrained = (np.nan_to_num(np.array(each, np.float32), nan=1e30).tolist() for each in measured)
        new, swapped = new[: len(held)], new[len(held) :]
        request.MergeFrom(pb.MeasureRequest(nights=[n for n, _ in held], losses=new, released_losses=released))
        request.MergeFrom(pb.MeasureRequest(base_losses=untrained, swapped_losses=swapped))
        losses = {"loss": fmean(new), "released_loss": fmean(released)}
        about = {"cluster": reply.cluster, "version": request.version, "examples": len(held)}
        disk.record(night, "measured", **about, **losses, **limits.traffic.report())
        log.info(
            "Round %d: loss %.3f on %d held-back examples; it was %.3f.", night, fmean(new), len(held), fmean(released)
        )


def swap_prompts(examples: Sequence[Tokens], token_limit: int) -> list[Any]:
    """Each answer after another example's prompt. If labels were shuffled, it fits there as well as after its own."""
    prompts = [ids[: len(ids) - answer] for ids, answer, *_ in examples]
    answers = [ids[len(ids) - answer :] for ids, answer, *_ in examples]
    if any(len({part.tobytes() for part in parts}) < 2 for parts in (prompts, answers)):
        return []
    return [
        (np.concatenate([prompts[index - 1], answers[index]])[-token_limit:], *example[1:])
        for index, example in enumerate(examples)
    ]
