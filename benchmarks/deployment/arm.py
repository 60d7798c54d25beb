"""A whole ARM Linux device joins and trains a night under qemu-user, against servers on this machine.

python -m benchmarks.deployment.arm      (as root, with Debian's mmdebstrap, qemu-user and gcc-aarch64-linux-gnu)
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.support.site import FLEETTUNE, running_site

ROOT = Path(__file__).parents[2]
PROCESSORS = ("cortex-a76", "cortex-a53")
"""With dot products, and without."""
EXAMPLES = 400
_DESCRIBE = "import platform, fleettune.model.kernels as k; print(platform.machine(), *k.BUILDS)"


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr)


def python_on(processor: str, root: Path) -> list[str]:
    variables = ["-E", f"PYTHONPATH={root}/packages", "-E", f"XDG_CACHE_HOME={root}/{processor}"]
    return ["qemu-aarch64", "-cpu", processor, "-L", str(root), *variables, f"{root}/usr/bin/python3"]


def install(root: Path) -> str:
    """Returns the wheel's name. ARM's Python builds it, and calls this machine's cross-compiler."""
    packages = "--include=python3,python3-setuptools,libpython3-dev,libstdc++6"
    run("mmdebstrap", "--variant=extract", "--architectures=arm64", packages, "bookworm", root)
    platforms = ["--platform=manylinux_2_28_aarch64", "--platform=manylinux2014_aarch64", "--python-version=3.11"]
    pip = [sys.executable, "-m", "pip", "install", f"--target={root}/packages", "--only-binary=:all:", *platforms]
    run(*pip, "setuptools>=77")
    shutil.copytree(ROOT / "src", source := root / "source/src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for name in ("pyproject.toml", "setup.py", "README.md", "LICENSE"):
        shutil.copy(ROOT / name, source.parent)
    build = "from setuptools.build_meta import build_wheel; build_wheel('.')"
    headers = f"CPPFLAGS=-I{root}/usr/include/python3.11 -idirafter {root}/usr/include"
    run("env", f"--chdir={source.parent}", headers, *python_on(PROCESSORS[0], root), "-c", build)
    [wheel] = source.parent.glob("*.whl")
    run(*pip, "--platform=linux_aarch64", wheel)
    return wheel.name


def night(folder: Path, python: list[str]) -> dict[str, object]:
    folder.mkdir()
    with running_site(folder, "coordinator.held_back=16") as site:
        site.write("van/day.jsonl", EXAMPLES)
        site.device("van", "--nights", 1, command=[*python, *FLEETTUNE[1:]])
        started = time.monotonic()
        site.run("open", "--wait")
        assert site.processes["van"].wait() == 0, site.log("van")
        counts = site.history("van", "trained", "finished", "measured")
        return {
            "machine and kernels": subprocess.check_output([*python, "-c", _DESCRIBE], text=True).strip(),
            "night, s": round(time.monotonic() - started),
            "MB counted": round(sum(line["bytes_up"] + line["bytes_down"] for line in counts) / 1e6, 2),
            "legs abandoned": len(site.history("van", "abandoned")),
            "the device said": [line.split(" ", 2)[2] for line in site.log("van").splitlines() if "Round 1" in line],
        }


def main(scratch: Path) -> None:
    print(json.dumps({"wheel": install(root := scratch / "arm")}), flush=True)
    for name, python in {"native": [sys.executable], **{each: python_on(each, root) for each in PROCESSORS}}.items():
        print(json.dumps({"processor": name} | night(scratch / name, python)), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name))
