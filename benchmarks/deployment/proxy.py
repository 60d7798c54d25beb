"""What one address costs: a night direct, through two HAProxies on port 443, and with one killed or paused.

python -m benchmarks.deployment.proxy [REPEATS]      (as root, with Debian's haproxy and iproute2)

In network and mount namespaces of its own, it gives fleet.test two addresses, one for each proxy.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from tests.support.proxy import start_proxy
from tests.support.site import Site, running_site, until

PROXIES = ("127.0.0.2", "127.0.0.3")
FAULTS = {"killed": signal.SIGKILL, "paused": signal.SIGSTOP}
DEVICES, EXAMPLES = [f"van-{index}" for index in range(12)], 1500


def cpu_s(*processes: subprocess.Popen) -> float:
    trees = [psutil.Process(process.pid) for process in processes]
    return sum(sum(each.cpu_times()[:2]) for tree in trees for each in (tree, *tree.children(recursive=True)))


def lines(site: Site, event: str) -> list[dict]:
    return [line | {"device": name} for name in DEVICES for line in site.history(name, event)]


def saved(site: Site) -> int:
    acked = {line["update"] for line in lines(site, "acked")}
    return sum({line["update"]: line["examples"] for line in lines(site, "sent") if line["update"] in acked}.values())


def night(folder: Path, way: str) -> dict[str, object]:
    proxies = () if way == "direct" else PROXIES
    with running_site(folder, *(["proxy=fleet.test:443"] if proxies else [])) as site:
        for host in proxies:
            start_proxy(site, host, f"{host}:443")
        for name in DEVICES:
            site.write(f"{name}/day.jsonl", EXAMPLES)
            site.device(name)
        figures: dict[str, object] = {"way": way}
        relays, servers = [site.processes[host] for host in proxies], site.processes["up"]
        relays_s, servers_s = cpu_s(*relays), cpu_s(servers)
        site.run("open")
        started = time.time()
        if way in FAULTS:
            until(lambda: site.metric("split-1", "fleettune_call_seconds_count", call="Backward") >= 200)
            held = {
                each: [c for c in psutil.Process(each.pid).net_connections() if c.raddr and c.laddr.port == 443]
                for each in relays
            }
            (victim := max(relays, key=lambda each: len(held[each]))).send_signal(FAULTS[way])
            figures |= {"fault at, s": round(time.time() - started, 1), "connections that it held": len(held[victim])}
        until(lambda: time.sleep(1) or len(lines(site, "finished")) == len(DEVICES), 1800)
        finished = lines(site, "finished")
        return figures | {
            "night, s": round(max(line["t"] for line in finished) - started, 1),
            "examples": len(DEVICES) * EXAMPLES,
            "saved": saved(site),
            "legs abandoned": len(lines(site, "abandoned")),
            "longest step, ms": max(steps := [ms for line in lines(site, "trained") for ms in line["step_ms"]]),
            "median step, ms": statistics.median(steps),
            "devices' MB": round(
                sum(line["bytes_up"] + line["bytes_down"] for line in finished + lines(site, "trained")) / 1e6, 1
            ),
            "proxies' CPU, s": round(cpu_s(*relays) - relays_s, 2),
            "servers' CPU, s": round(cpu_s(servers) - servers_s, 2),
        }


def main(scratch: Path, repeats: int) -> None:
    (hosts := scratch / "hosts").write_text(
        "127.0.0.1 localhost\n" + "".join(f"{each} fleet.test\n" for each in PROXIES)
    )
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for repeat in range(repeats):
        for way in ("direct", "proxied", *FAULTS):
            (folder := scratch / f"{way}-{repeat}").mkdir()
            print(json.dumps(night(folder, way)), flush=True)


if __name__ == "__main__":
    if not os.environ.get("FLEETTUNE_UNSHARED"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", *sys.orig_argv], os.environ | {"FLEETTUNE_UNSHARED": "1"})
    with tempfile.TemporaryDirectory() as name:
        main(Path(name), int(sys.argv[1]) if sys.argv[1:] else 3)
