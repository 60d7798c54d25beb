"""`fleettune up`: keeps one machine's servers running as the deployment file says, and restarts them in turn."""

import asyncio
import errno
import fcntl
import logging
import os
import signal
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

import psutil

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.disks import check_bucket_is_its_own, check_no_disk_is_left_out, note_disks
from fleettune.ops.launch.health import health_of, troubles
from fleettune.ops.launch.keys import issue_keys, lacking_keys
from fleettune.ops.launch.logs import LOG_FILE, keep_log
from fleettune.ops.launch.name_check import wait_for_name
from fleettune.ops.launch.preflight import check_servers, check_stored_formats
from fleettune.ops.launch.supervisor import STOPPING_ORDER, Supervised, check_ports
from fleettune.split.server import DRAIN_S
from fleettune.store.context import running
from fleettune.store.disk_probe import in_time
from fleettune.store.presence import BEAT_S
from fleettune.store.segments import longest_check_s
from fleettune.store.server import DATA_FOLDER
from fleettune.store.succession import Replaced
from fleettune.wire.identity import Authority

log = logging.getLogger(__name__)

STOPPING_S = DRAIN_S + 10
STARTING_S = 120
RETRY_S = 10
ECHO_S = 0.2
_LOOK_S = 0.25


async def _hurry(signals: asyncio.Queue[int]) -> None:
    """Returns at a second request to stop. `timeout` sends its one signal twice, and a closing terminal a SIGHUP."""
    await asyncio.sleep(ECHO_S)
    while not signals.empty():
        signals.get_nowait()
    while await signals.get() == signal.SIGHUP:
        log.info("Not reloading, since the servers are stopping.")


