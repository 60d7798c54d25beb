"""The gated delta rule, forward and backward, a chunk of positions at a time.

Each head has a state S, which maps keys to values. At each position:

    S *= exp(log_decay)
    S += outer(key, strength * (value - key @ S))
    output = query @ S

Call `strength * (value - key @ S)` the position's *correction*. Within a chunk, each correction depends linearly on the
earlier ones, so one triangular system gives them all, and the state is formed only between chunks.

G key heads each serve N value heads. A chunk has C positions, keys have K values, and values have V.
"""

from collections.abc import Sequence
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from fleettune.model.arrays import Floats
from fleettune.model.chunks import Chunk
from fleettune.progress import note_progress

CHUNK = 32
"""Shorter chunks spend more on the state, and longer ones on their system (journal/mixers.md)."""
LEAST_LOG = -30.0
"""A stronger decay counts as this one. That changes nothing in float32, and keeps out subnormals, which are slow."""


class Inputs(NamedTuple):
    """Some heads' inputs at each position, or their gradients. Keys are at most 1 long."""

    queries_TG1K: Floats
    keys_TG1K: Floats
    values_TGNV: Floats
    strengths_TGN1: Floats
    log_decays_TGN1: Floats


def delta_rule(inputs: Inputs, chunks: Sequence[Chunk], out_TGNV: Floats) -> None:
    path = list[Solved]()
    for chunk in chunks:
        del path[chunk.depth :]
        path.append(Solved(inputs, chunk.rows, path[-1].state_after if path else None))
        _by_head(out_TGNV, chunk.rows)[:] = path[-1].outputs()


def delta_rule_gradient(inputs: Inputs, chunks: Sequence[Chunk], gradient_TGNV: Floats) -> Inputs:
    """Works the states out again, and holds only those of one text at a time."""
    gradients, path = Inputs(*(np.empty(x.shape, np.float32) for x in inputs)), list[Solved]()

    def go_back_to(depth: int) -> None:
        while len(path) > depth:
            of_state = path.pop().backward(gradient_TGNV, gradients)
            if of_state is not None:
                path[-1].add_to_state_gradient(of_state)

    for chunk in chunks:
        go_back_to(chunk.depth)
        path.append(Solved(inputs, chunk.rows, path[-1].state_after if path else None))
    go_back_to(0)
    return gradients


