"""The deployment that each release wrote with `write_fixture.py`, and the examples of its devices."""

import hashlib
import json
import random
import re
import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fleettune.lab.emulator.sizing import free_ports
from fleettune.upgrade.frozen import RELEASES
from tests.support.site import FLEETTUNE, Site
from tests.support.tiers import skip_if_quick

FIXTURES = Path(__file__).with_name("fixtures")
FROZEN = {name: ["env", *map("=".join, each.environment.items()), *FLEETTUNE] for name, each in RELEASES.items()}
"""The command of each earlier release, from its archive."""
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


def exported(site: Site, task: str) -> str:
    site.run("export", task, folder := Path(tempfile.mkdtemp(dir=site.folder), task))
    return hashlib.sha256((folder / "adapter_model.safetensors").read_bytes()).hexdigest()


def assert_is_as_reported(site: Site, moment: str) -> None:
    facts = json.loads((site.folder / "facts.json").read_text())[moment]
    assert {task: exported(site, task) for task in TASKS} == facts["exports"]
    for name, reported in facts["devices"].items():
        assert site.json("status", "--device", name)["examples_saved"] == reported["examples_saved"]
    has_old_unit = all("unit" not in (each["review"] or {}) for each in facts["versions"])
    assert ("* In nats per answer" in site.run("versions")) == has_old_unit
    assert "revoked" in site.run("enroll", "stolen", code=1)
    assert {each["round"] for each in site.json("versions")} >= {each["round"] for each in facts["versions"]}


def files_of(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file() and path.suffix != ".pid"}
