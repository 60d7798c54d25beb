"""The frozen model on a GPU: its matrices, its norms' gains and its head."""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
import torch
from torch import Tensor

from fleettune.errors import UserError
from fleettune.model.adapter import factor_widths
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.gpu.attention import Examples
from fleettune.model.gpu.layer import Attend, Block, Chain, Gate, GatedAttend, Mix, Positions, Recur
from fleettune.model.gpu.packing import Packing, bounds
from fleettune.model.gpu.pointwise import SOFTMAX_TIMES, softmax_of_the_rest
from fleettune.model.gpu.projection import Matrix, Projection, fused
from fleettune.model.gpu.recurrent import ARITHMETIC, Order
from fleettune.model.gpu.shortlist import choose_tokens, padding_for
from fleettune.model.gpu.transfers import upload
from fleettune.model.rope import rope_angles
from fleettune.model.weights import Weight

_ANSWERS_AT_ONCE = 2048


class Gpu:
    def __init__(
        self,
        base: BaseModel,
        device: str,
        dtype: torch.dtype = torch.bfloat16,
        matrix: Callable[[Tensor], Matrix] = Matrix,
    ) -> None:
        """The device may be "cpu", which is how tests run without a GPU."""
        if base.config.score_cap or base.config.logit_cap:
            raise UserError("The GPU engine does not compute soft caps, which Gemma 2 has: unset split.gpu.")
        self.base, self.config, self.device, self.dtype = base, base.config, torch.device(device), dtype
        self._final_gain_D = torch.tensor(base.final_norm, device=device)
        self.make_current()
        layers = range(1, base.config.layers)
        self._frozen = {
            (layer, names): (
                matrix(self._stacked([base.matrix(layer, name) for name in names], dtype)),
                self._bias(layer, names),
            )
            for layer in layers
            for names in fused(base.config.projections(layer))
        }
        self._gains = {layer: {role: self.tensor(x) for role, x in base.gains(layer).items()} for layer in layers}
        self._constants = {
            layer: {role: self.tensor(x.copy()) for role, x in base.constants(layer).items()} for layer in layers
        }
        head_VD = self._stacked([base.head], torch.float16 if dtype == torch.bfloat16 else dtype)
        self._padded_head_VD = torch.nn.functional.pad(head_VD, (0, 0, 0, padding_for(len(head_VD))))
        del head_VD
        self.free_bytes = torch.cuda.mem_get_info(self.device)[0] if self.device.type == "cuda" else 1 << 32
        """What the model has left of its memory."""

    def make_current(self) -> None:
        """For the calling thread, which would otherwise also take memory on GPU 0, where another engine has planned."""
        if self.device.type == "cuda" and self.device.index is not None:
            torch.cuda.set_device(self.device)

    def spare_bytes(self) -> int:
        """What kept graphs may take. The rest is for the product that is running, and for gaps between tensors."""
        return int(0.75 * self.free_bytes)

    def tensor(self, array: np.ndarray) -> Tensor:
        return upload(array, self.device)

    def chain(self, parameters_LN: np.ndarray) -> Chain:
        """So many of the last layers, with these factors. A layer with fewer than others uses the start of its row."""
        config, layers = self.config, range(self.config.layers - len(parameters_LN), self.config.layers)
        rank = parameters_LN.shape[1] // max(sum(factor_widths(config, layer)) for layer in layers)
        values_LN, products = self.tensor(parameters_LN).to(self.dtype), dict[int, Sequence[Projection]]()
        for kind in set(map(config.mixer_at, layers)):
            alike = [layer for layer in layers if config.mixer_at(layer) == kind]
            rows_LN = values_LN[self.tensor(np.subtract(alike, layers[0]))] if len(alike) < len(layers) else values_LN
            products.update(zip(alike, self._products(alike, rows_LN, rank), strict=True))
        blocks, gains = [], list[Tensor | None]([None])
        for layer in layers:
            into_mixer, out_of_mixer, gate_up, down = products[layer]
            blocks += [Block(into_mixer, self._mixer(layer), out_of_mixer), Block(gate_up, Gate(config), down)]
            gains += map(self._gains[layer].get, ("attention_input", "attention_output", "mlp_input", "mlp_output"))
        between = [*zip(gains[::2], [*gains[1::2], self._final_gain_D], strict=True)]
        return Chain(config, blocks, between, parameters_LN.shape[1])

    def _products(self, layers: Sequence[int], values_LN: Tensor, rank: int) -> Iterator[Sequence[Projection]]:
        """The four of each of these layers, which are of one kind."""
        end, products = 0, []
        for names in fused(self.config.projections(layers[0])):
            sizes, first = [rank * width for name in names for width in self.config.shape(name)[::-1]], end
            end += sum(sizes)
            factors = [x.unflatten(1, (rank, -1)) for x in values_LN[:, first:end].split(sizes, 1)]
            a_LKI, widths = torch.cat(factors[::2], 1), [b.shape[2] for b in factors[1::2]]
            b_LKO = a_LKI.new_zeros(*a_LKI.shape[:2], sum(widths))
            for place, b_LRO in enumerate(factors[1::2]):
                b_LKO.split(rank, 1)[place].split(widths, 2)[place].copy_(b_LRO)
            own = zip(layers, a_LKI, b_LKO, strict=True)
            products.append([Projection(*self._frozen[layer, names], a, b, widths, first) for layer, a, b in own])
        return zip(*products, strict=True)

    def _mixer(self, layer: int) -> Mix:
        config, gain, is_last = self.config, self._gains[layer].get, layer == self.config.layers - 1
        if config.mixer_at(layer) != "attention":
            return Recur(config, ARITHMETIC[config.mixer_at(layer)], self._constants[layer], is_last)
        attend = Attend(config, config.attention_at(layer), (gain("query"), gain("key")), is_last)
        return GatedAttend(attend) if config.gated_attention else attend

    def positions(self, layouts: Sequence[Layout]) -> Positions:
        config, whole = self.config, Layout.joined(layouts)
        (places_T, paths_K), keys, longest = Packing.of(whole), self.tensor(bounds(whole.lengths)), max(whole.lengths)
        places_T = self.tensor(places_T)

        def examples(queries: Sequence[int]) -> Examples:
            return Examples(self.tensor(bounds(queries)), keys, max(queries), longest, None, config.score_scale)

        return Positions(
            pass_bounds=(
                self.tensor(bounds([each.positions for each in layouts])),
                self.tensor(bounds([each.answer_positions for each in layouts])),
            ),
            examples=(examples(whole.own_lengths), examples(whole.answers)),
            answer_rows_A=self.tensor(whole.answer_rows_A),
            paths_K=self.tensor(paths_K) if any(whole.shared) else None,
            angles_T2H={
                kind: self.tensor(np.stack(rope_angles(kind.rope, config.head_dim, longest), 1))[places_T]
                for kind in set(config.attention)
            },
            order=Order.of(whole, config.taps, self.tensor) if config.taps else None,
        )

    def predict(self, hidden_AD: Tensor) -> tuple[Tensor, Tensor]:
        """The mean row and the log-sum-exp. The products are in float16, whose rounding is an eighth of bfloat16's.

        The device subtracts its label's row, so the likeliest word is done apart, in float32.
        """
        means, log_sum_exps, head_VD = [], [], self._padded_head_VD[: self.config.vocab]
        for some_AD in hidden_AD.tensor_split(-(-len(hidden_AD) // _ANSWERS_AT_ONCE)):
            best_A, rest_A, weights_AV = softmax_of_the_rest(some_AD.to(head_VD.dtype) @ head_VD.T)
            best_AD, rest_AD = head_VD[best_A].float(), (weights_AV @ head_VD).float() / SOFTMAX_TIMES
            logit_A = (some_AD * best_AD).sum(1)
            log_sum_exps.append(logit_A.logaddexp(rest_A))
            means.append(best_AD.lerp(rest_AD, (rest_A - logit_A).sigmoid()[:, None]))
        return torch.cat(means), torch.cat(log_sum_exps)

    def shortlist(self, hidden_AD: Tensor, chances_AC: Tensor) -> tuple[Tensor, Tensor]:
        """A `Shortlist`'s parts. Logits in float16 choose the tokens, and the likeliest get theirs in float32."""
        tokens, logits, head_VD = [], [], self._padded_head_VD
        parts = -(-len(hidden_AD) // _ANSWERS_AT_ONCE)
        for some_AD, some_AC in zip(hidden_AD.tensor_split(parts), chances_AC.tensor_split(parts), strict=True):
            logits_AV = some_AD.to(head_VD.dtype) @ head_VD.T
            logits_AV[:, self.config.vocab :] = -torch.inf
            likeliest_AL, drawn_AM, rest_A1 = choose_tokens(logits_AV, some_AC)
            best_AL = (head_VD[likeliest_AL] * some_AD[:, None]).sum(2)
            tokens.append(torch.cat([likeliest_AL, drawn_AM], 1).int())
            logits.append(torch.cat([best_AL, rest_A1], 1))
        return torch.cat(tokens), torch.cat(logits)

    def _stacked(self, weights: Sequence[Weight], dtype: torch.dtype) -> Tensor:
        return torch.cat([self.tensor(tile).to(dtype) for weight in weights for _, tile in weight.tiles()])

    def _bias(self, layer: int, names: Sequence[str]) -> Tensor | None:
        """In every family, projections that share an input have a bias each or none."""
        biases = [bias for name in names if (bias := self.base.bias(layer, name)) is not None]
        return self.tensor(np.concatenate(biases)).to(self.dtype) if biases else None
