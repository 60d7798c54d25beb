"""Chooses a device's rank, batch and codec, from its memory, its kind and whether it has proved slow."""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple

from fleettune.ledger.records import Plan
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_bytes
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import Recipe
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import SHORT_EXAMPLE, max_positions

LIMIT_STEP = 64
LEAST_RANK = 4
"""The rank of a device which has just enough memory. It doubles with the memory, up to the version's."""
SKIPS = 7
"""The light plan's steps that skip the device's own layers, after each that trains them."""
LIGHT_ABOVE_KB = 200.0


class PlanSize(NamedTuple):
    rank: int
    batch: int


@dataclass(frozen=True)
class Planner:
    config: ModelConfig
    recipe: Recipe
    token_limit: int
    codec: Codec
    light_above_kb: float = LIGHT_ABOVE_KB
    wide_links: tuple[str, ...] = ()
    """The kinds of device whose bytes need no sparing."""

    def plan(self, memory_bytes: int, backlog: pb.Backlog, examples: int, is_slow: bool, kind: str = "") -> Plan:
        """A plan for passes of about so many examples.

        A device that is slow, or would move too many bytes on a link that is not wide, gets the light plan: four bits,
        and its own layers trained in only some steps.
        """
        fitted = self._fitted_to(backlog)
        size = _largest_within(fitted, memory_bytes)
        positions, batch = max_positions(size.batch, fitted.token_limit), min(examples, size.batch)
        plan = Plan(self.recipe.cut, size.rank, batch, positions, int(self.codec), "the most that its memory allows")
        if self.codec in (Codec.INT8, Codec.INT4) and is_slow:
            return Plan(plan.cut, plan.rank, batch, positions, Codec.INT4, "light, as it is slow", SKIPS)
        if self.codec == Codec.INT8 and self.is_costly(backlog) and kind not in self.wide_links:
            return Plan(plan.cut, plan.rank, batch, positions, Codec.INT4, "light, to spare its link", SKIPS)
        return plan

    def is_costly(self, backlog: pb.Backlog) -> bool:
        """Whether its mean example would move so many bytes that a link is to be spared."""
        return self._bytes_an_example(backlog) > 1000 * self.light_above_kb

    def largest_pass(self, memory_bytes: int, backlog: pb.Backlog, fitting_answers: float = 0.0) -> float:
        """The most examples of the device's mean length that one pass can have, in that memory and by its deadline.

        `fitting_answers` is what the device says that it can turn around in time, if it knows.
        """
        fitted = self._fitted_to(backlog)
        batch = _largest_within(fitted, memory_bytes).batch
        in_memory = min(batch, max_positions(batch, fitted.token_limit) / backlog.mean_positions)
        in_time = max(fitting_answers / backlog.mean_answer, 1.0) if fitting_answers > 0 else batch
        return min(in_memory, in_time)

    def limit_within(self, memory_bytes: int) -> int:
        """The token limit, or as much of it as can be trained in that memory, if that is `SHORT_EXAMPLE` or more."""
        return _limit_within(self, memory_bytes)

    def bytes_for(self, size: PlanSize) -> int:
        positions, recipe = max_positions(size.batch, self.token_limit), self.recipe
        return device_bytes(self.config, recipe.cut, size.rank, recipe.version_rank, positions)

    def _fitted_to(self, backlog: pb.Backlog) -> "Planner":
        """One whose token limit is the device's longest example, so that a high limit costs short ones no memory."""
        longest = max(SHORT_EXAMPLE, -(-backlog.longest // LIMIT_STEP) * LIMIT_STEP)
        return self if longest >= self.token_limit else replace(self, token_limit=longest)

    def _bytes_an_example(self, backlog: pb.Backlog) -> float:
        """Both ways together: activations, a prediction and its gradient, and the gradient at the cut."""
        size = encoded_size((1, self.config.width), self.codec)
        prediction = prediction_size(self.config, 1, self.codec)
        return 2 * size * backlog.mean_positions + (size + prediction) * backlog.mean_answer


def smallest_plan_bytes(config: ModelConfig, recipe: Recipe, token_limit: int) -> int:
    """What the least rank needs at the full batch."""
    return Planner(config, recipe, token_limit, Codec.INT8).bytes_for(PlanSize(LEAST_RANK, recipe.batch))


@lru_cache(1024)
def _limit_within(planner: Planner, memory_bytes: int) -> int:
    lower = range((planner.token_limit - 1) // LIMIT_STEP * LIMIT_STEP, SHORT_EXAMPLE - 1, -LIMIT_STEP)
    fitting = (
        x
        for x in (planner.token_limit, *lower)
        if replace(planner, token_limit=x).bytes_for(PlanSize(LEAST_RANK, 1)) <= memory_bytes
    )
    return next(fitting, planner.token_limit)


@lru_cache(1024)
def _largest_within(planner: Planner, memory_bytes: int) -> PlanSize:
    """A device with too little memory for the least rank halves its batch."""
    batch, version_rank = planner.recipe.batch, planner.recipe.version_rank
    doublings = (memory_bytes // planner.bytes_for(PlanSize(LEAST_RANK, batch))).bit_length()
    sizes = [PlanSize(min(LEAST_RANK << times, version_rank), batch) for times in range(doublings, 0, -1)]
    sizes += [PlanSize(min(LEAST_RANK, version_rank), batch >> times) for times in range(batch.bit_length())]
    if size := next((size for size in sizes if planner.bytes_for(size) <= memory_bytes), None):
        return size
    needed_mb = planner.bytes_for(sizes[-1]) / 1e6
    raise Refused(
        Reason.TOO_SMALL,
        f"its layers need {needed_mb:.0f} MB and this device allows {memory_bytes / 1e6:.0f}: give it more",
    )
