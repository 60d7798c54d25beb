"""What a night costs one device, by the coordinator's own rules for its plan, its passes and its legs."""

import math
from contextlib import suppress
from dataclasses import dataclass

from fleettune.coordinator.admission.legs import leg_examples
from fleettune.coordinator.admission.pacing import Load, pass_examples
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Plan
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_flops, server_flops, version_bytes
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import Recipe, update_rank
from fleettune.ops.capacity.workload import Devices, Site, Task, Work
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.deadlines import DEADLINE_S, SLOW_EXTRA_S, deadline_s
from fleettune.wire.refusals import Refused
from fleettune.wire.tensors import update_codec

TRIPS_A_LEG = 10
"""Its check-in, opening, close and hand-in, and two for each of three handshakes."""
FRAMING = 1.055
"""TLS, and the headers of packets of 1,500 bytes and of their acknowledgements."""


class TooSmall(Exception):
    """The device lacks the memory for even one of its longest examples."""


@dataclass(frozen=True)
class DeviceNight:
    """The night of a device with its kind's mean number of examples, if it never waits for others."""

    task: str
    devices: float
    rank: int
    batch: int
    """The most examples for which its memory has room in a pass."""
    is_light: bool
    pass_examples: float
    passes: float
    legs: int
    own_s: float
    """Its computing and its link."""
    seconds: float
    """That, and the servers' work on its passes."""
    share_in_window: float
    tokens: float
    """This and the rest are for the examples that fit in the window."""
    server_flops: float
    bytes: float
    """What training moves on its link, both ways."""
    update_bytes: float
    release_bytes: float
    """What measuring the night's adapter and fetching it add to `bytes`."""


def device_night(group: Devices, task: Task, work: Work, site: Site, engines: int) -> DeviceNight:
    """Returns the night of those of the group that do this task. Raises `TooSmall` if they cannot."""
    config, recipe = work.config, work.recipe
    plan, largest = _plan(group, task, work, site)
    codec = Codec(plan.codec)
    paced = pass_examples(group.examples, group.examples, _load(task, work, site), recipe.batch)
    size = min(group.examples if group.is_slow else paced, largest)  # a slow one falls behind, and makes up for it
    passes = group.examples / size
    legs = _count_legs(group.examples, Recipe.batch if work.is_private else size, engines)

    own_layers = packed_size(config, range(plan.cut), recipe.version_rank, VERSION_CODEC)
    update = packed_size(config, range(plan.cut), update_rank(plan.rank), update_codec(codec))
    moved = FRAMING * (passes * _pass_bytes(config, task, size, plan) + legs * (own_layers + update))
    measuring = 2 * (own_layers + _measured_bytes(config, task))
    computing = passes * task.positions(size) * device_flops(config, plan.cut, plan.rank, plan.skips)
    trips = 2 * passes + TRIPS_A_LEG * legs
    own_s = computing / group.flops_per_s + moved / group.bytes_per_s + trips * group.round_trip_s
    served = passes * pass_flops(work, task, size)
    seconds = own_s + served / site.server_flops_per_s
    share = min(1.0, site.window_s / seconds)
    return DeviceNight(
        task=task.name,
        devices=group.number * task.share,
        rank=plan.rank,
        batch=plan.batch,
        is_light=plan.skips > 0,
        pass_examples=size,
        passes=passes,
        legs=legs,
        own_s=own_s,
        seconds=seconds,
        share_in_window=share,
        tokens=share * group.examples * task.tokens,
        server_flops=share * served,
        bytes=share * moved,
        update_bytes=share * legs * update,
        release_bytes=FRAMING * (version_bytes(config, recipe.version_rank) + measuring),
    )


def pass_flops(work: Work, task: Task, examples: float) -> float:
    """Returns the servers' arithmetic for a pass of so many examples."""
    positions = task.positions(examples)
    answer_share = examples * task.completion / positions
    return positions * server_flops(work.config, work.recipe.cut, work.recipe.version_rank, answer_share)


