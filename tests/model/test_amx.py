"""The build for Intel's matrix unit: what it gives, and that it is used only where Linux lets the process use it."""

import platform
import subprocess
import sys

import numpy as np
import pytest

from fleettune.model import kernels
from fleettune.model.kernels.int8 import Int8
from fleettune.model.weights import header_of, read_index

pytestmark = pytest.mark.skipif("amx" not in kernels.NATIVE, reason=f"this {platform.machine()} has no AMX")

MULTIPLY = """
import numpy as np
from fleettune.model import kernels
from fleettune.model.kernels.int8 import Int8

def multiply():
    run, x = Int8(kernels.int8_build, shared=False, sparing=False), np.ones((32, 512), np.float32)
    assert np.allclose(run.thin(run.operand(x), x), 512, rtol=0.05)
    print(kernels.int8_build.__name__.rpartition("_")[2], flush=True)
"""


def noise(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def printed(program):
    return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True).stdout.split()


@pytest.mark.parametrize("rank", [32, 40])
@pytest.mark.parametrize(("rows", "inputs"), [(16, 256), (33, 320), (77, 1024), (300, 4096)])
def test_a_rows_product_has_the_same_bits_alone_and_among_many(tmp_path, rows, inputs, rank):
    """A row alone is left to the vector unit. One row is NaN, and the last shape is copied in several parts."""
    values, x, start = noise(192, inputs), noise(rows, inputs), noise(rows, 192)
    x[3] = np.nan
    (tmp_path / "matrix").write_bytes(header_of([("w", "F32", values.shape, values.nbytes)]) + values.tobytes())
    run = Int8(kernels.NATIVE["amx"], shared=False, sparing=False)
    adapted = run.adapt(read_index(tmp_path / "matrix")["w"], False, noise(rank, inputs), noise(rank, 192))
    together = run.multiply_adapted(run.operand(x), adapted, start)[0]
    alone = [run.multiply_adapted(run.operand(x[[row]]), adapted, start[[row]])[0] for row in range(rows)]
    np.testing.assert_array_equal(together, np.vstack(alone))
    assert np.isfinite(together).all(axis=1).tolist() == [row != 3 for row in range(rows)]


def test_threads_and_forks_use_the_unit_without_asking_again():
    program = """
import os, threading
thread = threading.Thread(target=multiply)
thread.start()
thread.join()
if not os.fork():
    multiply()
    os._exit(0)
assert os.wait()[1] == 0
"""
    assert printed(MULTIPLY + program) == ["amx", "amx"]


def test_a_process_that_linux_refuses_the_unit_takes_the_next_build():
    """Linux refuses a process whose stack for signals has no room for the unit's registers."""
    small_stack = """
import ctypes
room = ctypes.create_string_buffer(6000)
assert ctypes.CDLL(None).sigaltstack((ctypes.c_size_t * 3)(ctypes.addressof(room), 0, len(room)), None) == 0
"""
    assert printed(f"{small_stack}{MULTIPLY}\nmultiply()") == ["vnni"]
