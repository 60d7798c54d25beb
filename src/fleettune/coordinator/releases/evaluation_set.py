"""Marks versions on the operator's evaluation set, on the coordinator's own core."""

import asyncio
import json
from typing import NamedTuple

import numpy as np

from fleettune.ledger.review import Score
from fleettune.ledger.state import Version
from fleettune.model.adapter import Adapter
from fleettune.model.inference import Inference
from fleettune.model.tokens import Encoder
from fleettune.store.context import Context
from fleettune.store.versions import read_version

KEPT_MARKS = 256


class Marks(NamedTuple):
    losses_E: np.ndarray
    """Of whole answers."""
    matches_E: np.ndarray
    """One where the likeliest answer is exactly the right one, else zero."""

    @property
    def score(self) -> Score:
        return Score(float(self.losses_E.mean()), float(self.matches_E.mean()))


class Marker:
    """Remembers its marks, so that a night costs one pass over each set."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._marks: dict[tuple[str, str], Marks] = {}
        self._one_at_a_time = asyncio.Lock()

    async def mark(self, blob: str, version: Version) -> Marks:
        context = self._context
        async with self._one_at_a_time:
            if (marks := self._marks.pop((blob, version.weights), None)) is None:
                adapter = await read_version(context.store, context.base.config, context.recipe, version)
                marks = await asyncio.to_thread(self._compute, await context.store.blobs.get(blob), adapter)
            self._marks = dict(list(self._marks.items())[-KEPT_MARKS:]) | {(blob, version.weights): marks}
        return marks

    def _compute(self, stored: bytes, adapter: Adapter) -> Marks:
        base = self._context.base
        encoder, model = Encoder(base.folder, self._context.token_limit), Inference(base, adapter)
        usable = [*filter(None, map(encoder.encode_example, json.loads(stored)))]
        marks = [model.mark((np.array(each.ids), each.answer, each.ignored)) for each in usable]
        losses_E, matches_E = np.nan_to_num(np.array(marks, float).reshape(-1, 2), nan=1e3, posinf=1e3).T
        return Marks(losses_E * [each.answer - len(each.ignored) for each in usable], matches_E)
