"""What a library would cost in place of each part that is written by hand: `python -m benchmarks.speed.libraries`.

It needs `pip install matplotlib pygal supervisor circus 'httpx[http2]'`. Each option runs in a fresh process.
"""

import asyncio
import io
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority, Credentials, dns_name

CALLS, DRAWINGS, REPEATS = 2000, 10, 3
SIZES = (100, 30_000)
SERIES = {f"c{line}": [(100.0 * x, 3 / (1 + x / (10 + line))) for x in range(150)] for line in range(3)}


def private_mb(pid: int | None = None) -> float:
    """Anonymous memory: a library's own files are shared among the processes of a machine."""
    return int(Path(f"/proc/{pid or 'self'}/status").read_text().partition("RssAnon:")[2].split()[0]) / 1024


def client(option: str, address: str, keys: Path) -> Callable[[bytes], object]:
    from fleettune.wire.link import _tls_context
    from fleettune.wire.traffic import Traffic

    credentials, name, path = Credentials.load(keys), dns_name("split"), calls.FORWARD.path
    if option == "grpcio":
        import grpc

        tls = grpc.ssl_channel_credentials(credentials.servers_ca_pem, credentials.key_pem, credentials.certificate_pem)
        return grpc.secure_channel(address, tls, [("grpc.ssl_target_name_override", name)]).unary_unary(path)
    if option == "httpx":
        import httpx

        http = httpx.Client(http1=False, http2=True, verify=_tls_context(credentials), trust_env=False)
        how = {"headers": {"content-type": "application/grpc", "te": "trailers"}, "extensions": {"sni_hostname": name}}
        return lambda data: http.post(f"https://{address}{path}", content=len(data).to_bytes(5) + data, **how).content
    from fleettune.wire import connection

    line = connection.Connection(address, name, _tls_context(credentials), time.monotonic() + 60, Traffic())
    return lambda data: line.call(path, data, time.monotonic() + 60).message


def measure_client(option: str, address: str, keys: str) -> dict:
    before, figures = private_mb(), {}
    call = client(option, address, Path(keys))
    for size in SIZES:
        request, began = pb.ForwardRequest(hidden=bytes(size)).SerializeToString(), time.process_time()
        assert all(len(call(request)) > size for _ in range(CALLS))
        figures[f"cpu_ms_at_{size}_bytes"] = 1000 * (time.process_time() - began) / CALLS
    return figures | {"added_mb": private_mb() - before, "threads": psutil.Process().num_threads()}


