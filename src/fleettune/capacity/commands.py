"""`fleettune plan`."""

import json
from dataclasses import asdict, replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.errors import UserError

if TYPE_CHECKING:
    from fleettune.capacity.estimate import Estimate

_COUNT, _POSITIVE, _PATH = click.IntRange(min=0), click.FloatRange(min=0, min_open=True), click.Path(path_type=Path)
_CORE_GFLOPS = 80.0
_GPU_GFLOPS = 200_000.0


@click.command(context_settings={"show_default": True})
@click.option("--scanners", type=_COUNT, default=30_000, help="Devices of 1 GB.")
@click.option("--tablets", type=_COUNT, default=8_000, help="Devices of 8 GB.")
@click.option("--boxes", type=_COUNT, default=2_000, help="Devices of 24 GB.")
@click.option("--slow", type=click.FloatRange(0, 1), default=0.15, help="The share of scanners ten times slower.")
@click.option("--examples", type=click.IntRange(min=1), default=3000, help="A device's, on an average night.")
@click.option(
    "--tokens", type=(click.IntRange(1, 160), click.IntRange(1, 31)), default=(64, 16), metavar="PROMPT COMPLETION"
)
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
@click.option("--model", type=_PATH, help="A folder with a config.json.  [default: the small model, and 1B beside it]")
@click.option("--servers", type=click.IntRange(min=1), help="Split servers.  [default: as many as the window needs]")
@click.option("--shared-cores", is_flag=True, help="--servers counts cores that the devices run on too.")
@click.option("--server-gflops", type=_POSITIVE, default=_CORE_GFLOPS, help="One split server's useful arithmetic.")
@click.option("--like", type=_PATH, help="Take that rate from the report.json of a night on such cores and examples.")
@click.option("--seats", type=click.IntRange(min=1), default=96, help="On one split server.")
@click.option("--gpu-gb", type=_POSITIVE, default=100.0, help="A GPU's memory for seats, in the 1B projection.")
@click.option("--gpu-gflops", type=_POSITIVE, default=_GPU_GFLOPS, help="A GPU's useful rate: assumed, not measured.")
@click.option("--store-mb-s", type=_POSITIVE, default=50.0, help="What updates may write to the store.")
@click.option("--json", "as_json", is_flag=True)
def plan(
    scanners: int,
    tablets: int,
    boxes: int,
    slow: float,
    examples: int,
    tokens: tuple[int, int],
    links: tuple[tuple[str, float, float], ...],
    device_gflops: float,
    window_s: float,
    workload: Path | None,
    model: Path | None,
    servers: int | None,
    shared_cores: bool,
    server_gflops: float,
    like: Path | None,
    seats: int,
    gpu_gb: float,
    gpu_gflops: float,
    store_mb_s: float,
    as_json: bool,
) -> None:
    """Project the servers, bandwidth and storage that a fleet needs, and the share of it that finishes."""
    from fleettune.capacity import fleets
    from fleettune.capacity.estimate import LLAMA_1B, Site, estimate
    from fleettune.coordinator.planning import Planner
    from fleettune.device.memory import SHARE
    from fleettune.emulator.devices.nursery import bytes_per_mb
    from fleettune.emulator.spec import Workload
    from fleettune.model.base import SMALL_MODEL
    from fleettune.model.codec import Codec
    from fleettune.model.config import ModelConfig
    from fleettune.model.footprint import graph_bytes
    from fleettune.model.recipe import Recipe
    from fleettune.model.tokens import DEFAULT_LIMIT, Encoder
    from fleettune.wire.tensors import max_positions

    folder = model or SMALL_MODEL
    config = ModelConfig.load(folder)
    scale = bytes_per_mb(config, Recipe(), DEFAULT_LIMIT) if workload or shared_cores else SHARE * 2**20
    if workload:
        emulated = Workload.read(workload)
        fleet, window_s = list(fleets.of_workload(emulated, Encoder(folder), device_gflops)), emulated.window_s
    else:
        counts = {"scanner": scanners, "tablet": tablets, "box": boxes}
        named = {kind: (rtt, rate) for kind, rtt, rate in links}
        fleet = list(fleets.described(counts, slow, examples, tokens, device_gflops, named))
    site = Site(window_s, server_gflops * 1e9, seats, store_mb_s, scale, servers, shared_cores)
    if like:
        a_token = estimate(fleet, Planner(config, Recipe(), DEFAULT_LIMIT, Codec.INT8), site).server_flops_a_token
        site = replace(site, server_flops_per_s=a_token * _tokens_a_split_second(like))
    cases = {str(model or "the small model"): (config, site)}
    if not (model or workload):
        seat = graph_bytes(LLAMA_1B, 1, max_positions(Recipe().batch, DEFAULT_LIMIT)) // 50
        gpu_seats = max(1, int(gpu_gb * 1e9 / seat))
        cases["a 1B model, on GPUs"] = LLAMA_1B, Site(window_s, gpu_gflops * 1e9, gpu_seats, store_mb_s, scale)
    answers = {
        name: estimate(fleet, Planner(shape, Recipe(), DEFAULT_LIMIT, Codec.INT8), site)
        for name, (shape, site) in cases.items()
    }
    if as_json:
        click.echo(
            json.dumps({name: {"projected": True, **asdict(answer)} for name, answer in answers.items()}, indent=2)
        )
    else:
        click.echo("\n\n".join(_describe(name, answer) for name, answer in answers.items()))


def _tokens_a_split_second(report: Path) -> float:
    try:
        night = json.loads(report.read_text())["nights"][-1]
        return 1 / (float(night["cpu_seconds"]["split"]) / night["tokens_merged"])
    except (OSError, ValueError, LookupError, TypeError, ZeroDivisionError):
        raise UserError(f"{report} does not report a night that trained: name the report.json of one.") from None


def _describe(name: str, answer: "Estimate") -> str:
    spare = f", and {answer.spare_servers:,} spare for failures" if answer.spare_servers else ""
    lines = [
        f"Projection for {name}",
        f"  split servers   {answer.servers:,}{spare}",
        f"  the night       {answer.night_s / 60:,.1f} min, with the servers full for {answer.busy_s / 60:,.1f}",
        f"  tokens merged   {answer.tokens:,.0f}",
        f"  devices' links  {answer.mbit_s_each_way:,.0f} Mbit/s each way, at the servers",
        f"  the store       {answer.store_mb_s:,.1f} MB/s of writes; {answer.store_gb:,.1f} GB on its three replicas",
        f"  {'':14}{'devices':>9}{'cut':>6}{'finish':>9}{'examples':>10}",
    ]
    for kind, outcome in answer.kinds.items():
        cut = outcome.cut or "none"
        lines.append(f"  {kind:14}{outcome.devices:>9,}{cut:>6}{outcome.finished:>9.0%}{outcome.examples:>10.0%}")
    return "\n".join(lines)