class Solved:
    """A chunk with its corrections, given the state before it, which is None at a text's start."""

    def __init__(self, inputs: Inputs, rows: slice, state_GNKV: Floats | None) -> None:
        note_progress()
        queries, keys, values, strengths, log_decays = (_by_head(x, rows) for x in inputs)
        self._rows, self._state, self._queries, self._keys, self._strengths = rows, state_GNKV, queries, keys, strengths
        self._of_state_after: Floats | None = None
        up_to_CC, self._before_CC, _ = _masks(keys.shape[2])
        logs = np.cumsum(log_decays, axis=2)
        self._since_start, self._until_end = _decay(logs), _decay(logs[:, :, -1:] - logs)
        self._between = _decay(logs - logs.mT) * up_to_CC
        keys_G1KC = np.ascontiguousarray(keys.mT)
        self._overlaps = keys @ keys_G1KC
        self._weights = queries @ keys_G1KC * self._between
        # Decays multiply along any chain of positions to the decay between its ends, so they can be applied afterwards.
        self._solver = _inverse_of_one_plus(strengths * self._overlaps) * self._between
        self._errors = values if state_GNKV is None else values - self._since_start * (keys @ state_GNKV)
        self._corrections = (self._solver * strengths.mT) @ self._errors

    def outputs(self) -> Floats:
        outputs = self._weights @ self._corrections
        if self._state is not None:
            outputs += self._since_start * (self._queries @ self._state)
        return outputs

    @cached_property
    def state_after(self) -> Floats:
        state_GNKV = self._keys.mT @ (self._until_end * self._corrections)
        if self._state is not None:
            state_GNKV += self._since_start[:, :, -1:] * self._state
        return state_GNKV

    def add_to_state_gradient(self, of_state: Floats) -> None:
        """Each chunk that starts from `state_after` gives its part before `backward`."""
        if self._of_state_after is not None:
            of_state += self._of_state_after
        self._of_state_after = of_state

    def backward(self, gradient_TGNV: Floats, into: Inputs) -> Floats | None:
        """Writes the gradients of the chunk's inputs, and returns that of the state before it."""
        note_progress()
        queries, keys, strengths, corrections = self._queries, self._keys, self._strengths, self._corrections
        of_outputs, of_after = _by_head(gradient_TGNV, self._rows), self._of_state_after

        of_corrections = self._weights.mT @ of_outputs
        if of_after is not None:
            through_after = self._until_end * (keys @ of_after)
            of_corrections += through_after
        of_scaled_errors = self._solver.mT @ of_corrections
        of_errors = strengths * of_scaled_errors

        corrections_GNVC = np.ascontiguousarray(corrections.mT)
        of_weights = of_outputs @ corrections_GNVC
        of_scaled_overlaps = -(of_scaled_errors @ corrections_GNVC) * self._between * self._before_CC
        of_strengths = _dots(of_scaled_errors, self._errors) + _dots(of_scaled_overlaps, self._overlaps)
        of_overlaps = strengths * of_scaled_overlaps
        of_gaps = (of_weights * self._weights + of_overlaps * self._overlaps) * self._before_CC
        of_logs = of_gaps.sum(axis=3, keepdims=True) - of_gaps.sum(axis=2, keepdims=True).mT
        of_scores = of_weights * self._between
        of_queries = of_scores @ keys
        of_keys = of_scores.mT @ queries + (of_overlaps + of_overlaps.mT) @ keys

        if of_after is not None:
            of_keys += (self._until_end * corrections) @ of_after.mT
            of_gaps_to_end = _dots(through_after, corrections)
            of_logs -= of_gaps_to_end
            of_logs[:, :, -1] += of_gaps_to_end.sum(axis=2)
        of_state = None
        if self._state is not None:
            of_reads = np.concatenate([of_outputs, -of_errors], axis=2) * np.tile(self._since_start, (2, 1))
            by_queries, by_keys = np.split(of_reads @ self._state.mT, 2, axis=2)
            of_queries += by_queries
            of_keys += by_keys
            of_logs += _dots(by_queries, queries) + _dots(by_keys, keys)
            of_state = np.concatenate([queries, keys], axis=2).mT @ of_reads
            if of_after is not None:
                of_after *= self._since_start[:, :, -1:]
                of_state += of_after
                of_logs[:, :, -1] += _dots(*(x.reshape(*x.shape[:2], -1) for x in (of_after, self._state)))

        of_log_decays = np.cumsum(of_logs[:, :, ::-1], axis=2)[:, :, ::-1]
        own = _of_key_heads(of_queries), _of_key_heads(of_keys), of_errors, of_strengths, of_log_decays
        for whole, part in zip(into, own, strict=True):
            _by_head(whole, self._rows)[:] = part
        return of_state


def _inverse_of_one_plus(x_CC: Floats) -> Floats:
    """Inverts the identity plus what lies below the diagonal. It joins inverted blocks in pairs."""
    first, *others = _masks(x_CC.shape[-1])[2]
    inverse_CC = np.eye(x_CC.shape[-1], dtype=np.float32) - x_CC * first
    for corners_CC in others:
        inverse_CC -= inverse_CC @ (x_CC * corners_CC) @ inverse_CC
    return inverse_CC


@cache
def _masks(size: int) -> tuple[Floats, Floats, list[Floats]]:
    """The lower triangle with its diagonal and without, and by size of block, the corners that join two blocks."""
    rows, columns = np.indices((size, size))
    levels = range(max(1, (size - 1).bit_length()))
    corners = [((rows > columns) & ((rows ^ columns) >> level == 1)).astype(np.float32) for level in levels]
    return np.tri(size, dtype=np.float32), np.tri(size, k=-1, dtype=np.float32), corners


def _by_head(x_TGNW: Floats, rows: slice) -> Floats:
    return x_TGNW[rows].transpose(1, 2, 0, 3)


def _of_key_heads(x_GNCK: np.ndarray) -> Floats:
    return x_GNCK if x_GNCK.shape[1] == 1 else x_GNCK.sum(axis=1, keepdims=True)


def _decay(logs: Floats) -> Floats:
    return np.exp(np.minimum(np.maximum(logs, LEAST_LOG), 0))


def _dots(x: Floats, y: Floats) -> Floats:
    return np.vecdot(x, y)[..., None]