async def echo(port: str, keys: str) -> None:
    from fleettune.wire.serving import Limits, serving

    async def forward(_: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        return pb.ForwardReply(hidden=request.hidden)

    limits = Limits(1 << 20, 60, 10, 60)
    async with serving(f"127.0.0.1:{port}", Credentials.load(Path(keys)), {calls.FORWARD: forward}, limits):
        print(flush=True)
        await asyncio.Event().wait()


def draw(option: str) -> str:
    if option == "matplotlib":
        from matplotlib import rc_context
        from matplotlib.figure import Figure

        axes = (figure := Figure(figsize=(5.2, 2.3))).subplots()
        for points in SERIES.values():
            axes.plot(*zip(*points, strict=True))
        with rc_context({"svg.fonttype": "none"}):
            figure.savefig(svg := io.StringIO(), format="svg")
        return svg.getvalue()
    if option == "pygal":
        import pygal

        chart = pygal.XY(width=520, height=230, show_dots=False, js=[])
        for name, points in SERIES.items():
            chart.add(name, points)
        return chart.render(is_unicode=True)
    from fleettune.ops.console import charts, pages

    return pages._templates.get_template("panels.html").module.chart(
        charts.plot(SERIES, 0, charts.for_losses(SERIES)), "loss"
    )


def measure_chart(option: str) -> dict:
    import fleettune.ops.console.pages  # noqa: F401 (the page around the chart needs it anyway)

    before, began = private_mb(), time.process_time()
    size, first = len(draw(option)), time.process_time()
    for _ in range(DRAWINGS):
        draw(option)
    each_ms = 1000 * (time.process_time() - first) / DRAWINGS
    return {"first_ms": 1000 * (first - began), "cpu_ms": each_ms, "bytes": size, "added_mb": private_mb() - before}


async def supervise(folder: str) -> None:
    from types import SimpleNamespace

    from fleettune.ops.launch.supervisor import Supervised

    cluster, server = SimpleNamespace(folder=lambda _: Path(folder)), SimpleNamespace(role="", name="")
    supervised = Supervised(cluster, Path(), server)
    supervised.command = ["idle"]
    await supervised.keep_running()


def measure_supervisor(option: str, folder: str) -> dict:
    """How soon it restarts a server that is killed, and whether the server outlives a supervisor that is."""
    (Path(folder) / "idle.py").write_text("import time; time.sleep(60)")
    (settings := Path(folder) / "settings.ini").write_text(
        f"[supervisord]\nnodaemon=true\nlogfile={folder}/log\npidfile={folder}/pid\n"
        f"[program:idle]\ncommand={sys.executable} -m idle\nautorestart=true\n"
        f"[circus]\ncheck_delay=0.1\nendpoint=ipc://{folder}/in\npubsub_endpoint=ipc://{folder}/out\n"
        f"[watcher:idle]\ncmd={sys.executable} -m idle\ncopy_env=true\n"
    )
    command = {
        "ours": [__spec__.name, "supervise", folder],
        "supervisord": ["supervisor.supervisord", "-c", settings],
        "circus": ["circus.circusd", settings],
    }[option]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([folder, os.environ.get("PYTHONPATH", ".")])}
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    parent = psutil.Popen([sys.executable, "-m", *command], env=environment, **quiet)
    time.sleep(6)
    (first,) = parent.children()
    first.kill()
    began = time.monotonic()
    while not (successors := [child for child in parent.children() if child.pid != first.pid]):
        time.sleep(0.01)
    restart_s = time.monotonic() - began
    time.sleep(1)
    parent.kill()
    parent.wait()
    time.sleep(1)
    if orphaned := successors[0].is_running() and successors[0].status() != psutil.STATUS_ZOMBIE:
        successors[0].send_signal(signal.SIGKILL)
    return {"restart_s": restart_s, "orphans": int(orphaned)}


def compare(part: str, options: list[str], *arguments: object) -> None:
    """The options take turns, and each figure is the median of its runs."""
    command = [sys.executable, "-m", __spec__.name, f"measure_{part}"]
    runs: dict[str, list[dict]] = {option: [] for option in options}
    for option in options * REPEATS:
        runs[option].append(json.loads(subprocess.check_output([*command, option, *map(str, arguments)])))
    for option, each in runs.items():
        medians = {name: round(statistics.median(run[name] for run in each), 3) for name in each[0]}
        print(json.dumps({"part": part, "option": option, **medians}), flush=True)


def main(folder: Path) -> None:
    authority = Authority.create(folder / "authority")
    for role in ("split", "device"):
        authority.issue(role, role).save(folder / role)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [sys.executable, "-m", __spec__.name, "echo", str(port), folder / "split"]
    server = subprocess.Popen(command, stdout=subprocess.PIPE)
    try:
        server.stdout.readline()
        compare("client", ["ours", "httpx", "grpcio"], f"127.0.0.1:{port}", folder / "device")
    finally:
        server.kill()
    compare("chart", ["ours", "pygal", "matplotlib"])
    compare("supervisor", ["ours", "supervisord", "circus"], folder)


if __name__ == "__main__":
    if sys.argv[1:]:
        result = globals()[sys.argv[1]](*sys.argv[2:])
        print(json.dumps(asyncio.run(result) if asyncio.iscoroutine(result) else result))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            main(Path(scratch))
