"""The frozen model on a GPU, and stacks whose factors, gradients and optimizer stay there."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor

from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.config import PROJECTIONS
from fleettune.model.gpu.layer import Frozen, layer, positions
from fleettune.model.kernels import PORTABLE
from fleettune.model.projection import Start
from fleettune.model.stack import Stack
from fleettune.model.weights import Weight

_ANSWERS_AT_ONCE = 512


@contextmanager
def _in_tf32() -> Iterator[None]:
    """Not for good, since the optimizer's iteration on a Gram matrix needs every bit."""
    torch.backends.cuda.matmul.allow_tf32 = True
    try:
        yield
    finally:
        torch.backends.cuda.matmul.allow_tf32 = False


class Gpu:
    def __init__(self, base: BaseModel, device: str, dtype: torch.dtype = torch.bfloat16) -> None:
        """The device may be "cpu", which is how tests run without a GPU."""
        self.config, self.device, self.dtype = base.config, torch.device(device), dtype
        self.layer = torch.compile(layer, dynamic=True) if self.device.type == "cuda" else layer
        self.frozen = {index: self._frozen(base, index) for index in range(1, base.config.layers)}
        self._head_VD = self._whole(base.head, torch.float32)

    def spare_bytes(self) -> int:
        """What a server may plan on. The rest is for the head's logits, and for gaps between tensors."""
        return int(0.8 * torch.cuda.mem_get_info(self.device)[0])

    def stack(self, start: Start, layers: range) -> "GpuStack":
        return GpuStack(start, layers, self)

    def predict(self, head: Weight, hidden_AD: Floats) -> tuple[Floats, Floats]:
        """The products are in TF32. The device subtracts its label's row, so the likeliest word is done apart."""
        means, log_sum_exps = [], []
        with _in_tf32():
            for some_AD in self.tensor(hidden_AD).split(_ANSWERS_AT_ONCE):
                logits_AV = some_AD @ self._head_VD.T
                best_A1 = logits_AV.argmax(1, keepdim=True)
                best_AD = self._head_VD[best_A1[:, 0]]
                logits_AV.scatter_(1, best_A1, (some_AD * best_AD).sum(1, keepdim=True))
                log_sum_exps.append(logits_AV.logsumexp(1))
                weights_AV = logits_AV.softmax(1)
                best_AD *= weights_AV.gather(1, best_A1)
                means.append(best_AD + weights_AV.scatter_(1, best_A1, 0) @ self._head_VD)
        return torch.cat(means).numpy(force=True), torch.cat(log_sum_exps).numpy(force=True)

    def tensor(self, array: np.ndarray) -> Tensor:
        return torch.tensor(array, device=self.device)

    def _frozen(self, base: BaseModel, index: int) -> Frozen:
        biases = {name: base.bias(index, name) for name in PROJECTIONS}
        return Frozen(
            {name: self._whole(base.matrix(index, name), self.dtype) for name in PROJECTIONS},
            {name: self.tensor(bias).to(self.dtype) for name, bias in biases.items() if bias is not None},
            {role: self.tensor(gain) for role, gain in base.gains(index).items()},
        )

    def _whole(self, weight: Weight, dtype: torch.dtype) -> Tensor:
        return self.tensor(weight.read(0, weight.shape[0])).to(dtype)


class GpuStack(Stack):
    """Activations come and go as numpy's arrays. A pass's graphs are one entry, which holds autograd's."""

    arrays = torch
    parameters: Any

    def __init__(self, start: Start, layers: range, gpu: Gpu) -> None:
        super().__init__(start, layers, PORTABLE)
        self.parameters, self._layers, self._trained = gpu.tensor(self.parameters), [], {}
        self._gpu, self._indices, self._rank = gpu, layers, start.rank

    def forward(
        self, hidden_TD: Floats, layout: Layout, keep_graph: bool = True, skip: int = 0
    ) -> tuple[Floats, list[Any]]:
        gpu, config, each = self._gpu, self._gpu.config, 2 * len(PROJECTIONS)
        at = {kind: positions(layout, kind, config.head_dim, gpu.device) for kind in set(config.attention)}
        leaves = gpu.tensor(hidden_TD).requires_grad_(), self.parameters.to(gpu.dtype).detach().requires_grad_()
        x_TD, factors = leaves[0], leaves[1].view(-1, self._rank).split(self.widths)
        for place, index in list(enumerate(self._indices))[skip:]:
            own = [x.view(self._rank, -1) for x in factors[each * place : each * (place + 1)]]
            x_TD = gpu.layer(x_TD, own, gpu.frozen[index], at[config.attention_at(index)], config)
        output_AD = x_TD[gpu.tensor(layout.answer_rows_A)]
        return output_AD.numpy(force=True), [(output_AD, leaves)] * keep_graph

    def backward(self, graphs: list[Any], gradient_TD: Floats) -> tuple[Floats, Any]:
        output_AD, leaves = graphs.pop()
        input_gradient_TD, gradient = torch.autograd.grad(output_AD, leaves, self._gpu.tensor(gradient_TD))
        return input_gradient_TD.numpy(force=True), gradient.float()

    def read(self) -> Floats:
        return self.parameters.to("cpu", copy=True).numpy()

    def write(self, parameters: Floats) -> None:
        self.parameters.copy_(torch.from_numpy(parameters))
