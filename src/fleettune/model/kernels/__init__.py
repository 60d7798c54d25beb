"""The primitives that a layer is made of.

`portable.py` says what they compute, and computes it in numpy. `compiled.py` does the same in C (`native/`), where
that was compiled at install. `int8.py` also multiplies in int8, for passes whose tensors are rounded on the wire
anyway, unless FLEETTUNE_FLOAT32 is set. `fine_int8.py` gives the forward products more bits.
"""

import os
from mmap import mmap

from fleettune.model.config import NARROW_PROJECTIONS, ModelConfig
from fleettune.model.kernels import compiled
from fleettune.model.kernels.fine_int8 import FineInt8
from fleettune.model.kernels.int8 import Int8
from fleettune.model.kernels.portable import Kernels

PORTABLE = Kernels()
NATIVE = compiled.runnable()
BUILDS: dict[str, Kernels] = {name: compiled.Compiled(build) for name, build in NATIVE.items()} | {"numpy": PORTABLE}
fastest = next(iter(BUILDS.values()))
int8_build = next((build for name, build in NATIVE.items() if name != "baseline"), None)
"""The baseline build has no instruction for dot products, so it would lose by rounding."""
# Float32 learns as much from up to a twentieth fewer examples. Off, since int8 is 2.6 to 4.8 times as fast. Set it if
# examples are scarcer than processor time, or to rule out rounding as a fault's cause (journal/one-fast-path.md).
if os.environ.get("FLEETTUNE_FLOAT32"):
    int8_build = None


def for_model(config: ModelConfig, exact: bool = True, sparing: bool = False) -> Kernels:
    """`sparing` kernels hold one frozen matrix in memory at a time, as a device must."""
    if not compiled.suits(config):
        return PORTABLE
    if exact or int8_build is None:
        return fastest
    kind = FineInt8 if "delta_net" in config.mixers else Int8
    return kind(int8_build, shared=not config.is_small, sparing=sparing)


def share_cores(count: mmap | bytearray) -> None:
    """From now on, each kernel that this thread calls uses as many cores as that byte then says.

    Only one thread of a process may do this, and the process must not fork afterwards. Results have the same bits on
    any number of cores, but for the last of a measured length.
    """
    for build in NATIVE.values():
        build.share_cores(count)


def for_projection(run: Kernels, name: str) -> Kernels:
    """The kernels of one projection, in a model that has those. Its input and its gradient are their operands."""
    return PORTABLE if name in NARROW_PROJECTIONS else run
