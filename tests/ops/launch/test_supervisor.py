import asyncio
import json
import os
import signal
import socket

import psutil
import pytest

from fleettune.errors import UserError
from fleettune.lab.emulator.machine import until
from fleettune.lab.emulator.sizing import free_ports
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.keys import issue_keys
from fleettune.ops.launch.supervisor import Supervised, check_ports, supervising
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator import machine
from fleettune.wire.identity import Authority


@pytest.fixture
def store_node(tmp_path):
    with free_ports() as port:
        machine = {"hosts": ["127.0.0.1"], "port": port, "store": 3, "coordinator": 1, "aggregator": 1, "split": 1}
        deployment = Deployment.of({"machines": [machine]}, tmp_path, "")
        (tmp_path / "cluster.toml").write_text(as_toml(deployment))
        yield Supervised(deployment, tmp_path / "cluster.toml", deployment.servers["store-1"])


async def test_a_server_that_dies_is_started_again_and_none_is_left_at_the_end(store_node, tmp_path):
    issue_keys(
        Deployment.load(tmp_path / "cluster.toml"), Authority.create(tmp_path / "authority"), [store_node.server]
    )
    log = store_node.folder / "server.log"
    async with supervising([store_node], drain_s=5):
        assert await until(lambda: log.exists() and "starting" in log.read_text(), 120)
        store_node.child.signal_group(signal.SIGKILL)
        assert await until(lambda: log.read_text().count('"starting') == 2, 120)
        second = store_node.child.pid
    assert store_node.crashes == {"it was killed, by another program or for want of memory": 1}
    assert not psutil.pid_exists(second)


async def test_a_mistake_of_the_operators_ends_the_supervisor_with_the_servers_own_words(store_node):
    with pytest.RaisesGroup(pytest.RaisesExc(UserError, match="store-1: Cannot .*keys")):
        async with supervising([store_node], drain_s=5):
            await asyncio.sleep(120)


async def test_a_servers_last_words_that_a_full_disk_has_lost_are_no_error_of_the_supervisors(store_node):
    store_node.folder.mkdir(parents=True)
    (store_node.folder / "server.log").write_text('{"message": "of an earlier run"}\n{"mess')
    store_node.command = ["timeit", f"import os; os._exit({os.EX_CONFIG})"]
    with pytest.raises(UserError, match="store-1: it cannot start"):
        await store_node.keep_running()


@pytest.mark.parametrize(
    ("deed", "why"),
    [
        ("""print('{"message": "it has failed with KeyError(7)"}', flush=True); os._exit(70)""", "with KeyError(7)"),
        ("raise KeyError(7)", "KeyError: 7"),
        ("faulthandler.dump_traceback_later(0.01, exit=True); time.sleep(60)", "Timeout"),
        ("os.kill(os.getpid(), signal.SIGUSR1)", "signal 10"),
        ("os._exit(3)", "it logged nothing"),
    ],
    ids=["logged", "traceback", "hung", "signal", "silent"],
)
async def test_the_reason_for_a_servers_end_is_said_and_kept(store_node, caplog, deed, why):
    store_node.folder.mkdir(parents=True)
    (store_node.folder / "server.log").write_text('{"message": "of an earlier run"}\n')
    store_node.command = ["timeit", "-s", "import faulthandler, os, signal, time", deed]
    async with supervising([store_node], drain_s=0):
        assert await until(lambda: store_node.crashes, 120)
    kept = json.loads((store_node.folder / "endings.jsonl").read_text().splitlines()[0])
    assert why in kept["why"] and kept["why"] in caplog.text and kept["why"] in store_node.crashes
    assert "earlier run" not in str(kept["last_lines"])


def test_a_port_in_use_is_named(store_node):
    port = store_node.server.port + 1
    with socket.create_server(("127.0.0.1", port)), pytest.raises(UserError, match=f"store-1 .* port {port}"):
        check_ports([store_node.server])


async def test_neither_a_reload_nor_a_signal_that_comes_twice_at_once_cuts_a_drain_short():
    (signals := asyncio.Queue()).put_nowait(signal.SIGTERM)
    hurry = asyncio.create_task(machine._hurry(signals))
    for _ in range(2):
        while not signals.empty():
            await asyncio.sleep(0.01)
        assert not hurry.done()
        signals.put_nowait(signal.SIGHUP)
    signals.put_nowait(signal.SIGINT)
    await hurry
