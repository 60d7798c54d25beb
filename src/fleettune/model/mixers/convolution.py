"""LFM2's short convolution, which has a gate before it and a gate after it."""

from collections.abc import Sequence

import numpy as np

from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Layout
from fleettune.model.chunks import chunks_of
from fleettune.model.kernels.convolution import convolve, convolve_gradient, convolve_next, recent
from fleettune.model.kernels.portable import Operand
from fleettune.model.layer_parts import Graph, LayerParts, at_every_position
from fleettune.model.mixers.mixer import Mixer, Prompt
from fleettune.model.projection import Sink

_POSITIONS_AT_ONCE = 64


class Convolution(Mixer):
    """A text's cache is the convolution's input at its last few positions."""

    def __init__(self, parts: LayerParts) -> None:
        super().__init__(parts)
        constants = parts.base.constants(parts.index)
        self._taps_JD, self._bias_D = constants["taps"], constants.get("taps_bias")

    def forward(self, normed_TD: Floats, layout: Layout, graph: Graph) -> Operand:
        wide_TO = self._parts.project("conv_in", self._run.forward_operand(normed_TD), graph)
        chunks = chunks_of(layout, _POSITIONS_AT_ONCE)
        graph["convolution"] = wide_TO, chunks
        in_gate_TD, out_gate_TD, x_TD = np.hsplit(wide_TO, 3)
        mixed_TD = self._biased(convolve(in_gate_TD * x_TD, self._taps_JD, chunks))
        mixed_TD *= out_gate_TD
        return self._run.forward_operand(mixed_TD[layout.answer_rows_A] if self._parts.is_last else mixed_TD)

    def backward(self, graph: Graph, gradient: Floats, into: Sink) -> Floats | None:
        """Works the convolution out again, and turns the saved projection into its own gradient."""
        wide_TO, chunks = graph.pop("convolution")
        in_gate_TD, out_gate_TD, x_TD = np.hsplit(wide_TO, 3)
        gradient_TD = at_every_position(gradient, graph["layout"]) if self._parts.is_last else gradient
        of_convolved_TD = gradient_TD * out_gate_TD
        np.multiply(gradient_TD, self._biased(convolve(in_gate_TD * x_TD, self._taps_JD, chunks)), out=out_gate_TD)
        of_gated_TD = gradient_TD
        convolve_gradient(of_convolved_TD, self._taps_JD, chunks, of_gated_TD)
        of_in_gate_TD = np.multiply(of_gated_TD, x_TD, out=of_convolved_TD)
        np.multiply(of_gated_TD, in_gate_TD, out=x_TD)
        in_gate_TD[:] = of_in_gate_TD
        return self._parts.input_gradient({"conv_in": self._run.operand(wide_TO)}, graph, into)

    def kept(self, graph: Graph) -> Floats:
        in_gate_TD, _, x_TD = np.hsplit(graph["convolution"][0], 3)
        return in_gate_TD * x_TD

    def caches(self, kept: Floats, prompts: Sequence[Prompt]) -> list[Floats]:
        return [recent(kept, prompt.rows, self._taps_JD) for prompt in prompts]

    def write(self, normed_ED: Floats, caches: Sequence[Floats], places_E: Indices) -> Operand:
        wide_EO = self._parts.project("conv_in", self._run.forward_operand(normed_ED), Graph())
        in_gate_ED, out_gate_ED, x_ED = np.hsplit(wide_EO, 3)
        pairs = zip(in_gate_ED * x_ED, caches, strict=True)
        convolved_ED = np.array([convolve_next(gated_D, self._taps_JD, recent_RD) for gated_D, recent_RD in pairs])
        return self._run.forward_operand(self._biased(convolved_ED) * out_gate_ED)

    def _biased(self, convolved_TD: Floats) -> Floats:
        return convolved_TD if self._bias_D is None else np.add(convolved_TD, self._bias_D, out=convolved_TD)
