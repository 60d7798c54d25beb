"""The usual alternative to stacking: pad the factors to one rank, and average each by itself."""

from fleettune.aggregator.clipping import Work
from fleettune.model.adapter import Adapter, Factors


class PadAndAverage:
    """A leg of low rank is padded with the version's own rows.

    Padding with zeros would also shrink every direction that the scanners cannot hold, so this is the stronger form
    of the baseline. It has an outer step size too: `stride` times the mean change of each factor.
    """

    def __init__(self, version: Adapter, stride: float) -> None:
        self.version = version
        self._stride = stride
        self._updates: list[tuple[Adapter, Work]] = []

    def add(self, device_half: Adapter, server_half: Adapter, work: Work) -> None:
        self._updates.append((device_half | server_half, work))

    def finish(self, share: float) -> None:
        updates, self._updates = self._updates, []
        total = sum(work.answer_tokens for _, work in updates)
        self.version = {key: Factors(a_RI.copy(), b_RO.copy()) for key, (a_RI, b_RO) in self.version.items()}
        for update, work in updates:
            weight = self._stride * work.answer_tokens / (1 + work.missed) / total
            for key, change in update.items():
                rank = len(change.a_RI) // 2  # a change is [a; Δa] and [Δb; b₀]
                self.version[key].a_RI[:rank] += weight * change.a_RI[rank:]
                self.version[key].b_RO[:rank] += weight * change.b_RO[:rank]
