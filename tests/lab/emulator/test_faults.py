import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleettune.lab.emulator.devices import links
from fleettune.lab.emulator.faults.cable import Cable
from fleettune.lab.emulator.faults.schedule import afflicted, random_faults, victims
from fleettune.lab.emulator.messages import Phase
from fleettune.lab.emulator.sizing import free_ports
from fleettune.lab.workloads.spec import DeviceSpec, Fault
from fleettune.ops.launch.deployment import PEER_PORTS_ABOVE, Deployment
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused


def deployment(port: int = 7400) -> Deployment:
    machine = {"hosts": ["127.0.0.1"], "port": port, "store": 3, "coordinator": 1, "aggregator": 1, "split": 3}
    return Deployment.of({"machines": [machine]}, Path(), "")


def test_a_fault_strikes_the_busiest_that_are_well():
    fault, load = Fault(night=1, at=0, role="split", count=2, action="kill"), {"split-2": 5, "split-3": 9}
    assert victims(fault, deployment(), load, ailing=[]) == ["split-3", "split-2"]
    assert victims(fault, deployment(), load, ailing=["split-3"]) == ["split-2", "split-1"]
    assert victims(fault.model_copy(update={"alone": True}), deployment(), load, ailing=["split-3"]) == []


def test_a_fault_strikes_the_busiest_worker_with_all_its_split_servers_and_an_engine_with_none():
    machine = {"hosts": ["127.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1, "split": 8}
    two = Deployment.of({"machines": [machine], "split": {"workers": 2}}, Path(), "")
    worker, load = Fault(night=1, at=0, role="worker", action="cut_off"), {"split-1": 5, "split-2": 3, "split-4": 4}
    assert victims(worker, two, load, ailing=[]) == ["split-2"]
    assert victims(worker, two, load, ailing=["split-4"]) == ["split-1"]
    assert afflicted(worker, two, "split-2") == ["split-2", "split-4"]
    engines = Fault(night=1, at=0, role="engine", count=3, action="kill")
    assert victims(engines, two, load, ailing=[]) == ["split-1", "split-1", "split-4"]
    assert afflicted(engines, two, "split-1") == []


@pytest.mark.parametrize(("role", "action"), [("engine", "cut_off"), ("worker", "empty_disk")])
def test_a_fault_that_a_worker_or_an_engine_cannot_suffer_is_refused(role, action):
    with pytest.raises(ValueError, match="choose from kill, pause"):
        Fault(night=1, at=0, role=role, action=action)


def test_random_faults_follow_their_seed_and_all_end():
    faults = random_faults(200, seed=1, nights=3)
    assert faults == random_faults(200, seed=1, nights=3) != random_faults(200, seed=2, nights=3)
    assert len({(fault.role, fault.night) for fault in faults}) == 12
    assert all(fault.for_s is not None and fault.alone == (fault.role == "store") for fault in faults)


@pytest.mark.parametrize(("direction", "server_hears"), [("both", False), ("in", False), ("out", True)])
async def test_a_cut_holds_bytes_back_until_it_heals(direction, server_hears):
    heard = asyncio.Event()

    async def echo(reader, writer):
        line = await reader.readline()
        heard.set()
        writer.write(line)
        writer.close()

    with free_ports() as port:
        cable, server = Cable(), deployment(port).servers["split-1"]
        wiring = await cable.plug_in(deployment(port), server)
        async with await asyncio.start_server(echo, server.host, wiring.port):
            reader, writer = await asyncio.open_connection(server.host, server.port)
            cable.cut(direction)
            writer.write(b"hello\n")
            if server_hears:
                await heard.wait()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(reader.readline(), 0.3)
            assert heard.is_set() == server_hears
            cable.heal()
            assert await reader.readline() == b"hello\n"
            writer.close()
        await cable.close()


@pytest.mark.parametrize("cut", ["aggregator-1", "split-1"])
async def test_a_cut_at_either_end_parts_a_server_from_its_peer(cut):
    async def greet(reader, writer):
        writer.write(b"hello\n")
        writer.close()

    with free_ports() as port:
        cables, servers = {"aggregator-1": Cable(), "split-1": Cable()}, deployment(port).servers
        caller, callee = [await cables[name].plug_in(deployment(port), servers[name]) for name in cables]
        async with await asyncio.start_server(greet, "127.0.0.1", callee.port + PEER_PORTS_ABOVE):
            cables[cut].cut("both")
            reader, writer = await asyncio.open_connection(*caller.routes[servers["split-1"].peer_address].split(":"))
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(reader.readline(), 0.3)
            cables[cut].heal()
            assert await reader.readline() == b"hello\n"
            writer.close()
        for cable in cables.values():
            await cable.close()


def test_a_slow_devices_turn_is_its_computing_and_its_link_times_the_slowdown(monkeypatch):
    clock, slept = SimpleNamespace(cpu_s=0.0), []
    monkeypatch.setattr(links, "time", SimpleNamespace(process_time=lambda: clock.cpu_s, sleep=slept.append))
    spec = DeviceSpec(id="a", kind="scanner", memory_mb=1024, slowdown=10, rtt_ms=100, mbit_s=8)
    server = SimpleNamespace(call=lambda *_: pb.ForwardReply(hidden=bytes(50_000)))
    link = links.Slow(server, SimpleNamespace(spec=spec, wait_for=lambda *_: False))
    link.call("there", calls.OPEN, pb.OpenRequest(), 1)
    slept.clear()
    clock.cpu_s += 0.3
    link.call("there", calls.FORWARD, pb.ForwardRequest(hidden=bytes(150_000)), 1)
    assert 0.3 + sum(slept) == pytest.approx(10 * (0.3 + 0.1 + 0.2), rel=1e-3)


def test_a_slow_device_fetches_its_release_without_delay_once_the_night_is_settled(monkeypatch):
    monkeypatch.setattr(links, "time", SimpleNamespace(process_time=float, sleep=(sleep := Mock())))
    spec = DeviceSpec(id="a", kind="scanner", memory_mb=1024, slowdown=10, rtt_ms=100, mbit_s=5)
    link = links.Slow(Mock(), SimpleNamespace(spec=spec, wait_for=lambda phase, _: phase <= Phase.SETTLED))
    link.call("there", calls.ADAPTER, calls.ADAPTER.request(), 1)
    assert not sleep.called


def test_a_device_whose_refusal_for_want_of_company_is_lifted_is_at_work_again():
    server = Mock(call=Mock(side_effect=[Refused(Reason.NO_COMPANY, ""), pb.CheckInReply(call_again_s=1)]))
    setting = links.Setting(Mock(), Mock(), Mock(), row={"stopped": 0}, night=1)
    link = links.Counting(server, setting)
    with pytest.raises(Refused):
        link.call("", calls.CHECK_IN, pb.CheckInRequest(), 1)
    assert setting.row["stopped"] == 1
    link.call("", calls.CHECK_IN, pb.CheckInRequest(), 1)
    assert setting.row["stopped"] == 0


@pytest.mark.parametrize("rehearses", [False, True])
def test_only_the_end_of_its_own_work_stops_a_device(rehearses):
    link = links.Counting(Mock(call=lambda *_: pb.CheckInReply(finished="no more")), setting := Mock())
    link.call("", calls.CHECK_IN, pb.CheckInRequest(rehearses=["c1"] * rehearses), 1)
    assert setting.stop_for.called != rehearses
