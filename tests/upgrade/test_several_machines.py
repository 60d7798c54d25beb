"""An upgrade of a store on three machines, from an operator's machine that has none. All may have the authority."""

import shutil

import pytest

from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.base import SMALL_MODEL
from fleettune.ops.operator.upgrading import _try_the_blobs
from tests.support.site import FLEETTUNE, Site
from tests.support.store import running_trio
from tests.support.tiers import skip_if_quick
from tests.upgrade.fixture import FROZEN

HOSTS = "127.0.0.2", "127.0.0.3", "127.0.0.4"


@pytest.mark.parametrize(
    ("release", "left_out", "nodes"),
    [
        ("0.1.0", "authority", 1),
        ("0.1.0", "nothing", 1),
        ("0.2.0", "authority", 1),
        ("0.2.0", "authority", 2),
        ("0.3.0", "authority", 1),
    ],
)
def test_each_machine_upgrades_its_node_and_tokens_stay_valid(tmp_path, release, left_out, nodes):
    skip_if_quick()
    (operator := Site(tmp_path / "operator", FROZEN[release])).folder.mkdir()
    machines = {host: Site(tmp_path / host, FROZEN[release], operator.processes) for host in HOSTS}

    def everywhere(*words: str, then: str) -> None:
        for host, machine in machines.items():
            machine.start(host, *words, "--machine", host)
        for host, machine in machines.items() if then else ():
            machine.wait_for(host, then)

    try:
        with free_ports() as port:
            model = "--model", SMALL_MODEL, "--set", "token_limit=192"  # an archive has no model to tell that by
            operator.run("init", *(f"--host={host}" for host in HOSTS), "--port", port, "--cores", 1, *model)
            operator.edit("\nstore = 1\n", f"\nstore = {nodes}\n")
            operator.run("keys")
            for machine in machines.values():
                shutil.copytree(operator.folder, machine.folder, ignore=shutil.ignore_patterns(left_out))
            only_the_store = ["--only", "store"] * (release != "0.1.0")  # its worker cannot run from an archive
            everywhere("up", *only_the_store, then="are up")
            token = operator.run("enroll", "scanner")
            for process in operator.processes.values():
                process.kill()
                process.wait()

            for site in (operator, *machines.values()):
                site.command = FLEETTUNE
            everywhere("upgrade", then="")
            assert "is upgraded" in operator.run("upgrade", "--no-servers")
            assert [operator.processes[host].wait(120) for host in HOSTS] == [0, 0, 0]

            everywhere("up", then="are up")
            assert "Nothing" in operator.run("upgrade", "--no-servers")
            operator.write("scanner/day.jsonl", 1)
            operator.start("scanner", "device", "--join", token, "--data", "scanner")
            operator.wait_for("scanner", "Waiting for a round")
    finally:
        for process in operator.processes.values():
            process.kill()
            process.wait()


async def test_two_machines_may_try_the_blobs_at_once(tmp_path, monkeypatch):
    async with running_trio(tmp_path) as trio:
        first, second = await trio.connect(), await trio.connect()
        get = first.blobs.get

        async def get_after_the_other_has_deleted(key):
            await second.blobs.delete(key)
            return await get(key)

        monkeypatch.setattr(first.blobs, "get", get_after_the_other_has_deleted)
        await _try_the_blobs(first)
        assert not await second.blobs.keys()
