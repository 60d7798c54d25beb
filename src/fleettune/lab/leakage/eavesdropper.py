"""A split server that rebuilds a leg's text from nothing but what the protocol gives it.

Completions come from the loss's gradient, which is the server's own prediction less the label's row of the head.
Prompts come left to right: the next token is the one whose activation at the cut matches the one received. The device's
layers stay those of the version that it was handed, which the server has.
"""

import numpy as np
import torch

from fleettune.lab.scoring.heldout import load_model
from fleettune.model.adapter import Adapter, of_layers
from fleettune.model.arrays import Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout

PROBE_ROWS, PROBE_LENGTH = 512, 48
CANDIDATES_UP_TO = (24, *range(256, 4097, 256))  # tried in these instalments, likeliest first
CLEAR_MATCH = 0.2  # of a typical candidate's distance


class Eavesdropper:
    """Is given what the leg's ticket says, and the version that it starts from."""

    def __init__(self, base: BaseModel, version: Adapter, cut: int) -> None:
        self._base = base
        self._model = load_model(base.folder).requires_grad_(False)
        self._head_VD = self._model.get_output_embeddings().weight
        self._layers = self._model.get_decoder()
        self._layers.layers, self._layers.norm = self._layers.layers[:cut], torch.nn.Identity()
        for key, (a_RI, b_RO) in of_layers(version, range(cut)).items():
            name, rows, _ = base.config.place(*key)
            self._model.get_submodule(name).weight[rows].add_(torch.from_numpy(b_RO.T @ a_RI))
        self._probe_DV = self._fit_probe()

    def rebuild(self, layout: Layout, hidden_TD: Floats, mean_row_AD: Floats, gradient_AD: Floats) -> list[Indices]:
        """The token ids of each of a step's examples."""
        label_rows_AD = torch.from_numpy(mean_row_AD - len(gradient_AD) * gradient_AD)
        completions = torch.cdist(label_rows_AD, self._head_VD).argmin(dim=1).split(layout.answers)
        examples = []
        hidden_TD = hidden_TD / self._base.config.stream_scale
        for own_TD, completion in zip(torch.tensor(hidden_TD).split(layout.lengths), completions, strict=True):
            prompt: list[int] = []
            for seen_D in own_TD[: len(own_TD) - len(completion) + 1]:
                prompt.append(self._next_token(prompt, seen_D))
            examples.append(np.array(prompt + completion.tolist()))
        return examples

    def _fit_probe(self) -> torch.Tensor:
        """A linear guess at the token behind an activation, fitted on random tokens. It only orders the search."""
        seeded = torch.Generator().manual_seed(0)
        ids_BT = torch.randint(self._base.config.vocab, (PROBE_ROWS, PROBE_LENGTH), generator=seeded)
        outputs = [self._layers(input_ids=ids, use_cache=False).last_hidden_state for ids in ids_BT.split(16)]
        hidden_ND = _unit(torch.cat(outputs).flatten(0, 1))
        embedding_VD = self._layers.embed_tokens.weight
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
        """One pass for all candidates: each sits in the same place, and attends only to the prefix and itself."""
        ids_T = torch.cat([torch.tensor(prefix, dtype=torch.long), candidates_C])
        places_T = torch.arange(len(ids_T)).clamp(max=len(prefix))
        visible_TT = (places_T[:, None] > places_T) | torch.eye(len(ids_T), dtype=torch.bool)
        output = self._layers(ids_T[None], visible_TT[None, None], places_T[None], use_cache=False)
        return output.last_hidden_state[0, len(prefix) :]


def _unit(rows_ND: torch.Tensor) -> torch.Tensor:
    return torch.nn.functional.normalize(rows_ND, dim=1)