class Machine:
    def __init__(self, deployment_file: Path, host: str, roles: Collection[str]) -> None:
        self._deployment_file = deployment_file
        self._host = host
        self._roles = roles
        self._running: dict[Server, tuple[Supervised, asyncio.Task[NoReturn]]] = {}
        self._is_up = False
        self._outdated: asyncio.Queue[tuple[Deployment, Supervised]] = asyncio.Queue()
        """Split servers that still run with an earlier share of the cores."""

    async def run(self) -> None:
        """SIGHUP reads the deployment file again. SIGTERM or Ctrl-C drains the servers, and a second one kills them."""
        signals: asyncio.Queue[int] = asyncio.Queue()
        for number in (signal.SIGHUP, signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, signals.put_nowait, number)
        deployment = Deployment.load(self._deployment_file)
        with claimed(deployment, self._host, advice="use `fleettune reload` to apply a change"):
            try:
                async with asyncio.TaskGroup() as self._tasks:
                    await self._match(deployment)
                    announcing = self._tasks.create_task(self._announce())
                    restarting = self._tasks.create_task(self._restart_outdated())
                    while await signals.get() == signal.SIGHUP:
                        await self._reload()
                    announcing.cancel()
                    log.info("Stopping, once the legs under way have ended. Ctrl-C again stops at once.")
                    endings = [self._tasks.create_task(each) for each in (self._stop(self._running), _hurry(signals))]
                    await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
                    for task in (restarting, *endings, *(keeper for _, keeper in self._running.values())):
                        task.cancel()
            finally:
                for supervised, _ in self._running.values():
                    supervised.kill()

    def restart_all(self) -> None:
        """Each drains, and then starts on the deployment file as it is by then."""
        for supervised, _ in self._running.values():
            if supervised.child:
                supervised.child.terminate()

    async def _reload(self) -> None:
        try:
            await self._match(Deployment.load(self._deployment_file))
        except UserError as error:
            log.error("Nothing has changed. %s", error)

    async def _match(self, deployment: Deployment) -> None:
        wanted = [server for server in deployment.on(self._host) if server.role in self._roles]
        if not wanted:
            raise UserError(f"{self._host} has no server to run: give it one under [[machines]].")
        before = {(server.name, server.port): server for server in self._running}
        new = [server for server in wanted if (server.name, server.port) not in before]
        if self._running and any(server.role == "store" for server in self._running.keys() ^ set(wanted)):
            raise UserError("Store nodes cannot be added, moved or removed by a reload: see docs/runbook.md.")
        check_stored_formats(deployment, new)
        prepare(deployment, new)
        for server in new:
            log.info("Starting %s at %s.", server.name, server.address)
            supervised = Supervised(deployment, self._deployment_file, server)
            self._running[server] = supervised, self._tasks.create_task(self._keep(deployment, supervised))
        for server in wanted:
            if (former := before.get((server.name, server.port), server)) != server:
                supervised, _ = self._running[server] = self._running.pop(former)
                supervised.server = server
                self._outdated.put_nowait((deployment, supervised))
        await self._stop(self._running.keys() - set(wanted))

    async def _restart_outdated(self) -> NoReturn:
        """One at a time, so that the others keep the worker and its clusters' weights."""
        while True:
            deployment, supervised = await self._outdated.get()
            if supervised.child:
                log.info("Restarting %s, whose share of the cores has changed.", supervised.server.name)
                await supervised.child.stop(STOPPING_S)
                try:
                    await wait_until_well(deployment, [supervised.server], self._host)
                except UserError as error:
                    log.error("%s", error)

    async def _keep(self, deployment: Deployment, supervised: Supervised) -> NoReturn:
        """An error at start-up ends the command. Later, one server's error must not stop the others."""
        async with running(keep_log(supervised.folder / LOG_FILE, is_evidence=supervised.server.role == "split")):
            while True:
                try:
                    await supervised.keep_running()
                except Replaced as error:
                    log.error("%s", error)
                    await wait_for_name(deployment, supervised.server, RETRY_S)
                    log.info("Starting %s again: its name leads here, or is no longer in use.", supervised.server.name)
                except UserError as error:
                    if not self._is_up:
                        raise
                    log.error("%s", error)
                    await asyncio.sleep(RETRY_S)

    async def _stop(self, servers: Iterable[Server]) -> None:
        leaving = list(servers)
        for role in STOPPING_ORDER:
            await asyncio.gather(*(self._running[each][0].stop(STOPPING_S) for each in leaving if each.role == role))
        for server in leaving:
            self._running.pop(server)[1].cancel()

    async def _announce(self) -> None:
        complain_at = time.monotonic() + 2 * RETRY_S
        while unwell := await troubles(self._running, self._host):
            if time.monotonic() > complain_at:
                log.info("%s is not ready: %s.", *next(iter(unwell.items())))
                complain_at += 2 * RETRY_S
            await asyncio.sleep(_LOOK_S)
        self._is_up = True
        log.info("All %d servers on %s are up.", len(self._running), self._host)


def prepare(deployment: Deployment, servers: Sequence[Server]) -> None:
    """If the authority's keys are on this machine, as in a deployment of one, new servers get theirs from it."""
    check_ports(servers)
    check_no_disk_is_left_out(deployment, servers)
    check_bucket_is_its_own(deployment, servers)
    if lacking := lacking_keys(deployment, servers):
        if not deployment.authority.is_dir():
            raise UserError(
                f"{lacking[0].name} has no keys: run `fleettune keys` where you ran `fleettune init`, "
                f"and copy the folder {lacking[0].host} into {deployment.keys}."
            )
        issue_keys(deployment, Authority.load(deployment.authority), lacking)
    note_disks(deployment, servers)
    if any(server.role != "store" for server in servers):
        _ = deployment.model_folder  # downloaded here, since a server that waited for it would be taken for hung


async def reload(deployment: Deployment, host: str) -> None:
    supervisor = _supervisor(deployment, host)
    prepare(deployment, [server for server in deployment.on(host) if (await health_of(server, True)).pid is None])
    supervisor.send_signal(signal.SIGHUP)
    await wait_until_well(deployment, deployment.on(host), host)


