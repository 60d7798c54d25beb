"""An owner's orders to the workers of its cluster, and their one kind of reply. They travel as MessagePack.

A step takes three: `Step` has split servers take passes, `Collect` closes the sums, and `Apply` moves the weights.
The workers that keep and move some of the layers are the replica's *holders*. Tensors pass only between machines.

Any order may be lost, or come twice, late, or to the successor of the worker that it was meant for. A sum always
travels with the passes that are in it, and a holder steps on it only if those are the ones that `Apply` names.
"""

import math
import sys
import zlib
from typing import NamedTuple

from msgspec import Struct

from fleettune.model.replica import Move
from fleettune.model.stored_layer import Probes, StoredLayer

LONGEST_UNSTORED_S = 40.0
"""The longest from one version's snapshot to the next, so that a failover repeats under a minute of steps."""
FEW_ONE_IN = 8
"""Up to this share of a step's devices are too few to be waited for long."""
SLACK = 1.4
"""A gradient is waited for so many times as long as it is expected to take."""
LEAST_PATIENCE_S = 2.0
"""A slow pass is always waited for so long, which is enough for one that is fitted to its deadline."""
MOST_PATIENCE_S = 600.0

PassKey = tuple[int, int]
"""A leg, and the turn in which its pass was taken: the number of the `Step`, plus the leg's earlier passes in it."""
WEIGHT_UNITS = 10**6


class Tally(NamedTuple):
    """What the engines say has gone into a layer. Each field is a total over the passes."""

    passes: int
    marks: int
    weight: int
    """The square of each pass's, where a full one has `WEIGHT_UNITS`."""
    drift: int
    """For each layer that a pass met, the square of how many steps that was from the weights of its step."""


def mark_of(key: PassKey) -> int:
    return zlib.crc32(b"%d %d" % key)


class LegProgress(Struct, array_like=True, gc=False):
    leg: int
    counted: int
    """Its passes that the replica has taken in. A worker that has answered more must have them done again."""
    stored: int
    """Those of them that are in a published version."""
    turnaround_s: float = 0.0
    """Its device's, for a split server that has yet to time it. 0 if the owner does not know it either."""


class Callee(Struct, array_like=True):
    """A split server, and the legs there that may take part in the step."""

    name: str
    address: str
    legs: list[LegProgress]
    place: int = 0
    """Among all split servers, with legs or without. An order lists its callees by this, and it shapes the tree."""
    expected: int = 0
    """How many legs the step names at all the split servers of its worker."""
    passes: list[PassKey] = []
    """Of a `Collect`: the passes on its worker that the owner has heard of."""
    worker: int = 0
    """The boot of the worker that the order is meant for. Any other refuses it. 0 means whichever is there."""
    quota: int = sys.maxsize
    """Of a `Step`: it takes passes while it has taken fewer examples than this."""
    since: int = 0
    """Of a `Step`: `legs` has only those that are new or have changed since the step of this number, if that is set."""
    gone: list[int] = []
    """The legs that that step named, and this one does not."""
    named: int = 0
    """How many legs it names in all."""


class Order(Struct, tag=True, kw_only=True):
    cluster: str
    replica: int
    """Rises whenever a cluster's replica is begun again, so that workers can shun an earlier one."""
    number: int
    """Rises with each order. A worker refuses one that is overtaken, and answers a repeat as before."""
    weights: int = 0
    """Names the parameters, by how many changes the replica had had."""
    callees: list[Callee] = []
    """The one that is called, and then those to which it passes the order on."""


class Found(Order, kw_only=True):
    """Makes a worker the holder of some layers, which are counted from the cut."""

    first: int
    layers: list[StoredLayer]
    exact: bool
    lineage: int
    """A holder keeps its optimizer's state for as long as this and its layers stay the same."""


class Share(Order, kw_only=True):
    """Has a holder pass its layers of the weights on to the other callees. It fills in the fields."""

    first: int = 0
    layers: list[bytes] = []
    exact: bool = False


class Collect(Order, kw_only=True):
    """Closes each callee's sum, and adds up those layers of it at their holder."""

    sum: int
    holder: int
    first: int
    stop: int


class Apply(Order, kw_only=True):
    """Has a holder step on what the `Collect` of that number brought it, if that has exactly these passes."""

    collected: int
    passes: list[PassKey]
    move: Move


