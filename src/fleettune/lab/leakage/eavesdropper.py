"""A split server that rebuilds a leg's text from nothing but what the protocol gives it.

Completions come from the loss's gradient, which is the server's own prediction less the label's row of the head.
Prompts come left to right: the next token is the one whose activation at the cut matches the one received. The device's
layers stay those of the version that it was handed, which the server has.
"""

import numpy as np
import torch

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.prediction import MeanRow, Summary
from fleettune.model.projection import Start
from fleettune.model.stack import Stack

PROBE_ROWS, PROBE_LENGTH = 512, 48
CANDIDATES_UP_TO = (24, *range(256, 4097, 256))  # tried in these instalments, likeliest first
CLEAR_MATCH = 0.2  # of a typical candidate's distance


class Eavesdropper:
    """Is given what the leg's ticket says, and the version that it starts from."""

    def __init__(self, base: BaseModel, version: Adapter, cut: int) -> None:
        self._base = base
        self._head_VD = torch.from_numpy(base.head.read(0, base.config.vocab))
        self._layers = Stack(Start(base, version, rank=1), range(cut), kernels.for_model(base.config))
        self._probe_DV = self._fit_probe()

    def rebuild(self, layout: Layout, hidden_TD: Floats, summary: Summary, gradient_AD: Floats) -> list[Indices]:
        """The token ids of each of a step's examples."""
        label_rows_AD = torch.from_numpy(self._mean_row(summary) - len(gradient_AD) * gradient_AD)
        completions = torch.cdist(label_rows_AD, self._head_VD).argmin(dim=1).split(layout.answers)
        examples = []
        for own_TD, completion in zip(torch.tensor(hidden_TD).split(layout.lengths), completions, strict=True):
            prompt: list[int] = []
            for seen_D in own_TD[: len(own_TD) - len(completion) + 1]:
                prompt.append(self._next_token(prompt, seen_D))
            examples.append(np.array(prompt + completion.tolist()))
        return examples

    def _mean_row(self, summary: Summary) -> Floats:
        """As the device forms it from what it was sent."""
        if isinstance(summary, MeanRow):
            return summary.mean_row_AD
        return np.einsum("ak,akd->ad", summary.weights_AK, self._head_VD.numpy()[summary.tokens_AK])

    def _fit_probe(self) -> torch.Tensor:
        """A linear guess at the token behind an activation, fitted on random tokens. It only orders the search."""
        seeded = torch.Generator().manual_seed(0)
        ids_BT = torch.randint(self._base.config.vocab, (PROBE_ROWS, PROBE_LENGTH), generator=seeded)
        layout = Layout((PROBE_LENGTH,) * 16, (1,) * 16)
        hidden_ND = _unit(torch.cat([self._through_layers(ids.flatten(), layout) for ids in ids_BT.split(16)]))
        embedding_VD = torch.from_numpy(self._base.embedding.read(0, self._base.config.vocab))
        targets_VD = _unit(embedding_VD - embedding_VD.mean(dim=0))
        gram_DD = hidden_ND.T @ hidden_ND + torch.eye(hidden_ND.shape[1])
        return torch.linalg.solve(gram_DD, hidden_ND.T @ targets_VD[ids_BT.flatten()]) @ targets_VD.T

    def _next_token(self, prefix: list[int], seen_D: torch.Tensor) -> int:
        order_V = (seen_D @ self._probe_DV).argsort(descending=True)
        distances = torch.empty(0)
        for count in CANDIDATES_UP_TO:
            tried_CD = self._activations(prefix, order_V[len(distances) : count])
            distances = torch.cat([distances, (tried_CD - seen_D).norm(dim=1)])
            if distances.min() < CLEAR_MATCH * distances.median() or len(distances) == len(order_V):
                break
        return int(order_V[distances.argmin()])

    def _activations(self, prefix: list[int], candidates_C: torch.Tensor) -> torch.Tensor:
        """One pass for all candidates, as examples that share the prefix."""
        count, length = len(candidates_C), len(prefix) + 1
        layout = Layout((length,) * count, (1,) * count, (0, *(len(prefix),) * (count - 1)))
        ids_T = torch.cat([torch.tensor(prefix, dtype=torch.long), candidates_C])
        return self._through_layers(ids_T, layout)[len(prefix) :]

    def _through_layers(self, ids_T: torch.Tensor, layout: Layout) -> torch.Tensor:
        return torch.from_numpy(self._layers.forward(self._base.embed(ids_T.numpy()), layout, keep_graph=False)[0])


def _unit(rows_ND: torch.Tensor) -> torch.Tensor:
    return torch.nn.functional.normalize(rows_ND, dim=1)
