"""Three machines and their devices on loopback, run by `init`, `up`, `enroll` and `device`; and harm to do them.

Each runs in a session of its own, or it would be hung up on if the shell behind the trial ended while it was paused.
"""

import asyncio
import json
import os
import re
import shutil
import signal
import sys
import sysconfig
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from fleettune.lab.emulator.faults.store_health import StoreHealth
from fleettune.lab.emulator.sizing import free_ports
from tests.support.site import FLEETTUNE, Site, until
from tests.support.tiers import skip_if_quick

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
_GO_EPOCH = b"\xbe" + (2_682_288_000).to_bytes(4, "little")
"""The x86 instruction in Go's `time.Now` that turns Unix seconds into seconds since 1885."""


class RunningDeployment:
    def __init__(self, site: Site, memory_mb: dict[str, int]) -> None:
        self.site, self.folder, self._memory_mb = site, site.folder, memory_mb
        self.skews_s = dict.fromkeys(HOSTS, 0)
        self.ended: list[str] = []
        """Devices that were found dead when they were to be killed."""

    def power_on(self, host: str) -> None:
        slowable = [sys.executable, "-m", "fleettune.lab.emulator.faults.slow_disk", self.folder / f"{host}.sync_s"]
        self.site.start(
            host, "up", "--machine", host, command=["setsid", *self._clock(self.skews_s[host]), *slowable, *FLEETTUNE]
        )

    def power_off(self, host: str) -> None:
        """Kills everything on it at once. What was written and not synced survives, unlike in a real power cut."""
        wrapper = self.site.processes.pop(host)
        everything = [top := psutil.Process(wrapper.pid), *top.children(recursive=True)]
        send(everything, signal.SIGKILL)
        wrapper.wait()
        until(lambda: not any(map(_is_running, everything)))

    def slow_disk(self, host: str, sync_s: float) -> None:
        (self.folder / f"{host}.sync_s").write_text(str(sync_s))

    def processes_of(self, host: str, role: str | None = None) -> list[psutil.Process]:
        """Of one server, or of the whole machine."""
        found = []
        for process in psutil.Process(self.site.processes[host].pid).children(recursive=True):
            with suppress(psutil.Error):
                if role is None:
                    found.append(process)
                elif process.cmdline()[-1:] == [server_on(host, role)]:
                    found += [process, *process.children()]
        return found

    def store_leader(self) -> str:
        """The host that leads the log, once every store node has caught up."""

        async def ask() -> str:
            health = StoreHealth(deployment, deployment.operator_keys)
            try:
                async with asyncio.timeout(120):
                    while (answer := await health.ask())[1]:
                        await asyncio.sleep(0.5)
                return deployment.servers[answer[0].most_common(1)[0][0]].host
            finally:
                await health.close()

        deployment = self.site.deployment
        return asyncio.run(ask())

    def start_device(self, name: str) -> None:
        (self.folder / "data" / name).mkdir(parents=True, exist_ok=True)
        is_new = not (self.state_of(name) / "keys").exists()
        joining = ("--join", self.site.run("enroll", name)) if is_new else ()
        folders = "--data", f"data/{name}", "--state", self.state_of(name)
        self.site.start(
            name, "device", *joining, *folders, "--memory-mb", self._memory_mb[name], command=["setsid", *FLEETTUNE]
        )

    def kill_device(self, name: str, night: int, disk: str) -> None:
        """Its history is the checker's evidence, so that outlives its disk."""
        process, state = self.site.processes.pop(name), self.state_of(name)
        if process.poll() is not None:
            self.ended.append(name)
        process.kill()
        process.wait()
        for path in state.iterdir() if disk == "empty" else ():
            if path.name != "history.jsonl":
                shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
        note = {"t": time.time(), "night": night, "event": "injected", "what": "restart", "disk": disk}
        with (state / "history.jsonl").open("a") as history:
            print(json.dumps(note), file=history)

    def state_of(self, device: str) -> Path:
        return self.folder / "devices" / device

    def _clock(self, skew_s: int) -> list[str]:
        if not skew_s:
            return []
        nats = self.folder / f"nats-server{skew_s:+}"
        if not nats.exists():
            nats.write_bytes(skewed_nats(skew_s))
            nats.chmod(0o755)
        path = os.pathsep.join(filter(None, [str(Path(__file__).with_name("wrong_clock")), os.getenv("PYTHONPATH")]))
        return ["env", f"CLOCK_SKEW_S={skew_s}", f"SKEWED_NATS={nats}", f"PYTHONPATH={path}"]


def skewed_nats(skew_s: int) -> bytes:
    """Go reads the clock without the C library, so nothing can be preloaded. A copy with another constant does it."""
    binary = Path(sysconfig.get_path("scripts"), "nats-server").read_bytes()
    assert binary.count(_GO_EPOCH) == 1, "this build of the NATS server keeps its epoch in some other way"
    epoch_s = int.from_bytes(_GO_EPOCH[1:], "little") + skew_s
    return binary.replace(_GO_EPOCH, _GO_EPOCH[:1] + epoch_s.to_bytes(4, "little"))


def server_on(host: str, role: str) -> str:
    return f"{host}-{role}-1"


def send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _is_running(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


@contextmanager
def deployed(folder: Path, memory_mb: dict[str, int], *settings: str) -> Iterator[RunningDeployment]:
    """One server of each role on each machine, and a device for each name in `memory_mb`."""
    skip_if_quick()
    folder.mkdir(parents=True)
    deployment = RunningDeployment(site := Site(folder), memory_mb)
    with free_ports() as port:
        site.run("init", "--port", port, *(f"--host={host}" for host in HOSTS), *(f"--set={s}" for s in settings))
        file = folder / "cluster.toml"
        file.write_text(re.sub(r"(?m)^split = \d+$", "split = 1", file.read_text()))
        try:
            for host in HOSTS:
                deployment.power_on(host)
            for host in HOSTS:
                site.wait_for(host, "are up")
            for name in memory_mb:
                deployment.start_device(name)
            for name in memory_mb:
                site.wait_for(name, "Waiting for a round")
            yield deployment
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()