class Read(Order, kw_only=True):
    """Asks a holder for one layer, as a version stores it. So one layer travels while another is being encoded."""

    layer: int


class Step(Order, kw_only=True):
    """Has split servers take passes of their legs: slow ones first, and quick ones until the step is full."""

    sum: int = 0
    """Names the sum that the passes join. One with a higher number begins from nothing."""
    window_s: float = 0.0
    """How long a split server waits for passes that have yet to come."""
    patience_s: float = 0.0
    """The longest that it waits for any gradient."""
    quick_s: float = math.inf
    """A leg with a longer turnaround is slow."""
    slow_s: float = math.inf
    """A slow leg with a longer turnaround waits for a later step."""
    turns: int = 1
    """The most passes of one leg. The order has so many numbers, from its own on."""
    fill_s: float = 0.0
    """How long its slow passes will be out. Quick legs may have further turns for that long."""
    stretch: float = 1.0
    """Meanwhile a callee may take so many times its quota."""
    is_roll_call: bool = False
    """It asks for no work. It only says that these legs go on, while a step is long in ending here or elsewhere."""
    is_last: bool = False
    """Of a roll call: the round has closed or their step found no quorum, so no more passes will be stored."""

    def is_slow(self, turnaround_s: float) -> bool:
        return turnaround_s > self.quick_s

    def admits(self, turnaround_s: float) -> bool:
        """Whether it has time for a leg with that turnaround."""
        return min(turnaround_s, MOST_PATIENCE_S) <= max(self.quick_s, self.slow_s)

    def patience_for(self, turnaround_s: float) -> float:
        """How long it waits for the gradient of a leg with that turnaround."""
        if self.is_slow(turnaround_s):
            return min(max(SLACK * turnaround_s, LEAST_PATIENCE_S), self.patience_s)
        return min(3 * self.quick_s, self.patience_s)


AnyOrder = Step | Found | Share | Collect | Apply | Read


class CountedPass(Struct, array_like=True, gc=False):
    leg: int
    examples: int
    tokens: int = 0
    answer_tokens: int = 0
    repeats: int = 0
    """The examples of a pass of a later epoch, whose other counts are zero."""
    worker: int = 0
    """The boot of the worker whose sum it has joined."""
    turn: int = 0
    """How many passes of its leg the `Step` had taken before it."""
    quick_after_s: float = 0.0
    """How long after the order its gradient came. 0 if its turnaround was slow."""


class Outcome(Struct, omit_defaults=True):
    """What some callees did about an order."""

    done: list[int] = []
    """The worker of each one that carried it out."""
    unreached: list[str] = []
    """Those that were called, and did not answer."""
    informed: list[tuple[str, int]] = []
    """Of a `Step`: the name and boot of each split server that now knows all the legs that it names."""
    slow_links: list[tuple[int, int]] = []
    """Each worker that passed the order on over a link which is too slow for it, with the worker that it called."""
    took_s: float = 0.0
    """The callee's own time over the order. The rest of the call's was the link's."""
    lacking: list[int] = []
    """The workers that lack the weights or the sum that it names."""
    passes: list[CountedPass] = []
    absent: list[int] = []
    """The legs of a `Step` that have no slot: they have ended, or have yet to begin."""
    turnarounds_s: dict[int, float] = {}
    """Each leg's recent time from a prediction to its gradient."""
    waited_s: float = 0.0
    """How long after the order one of them ended its last wait for a leg that is slow, or had never been timed."""
    summed: list[PassKey] = []
    """Of a `Collect`: each pass that is in the sum, as often as it is."""
    has_gradient: bool = False
    layers: list[bytes] = []
    probe: list[float] = []
    """Of an `Apply`: the flat probe of the change."""
    tallies: list[Tally] = []
    """Of an `Apply`: each layer's."""
    stored: StoredLayer = StoredLayer()
    """Of a `Read`."""
    probes: list[Probes] = []
    """Of a `Found` or a `Read`: each layer's."""


def combined(outcomes: list[Outcome]) -> Outcome:
    """All of them as one, without their sums, layers and probes."""
    total = Outcome()
    for each in outcomes:
        total.done += each.done
        total.unreached += each.unreached
        total.informed += each.informed
        total.slow_links += each.slow_links
        total.lacking += each.lacking
        total.passes += each.passes
        total.absent += each.absent
        total.turnarounds_s |= each.turnarounds_s
        total.waited_s = max(total.waited_s, each.waited_s)
    return total
