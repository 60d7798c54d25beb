"""If a device is chosen to measure, it waits for the night's last version and reports its losses under it."""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import chain, combinations, pairwise, product
from statistics import fmean
from typing import Any

import numpy as np

from fleettune.device.disk import Disk
from fleettune.device.examples.held_back import HeldBack
from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.servers import Servers
from fleettune.device.training.evaluation import Known, losses_under
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.tokenizer_settings import open_tokenizer
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_MEASURED, can_compare
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)

UNLIKE = 0.7


def measure(
    servers: Servers, link: Link, base: BaseModel, disk: Disk, night: int, token_limit: int, limits: Limits
) -> None:
    request, failures = pb.MeasureRequest(round=night), 0
    known: Known = {}
    while True:
        placed = (each for each in disk.held_back.nights if each.cluster)
        request.held.extend(pb.HeldBack(night=each.number, cluster=each.cluster) for each in placed)
        reply, request = servers.measure(request), pb.MeasureRequest(round=night)
        disk.held_back.drop([(each.night, each.cluster) for each in reply.worthless])
        if reply.HasField("call_again_s") and limits.affords(0):
            servers.rest(reply.call_again_s)
            continue
        if not reply.HasField("ticket"):
            return
        is_unlike = partial(_is_unlike, disk.held_back, reply.cluster, night, token_limit, base)
        is_other = is_unlike(_prompt)
        held = _evidence(disk.held_back, reply, token_limit, [name for name in is_other if is_other[name]])
        tonight = [example for held_on, example in held if held_on == night]
        examples = [example for _, example in held]
        swapped = swap_prompts(tonight, token_limit, examples[len(tonight) :])
        ticket = pb.EvaluationTicket.FromString(reply.ticket.body)
        request.cluster, request.version = reply.cluster, ticket.versions[0].number
        if not held or not limits.affords(measuring_bytes(base.config, ticket, examples + swapped)):
            continue  # to say so, since it is awaited
        try:
            under = partial(_whole_losses, link, base, reply.ticket, token_limit, known)
            fourth, tail = len(ticket.versions) - 3 - reply.has_tail, int(reply.has_tail)
            counts = [len(held)] * 2 + [len(tonight)] * (1 + fourth) + [len(held)] * tail
            new, released, untrained, *candidate = under(examples, *counts)
            new_swapped, _, _, *candidate_swapped = under(
                swapped, len(swapped), 0, 0, *[len(swapped)] * (fourth + tail)
            )
        except (Refused, TryAgain) as failure:
            log.debug("could not measure version %d: %s", request.version, failure)
            servers.back_off(failures)
            request.version, failures = 0, failures + 1
            continue
        request.MergeFrom(pb.MeasureRequest(nights=[n for n, _ in held], losses=new, released_losses=released))
        request.MergeFrom(pb.MeasureRequest(base_losses=untrained, swapped_losses=new_swapped))
        request.is_new_work = bool(is_other) and all(is_other.values())
        request.has_new_answers = request.is_new_work and all(is_unlike(_answer).values())
        if reply.has_tail:
            request.before_tail_losses.extend(candidate.pop())
            request.before_tail_swapped_losses.extend(candidate_swapped.pop())
        request.candidate_losses.extend(chain(*candidate))
        request.candidate_swapped_losses.extend(chain(*candidate_swapped))
        losses = {"loss": fmean(new), "released_loss": fmean(released)}
        about = {"cluster": reply.cluster, "version": request.version, "examples": len(held)}
        disk.record(night, "measured", **about, **losses, **limits.traffic.report())
        log.info(
            "Round %d: loss %.3f on %d held-back examples; it was %.3f.", night, fmean(new), len(held), fmean(released)
        )


def _whole_losses(
    link: Link,
    base: BaseModel,
    sealed: pb.Sealed,
    token_limit: int,
    known: Known,
    examples: Sequence[Tokens],
    *counts: int,
) -> list[list[float]]:
    """Summed over each answer, since one token of a long answer may be all that matters."""
    scored_E = np.array([Batch.of([each]).scored_A.sum() for each in examples])
    measured = losses_under(link, base, sealed, examples, token_limit - 1, counts, known=known)
    return [np.nan_to_num((scored_E[: len(each)] * each).astype(np.float32), nan=1e30).tolist() for each in measured]


def _evidence(
    held_back: HeldBack, reply: pb.MeasureReply, token_limit: int, other: Collection[str]
) -> list[tuple[int, Any]]:
    """The newest first. With none of this cluster's, it cannot tell whether another's are of the same task."""
    if all(each.cluster != reply.cluster for each in held_back.nights):
        return []
    counted = [(each.night, each.cluster) for each in reply.counted if each.cluster not in other]
    return sorted(held_back.within(token_limit, counted), key=lambda each: -each[0])[:MOST_MEASURED]


def _is_unlike(
    held_back: HeldBack, cluster: str, night: int, token_limit: int, base: BaseModel, part: Callable[[Any], np.ndarray]
) -> dict[str, bool]:
    """For each other cluster of which it has earlier examples, whether that `part` of them is unlike this one's."""
    kept = [(each.number, each.cluster) for each in held_back.nights if each.number < night or each.cluster == cluster]
    if not (others := {name for _, name in kept} - {cluster, ""}):
        return {}
    tokenizer, _ = open_tokenizer(base.folder)

    def in_small_letters(name: str) -> list[Tokens]:
        examples = held_back.within(token_limit, [each for each in kept if each[1] == name])
        texts = (tokenizer.decode(part(example).tolist()).casefold() for _, example in examples)
        return [(np.array([*tokenizer.encode(text, add_special_tokens=False).ids, 0]), 1) for text in texts]

    own = in_small_letters(cluster)
    return {name: asks_otherwise(own, in_small_letters(name)) for name in others}


def asks_otherwise(these: Sequence[Tokens], those: Sequence[Tokens]) -> bool:
    """Whether two groups' prompts share far fewer pairs of tokens with the other group than within their own.

    They are counted, not taken as shares, so that a new template round the same words changes nothing.
    """

    def overlap(couples: Iterable[tuple[set[Any], set[Any]]]) -> float:
        return fmean(len(one & other) for one, other in couples)

    if not can_compare(len(these), len(those)):
        return False
    ours, theirs = ([set(pairwise(_prompt(each).tolist())) for each in group] for group in (these, those))
    return overlap(product(ours, theirs)) < UNLIKE * min(overlap(combinations(group, 2)) for group in (ours, theirs))


def swap_prompts(examples: Sequence[Tokens], token_limit: int, spare: Sequence[Tokens] = ()) -> list[Any]:
    """Each answer after another example's prompt. If labels were shuffled, it fits there as well as after its own."""
    others = [*examples[-1:], *examples[:-1]] if len(examples) > 1 else spare
    return [
        (np.concatenate([_prompt(other), _answer(example)])[-token_limit:], *example[1:])
        for other, example in zip(others, examples, strict=False)
    ]


def _prompt(example: Tokens) -> np.ndarray:
    return example[0][: -example[1]]


def _answer(example: Tokens) -> np.ndarray:
    return example[0][-example[1] :]
