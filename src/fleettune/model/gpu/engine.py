"""The frozen model on a GPU: its layers, compiled, and its head."""

import numpy as np
import torch
from torch import Tensor

from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.config import PROJECTIONS
from fleettune.model.gpu.layer import Frozen, layer
from fleettune.model.weights import Weight

_ANSWERS_AT_ONCE = 1024


class Gpu:
    def __init__(self, base: BaseModel, device: str, dtype: torch.dtype = torch.bfloat16) -> None:
        """The device may be "cpu", which is how tests run without a GPU."""
        if base.config.score_cap or base.config.logit_cap:
            raise UserError("The GPU engine does not compute soft caps, which Gemma 2 has: unset split.gpu.")
        self.base, self.config, self.device, self.dtype = base, base.config, torch.device(device), dtype
        self.layer = torch.compile(layer) if self.device.type == "cuda" else layer
        torch.backends.cuda.matmul.allow_tf32 = dtype != torch.float32
        torch.backends.cuda.enable_cudnn_sdp(False)  # it would make a plan for every new size
        self.frozen = {index: self._frozen(base, index) for index in range(1, base.config.layers)}
        self._final_gain_D = self.tensor(base.final_norm)
        self._head_VD = self._whole(base.head, torch.float32)

    def make_current(self) -> None:
        """For the calling thread, which would otherwise also take memory on GPU 0, where another server has planned."""
        if self.device.type == "cuda" and self.device.index is not None:
            torch.cuda.set_device(self.device)

    def spare_bytes(self) -> int:
        """What a server may plan on. The rest is for the head's logits, and for gaps between tensors."""
        return int(0.8 * torch.cuda.mem_get_info(self.device)[0])

    def normalize(self, output_AD: Tensor) -> Tensor:
        return torch.rms_norm(output_AD, self._final_gain_D.shape, self._final_gain_D, self.config.norm_epsilon)

    def predict(self, hidden_AD: Tensor) -> tuple[Tensor, Tensor]:
        """The products are in TF32. The device subtracts its label's row, so the likeliest word is done apart."""
        means, log_sum_exps = [], []
        for some_AD in hidden_AD.split(_ANSWERS_AT_ONCE):
            logits_AV = some_AD @ self._head_VD.T
            best_A1 = logits_AV.argmax(1, keepdim=True)
            best_AD = self._head_VD[best_A1[:, 0]]
            logits_AV.scatter_(1, best_A1, best_logit_A1 := (some_AD * best_AD).sum(1, keepdim=True))
            weights_AV = logits_AV.softmax(1)
            best_weight_A1 = weights_AV.gather(1, best_A1)
            log_sum_exps.append((best_logit_A1 - best_weight_A1.log())[:, 0])
            means.append(best_AD * best_weight_A1 + weights_AV.scatter_(1, best_A1, 0) @ self._head_VD)
        return torch.cat(means), torch.cat(log_sum_exps)

    def tensor(self, array: np.ndarray) -> Tensor:
        return torch.from_numpy(np.require(array, requirements="W")).to(self.device)

    def _frozen(self, base: BaseModel, index: int) -> Frozen:
        biases = {name: base.bias(index, name) for name in PROJECTIONS}
        return Frozen(
            {name: self._whole(base.matrix(index, name), self.dtype) for name in PROJECTIONS},
            {name: self.tensor(bias).to(self.dtype) for name, bias in biases.items() if bias is not None},
            {role: self.tensor(gain) for role, gain in base.gains(index).items()},
        )

    def _whole(self, weight: Weight, dtype: torch.dtype) -> Tensor:
        return self.tensor(weight.read(0, weight.shape[0])).to(dtype)
