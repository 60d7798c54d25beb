"""What a build of the kernels must compute. A forward kernel also returns whatever its gradient will need."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from fleettune.model.arrays import Factors, Floats
from fleettune.model.projection import Projection
from fleettune.model.weights import Weight


class Norm(NamedTuple):
    gain_D: Floats
    epsilon: float


class Group(NamedTuple):
    """Projections that work together, and the RMS norm before them."""

    norm: Norm | None
    projections: Sequence[Projection]


class Heads(NamedTuple):
    """How to read attention's tensors. An example's queries are its last positions."""

    keys: tuple[int, ...]
    queries: tuple[int, ...]
    width: int


class Kernels(Protocol):
    def project(self, group: Group, x: Floats, start: Floats | None) -> tuple[Sequence[Floats], Any]:
        """Each projection of the normed input. A group of one may be added to `start`."""

    def project_gradient(
        self,
        group: Group,
        x: Floats,
        saved: Any,
        gradients: Sequence[Floats],
        into: Sequence[Factors],
        sum_: Floats | None,
    ) -> None:
        """Writes the factors' gradients, and adds the input's to `sum_` if there is one."""

    def mlp(self, group: Group, x_TD: Floats) -> tuple[Floats, Any]:
        """The input plus down(silu(gate) * up)."""

    def mlp_gradient(
        self, group: Group, x_TD: Floats, saved: Any, gradient_TD: Floats, into: Sequence[Factors]
    ) -> Floats:
        """Writes the factors' gradients, and returns the input's."""

    def rotate(self, x: Floats, cosine: Floats, sine: Floats) -> None:
        """RoPE on every head, in place. Its gradient is the same turn backwards: negate the sine."""

    def attend(self, q: Floats, k: Floats, v: Floats, heads: Heads) -> Floats:
        """Causal attention within each example."""

    def attend_gradient(self, q: Floats, k: Floats, v: Floats, heads: Heads, gradient: Floats) -> Sequence[Floats]:
        """Works the weights out again, so that a graph's size does not depend on its examples' lengths."""

    def predict(self, head: Weight, hidden_AD: Floats) -> tuple[Floats, Floats]:
        """The softmax-weighted mean of the head's rows, and the log-sum-exp. The logits are never held whole."""

    def adam_step(
        self, values: Floats, gradient: Floats, mean_square: Floats, blend: float, rate: float, epsilon: float
    ) -> None:
        """Blends the gradient's square into its running mean, and steps by the gradient over that mean's root."""

    def encode_blocks(self, blocks: Floats, rotation: Floats, top_level: int) -> bytes:
        """Each rotated block's scale as a bfloat16, and then each value as an int8 of at most `top_level`."""

    def decode_blocks(self, data: bytes, rotation: Floats) -> Floats:
        """The blocks, scaled back and then rotated."""
