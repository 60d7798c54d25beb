"""A machine's split servers share one worker, and nothing of it outlives them."""

import psutil
import pytest

from tests.support.rig import Rig, running_rig
from tests.support.servers import is_alive


def worker_under(rig: Rig) -> list[psutil.Process]:
    """Its head, and then its engines."""
    servers = [psutil.Process(each.child.pid) for name, each in rig.servers.items() if name.startswith("split")]
    return [each for server in servers for each in server.children(recursive=True) if is_alive(each)]


def named_shared_memory(process: psutil.Process) -> list[str]:
    """Only memory that has a name can outlast its last user."""
    shared = [each.path for each in process.memory_maps(grouped=False) if each.perms == "rw-s"]
    return [path for path in shared if not path.startswith(("/memfd:", "/dev/zero", "anon_inode:"))]


async def test_a_paused_worker_is_replaced_and_its_split_servers_go_on(tmp_path):
    async with running_rig(tmp_path, {"split": 2}) as rig:
        await rig.until(lambda: len(worker_under(rig)) == 3)
        head, servers = worker_under(rig)[0], [psutil.Process(each.child.pid) for each in rig.servers.values()]
        head.suspend()
        await rig.until(lambda: not is_alive(head) and len(worker_under(rig)) == 3, 60)
        assert all(map(is_alive, servers))


@pytest.mark.parametrize("ending", ["stopped", "killed"])
async def test_no_process_or_shared_memory_of_a_worker_outlives_its_split_servers(tmp_path, ending):
    async with running_rig(tmp_path, {"split": 2}) as rig:
        await rig.until(lambda: len(worker_under(rig)) == 3)
        head, *engines = worker_under(rig)
        engines[0].suspend()
        head.kill()
        await rig.until(lambda: not any(map(is_alive, engines)) and len(worker_under(rig)) == 3, 60)
        second = worker_under(rig)
        assert not any(map(named_shared_memory, second))
        if ending == "killed":
            second[-1].suspend()
            for name in (name for name in rig.servers if name.startswith("split")):
                rig.servers[name].child.kill()
    await rig.until(lambda: not any(map(is_alive, second)), 60)
