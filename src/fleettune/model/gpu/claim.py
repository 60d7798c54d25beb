"""Finds a GPU that no other engine has, by asking the driver: importing PyTorch costs seconds and 200 MB."""

import ctypes
import socket
from importlib.util import find_spec

from fleettune.errors import UserError

_CAPABILITY_MAJOR, _FIRST_WITH_BFLOAT16 = 75, 8


def claim_gpu() -> str:
    """PyTorch's name for a GPU that is this process's until it ends."""
    if not any(addresses := _bus_addresses()):
        raise UserError("split.gpu is set, but the NVIDIA driver shows no GPU with bfloat16: add one, or unset it.")
    if not find_spec("torch"):
        raise UserError("split.gpu is set, but PyTorch is not installed: run `pip install 'fleettune[gpu]'`.")
    for number, address in enumerate(addresses):
        if address:
            with socket.socket(socket.AF_UNIX) as lock:
                try:
                    lock.bind(b"\0fleettune-gpu-" + address)
                except OSError:
                    continue
                lock.detach()
                return f"cuda:{number}"
    raise UserError("split.gpu is set, but every GPU is taken: lower `split` to the number of GPUs.")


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
