"""The arithmetic of a step, each piece beside its gradient, on the fastest build that this processor can run.

`portable.py` defines the kernels in numpy. `native/` is the same in C, and is used if it was compiled at install.
"""

from importlib import import_module
from importlib.util import find_spec
from types import ModuleType

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.kernels import portable
from fleettune.model.kernels.portable import Counts

_FOR_BLAS = 1 << 19  # values in an operand, from which numpy's BLAS is as fast and may use more cores


def _find_builds() -> dict[str, ModuleType]:
    runnable = import_module("._baseline", __name__).runnable() if find_spec("._baseline", __name__) else ()
    native = {name: import_module(f"._{name}", __name__) for name in runnable if find_spec(f"._{name}", __name__)}
    return native | {"numpy": portable}


BUILDS = _find_builds()  # fastest first
build = next(iter(BUILDS.values()))


def empty(rows: int, columns: int) -> Floats:
    """Starts on a cache line, which numpy's own arrays do not: a vector that straddles two costs two loads."""
    memory = np.empty(rows * columns + 15, np.float32)
    return np.ndarray((rows, columns), np.float32, memory, 4 * build.misalignment(memory))


def multiply(a: Floats, b: Floats, start: Floats | None = None, out: Floats | None = None) -> Floats:
    """start + a @ b, where `out` may be `start`."""
    if out is None:
        out = empty(len(a), b.shape[1])
    (build if b.size < _FOR_BLAS else portable).multiply(a, b, start, out)
    return out


def rms_norm(x_TD: Floats, gain_D: Floats, epsilon: float) -> Floats:
    build.rms_norm(x_TD, gain_D, epsilon, out_TD := empty(*x_TD.shape))
    return out_TD


def rms_norm_gradient(x_TD: Floats, gain_D: Floats, epsilon: float, gradient_TD: Floats, start_TD: Floats) -> Floats:
    """`start_TD` plus the input's gradient, written over the output's."""
    build.rms_norm_gradient(x_TD, gain_D, epsilon, gradient_TD, start_TD)
    return gradient_TD


def swiglu(gate_TF: Floats, up_TF: Floats) -> Floats:
    build.swiglu(gate_TF, up_TF, out_TF := empty(*gate_TF.shape))
    return out_TF


def swiglu_gradient(gate_TF: Floats, up_TF: Floats, gradient_TF: Floats) -> tuple[Floats, Floats, Floats]:
    """The gate's gradient, the up's, and the forward result again, written over the three arguments."""
    build.swiglu_gradient(gate_TF, up_TF, gradient_TF)
    return gate_TF, up_TF, gradient_TF


def rotate(x_TO: Floats, cosine: Floats, sine: Floats) -> Floats:
    """RoPE on every head, in place. Its gradient is the same turn backwards: negate the sine."""
    build.rotate(x_TO, cosine, sine)
    return x_TO


def attend(q: Floats, k: Floats, v: Floats, lengths: Counts, queries: Counts, head_dim: int) -> Floats:
    """Causal attention within each example, for as many of its last positions as `queries` says."""
    build.attend(q, k, v, lengths, queries, head_dim, out := empty(*q.shape))
    return out


def attend_gradient(
    q: Floats, k: Floats, v: Floats, lengths: Counts, queries: Counts, head_dim: int, gradient: Floats
) -> tuple[Floats, Floats, Floats]:
    """Works the weights out again, so that a graph's size does not depend on its examples' lengths."""
    gradients = empty(*q.shape), empty(*k.shape), empty(*v.shape)
    build.attend_gradient(q, k, v, lengths, queries, head_dim, gradient, *gradients)
    return gradients


def running_softmax(logits_AV: Floats, peak_A: Floats, total_A: Floats, sum_AD: Floats) -> Floats:
    """Turns more logits into weights relative to the peak so far, and rescales the total and the sum to that peak."""
    build.running_softmax(logits_AV, peak_A, total_A, sum_AD)
    return logits_AV


def adam_step(values: Floats, gradient: Floats, mean_square: Floats, blend: float, rate: float, epsilon: float) -> None:
    """Blends the gradient's square into its running mean, and steps by the gradient over that mean's root."""
    build.adam_step(values, gradient, mean_square, blend, rate, epsilon)


def quantize(blocks: Floats, top_level: int) -> bytes:
    """Each block's scale as a bfloat16, and then each value as an int8 of at most `top_level`."""
    return build.quantize(blocks, top_level)
