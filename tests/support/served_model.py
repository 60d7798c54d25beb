"""The whole model in one process, with gradients as long as a split server makes them."""

import numpy as np

from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.model.arrays import Floats, Indices
from fleettune.model.batch import Batch
from fleettune.model.recipe import pass_length
from fleettune.model.server_half import longest_row


class ServedModel(WholeModel):
    def pass_gradient(self, corpus: Corpus, rows: Indices) -> Floats:
        """Its length matters: a replica shortens a cautious step whose passes were answered well."""
        self._errors: list[Floats] = []
        gradient, errors_AD = self.gradient(corpus, rows), np.vstack(self._errors)
        wanted = pass_length(errors_AD / len(errors_AD), len(rows), longest_row(self._base.head))
        return gradient * (wanted / float(np.linalg.norm(gradient)))

    def _head(self, output_AD: Floats, batch: Batch) -> tuple[float, Floats]:
        loss, errors_AD = super()._head(output_AD, batch)
        self._errors.append(errors_AD.copy())
        return loss, errors_AD