async def check_restart(deployment: Deployment, servers: Sequence[Server]) -> None:
    """Raises `UserError` unless every one of them could start on this deployment file."""
    for server in servers:
        processes = _processes_of(_supervisor(deployment, server.host), server)
        with suppress(psutil.NoSuchProcess):
            listening = [each for process in processes for each in process.net_connections() if not each.raddr]
            if listening and server.monitor_port not in {each.laddr.port for each in listening}:
                check_ports([server])
    await check_servers(deployment, servers)


async def restart(deployment: Deployment, server: Server) -> None:
    """Drains the server, and returns once its successor is well. A store node goes only while its group is whole."""
    supervisor = _supervisor(deployment, server.host)
    group = next((group for group in deployment.store_groups if server in group), [])
    await wait_until_well(deployment, group, server.host)
    for process in _processes_of(supervisor, server):
        with suppress(psutil.NoSuchProcess):
            process.terminate()
            with suppress(psutil.TimeoutExpired):
                await asyncio.to_thread(process.wait, STOPPING_S)
            process.kill()
    await wait_until_well(deployment, group or [server], server.host)
    await asyncio.sleep(BEAT_S)  # until the others have heard it


async def wait_until_well(deployment: Deployment, servers: Sequence[Server], host: str) -> None:
    disks = [deployment.folder(server) / DATA_FOLDER for server in servers if server.role == "store"]
    give_up_at = time.monotonic() + STARTING_S + sum(map(longest_check_s, disks))
    while unwell := await troubles(servers, host):
        if time.monotonic() > give_up_at:
            name, trouble = next(iter(unwell.items()))
            raise UserError(f"{name} is not well ({trouble}): see {deployment.data / name / LOG_FILE} on its machine.")
        await asyncio.sleep(_LOOK_S)


def _processes_of(supervisor: psutil.Process, server: Server) -> list[psutil.Process]:
    found = []
    for process in supervisor.children():
        with suppress(psutil.NoSuchProcess):
            found += [process] if process.cmdline()[-1:] == [server.name] else []
    return found


def _lock_file(deployment: Deployment, host: str) -> Path:
    return deployment.data / f"{host}.pid"


@contextmanager
def claimed(deployment: Deployment, host: str, advice: str) -> Iterator[None]:
    """A disk that has turned read-only can still be locked, and only store nodes need to write to it."""
    try:
        in_time(os.path.exists, deployment.data)
    except TimeoutError:
        log.warning("Waiting for the disk of %s, which does not answer.", deployment.data)
    path = _lock_file(deployment, host)
    try:
        deployment.data.mkdir(parents=True, exist_ok=True)
        lock = path.open("a")
    except OSError as error:
        if not (error.errno == errno.EROFS and path.exists()):
            why = f"Cannot write in {deployment.data} ({error.strerror}): set `data` to another folder."
            raise UserError(why) from None
        lock = path.open()
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UserError(f"`fleettune up` already runs here: {advice}.") from None
        with suppress(OSError):
            os.ftruncate(lock.fileno(), 0)
            os.write(lock.fileno(), b"%d\n" % os.getpid())
        yield


def _supervisor(deployment: Deployment, host: str) -> psutil.Process:
    """The supervisor's process id, which is valid only while the file's lock is held."""
    with suppress(FileNotFoundError), _lock_file(deployment, host).open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            for link in Path("/proc", pid := lock.read().strip()).glob("fd/*"):
                with suppress(OSError):
                    if link.readlink() == Path(lock.name):
                        return psutil.Process(int(pid))
            raise UserError(
                f"{lock.name} does not name a `fleettune up` of yours. If that disk took no writes as `up` started, "
                "mend it, and stop `up` and start it again."
            ) from None
    raise UserError(f"`fleettune up` is not running for {host} on this machine: start it.")
