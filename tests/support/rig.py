"""Real server processes with an operator's hand on their ledger, and a gauge on each process."""

import asyncio
import json
import resource
import ssl
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from fleettune.coordinator.clusters.bisection import mean_of
from fleettune.lab.emulator.sizing import free_ports
from fleettune.ledger import records
from fleettune.model.codec import Codec
from fleettune.ops.launch.deployment import LOOPBACK, Deployment
from fleettune.ops.launch.keys import issue_keys
from fleettune.ops.launch.logs import LOG_FILE
from fleettune.ops.launch.supervisor import Supervised, supervising
from fleettune.ops.launch.writing import as_toml
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.store.presence import Roster
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import decode, encode_centre
from fleettune.wire.identity import Authority
from fleettune.wire.seal import Seal
from tests.support.light import Light, fingerprint_of, made_up_half
from tests.support.tiers import skip_if_quick


@dataclass
class Rig:
    file: Path
    deployment: Deployment
    authority: Authority
    store: Store
    ledger: Ledger
    servers: dict[str, Supervised]

    def address(self, name: str) -> str:
        return self.deployment.servers[name].address

    def light(self, name: str, role: str = "device") -> Light:
        return Light(self.authority.issue(role, name), self.address("coordinator-1"))

    async def open_round(self, devices: Sequence[str], window_s: float = 4 * 3600) -> int:
        await self.ledger.propose(records.Enroll(list(devices)))
        assert await self.ledger.propose(records.OpenRound(self.ledger.state.round.number + 1, window_s)) is None
        return self.ledger.state.round.number

    async def create_cluster(self, count: int = 1) -> None:
        """Its name is c1, and any others follow it."""
        centre = encode_centre(mean_of(decode([fingerprint_of(seed) for seed in range(64)])))
        await self.ledger.propose(records.Regroup(0, {}, [records.NewCluster(centre, None)] * count, "by hand"))

    async def trained_leg(self, device: str, name: str = "c1") -> pb.HandInRequest:
        """Stands in for a coordinator, a split server and a replica, and so makes updates faster than training can.

        It publishes over the cluster's owner, which then begins again without any real leg's unstored passes.
        """
        state, plan = self.ledger.state, records.Plan(1, 4, 8, 768, Codec.INT8.value, "by hand")
        where = device, state.round.number, name, state.devices[device].position, 0
        leg = await self.ledger.propose(records.Assignment(*where, plan, "nobody", 0, "rig", state.sequence))
        cluster, steps = state.clusters[name], [records.LegSteps(leg.number, device, 8, (0,), 8)]
        while not leg.stored_steps:
            head, sums = cluster.head, records.Arithmetic([], [], [], 0, 0)
            replica = records.ReplicaUpdate(state.number, steps, head.tokens, b"")
            same = records.Publish(name, cluster.term, head.generation, head.weights, head.rank, {}, sums, replica)
            await self.ledger.propose(same)
        work = {"steps": 1, "examples": 8, "tokens": 200, "answer_tokens": 32, "seconds": 0.1}
        receipt = Seal(self.authority.seal_key).sign(pb.Receipt(leg=leg.number, device=device, **work))
        return pb.HandInRequest(receipt=receipt, factors=made_up_half(range(1), 8, Codec.INT8, 0.01))

    async def until(self, condition: Callable[[], object], timeout_s: float = 300) -> None:
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(0.1)

    @contextmanager
    def paused(self, name: str) -> Iterator[None]:
        for process in (processes := self._processes(name)):
            process.suspend()
        try:
            yield
        finally:
            for process in processes:
                process.resume()

    def cpu_s(self) -> dict[str, float]:
        return {name: sum(sum(each.cpu_times()[:2]) for each in self._processes(name)) for name in self.servers}

    def cpu_s_since(self, before: dict[str, float]) -> dict[str, float]:
        return {name: round(seconds - before[name], 2) for name, seconds in self.cpu_s().items()}

    def memory_mb(self, gauge: str = "VmRSS") -> dict[str, float]:
        """`VmHWM` is the peak."""

        def read_kb(process: psutil.Process) -> int:
            return int(Path(f"/proc/{process.pid}/status").read_text().partition(f"{gauge}:")[2].split()[0])

        return {name: round(sum(map(read_kb, self._processes(name))) / 1024, 1) for name in self.servers}

    def trouble(self) -> list[str]:
        """Crashes, and each line of a log that is an error or is not a record at all, as a traceback is not."""
        found = [f"{name} crashed: {why}" for name, server in self.servers.items() for why in server.crashes]
        for name, server in self.servers.items():
            if server.server.role != "store":
                lines = (server.folder / LOG_FILE).read_text().splitlines()
                found += [f"{name}: {line}" for line in lines if not _is_routine(line)]
        return found

    def _processes(self, name: str) -> list[psutil.Process]:
        process = psutil.Process(self.servers[name].child.pid)
        return [process, *process.children()] if name.startswith("store") else [process]


async def store_answers(deployment: Deployment, keys: Path) -> bool:
    tls = ssl.create_default_context(cafile=keys / "servers-ca.pem")
    tls.load_cert_chain(keys / "certificate.pem", keys / "key.pem")
    reader, writer = await asyncio.open_connection(LOOPBACK, deployment.servers["store-1"].port, ssl=tls)
    writer.write(b'CONNECT {"verbose":false}\r\nPING\r\n')
    with suppress(OSError, asyncio.IncompleteReadError):
        return bool(await reader.readuntil(b"PONG"))
    return False


def _is_routine(line: str) -> bool:
    return line.startswith("{") and json.loads(line)["level"].lower() in ("info", "warning")


@asynccontextmanager
async def running_rig(folder: Path, counts: dict[str, int] | None = None, **settings: dict) -> AsyncIterator[Rig]:
    """One server of each role, unless `counts` says otherwise. A round stays open until it is done or is closed."""
    skip_if_quick()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    counts = {"store": 3, "coordinator": 1, "aggregator": 1, "split": 1} | (counts or {})
    settings["coordinator"] = {"held_back": 0, "quorum": 1} | settings.get("coordinator", {})
    with free_ports() as port:
        deployment = Deployment.of(
            {"machines": [{"hosts": [LOOPBACK], "port": port, **counts}], **settings}, folder, "rig"
        )
        authority = Authority.create(deployment.authority)
        authority.issue("operator", "operator").save(deployment.operator_keys)
        issue_keys(deployment, authority, deployment.servers.values())
        (file := folder / "cluster.toml").write_text(as_toml(deployment))
        servers = {name: Supervised(deployment, file, server) for name, server in deployment.servers.items()}
        async with supervising(list(servers.values()), drain_s=0):
            store = await Store.connect(deployment.store_addresses, deployment.operator_keys)
            try:
                async with Ledger.following(store) as ledger:
                    rig = Rig(file, deployment, authority, store, ledger, servers)
                    for role in ("coordinator", "aggregator", "split"):
                        roster = await Roster.of(store, role)
                        await rig.until(lambda roster=roster, role=role: len(roster.alive()) == counts[role])
                    yield rig
            finally:
                await store.close()
