"""`fleettune plan`."""

import json
from dataclasses import asdict, replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.errors import UserError

if TYPE_CHECKING:
    from fleettune.ops.capacity.estimate import Estimate

_COUNT, _POSITIVE, _PATH = click.IntRange(min=0), click.FloatRange(min=0, min_open=True), click.Path(path_type=Path)
_SMALL_MODEL_GFLOPS, _CORE_GFLOPS = 130.0, 400.0
_GPU_GFLOPS = 150_000.0


@click.command(context_settings={"show_default": True})
@click.option("--scanners", type=_COUNT, default=30_000, help="Devices of 1 GB.")
@click.option("--tablets", type=_COUNT, default=8_000, help="Devices of 8 GB.")
@click.option("--boxes", type=_COUNT, default=2_000, help="Devices of 24 GB.")
@click.option("--slow", type=click.FloatRange(0, 1), default=0.15, help="The share of scanners ten times slower.")
@click.option("--examples", type=click.IntRange(min=1), default=3000, help="A device's, on an average night.")
@click.option("--tokens", type=(click.IntRange(min=1),) * 2, default=(64, 16), metavar="PROMPT COMPLETION")
@click.option("--instruction", type=_COUNT, default=0, help="The tokens with which every prompt begins alike.")
@click.option(
    "--link",
    "links",
    type=(click.Choice(["scanner", "tablet", "box"]), _POSITIVE, _POSITIVE),
    multiple=True,
    metavar="KIND RTT_MS MBIT_S",
    help="[default: scanner 80 5, tablet 30 30, box 5 200]",
)
@click.option("--device-gflops", type=_POSITIVE, default=10.0, help="What a normal device computes.")
@click.option("--window", "window_s", type=_POSITIVE, default=4 * 3600.0, help="In seconds.")
@click.option("--workload", type=_PATH, help="Take the fleet and the window from here, as the emulator runs them.")
@click.option("--model", type=_PATH, help="A folder with a config.json.  [default: the small model; on GPUs, 1B]")
@click.option("--servers", type=click.IntRange(min=1), help="Split servers.  [default: as many as the window needs]")
@click.option("--shared-cores", is_flag=True, help="--servers counts cores that the devices run on too.")
@click.option("--server-gflops", type=_POSITIVE, help="A core's useful rate.  [default: 400; 130 for the small model]")
@click.option(
    "--like", type=_PATH, help="Take that rate from the report.json of a night on such cores, model and examples."
)
@click.option("--slots", type=click.IntRange(min=1), default=128, help="Legs at once on one split server.")
@click.option("--gpus", type=click.IntRange(min=1), help="[default: as many as the window needs]")
@click.option("--gpu-gb", type=_POSITIVE, default=80.0, help="A GPU's memory.")
@click.option("--gpu-gflops", type=_POSITIVE, default=_GPU_GFLOPS, help="A GPU's useful rate: assumed, not measured.")
@click.option("--store-mb-s", type=_POSITIVE, default=40.0, help="What updates may write to the store.")
@click.option("--device-mb", type=_POSITIVE, help="Warn if a device would move more than this in a night.")
@click.option("--json", "as_json", is_flag=True)
def plan(
    scanners: int,
    tablets: int,
    boxes: int,
    slow: float,
    examples: int,
    tokens: tuple[int, int],
    instruction: int,
    links: tuple[tuple[str, float, float], ...],
    device_gflops: float,
    window_s: float,
    workload: Path | None,
    model: Path | None,
    servers: int | None,
    shared_cores: bool,
    server_gflops: float | None,
    like: Path | None,
    slots: int,
    gpus: int | None,
    gpu_gb: float,
    gpu_gflops: float,
    store_mb_s: float,
    device_mb: float | None,
    as_json: bool,
) -> None:
    """Project the servers, bandwidth and storage that a fleet needs, and the share of it that finishes.

    It projects for CPU cores and for GPUs; with --workload, for GPUs only if --gpus is given.
    """
    from fleettune.coordinator.admission.planning import Planner
    from fleettune.device.memory import SHARE
    from fleettune.model.base import SMALL_MODEL
    from fleettune.model.codec import Codec
    from fleettune.model.config import ModelConfig
    from fleettune.model.recipe import Recipe
    from fleettune.model.tokens import DEFAULT_LIMIT, Encoder
    from fleettune.ops.capacity import fleets, limits
    from fleettune.ops.capacity.estimate import estimate
    from fleettune.ops.capacity.hardware import LLAMA_1B, Site, on_gpu
    from fleettune.ops.capacity.workload import Header, bytes_per_mb, read_header
    from fleettune.split.settings import Settings

    if instruction >= tokens[0]:
        raise UserError("--instruction is a part of the prompt: make it shorter than the first of --tokens.")
    folder, name = model or SMALL_MODEL, str(model or "the small model")
    config, token_limit = ModelConfig.load(folder), max(DEFAULT_LIMIT, sum(tokens))
    planner = Planner(config, Recipe(), token_limit, Codec.INT8)
    scale = bytes_per_mb(config, Recipe(), token_limit) if workload or shared_cores else SHARE * 2**20
    if workload:
        window_s = read_header(workload, Header).window_s
        fleet = list(fleets.of_workload(workload, Encoder(folder, token_limit), device_gflops))
    else:
        counts = {"scanner": scanners, "tablet": tablets, "box": boxes}
        named = {kind: (rtt, rate) for kind, rtt, rate in links}
        if not (fleet := list(fleets.described(counts, slow, examples, tokens, instruction, device_gflops, named))):
            raise UserError("The fleet has no devices: give --scanners, --tablets or --boxes.")
    core_gflops = server_gflops or (_SMALL_MODEL_GFLOPS if config.is_small else _CORE_GFLOPS)
    cores = Site(window_s, core_gflops * 1e9, Settings(slots), store_mb_s, scale, servers, shared_cores)
    if like:
        a_token = estimate(fleet, planner, cores).server_flops_a_token
        cores = replace(cores, server_flops_per_s=a_token * _tokens_a_split_second(like))
    cases = {name: (planner, cores)}
    if gpus or not workload:
        if not (model or workload):
            name, planner, scale = "a 1B model", replace(planner, config=LLAMA_1B), SHARE * 2**20
        on_gpus = Site(window_s, gpu_gflops * 1e9, on_gpu(planner.config, gpu_gb), store_mb_s, scale, gpus)
        cases[f"{name}, on GPUs"] = planner, on_gpus
    nights = {name: estimate(fleet, *case) for name, case in cases.items()}
    warnings = {name: list(limits.warnings(nights[name], site, device_mb)) for name, (_, site) in cases.items()}
    if as_json:
        answers = {name: {"projected": True, **asdict(nights[name]), "warnings": warnings[name]} for name in cases}
        click.echo(json.dumps(answers, indent=2))
    else:
        click.echo("\n\n".join(_describe(name, nights[name], warnings[name]) for name in cases))


