"""`fleettune plan`."""

import json
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.core import ParameterSource

from fleettune.errors import UserError
from fleettune.ops.capacity.device_kinds import LINKS, MEMORY_MB, SLOWDOWN
from fleettune.ops.operator.options import model_path
from fleettune.ops.status.words import duration, percent

if TYPE_CHECKING:
    from fleettune.ops.capacity.limits import Devices, Projection

_COUNT, _SOME, _POSITIVE = click.IntRange(min=0), click.IntRange(min=1), click.FloatRange(min=0, min_open=True)
_LINK: dict[str, Any] = {"type": (_POSITIVE, _POSITIVE), "metavar": "RTT_MS MBIT_S"}
_MBIT = 125_000
_KINDS = "scanners", "tablets", "boxes"
_NEVER_ASSUMED = "servers", "gpu", "model", "like", "epsilon", "json"


@click.command(context_settings={"show_default": True})
@click.option("--scanners", type=_COUNT, default=30_000)
@click.option("--tablets", type=_COUNT, default=8_000)
@click.option("--boxes", type=_COUNT, default=2_000)
@click.option("--slow", type=click.FloatRange(0, 1), default=0.15, help="The share of scanners ten times slower.")
@click.option("--scanner-link", default=LINKS["scanner"], **_LINK)
@click.option("--tablet-link", default=LINKS["tablet"], **_LINK)
@click.option("--box-link", default=LINKS["box"], **_LINK)
@click.option("--device-gflops", type=_POSITIVE, default=10.0, help="What a normal device computes.")
@click.option("--examples", type=_SOME, default=3000, help="A device's, on an average night.")
@click.option("--tokens", type=(_SOME, _SOME), default=(64, 16), metavar="PROMPT COMPLETION")
@click.option("--instruction", type=_COUNT, default=0, help="The tokens with which every prompt begins alike.")
@click.option("--tasks", type=_SOME, default=3)
@click.option("--window", type=_POSITIVE, default=4 * 3600.0, help="In seconds.")
@click.option("--model", help="A Hugging Face name or folder, or 1b for Llama 3.2 1B.  [default: the small model]")
@click.option("--cut", type=_SOME, default=1, help="The layers that a device runs.")
@click.option("--servers", type=_SOME, help="Cores, or GPUs, that compute.  [default: as many as the window needs]")
# Plans for `split.gpu`, so give it only with that. Off, since it needs the hardware
# (journal/gpu-on-the-worker.md).
@click.option("--gpu", is_flag=True, help="They are GPUs, and not cores.")
@click.option("--server-gflops", type=_POSITIVE, help="Each one's useful rate.  [default: by --model and --gpu]")
@click.option("--like", type=click.Path(path_type=Path), help="Measure that rate from an emulated night's report.json.")
@click.option("--server-mbit-s", type=_POSITIVE, default=10_000.0, help="Each machine's link to the others.")
@click.option("--uplink-mbit-s", type=_POSITIVE, default=20_000.0, help="The site's link to the devices.")
@click.option("--store-mb-s", type=_POSITIVE, default=150.0, help="What the store can write: 150 for three nodes.")
@click.option("--epsilon", type=click.FloatRange(0.01, 100), help="Plan for this privacy.epsilon.")
@click.option("--json", is_flag=True)
def plan(**given: Any) -> None:
    """Project the least that a night can take, and name the limit that binds.

    If you count one kind of device, the fleet has none of the kinds that you leave out.
    """
    import msgspec

    from fleettune.model.base import SMALL_MODEL
    from fleettune.model.config import ModelConfig
    from fleettune.model.hub import folder_of
    from fleettune.model.noise import Guarantee
    from fleettune.model.recipe import Recipe
    from fleettune.ops.capacity import hardware
    from fleettune.ops.capacity.limits import Site, Work, project
    from fleettune.ops.status.privacy import examples_needed, outlook

    model = folder_of(model_path(given["model"] or SMALL_MODEL), weights=False)
    config = hardware.LLAMA_1B if given["model"] == "1b" else ModelConfig.load(model)
    prompt, completion = given["tokens"]
    if given["instruction"] >= prompt:
        raise UserError("--instruction is a part of the prompt: make it shorter than the first of --tokens.")
    if given["cut"] >= config.layers:
        raise UserError(f"The model has {config.layers} layers: give a --cut below that.")
    source = click.get_current_context().get_parameter_source
    if len(uncounted := [kind for kind in _KINDS if source(kind) is ParameterSource.DEFAULT]) < len(_KINDS):
        given |= dict.fromkeys(uncounted, 0)
    if not (fleet := [group for group in _fleet(given) if group.number]):
        raise UserError("The fleet has no devices: give --scanners, --tablets or --boxes.")
    work = Work(config, given["cut"], given["tasks"], given["examples"], prompt, completion, given["instruction"])
    if guarantee := given["epsilon"] and Guarantee(given["epsilon"]):
        work = replace(work, batch=1)
    measured = ["server_gflops"] if given["like"] else []
    if given["like"]:
        flops_a_token = work.server_flops / (Recipe.batch * (prompt + completion))
        given["server_gflops"] = flops_a_token * _tokens_a_split_second(given["like"]) / 1e9
    on_a_core = hardware.SMALL_MODEL_GFLOPS if config.is_small else hardware.CORE_GFLOPS
    given["server_gflops"] = given["server_gflops"] or (hardware.GPU_GFLOPS if given["gpu"] else on_a_core)
    links = given["server_mbit_s"] * _MBIT, given["uplink_mbit_s"] * _MBIT, given["store_mb_s"] * 1e6
    night = project(fleet, work, Site(given["window"], given["servers"], given["server_gflops"] * 1e9, *links))

    assumed = {
        "--" + name.replace("_", "-"): value
        for name, value in sorted(given.items())
        if source(name) is ParameterSource.DEFAULT and name not in (*_NEVER_ASSUMED, *measured)
    }
    a_task = round(night.tokens / (prompt + completion) / work.clusters)
    if given["json"]:
        limits = {name: limit._asdict() for name, limit in night.limits.items()}
        answer = msgspec.to_builtins(night) | {"projected": True, "limits": limits, "assumed": assumed}
        if guarantee:
            answer["privacy"] = {"examples_a_task": a_task, "examples_needed": examples_needed(guarantee)}
        return click.echo(json.dumps(answer, indent=2))
    if guarantee:
        click.echo(outlook(guarantee, a_task, "this fleet's average task") + "\n")
    click.echo("\n".join(_describe(night, given["window"], assumed)))


