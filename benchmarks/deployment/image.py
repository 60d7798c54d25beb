"""Builds the image on a base from mmdebstrap, and trains a night with every process in a container of it.

python -m benchmarks.deployment.image      (as root, with Debian's buildah and mmdebstrap; it needs no image registry)
"""

import json
import os
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from fleettune.lab.emulator.sizing import free_ports
from tests.support.site import Site

ROOT = Path(__file__).parents[2]
TRUSTED = "/etc/ssl/certs/ca-certificates.crt"
EXAMPLES = 600


def output(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True).strip()


def build(buildah: list[str], scratch: Path) -> None:
    """The base's pip trusts the certificates that this machine does."""
    output("mmdebstrap", "--variant=minbase", "bookworm", scratch / "base.tar")
    container = output(*buildah, "from", "scratch")
    output(*buildah, "add", container, scratch / "base.tar", "/")
    output(*buildah, "copy", container, TRUSTED, "/etc/trusted.crt")
    output(*buildah, "config", "--env=PIP_CERT=/etc/trusted.crt", container)
    output(*buildah, "commit", "--rm", container, "localhost/base")
    output(*buildah, "build", "--isolation=chroot", "--build-arg=BASE=localhost/base", "--tag=fleettune", ROOT)


def drain(site: Site, name: str) -> int:
    """Signals the container's first process, as a runtime does. Sent SIGTERM itself, buildah kills it."""
    inside = psutil.Process(site.processes[name].pid).children(recursive=True)
    next(process for process in inside if process.name() == "tini").terminate()
    return site.processes.pop(name).wait(400)


def night(site: Site, port: int) -> dict[str, object]:
    """The only split server is a lent one."""
    site.run(
        "init", "--port", port, "--cores", 2, "--set=coordinator.idle_call_s=1", "--set=coordinator.discover_tasks=true"
    )
    site.edit("\nsplit = 1\n", "\nsplit = 0\n")
    site.up()
    site.start(
        "lend", "lend", "--secret=keys/pool.secret", f"--store=127.0.0.1:{port}", "--host=127.0.8.1", "--servers=1"
    )
    site.wait_for("lend", "are up")
    site.write("van/day.jsonl", EXAMPLES)
    (site.folder / "van").chmod(0o777)
    site.device("van")
    site.run("open", "--wait")
    site.run("export", "c1", "adapter")
    assert list((site.folder / "adapter").glob("*.safetensors"))
    said = [line.split(" ", 2)[2] for line in site.log("van").splitlines() if "Round 1" in line]
    drain(site, "van")
    return {"the device said": said, "exit codes after SIGTERM": {name: drain(site, name) for name in ("lend", "up")}}


def main(scratch: Path) -> None:
    buildah = ["buildah", "--storage-driver=vfs", f"--root={scratch}/images", f"--runroot={scratch}/run"]
    started = time.monotonic()
    build(buildah, scratch)
    figures: dict[str, object] = {"build, s": round(time.monotonic() - started)}
    settings = json.loads(output(*buildah, "inspect", "--type=image", "fleettune"))["OCIv1"]["config"]
    (folder := scratch / "site").mkdir()
    os.chown(folder, int(settings["User"]), -1)
    container = output(*buildah, "from", "fleettune")
    figures["unpacked, MB"] = int(output("du", "-sm", output(*buildah, "mount", container)).split()[0])
    run = [*buildah, "run", "--isolation=chroot", f"--volume={folder}:{settings['WorkingDir']}", container, "--"]
    figures["user"] = output(*run, "id", "-u")
    figures["kernels"] = output(*run, "python", "-c", "from fleettune.model.kernels import BUILDS; print(*BUILDS)")
    site = Site(folder, [*run, *settings["Entrypoint"]])
    try:
        with free_ports() as port:
            figures |= night(site, port)
    finally:
        for name in list(site.processes):
            with suppress(psutil.NoSuchProcess, StopIteration):
                drain(site, name)
    print(json.dumps(figures, indent=1))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        main(Path(name))
