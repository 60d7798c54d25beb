"""Sums one gradient over many processes, by Gloo's all-reduce and by Fleettune's tree, and then pauses one of them.

`python -m benchmarks.speed.collectives [WORKERS]` prints a line of JSON for each. The gradient is the small model's.
"""

import asyncio
import json
import os
import signal
import sys
import tempfile
import time
from datetime import timedelta
from multiprocessing import get_context
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import psutil

from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.codec import encode_flat
from fleettune.wire.identity import Authority, Credentials
from fleettune.wire.steps import Step, Sum, Worker, add_up, with_gradient
from fleettune.wire.tree import Tree, serving_steps

VALUES, STEPS, PATIENCE_S = 409_600, 50, 4


def gloo_worker(rank: int, workers: int, port: int, results: Any) -> None:
    import torch
    from torch import distributed

    distributed.init_process_group("gloo", f"tcp://127.0.0.1:{port}", timedelta(seconds=120), workers, rank)
    group, seconds, goes_on = distributed.new_group(timeout=timedelta(seconds=PATIENCE_S)), [], 0
    for _ in range(STEPS):
        started = time.perf_counter()
        distributed.all_reduce(torch.ones(VALUES), group=group)
        seconds.append(time.perf_counter() - started)
    if rank == workers - 1:
        os.kill(os.getpid(), signal.SIGSTOP)
    for _ in range(2):
        try:
            distributed.all_reduce(torch.ones(VALUES), group=group)
            goes_on += 1
        except RuntimeError:
            pass
    if not rank:
        results.put(report("gloo", workers, seconds, os.getpid()) | {"steps_of_2_after_a_pause": goes_on})


def tree_worker(credentials: Credentials, address: str) -> None:
    async def serve() -> None:
        tree = Tree(credentials)

        async def work(step: Step) -> Sum:
            below = await tree.gather(step, step.workers[1:])
            return with_gradient(*add_up([Sum(workers=1), *below], np.ones(VALUES, np.float32), False), False)

        async with serving_steps(address, credentials, work):
            await asyncio.Event().wait()

    asyncio.run(serve())


async def tree_root(credentials: Credentials, workers: list[Worker], pids: list[int]) -> dict[str, object]:
    tree, step = Tree(credentials), Step("c", 1, 0, 1, 1, encode_flat(np.ones(VALUES, np.float32), False), False, 0, 0)

    async def timed() -> tuple[float, int]:
        started = time.perf_counter()
        reached = add_up(await tree.gather(step, workers), None, False)[0].workers
        return time.perf_counter() - started, reached

    while (await timed())[1] < len(workers):
        await asyncio.sleep(0.5)
    figures = report("tree", len(workers), [(await timed())[0] for _ in range(STEPS)], pids[0])
    os.kill(pids[0], signal.SIGSTOP)
    return figures | {"seconds_and_workers_after_a_pause": [await timed() for _ in range(3)]}


def report(name: str, workers: int, seconds: list[float], pid: int) -> dict[str, object]:
    memory_mb = psutil.Process(pid).memory_info().rss >> 20
    return {"by": name, "workers": workers, "median_ms": round(1000 * median(seconds), 1), "worker_mb": memory_mb}


def main(count: int) -> None:
    spawn = get_context("spawn")
    with tempfile.TemporaryDirectory() as folder, free_ports() as port:
        authority, results = Authority.create(Path(folder)), spawn.Queue()
        workers = [Worker(f"w{index}", f"127.0.0.1:{port + 1 + index}", [], index) for index in range(count)]
        by_gloo = [spawn.Process(target=gloo_worker, args=(rank, count, port, results)) for rank in range(count)]
        by_tree = [
            spawn.Process(target=tree_worker, args=(authority.issue("split", w.name), w.address)) for w in workers
        ]
        for processes in by_gloo, by_tree:
            try:
                for process in processes:
                    process.start()
                if processes is by_gloo:
                    print(json.dumps(results.get()))
                else:
                    pids = [process.pid or 0 for process in processes]
                    print(json.dumps(asyncio.run(tree_root(authority.issue("aggregator", "root"), workers, pids))))
            finally:
                for process in processes:
                    process.kill()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 16)