def _fleet(given: dict[str, Any]) -> Iterator["Devices"]:
    from fleettune.device.memory import SHARE
    from fleettune.ops.capacity.limits import Devices

    slow = round(given["scanners"] * given["slow"])
    for kind, number, slowdown in (
        ("scanner", given["scanners"] - slow, 1),
        ("slow scanner", slow, SLOWDOWN),
        ("tablet", given["tablets"], 1),
        ("box", given["boxes"], 1),
    ):
        make = kind.removeprefix("slow ")
        rtt_ms, mbit_s = given[f"{make}_link"]
        pace = given["device_gflops"] * 1e9 / slowdown, slowdown * rtt_ms / 1000, mbit_s * _MBIT / slowdown
        yield Devices(kind, number, SHARE * MEMORY_MB[make] * 2**20, *pace, is_slow=slowdown > 1)


def _tokens_a_split_second(report: Path) -> float:
    try:
        night = json.loads(report.read_text())["nights"][-1]
        if night["tokens_merged"] and "cpu_seconds" not in night:
            raise UserError(
                f"{report} lacks the servers' CPU time, which only `fleettune emulate` measures: "
                "name an emulated night's report, or give --server-gflops."
            )
        return 1 / (float(night["cpu_seconds"]["split"]) / night["tokens_merged"])
    except (OSError, ValueError, LookupError, TypeError, ZeroDivisionError):
        raise UserError(f"{report} does not report a night that trained: name the report.json of one.") from None


def _describe(night: "Projection", window_s: float, assumed: dict[str, Any]) -> Iterator[str]:
    yield f"Projected for {night.tokens:,.0f} tokens on {night.servers:,} cores or GPUs. The night takes at least:"
    for name, limit in night.limits.items():
        yield f"  {name:16}{duration(limit.seconds):>12}   {limit.why}"
    binding = night.limits[night.binds]
    fits = "fits in" if binding.seconds <= window_s else "is longer than"
    yield f"The limit that binds is the {night.binds}. It {fits} the window of {duration(window_s)}."
    yield f"For a shorter night, {binding.remedy}."
    yield f"\n  {'':16}{'devices':>9}{'rank':>6}{'plan':>7}{'mean day':>13}{'in window':>11}{'MB each':>10}"
    for kind, cost in night.kinds.items():
        times = f"{duration(cost.seconds):>13}{percent(cost.share_in_window):>11}"
        plan = f"{cost.rank:>6}{'light' if cost.is_light else 'full':>7}"
        yield f"  {kind:16}{cost.devices:>9,}{plan}{times}{cost.bytes / 1e6:>10,.1f}"
    if assumed:
        yield "\nAssumed, since they were not given:"
    for option, value in assumed.items():
        yield f"  {option} " + " ".join(f"{each:g}" for each in (value if isinstance(value, tuple) else [value]))
