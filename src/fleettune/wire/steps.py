"""The two messages of a replica's step: the weights going out to its workers, and their summed gradient coming back.

They pass only between servers, as MessagePack.
"""

import numpy as np
from msgspec import Struct

from fleettune.model.arrays import Floats
from fleettune.model.codec import decode_flat, encode_flat

LONGEST_UNSTORED_S = 40.0
"""The longest from one version's snapshot to the next, so that a failover repeats under a minute of steps."""
FEW_ONE_IN = 8
"""Up to this share of a step's devices are too few to be waited for long."""


class LegProgress(Struct, array_like=True, gc=False):
    leg: int
    counted: int
    """Its passes that the replica has taken in. A worker that has answered more must have them done again."""
    stored: int
    """Those of them that are in a published version."""


class Worker(Struct, array_like=True):
    """A split server, and the legs there that may take part in the step."""

    name: str
    address: str
    legs: list[LegProgress]
    place: int = 0
    """Among all split servers, with legs or without. A step lists its workers in this order, and it shapes the tree."""


class Step(Struct):
    cluster: str
    replica: int
    """Rises whenever a cluster's replica is begun again, so that workers can shun an earlier one."""
    lane: int
    number: int
    weights: int
    """Names the parameters, which are left out if every worker has them already."""
    parameters: bytes
    exact: bool
    window_s: float
    """How long a worker takes forward passes."""
    patience_s: float
    """How long it waits for each one's gradient."""
    workers: list[Worker] = []
    """The one that is called, and then those to which it passes the step on."""
    is_roll_call: bool = False
    """It asks for no work. It only says that these legs go on, while a step is long in ending here or elsewhere."""
    is_last: bool = False
    """Of a roll call: the round has closed or their step found no quorum, so no more passes will be stored."""


class CountedPass(Struct, array_like=True, gc=False):
    leg: int
    examples: int
    tokens: int = 0
    answer_tokens: int = 0
    repeats: int = 0
    """The examples of a pass of a later epoch, whose other counts are zero."""


class Sum(Struct):
    """What some workers did in a step. The passes are exactly those in the gradient."""

    gradient: bytes = b""
    passes: list[CountedPass] = []
    turnarounds_s: dict[int, float] = {}
    """Each leg's recent time from a prediction to its gradient."""
    workers: int = 0
    """How many took part."""
    seconds: float = 0.0
    """The longest that one of them took over its own part."""
    unreached: list[str] = []
    """The workers that were called, and did not answer."""


def add_up(sums: list[Sum], gradient: Floats | None, exact: bool) -> tuple[Sum, Floats | None]:
    """All the sums as one, whose gradient is returned apart, added to the one that is given."""
    total = Sum()
    for each in sums:
        total.passes += each.passes
        total.turnarounds_s |= each.turnarounds_s
        total.workers += each.workers
        total.unreached += each.unreached
        total.seconds = max(total.seconds, each.seconds)
        if each.gradient:
            part = decode_flat(each.gradient, exact)
            gradient = part.copy() if gradient is None else np.add(gradient, part, out=gradient)
    return total, gradient


def with_gradient(total: Sum, gradient: Floats | None, exact: bool) -> Sum:
    total.gradient = b"" if gradient is None else encode_flat(gradient, exact)
    return total
