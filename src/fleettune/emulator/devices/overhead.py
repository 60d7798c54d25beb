"""What gRPC costs a device in memory and threads. It starts a thread for each of the machine's cores, up to 16."""

import ctypes
import os
import resource
import socket
from pathlib import Path
from threading import Thread
from typing import NamedTuple

from fleettune.emulator.meter import status_bytes
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import HELLO
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink

_THREAD_STACK_BYTES = 256 << 10
_FEWEST_CONNECTED = 64
_LIMITS = ("/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max", "/sys/fs/cgroup/pids.max")


class Overhead(NamedTuple):
    bytes: int
    threads: int


def shrink_thread_stacks() -> None:
    """A thread's whole stack counts against the cap, and the usual 8 MB each would dwarf everything else."""
    libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
    libc.pthread_attr_init(attributes)
    libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(_THREAD_STACK_BYTES))
    libc.pthread_setattr_default_np(attributes)


def measure(credentials: Credentials) -> Overhead:
    """In a child, which dials a server that never answers: the caller must not use gRPC itself."""
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            before = status_bytes(os.getpid(), "VmData")
            with socket.create_server(("127.0.0.1", 0)) as mute:
                call = (f"127.0.0.1:{mute.getsockname()[1]}", HELLO, pb.HelloRequest(), 60)
                Thread(target=GrpcLink(credentials).call, args=call).start()
                mute.settimeout(60)
                connection, _ = mute.accept()
                connection.recv(1)
                threads = len(list(Path("/proc/self/task").iterdir())) - 2
                os.write(writing, b"%d %d" % (status_bytes(os.getpid(), "VmData") - before, threads))
        finally:
            os._exit(0)
    os.close(writing)
    os.waitpid(child, 0)
    with os.fdopen(reading, "rb") as pipe:
        return Overhead(*map(int, pipe.read().split()))


def most_connected(devices: int, overhead: Overhead) -> int:
    """How many of the devices may be connected at once, for their threads to take half of the free process ids."""
    texts = [Path(path).read_text().strip() for path in _LIMITS if Path(path).exists()]
    limits = [*map(int, filter(str.isdecimal, texts)), resource.getrlimit(resource.RLIMIT_NPROC)[0]]
    in_use = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    free = min(limit for limit in limits if limit > 0) - in_use - devices
    return max(_FEWEST_CONNECTED, free // 2 // overhead.threads)
