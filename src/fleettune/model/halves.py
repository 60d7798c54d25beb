"""A device's half of the model: it alone sees tokens and labels. `server_half.py` has the other.

A half that need not be `exact` multiplies in int8, if its processor gains by that. Each half decides for itself.
"""

from collections.abc import Iterator

import numpy as np

from fleettune.model import kernels
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Factors, Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode
from fleettune.model.layer import Graph
from fleettune.model.prediction import MeanRow, Prediction, Summary
from fleettune.model.projection import Start
from fleettune.model.stack import Stack

_ROWS_AT_ONCE = 128


class DeviceHalf:
    """The embedding, the layers below the cut, and the loss."""

    _batch: Batch
    _graphs: list[Graph]

    def __init__(
        self, base: BaseModel, version: Adapter, cut: int, rank: int, exact: bool = True, seed: int = 0
    ) -> None:
        """It trains `rank` of the version's directions. Each leg gives another `seed`, so that all get trained."""
        if not 1 <= cut < base.config.layers:
            raise ValueError(f"cannot cut {base.config.layers} layers at {cut}")
        self._base = base
        directions = len(version[0, "down"].a_RI)
        if seed and rank < directions:
            order_R = np.random.default_rng(seed).permutation(directions)
            version = {key: Factors(a[order_R], b[order_R]) for key, (a, b) in version.items() if key[0] < cut}
        run = kernels.for_model(base.config, exact, sparing=True)
        start = Start(base, version, rank, is_steady=base.config.is_small)  # a large one gains too little
        self._stack = Stack(start, range(cut), run)
        self._sum = np.zeros_like(self._stack.parameters)

    def forward(self, batch: Batch, keep_graph: bool = True) -> Floats:
        self._batch, self._graphs = batch, []  # a pass from which the device was sent back has left its graph
        hidden_TD, self._graphs = self._stack.forward(self._base.embed(batch.inputs_T), batch.layout, keep_graph)
        return hidden_TD

    def gradient(self, summary: Summary, hidden_AD: Floats | None = None) -> Floats:
        return gradient_at_the_head(self._base, self._batch, summary, hidden_AD)

    def loss(self, summary: Summary, hidden_AD: Floats) -> float:
        """The mean cross-entropy over the batch's scored positions.

        A shortlist's logits count from its first token's. So where that is the label, the rounding of the head's input
        cancels.
        """
        log_sum_exp_A = summary.log_sum_exp_A
        if not isinstance(summary, MeanRow):
            log_sum_exp_A += self._base.logits_of(summary.tokens_AK[:, 0], hidden_AD)[0] - summary.logits_AL[:, 0]
        return float(self.losses(Prediction(hidden_AD, log_sum_exp_A))[self._batch.scored_A].mean())

    def losses(self, prediction: Prediction) -> Floats:
        """The loss at each of the answers' positions, scored or not."""
        return prediction.log_sum_exp_A - self._base.logits_of(self._batch.labels_A, prediction.hidden_AD)[0]

    def backward(self, gradient_TD: Floats) -> Floats:
        """Adds to the leg's gradient, each token alike, and returns what it added. The weights stay the version's."""
        added = len(self._batch.labels_A) * self._stack.backward(self._graphs, gradient_TD)[1]
        self._sum += added
        return added

    def take_back(self, added: bytes, codec: Codec) -> None:
        """Takes a pass out of the leg's gradient, given what it added as one encoded row."""
        self._sum -= decode(added, (1, len(self._sum)), codec)[0]

    def change(self) -> Adapter:
        """The leg's one step, of `update_rank`. Only its direction counts: the merge sets its length."""
        trained, gradients = self._stack.as_factors(self._stack.parameters), self._stack.as_factors(self._sum)
        return {key: _steepest_descent(trained[key], gradients[key]) for key in trained}


def gradient_at_the_head(base: BaseModel, batch: Batch, summary: Summary, hidden_AD: Floats | None = None) -> Floats:
    """The gradient at the head's input, of the summed loss over the answer positions' count, which a server knows.

    Only a model with a `logit_cap` needs that input. A shortlist's rows are read a few for each position at a time, so
    in a long pass they take no more memory than the labels' do.
    """

    def rows_of(tokens_KA: Indices) -> Iterator[Floats]:
        if base.config.logit_cap:
            assert hidden_AD is not None
            yield from (base.logits_of(tokens_A, hidden_AD)[1] for tokens_A in tokens_KA)
            return
        at_once = max(1, _ROWS_AT_ONCE // tokens_KA.shape[1])
        for first in range(0, len(tokens_KA), at_once):
            some_KA = tokens_KA[first : first + at_once]
            yield from base.head.rows(some_KA.ravel()).reshape(*some_KA.shape, -1)

    [label_rows_AD] = rows_of(batch.labels_A[None])
    if isinstance(summary, MeanRow):
        errors_AD = summary.mean_row_AD - label_rows_AD
    else:
        base.head.ask_for(summary.tokens_AK)
        errors_AD = np.zeros_like(label_rows_AD)
        for rows_AD, weights_A in zip(rows_of(summary.tokens_AK.T), summary.weights_AK.T, strict=True):
            rows_AD -= label_rows_AD  # before weighing, so that a sure and right prediction cancels exactly
            rows_AD *= weights_A[:, None]
            errors_AD += rows_AD
    errors_AD *= batch.scored_A[:, None] / np.float32(len(errors_AD))
    return errors_AD


def _steepest_descent(trained: Factors, gradient: Factors) -> Factors:
    """Minus the whole matrix's gradient, projected on the changes that these directions can make.

    It does not depend on how the product is split into factors, so it stacks with updates of any rank or version.
    """
    turn_a_RR, turn_b_RR = _orthonormalizer(trained.a_RI), _orthonormalizer(trained.b_RO)
    inputs_RI, outputs_RO = turn_a_RR @ trained.a_RI, turn_b_RR @ trained.b_RO
    along_inputs_RO, along_outputs_RI = turn_a_RR @ gradient.b_RO, turn_b_RR @ gradient.a_RI
    along_outputs_RI -= along_outputs_RI @ inputs_RI.T @ inputs_RI  # the other term has that part
    return Factors(np.vstack([inputs_RI, -along_outputs_RI]), np.vstack([-along_inputs_RO, outputs_RO]))


def _orthonormalizer(x_RW: Floats) -> Floats:
    """The matrix that makes these rows orthonormal, and drops directions that they hardly span."""
    values_R, vectors_RR = np.linalg.eigh(x_RW.astype(np.float64) @ x_RW.T)
    is_spanned_R = values_R > 1e-6 * values_R[-1] + 1e-20
    return (vectors_RR * is_spanned_R / np.sqrt(np.where(is_spanned_R, values_R, 1))).T.astype(np.float32)
