"""What a device's calls cost it: `python benchmarks/speed/transport.py [PYTHON ...]`.

Each interpreter, such as another checkout's, calls one real gRPC server from fresh processes, in turn. A pass is a
`Forward` and a `Backward` with tensors of that size each way. Figures are the client's CPU alone: median, least, most.
"""

import json
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

REPEATS = 5
PASSES = {"4_kb": (4_000, 1000), "30_kb": (30_000, 1000), "1_mb": (1 << 20, 60), "4_mb": (4 << 20, 15)}
"""A tensor's bytes, and how many passes to time. The test model's have up to 30 KB, and 512 tokens at 1B have 1 MB."""


def cpu_ms(work: Callable[[], object], times: int = 1) -> float:
    began = time.process_time()
    for _ in range(times):
        work()
    return 1000 * (time.process_time() - began) / times


def memory_mb(kind: str) -> float:
    return int(Path("/proc/self/status").read_text().partition(f"{kind}:")[2].split()[0]) / 1024


def measure(address: str, keys: str) -> None:
    import logging  # noqa: F401 (a device has these in any case)
    import ssl  # noqa: F401

    from fleettune.model.heap import map_large_blocks
    from fleettune.wire import calls
    from fleettune.wire import fleet_pb2 as pb
    from fleettune.wire.identity import Credentials

    before = memory_mb("RssAnon")
    figures = {"import_ms": cpu_ms(lambda: __import__("fleettune.wire.link"))}
    figures["import_mb"] = memory_mb("RssAnon") - before
    link = sys.modules["fleettune.wire.link"].GrpcLink(Credentials.load(Path(keys)))

    def one_pass() -> None:
        assert link.call(address, calls.FORWARD, pb.ForwardRequest(hidden=tensor), 60).hidden == tensor
        assert link.call(address, calls.BACKWARD, pb.BackwardRequest(gradient=tensor), 60).gradient == tensor

    def first_call() -> None:
        link.hang_up()
        link.call(address, calls.FORWARD, pb.ForwardRequest(), 60)

    def fetch() -> None:
        assert len(link.call(address, calls.OPEN, pb.OpenRequest(), 60).SerializeToString()) > calls.PIECE_BYTES

    figures["first_call_ms"], before = cpu_ms(first_call, 100), memory_mb("VmRSS")
    figures["download_ms_a_mb"] = cpu_ms(fetch, 800) * 2**20 / calls.PIECE_BYTES
    map_large_blocks()  # as a device with a real model does
    for name, (size, times) in PASSES.items():
        tensor = bytes(size)
        figures[f"pass_ms_at_{name}"] = cpu_ms(one_pass, times)
    print(json.dumps(figures | {"peak_mb_at_4_mb": memory_mb("VmHWM") - before}))


async def serve(address: str, keys: str) -> None:
    import asyncio

    from fleettune.wire import calls
    from fleettune.wire import fleet_pb2 as pb
    from fleettune.wire.identity import Credentials
    from fleettune.wire.serving import Limits, serving

    async def forward(_: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        return pb.ForwardReply(hidden=request.hidden)

    async def backward(_: str, request: pb.BackwardRequest) -> pb.BackwardReply:
        return pb.BackwardReply(gradient=request.gradient)

    async def piece(_: str, request: pb.OpenRequest) -> pb.OpenReply:
        """As large as a coordinator's piece of the model, so that one server does for both."""
        return pb.OpenReply(adapter=bytes(calls.PIECE_BYTES))

    handlers = {calls.FORWARD: forward, calls.BACKWARD: backward, calls.OPEN: piece}
    async with serving(address, Credentials.load(Path(keys)), handlers, Limits(8 << 20, 60, 10, 60)):
        print(flush=True)
        await asyncio.Event().wait()


def main(folder: Path, pythons: list[str]) -> None:
    from fleettune.wire.identity import Authority

    authority = Authority.create(folder / "authority")
    for role in ("split", "device"):
        authority.issue(role, role).save(folder / role)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    runs: dict[str, list[dict]] = {python: [] for python in pythons}
    with subprocess.Popen(
        [sys.executable, __file__, "serve", address, folder / "split"], stdout=subprocess.PIPE
    ) as server:
        try:
            server.stdout.readline()
            for python in pythons * REPEATS:
                command = [python, "-P", __file__, "measure", address, folder / "device"]
                runs[python].append(json.loads(subprocess.check_output(command, env={"no_proxy": "*"})))
        finally:
            server.kill()
    for name in runs[pythons[0]][0]:
        figures = ([run[name] for run in each] for each in runs.values())
        print(f"{name:20}", *(f"{statistics.median(x):8.2f} ({min(x):.2f} to {max(x):.2f})" for x in figures))


if __name__ == "__main__":
    if sys.argv[1:2] == ["measure"]:
        measure(*sys.argv[2:])
    elif sys.argv[1:2] == ["serve"]:
        __import__("asyncio").run(serve(*sys.argv[2:]))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            main(Path(scratch), sys.argv[1:] or [sys.executable])
