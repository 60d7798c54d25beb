"""Turns the options of `fleettune plan` into the work and the site that they describe."""

import json
import tempfile
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, default_limit
from fleettune.model.config import ModelConfig
from fleettune.model.gguf import as_folder
from fleettune.model.hub import folder_of
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import DEFAULT_LIMIT, Encoder
from fleettune.ops.capacity import hardware
from fleettune.ops.capacity.device_kinds import GFLOPS
from fleettune.ops.capacity.device_night import pass_flops
from fleettune.ops.capacity.length import core_s
from fleettune.ops.capacity.read_kinds import MBIT, Kind, counts_devices, groups_of, read_kinds, usual_memory_mb
from fleettune.ops.capacity.read_tasks import read_tasks, task_of_lengths
from fleettune.ops.capacity.workload import Core, Site, Task, Work
from fleettune.ops.operator.options import model_path

_COUNTS = {"scanner": "scanners", "tablet": "tablets", "box": "boxes"}
_LENGTHS = "tasks", "tokens", "instruction"
_OF_DEVICES = (*_COUNTS.values(), *(f"{kind}_link" for kind in _COUNTS), "slow", "examples")
_OF_THE_SITE = "window", "server_gflops", "server_mbit_s", "uplink_mbit_s", "store_mb_s"
_MAY_BE_ASSUMED = _LENGTHS + _OF_DEVICES + _OF_THE_SITE


class Question(NamedTuple):
    work: Work
    """At the cut that was given, or else at the model's least."""
    site: Site
    kinds: dict[str, Kind]
    assumed: dict[str, Any]
    """The options whose defaults were used."""


def read_question(options: dict[str, Any], given: set[str]) -> Question:
    """`given` has the names of the options that were not left at their defaults."""
    options = dict(options)
    if given & set(_COUNTS.values()) or any(map(counts_devices, options["kind"])):
        options |= dict.fromkeys(set(_COUNTS.values()) - given, 0)
    kinds = _kinds(options)
    work = _work(options, given, kinds)
    options["server_gflops"], core = _server_rate(options, work)
    site = Site(
        window_s=options["window"],
        servers=options["servers"],
        server_flops_per_s=options["server_gflops"] * 1e9,
        core=core,
        server_link=options["server_mbit_s"] * MBIT,
        uplink=options["uplink_mbit_s"] * MBIT,
        store=options["store_mb_s"] * 1e6,
    )
    replaced = {*(_LENGTHS if options["task"] else ()), *(["server_gflops"] if options["like"] else ())}
    if options["kind"]:
        replaced |= set(_OF_DEVICES)
    assumed = {"--" + name.replace("_", "-"): options[name] for name in sorted({*_MAY_BE_ASSUMED} - given - replaced)}
    return Question(work, site, kinds, assumed)


def _work(options: dict[str, Any], given: set[str], kinds: dict[str, Kind]) -> Work:
    with tempfile.TemporaryDirectory() as scratch:
        if options["model"] == "1b":
            folder, config, limit = None, hardware.LLAMA_1B, DEFAULT_LIMIT
        else:
            model = folder_of(model_path(options["model"] or SMALL_MODEL), weights=False)
            folder = as_folder(model, Path(scratch))
            config, limit = ModelConfig.load(folder), default_limit(folder)
        limit = options["token_limit"] or limit
        tasks = _tasks(options, given, folder, limit)
    cut = options["cut"] or config.least_cut
    if cut >= config.layers:
        raise UserError(f"The model has {config.layers} layers: give a --cut below that.")
    if cut < config.least_cut:
        raise UserError(f"A device runs at least {config.least_cut} of this model's layers: raise --cut.")
    limit = max(limit, *(task.longest for task in tasks))
    fleet = tuple(group for name, kind in kinds.items() for group in groups_of(name, kind))
    is_private = bool(options["epsilon"])
    return Work(config, Recipe(cut=cut), token_limit=limit, tasks=tasks, fleet=fleet, is_private=is_private)


def _tasks(options: dict[str, Any], given: set[str], folder: Path | None, limit: int) -> tuple[Task, ...]:
    @cache
    def encoder() -> Encoder:
        if folder is None:
            raise UserError("--model 1b is only a shape, and cannot read a sample: name the model, or give lengths.")
        return Encoder(folder, limit)

    if not (options["task"] or options["share"]):
        prompt, completion = options["tokens"]
        task = task_of_lengths("", prompt, completion, options["instruction"])
        return (task._replace(clusters=options["tasks"]),)
    if clashing := sorted(given & set(_LENGTHS)):
        raise UserError(f"Each --task has lengths of its own: leave out --{clashing[0]}.")
    return read_tasks(options["task"], options["share"], options["fields"], encoder)


def _kinds(options: dict[str, Any]) -> dict[str, Kind]:
    usual = {}
    for name, count in _COUNTS.items():
        rtt_ms, mbit_s = options[f"{name}_link"]
        usual[name] = Kind(
            devices=options[count],
            examples=options["examples"],
            memory_mb=usual_memory_mb(name),
            gflops=options["device_gflops"] or GFLOPS[name],
            rtt_ms=rtt_ms,
            mbit_s=mbit_s,
        )
    usual["scanner"] = replace(usual["scanner"], slow=options["slow"])
    kinds = {name: kind for name, kind in read_kinds(options["kind"], usual).items() if kind.devices}
    if not kinds:
        raise UserError("The fleet has no devices: give --scanners, --tablets, --boxes or --kind.")
    return kinds


def _server_rate(options: dict[str, Any], work: Work) -> tuple[float, Core | None]:
    """Each server's GFLOP/s, and what is known of it as a core."""
    usual = hardware.SMALL_MODEL_GFLOPS if work.config.is_small else hardware.CORE_GFLOPS
    if not options["like"]:
        gflops = options["server_gflops"] or (hardware.GPU_GFLOPS if options["gpu"] else usual)
        return gflops, None if options["gpu"] else Core(gflops * 1e9)
    night = _measured(options["like"])
    examples = night.tokens / sum(task.share * task.tokens for task in work.tasks)
    size = max(examples / night.passes, 1) if night.passes else Recipe.batch
    flops = sum(task.share * pass_flops(work, task, size) for task in work.tasks) * examples / size
    if options["gpu"] or not night.steps:
        return flops / night.cpu_s / 1e9, None
    usual_s = core_s(work, flops / usual / 1e9, passes=night.passes, steps=night.steps)
    return flops / night.cpu_s / 1e9, Core(usual * 1e9, slowness=night.cpu_s / usual_s, is_measured=True)


class _Measured(NamedTuple):
    """The split servers' work in a night. An earlier release's report has no passes and no steps."""

    tokens: float
    cpu_s: float
    passes: float
    steps: float


def _measured(report: Path) -> _Measured:
    with suppress(OSError, ValueError, LookupError, TypeError):
        night = json.loads(report.read_text())["nights"][-1]
        if night["tokens_merged"] and "cpu_seconds" not in night:
            raise UserError(
                f"{report} lacks the servers' CPU time, which only `fleettune emulate` measures: "
                "name an emulated night's report, or give --server-gflops."
            )
        tokens, cpu_s = float(night["tokens_merged"]), float(night["cpu_seconds"]["split"])
        if tokens and cpu_s:
            return _Measured(tokens, cpu_s, passes=float(night.get("passes", 0)), steps=float(night.get("steps", 0)))
    raise UserError(f"{report} does not report a night that trained: name the report.json of one.")
