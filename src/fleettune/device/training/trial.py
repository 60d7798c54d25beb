"""Tries other clusters' adapters on a few examples, from which a coordinator learns whether to unite clusters."""

import logging
from collections.abc import Sequence

import numpy as np

from fleettune.device.limits import Limits, measuring_bytes
from fleettune.device.training.evaluation import losses_under
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.tokens import DEFAULT_LIMIT
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain

log = logging.getLogger(__name__)

EXAMPLES = 16


def try_adapters(
    link: Link, base: BaseModel, ticket: pb.Sealed, upcoming: Sequence[Tokens], token_limit: int, limits: Limits
) -> list[float]:
    """For each version, the mean loss of a whole answer in the examples and in their mismatches; or nothing."""
    examples = upcoming[:EXAMPLES]
    tried = [*examples, *map(_mismatch, examples, [*examples[1:], examples[0]])]
    if not limits.affords(measuring_bytes(base.config, pb.EvaluationTicket.FromString(ticket.body), tried)):
        return []
    try:
        losses_VE = np.array(losses_under(link, base, ticket, tried, min(token_limit, DEFAULT_LIMIT) - 1))
    except (Refused, TryAgain) as failure:
        log.info("A trial of other clusters' adapters was given up: %s.", failure)
        return []
    scored_E = [Batch.of([example]).scored_A.sum() for example in tried]
    return (losses_VE * scored_E).reshape(-1, len(examples)).mean(axis=1).tolist()


def _mismatch(asking: Tokens, answering: Tokens) -> Tokens:
    """One example's prompt with the other's answer, no longer than the longer of the two."""
    ids = np.concatenate([asking[0][: -asking[1]], answering[0][-answering[1] :]])
    return ids[-max(len(asking[0]), len(answering[0])) :], *answering[1:]  # type: ignore[return-value]
