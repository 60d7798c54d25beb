"""Finds a GPU that no other engine has, by asking the driver: importing PyTorch costs seconds and 200 MB."""

import ctypes
import os
import shutil
import socket
import sysconfig
from importlib.util import find_spec
from pathlib import Path

from fleettune.errors import UserError

_CAPABILITY_MAJOR, _FIRST_WITH_BFLOAT16 = 75, 8


def claim_gpu() -> str:
    """PyTorch's name for a GPU that is this process's until it ends."""
    check_gpus()
    for number, address in enumerate(_bus_addresses()):
        if address:
            with socket.socket(socket.AF_UNIX) as lock:
                try:
                    lock.bind(b"\0fleettune-gpu-" + address)
                except OSError:
                    continue
                lock.detach()
                return f"cuda:{number}"
    raise UserError("split.gpu is set, but every GPU is taken: lower `split` to the number of GPUs.")


def check_gpus() -> None:
    """Refuses a machine that lacks what an engine needs. Triton compiles a Python module before its first kernel."""
    if not count_gpus():
        raise UserError("split.gpu is set, but the NVIDIA driver shows no GPU with bfloat16: add one, or unset it.")
    if not find_spec("torch"):
        raise UserError("split.gpu is set, but PyTorch is not installed: run `pip install 'fleettune[gpu]'`.")
    if not any(map(shutil.which, [os.environ["CC"]] if "CC" in os.environ else ["gcc", "clang"])):
        raise UserError("split.gpu is set, but there is no C compiler for its kernels: install gcc, or name one in CC.")
    if not Path(sysconfig.get_path("include", "posix_prefix"), "Python.h").exists():
        raise UserError("split.gpu is set, but its kernels need Python's C headers: install them, as in python3-dev.")


def count_gpus() -> int:
    return sum(map(bool, _bus_addresses()))


def _bus_addresses() -> list[bytes | None]:
    """Each GPU's bus address, or None for one that is too old."""
    try:
        driver = ctypes.CDLL("libcuda.so.1")
    except OSError:
        return []
    count, major, address = ctypes.c_int(), ctypes.c_int(), ctypes.create_string_buffer(32)
    if driver.cuInit(0) or driver.cuDeviceGetCount(ctypes.byref(count)):
        return []
    addresses = []
    for number in range(count.value):
        driver.cuDeviceGetAttribute(ctypes.byref(major), _CAPABILITY_MAJOR, number)
        driver.cuDeviceGetPCIBusId(address, len(address), number)
        addresses.append(address.value if major.value >= _FIRST_WITH_BFLOAT16 else None)
    return addresses
