"""The deployment that each release wrote with `write_fixture.py`, and the examples of its devices."""

import random
import re
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fleettune.lab.emulator.sizing import free_ports
from fleettune.upgrade import frozen
from tests.support.site import FLEETTUNE, Site
from tests.support.tiers import skip_if_quick

FIXTURES = Path(__file__).with_name("fixtures")
FROZEN = ["env", *(f"{name}={value}" for name, value in frozen.environment().items()), *FLEETTUNE]
"""The command of release 0.1.0, from its archive."""
TASKS = "damage", "routes"
DEVICES = {"scanner-1": "damage", "scanner-2": "damage", "van-1": "routes", "van-2": "routes"}
EXAMPLES_A_NIGHT = 120
_DESKS = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}
_TOWNS = "Leeds", "York", "Hull", "Bath", "Derby", "Dover"


def examples_of(task: str, count: int, seed: str) -> list[tuple[str, str]]:
    draw = random.Random(seed)

    def example() -> tuple[str, str]:
        number, state, (start, end) = draw.randrange(10**6), draw.choice(list(_DESKS)), draw.sample(_TOWNS, 2)
        if task == "damage":
            return f"Parcel {number} arrived {state}. Send it to?", _DESKS[state]
        return f"Van {number} leaves {start} for {end}. Summary?", f"From {start} to {end}."

    return [example() for _ in range(count)]


def add_examples(site: Site, device: str, night: int) -> None:
    site.write(f"{device}/day-{night}.jsonl", examples_of(DEVICES[device], EXAMPLES_A_NIGHT, f"{device} {night}"))


def unpack(release: str, folder: Path) -> Path:
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as tar:
        tar.extractall(folder, filter="data")
    return folder


@contextmanager
def stored_site(release: str, folder: Path) -> Iterator[Site]:
    """The release's deployment as it was killed, moved to ports that are free."""
    skip_if_quick()
    site = Site(unpack(release, folder))
    written = int(re.search(r"^port = (\d+)", (folder / "cluster.toml").read_text(), re.MULTILINE)[1])
    with ExitStack() as blocks:
        # Every copy's unsent update is first offered at the old address, where no copy with its keys may answer.
        while (port := blocks.enter_context(free_ports())) == written:
            pass
        site.edit(f"port = {written}", f"port = {port}")
        for file in folder.glob("*/.fleettune/coordinators"):
            file.write_text(file.read_text().replace(f":{written + 30}", f":{port + 30}"))
        try:
            yield site
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()