def carries_whole_passes(group: Devices, work: Work) -> bool:
    """Whether its link turns a whole pass around by the deadline, even in eight bits."""
    fitting = (_examples_in_time(group, task, work.config, Codec.INT8, DEADLINE_S) for task in work.tasks)
    return min(fitting) >= work.recipe.batch


def has_costly_task(work: Work) -> bool:
    """Whether some task's examples move so many bytes that a link gets the light plan, unless it is declared wide."""
    return any(_planner(work).is_costly(_backlog(task)) for task in work.tasks)


def _planner(work: Work) -> Planner:
    return Planner(work.config, work.recipe, work.token_limit, Codec.INT8, wide_links=work.wide_links)


def _plan(group: Devices, task: Task, work: Work, site: Site) -> tuple[Plan, float]:
    """The coordinator's plan for the device, and the most examples that its memory and its link allow in a pass."""
    planner, backlog = _planner(work), _backlog(task)
    try:
        plan = planner.plan(group.memory_bytes, backlog, work.recipe.batch, group.is_slow, group.kind)
    except Refused:
        raise TooSmall from None
    in_memory = planner.largest_pass(group.memory_bytes, backlog)
    product_s = pass_flops(work, task, in_memory) / site.server_flops_per_s / 2
    in_time = _examples_in_time(group, task, work.config, Codec(plan.codec), deadline_s(product_s))
    return plan, 1.0 if work.is_private else max(min(in_memory, in_time), 1.0)


def _load(task: Task, work: Work, site: Site) -> Load:
    """A cluster's work, by which the coordinator sizes its passes. A kind that lacks the memory has no say."""
    passes = [0.0]
    for group in () if work.is_short_of_time else work.fleet:
        with suppress(TooSmall):
            passes.append(0.0 if group.is_slow else group.most_examples / _plan(group, task, work, site)[1])
    part = task.share / task.clusters
    return Load(examples=round(work.examples * part), devices=math.ceil(work.devices * part), most_passes=max(passes))


def _backlog(task: Task) -> pb.Backlog:
    return pb.Backlog(mean_positions=task.tokens - 1, mean_answer=task.completion, longest=task.longest)


def _examples_in_time(group: Devices, task: Task, config: ModelConfig, codec: Codec, deadline: float) -> float:
    """The examples whose predictions and gradients can cross the link by the deadline, as a device fits them."""
    an_answer = prediction_size(config, 1, codec, with_loss=False) + encoded_size((1, config.width), codec)
    an_example_s = task.completion * an_answer / group.bytes_per_s
    if group.round_trip_s + an_example_s > deadline:
        deadline += SLOW_EXTRA_S
    return (deadline - group.round_trip_s) / an_example_s


def _count_legs(examples: int, pass_size: float, engines: int) -> int:
    legs, left = 0, examples
    while left > 0:
        left -= leg_examples(left, pass_size, engines, is_first=not legs)
        legs += 1
    return legs


def _measured_bytes(config: ModelConfig, task: Task) -> float:
    """What measuring one version on a device's held-back examples moves. It measures two."""
    up = task.tokens * encoded_size((1, config.width), Codec.INT8)
    down = task.completion * encoded_size((1, config.width), Codec.EXACT)
    return Settings().most_held_back(is_small_fleet=False) * (up + down)


def _pass_bytes(config: ModelConfig, task: Task, examples: float, plan: Plan) -> float:
    """A pass's mean traffic, both ways. A pass that skips the device's layers gets no loss and no gradient back."""
    codec = Codec(plan.codec)
    row, answers = encoded_size((1, config.width), codec), examples * task.completion
    columns = encoded_size((2, config.width), Codec.HALF) if codec == Codec.INT4 else 0
    activations = task.positions(examples) * row
    full = 2 * activations + answers * (row + prediction_size(config, 1, codec))
    skipped = activations + answers * (row + prediction_size(config, 1, codec, with_loss=False))
    return columns + (full + plan.skips * skipped) / (1 + plan.skips)
