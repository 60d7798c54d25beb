"""What a build of the kernels must compute. A forward kernel also returns whatever its gradient will need."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from fleettune.model.arrays import Adapter, Floats
from fleettune.model.projection import Folded, Projection
from fleettune.model.weights import Weight


class Norm(NamedTuple):
    gain_D: Floats
    epsilon: float


class Group(NamedTuple):
    """Projections that work together, and the RMS norm before them."""

    norm: Norm | None
    projections: tuple[Projection, ...]
    activation: str = "silu"
    output_norm: Norm | None = None  # of an MLP


class Heads(NamedTuple):
    """How to read attention's tensors. An example's queries are its last positions."""

    keys: tuple[int, ...]  # of each example
    queries: tuple[int, ...]
    cosine: Floats  # RoPE's, for each place in an example and each pair of a head's values
    sine: Floats
    scale: float = 1.0
    window: int | None = None

    @property
    def width(self) -> int:
        return 2 * self.sine.shape[1]


class Pace(NamedTuple):
    """Of one step of the optimizer, which explains them."""

    blend: float
    rate: float
    epsilon: float
    floor: float


class Kernels(Protocol):
    def fold(self, matrix_OI: Floats) -> Folded:
        """A frozen matrix in the form that these kernels read."""

    def project(self, group: Group, x: Floats, start: Floats | None) -> tuple[Sequence[Floats], Any]:
        """Each projection of the normed input. A group of one may be added to `start`."""

    def project_gradient(
        self,
        group: Group,
        x: Floats,
        saved: Any,
        gradients: Sequence[Floats],
        into: Adapter,
        start: Floats | None,
        wanted: bool,
    ) -> Floats:
        """Writes the factors' gradients, and returns `start` plus the input's, or no rows if that is not wanted."""

    def mlp(self, group: Group, x_TD: Floats) -> tuple[Floats, Any]:
        """The input plus down(activation(gate) * up)."""

    def mlp_gradient(self, group: Group, x_TD: Floats, saved: Any, gradient_TD: Floats, into: Adapter) -> Floats:
        """Writes the factors' gradients, and returns the input's."""

    def attend(self, qkv: Sequence[Floats], heads: Heads) -> Floats:
        """Turns the queries and keys by RoPE, in place. Then causal attention within each example."""

    def attend_gradient(self, qkv: Sequence[Floats], heads: Heads, gradient: Floats) -> Sequence[Floats]:
        """Works the weights out again, so that a graph's size does not depend on its examples' lengths."""

    def predict(self, head: Weight, hidden_AD: Floats) -> tuple[Floats, Floats]:
        """The softmax-weighted mean of the head's rows, and the log-sum-exp. The logits are never held whole."""

    def step_factors(self, values: Floats, gradient: Floats, squares: Floats, widths: Floats, pace: Pace) -> None:
        """The optimizer's step, on factors of one rank that lie end to end.

        `squares` has each factor's running mean squares: its rows', and then its columns'.
        """

    def encode_blocks(self, blocks: Floats, rotation: Floats, bits: int) -> bytes:
        """Each rotated block's scale as a bfloat16, and then the levels. At 4 bits, a block's halves share bytes.

        The rotation must be Hadamard's matrix over 8, with some rows negated.
        """

    def decode_blocks(self, data: bytes, rotation: Floats, bits: int) -> Floats:
        """The blocks, scaled back and then multiplied by the transpose of such a rotation."""
