"""The peer: Flower's FedAvg over PEFT at rank 8, on a workload's first night, on all usable cores.

It needs other versions of gRPC and protobuf than Fleettune does, so it gets an environment of its own:

    python3 -m venv .venv-flower
    .venv-flower/bin/pip install -r benchmarks/speed/flower-requirements.txt
    PYTHONPATH=src .venv-flower/bin/python benchmarks/speed/flower_baseline.py WORKLOAD

The first round starts Ray and compiles the model, and is not counted. The last line printed is JSON, in which
`tokens_per_second` is the best warm round's unpadded tokens.
"""

import argparse
import functools
import json
import os
import statistics
import time
from pathlib import Path

os.environ |= {"FLWR_TELEMETRY_ENABLED": "0", "RAY_USAGE_STATS_ENABLED": "0", "OMP_NUM_THREADS": "1"}
os.environ["RAY_worker_niceness"] = "0"  # noqa: SIM112 (Ray would have its actors give way to any other process)

import torch
from flwr.app import ArrayRecord, ConfigRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp
from flwr.serverapp.strategy import FedAvg
from flwr.simulation import run_simulation
from peft import LoraConfig, get_peft_model

from fleettune.lab.scoring.heldout import answer_logits, load_model
from fleettune.lab.scoring.truth import encoded, read_examples
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder

RANK, RATE, RATE_WIDTH = 8, 0.005, 128  # a wider model gets a lower rate


@functools.cache
def actor_state(base: str, compiled: bool, bfloat16: bool) -> tuple[torch.nn.Module, dict[str, torch.Tensor], Encoder]:
    """Built once in each actor and shared by all the clients that it plays."""
    model = load_model(Path(base)).to(torch.bfloat16 if bfloat16 else torch.float32)
    model = get_peft_model(model, LoraConfig(r=RANK, lora_alpha=RANK, target_modules="all-linear"))
    if compiled:
        decoder = model.get_decoder()
        for part in decoder.layers if len(decoder.layers) > 8 else [decoder]:  # 30 layers at once take over 8 minutes
            part.compile(dynamic=True)
    return model, {name: weight for name, weight in model.named_parameters() if weight.requires_grad}, Encoder(base)


@functools.cache
def device_files(workload: str) -> list[Path]:
    """Those of the devices that have something to train."""
    return [path for path in sorted(Path(workload).glob("data/*/night-1.jsonl")) if path.stat().st_size]


def train(message: Message, context: Context) -> Message:
    config = message.content["config"]
    model, factors, encoder = actor_state(config["base"], config["compiled"], config["bfloat16"])
    with torch.no_grad():
        for name, values in message.content["arrays"].to_torch_state_dict().items():
            factors[name].copy_(values)
    examples = encoded(encoder, read_examples(device_files(config["workload"])[context.node_config["partition-id"]]))
    batch = config["batch"]
    if config["server-round"] == 1:
        examples = examples[: 2 * batch + 1]  # a batch of one is compiled apart
    optimizer = torch.optim.AdamW(factors.values(), RATE * RATE_WIDTH / model.config.hidden_size, fused=True)
    loss = torch.tensor(0.0)
    for start in range(0, len(examples), batch):
        with torch.autocast("cpu", torch.bfloat16, enabled=config["bfloat16"]):
            loss = torch.nn.functional.cross_entropy(*answer_logits(model, examples[start : start + batch]))
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    tokens = sum(len(example.ids) for example in examples)
    metrics = MetricRecord({"num-examples": len(examples), "tokens": tokens, "loss": loss.item()})
    return Message(RecordDict({"arrays": ArrayRecord(factors), "metrics": metrics}), reply_to=message)


def totals(replies: list[RecordDict], _weight_key: str) -> MetricRecord:
    metrics = [reply["metrics"] for reply in replies]
    tokens, loss = sum(m["tokens"] for m in metrics), statistics.mean(m["loss"] for m in metrics)
    return MetricRecord({"clients": len(metrics), "tokens": tokens, "last_loss": loss})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--model", type=Path, default=SMALL_MODEL)
    parser.add_argument("--warm-rounds", type=int, default=2)
    parser.add_argument("--eager", action="store_true", help="no torch.compile: quicker to start, slower when warm")
    parser.add_argument("--bfloat16", action="store_true", help="the frozen weights and all products")
    parser.add_argument("--batch", type=int, default=8)
    parser.add_argument("--clients", type=int, help="only the first so many devices: the rate does not depend on it")
    arguments = parser.parse_args()
    config = ConfigRecord({"workload": str(arguments.workload.resolve()), "base": str(arguments.model.resolve())})
    config.update(compiled=not arguments.eager, bfloat16=arguments.bfloat16, batch=arguments.batch)
    clients, cores = len(device_files(config["workload"])[: arguments.clients]), len(os.sched_getaffinity(0))
    if not clients:
        parser.error(f"{arguments.workload} has no data: write a workload with `fleettune workload`")
    server, client, ends, rounds = ServerApp(), ClientApp(), [], {}
    client.train()(train)

    @server.main()
    def serve(grid: Grid, _context: Context) -> None:
        strategy = FedAvg(
            fraction_evaluate=0, min_train_nodes=clients, min_available_nodes=clients, train_metrics_aggr_fn=totals
        )
        result = strategy.start(
            grid,
            ArrayRecord(actor_state(config["base"], False, False)[1]),
            num_rounds=1 + arguments.warm_rounds,
            train_config=config,
            evaluate_fn=lambda *_: ends.append(time.monotonic()),
        )
        rounds.update(result.train_metrics_clientapp)

    ray = {"num_cpus": cores, "include_dashboard": False}
    resources = {"client_resources": {"num_cpus": 1, "num_gpus": 0}, "init_args": ray}
    try:
        run_simulation(server, client, num_supernodes=clients, backend_config=resources)
    except RuntimeError:
        os._exit(1)  # Flower has logged why, and its server's thread would wait an hour for replies
    if len(rounds) <= arguments.warm_rounds or any(metrics["clients"] < clients for metrics in rounds.values()):
        raise SystemExit("Some clients failed, so the time says nothing: see Flower's log above.")

    rates = []
    for number, metrics in rounds.items():
        seconds = ends[number] - ends[number - 1]
        rates.append(metrics["tokens"] / seconds)
        print(f"round {number}: {seconds:.1f} s, {rates[-1]:,.0f} tokens/s, last loss {metrics['last_loss']:.3f}")
    summary = {"cores": cores, "clients": clients, "tokens": rounds[2]["tokens"], "warm_rates": rates[1:]}
    print(json.dumps(summary | {"tokens_per_second": max(rates[1:])}))


if __name__ == "__main__":
    # Imported by name, because Ray would send __main__'s functions by value, and each call would rebuild the model.
    import flower_baseline

    flower_baseline.main()