def _tokens_a_split_second(report: Path) -> float:
    try:
        night = json.loads(report.read_text())["nights"][-1]
        return 1 / (float(night["cpu_seconds"]["split"]) / night["tokens_merged"])
    except (OSError, ValueError, LookupError, TypeError, ZeroDivisionError):
        raise UserError(f"{report} does not report a night that trained: name the report.json of one.") from None


def _describe(name: str, night: "Estimate", warnings: list[str]) -> str:
    spare = f", and {night.spare_servers:,} spare for failures" if night.spare_servers else ""
    lines = [
        f"Projection for {name}",
        f"  split servers   {night.servers:,}{spare}",
        f"  the night       {night.night_s / 60:,.1f} min, with the servers busy for {night.busy_s / 60:,.1f}",
        f"  versions        one every {night.cycle_s:,.1f} s in each cluster",
        f"  tokens merged   {night.tokens:,.0f}",
        f"  devices' links  {night.mbit_s_each_way:,.0f} Mbit/s each way, at the servers",
        f"  store nodes     {night.store_nodes}, for {night.store_mb_s:,.1f} MB/s and {night.store_gb:,.1f} GB in all",
        f"  {'':14}{'devices':>9}{'cut':>6}{'finish':>9}{'examples':>10}{'MB each':>10}{'at most':>10}",
    ]
    for kind, outcome in night.kinds.items():
        shares = f"{outcome.finished:>9.0%}{outcome.examples:>10.0%}"
        moved = f"{outcome.mb:>10,.1f}{outcome.most_mb:>10,.1f}"
        lines.append(f"  {kind:14}{outcome.devices:>9,}{outcome.cut or 'none':>6}{shares}{moved}")
    return "\n".join([*lines, *(f"  Warning: {warning}" for warning in warnings)])
