"""An engine: the process that computes on one core or GPU, a job at a time. It keeps only graphs and caches."""

import gc
import os
import socket
import time
import traceback
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future
from functools import cache, partial
from threading import Thread
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np

from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, of_layers, packed_size, unpack
from fleettune.model.arrays import Adapter, Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, decode_flat, encode_flat
from fleettune.model.gpu.claim import claim_gpu
from fleettune.model.gpu.plain import PlainHalf
from fleettune.model.marking import InPieces, Mark, Marker, Question
from fleettune.model.muon import Muon, flatten
from fleettune.model.prediction import Prediction
from fleettune.model.replica import Move
from fleettune.model.server_half import Activations, Pass, ServerHalf, blank_adapter, warm_up
from fleettune.model.stored_layer import LayerCodec, Probes, StoredLayer
from fleettune.split.worker import margins
from fleettune.split.worker.frames import framed, read
from fleettune.split.worker.idle_cores import IdleCores
from fleettune.split.worker.memory import Block, SharedMemory
from fleettune.split.worker.trays import Parcel, Tray, pack
from fleettune.threads import WatchedThreads
from fleettune.wire.steps import PassKey, Tally

LOOK_EVERY_S = 0.5
GPU_BEGIN_S = 900.0
"""How long the driver's start, loading and compiling may take, before they are watched as any job is."""


class Setup(msgspec.Struct, frozen=True):
    """All that a worker is told at its start. Split servers that differ in any of it get workers of their own."""

    model: str
    rank: int
    cut: int
    gpu: bool
    graphs_bytes: int | None
    """What each engine may have in graphs and shared memory. None on a GPU means all that it has free."""
    longest_piece_s: float


class Sizes(NamedTuple):
    group_positions: int
    """The most that one product should have."""
    graph_positions: int
    """About how many an engine can keep the graphs of."""


class Form(NamedTuple):
    rank: int
    cut: int
    exact: bool


class Weights(NamedTuple):
    """A server half's prepared weights, with a row for each layer."""

    block: Block
    form: Form
    changes: int = 0


class Shard(NamedTuple):
    """A holder's layers of a replica, with a row for each."""

    first: int
    values: Block
    """The parameters and their lead. A step writes to `spare`, so one that is cut short can be taken again."""
    spare: Block
    momentum: Block
    roots: Block
    covariances: Block
    steps: int = 0


class Gradient(NamedTuple):
    """One layer's, in parts: the engines' sums here, and other machines' encoded sums."""

    layer: int
    sums: Sequence[Block]
    encoded: Sequence[bytes]


class Graph(NamedTuple):
    """What an engine keeps between a product's two trips."""

    half: ServerHalf
    activations: Activations
    size: int
    weights: Block
    ages_L: np.ndarray


def _listed(result: object) -> object:
    """A product's replies are made only as they are sent, so that the next job need not wait for that."""
    return [*result] if isinstance(result, Iterator) else result


def _packed(reply: object, tray: Tray | None) -> Parcel | BadTensor | None:
    return reply if reply is None or isinstance(reply, BadTensor) else pack(reply, tray)


def _is_other_than_zero(gradient_AD: Floats | None) -> bool:
    """Row by row, since the first nearly always tells."""
    return gradient_AD is not None and any(row_D.any() for row_D in gradient_AD)


def _answer(head: socket.socket, job: Future[object]) -> None:
    """Replies are matched to jobs by their order, so none may follow one that could not be sent."""
    try:
        if isinstance(error := job.exception(), RuntimeError):  # PyTorch's, after which a GPU may be of no more use
            raise error
        head.sendall(b"".join(framed((error, None) if error else (None, _listed(job.result())))))
    except ConnectionError:
        os._exit(os.EX_OK)
    except Exception:
        traceback.print_exc()
        os._exit(os.EX_SOFTWARE)


class Engine:
    """The head makes one, and each fork of it serves. Its other public methods are the jobs."""

    def __init__(self, setup: Setup) -> None:
        self.setup, self.base, self.memory = setup, BaseModel(setup.model), SharedMemory()
        self.idle_cores = IdleCores(self.base.config)
        self.usual = Form(setup.rank, setup.cut, exact=False)
        self.optimizer = Muon(
            of_layers(blank_adapter(config := self.base.config, setup.rank), range(setup.cut, config.layers))
        )
        self._layers = LayerCodec(config, setup.cut, setup.rank)
        self._new_half: Callable[[Adapter, int, bool], ServerHalf]
        self._new_half, self._has_gpu = partial(PlainHalf if setup.gpu else ServerHalf, self.base), False
        self._room_bytes, self._unwatched_until = setup.graphs_bytes or 0, 0.0
        self._like = cache(lambda form: self._new_half(blank_adapter(config, form.rank), form.cut, form.exact))
        self._halves: dict[Block, tuple[ServerHalf, int]] = {}
        self._graphs: dict[int, Graph] = {}
        self._sums: dict[Block, Block] = {}
        """The one that it adds to, at each of those weights."""
        self._markers: dict[Block, Marker] = {}
        self._markings: dict[int, InPieces[list[Mark]]] = {}
        if not setup.gpu:  # before the forks, which then share all that it leaves
            warm_up(self._like(self.usual))

    def serve(self, head: socket.socket) -> NoReturn:
        """Does jobs in their order, while it reads the next and answers the last."""
        doing, answering = (WatchedThreads(1, partial(np.seterr, all="ignore")) for _ in range(2))
        jobs = head.makefile("rb")
        Thread(target=self._watch, args=(head, doing, answering)).start()
        while job := read(jobs):
            doing.submit(job[0], self, *job[1]).add_done_callback(partial(answering.submit, _answer, head))
        os._exit(os.EX_OK)

    def begin(self, takes_gpu: bool) -> Sizes:
        """Takes a GPU if it is to have one."""
        if not self.setup.gpu:
            self.idle_cores.borrow()
        if takes_gpu:
            self._has_gpu, self._unwatched_until = True, time.monotonic() + GPU_BEGIN_S
            device = claim_gpu()
            try:
                from fleettune.model.gpu.engine import Gpu
                from fleettune.model.gpu.half import GpuHalf

                gpu = Gpu(self.base, device)
                self._new_half, self._room_bytes = partial(GpuHalf, gpu), self._room_bytes or gpu.spare_bytes()
                warm_up(self._like(self.usual))
            except (AssertionError, RuntimeError) as error:  # the first is what a build without CUDA raises
                raise UserError(f"PyTorch cannot use {device} ({error}): mend that, or unset split.gpu.") from None
            gc.freeze()  # or each full collection would walk all of PyTorch
            self._unwatched_until = 0.0
        half = self._like(self.usual)
        group_bytes = half.graph_bytes([Layout((1,), (1,))] * half.group_positions)
        return Sizes(half.group_positions, graph_positions=half.group_positions * self._room_bytes // group_bytes)

    def forget(self, blocks: Sequence[Block], number: int = 0) -> None:
        """Drops what it has made of those blocks, and the graph or the marking of that number."""
        for block in blocks:
            self._halves.pop(block, None)
            self._sums.pop(block, None)
            self._markers.pop(block, None)
            self.memory.unmap(block)
        self._graphs = {at: each for at, each in self._graphs.items() if at != number and each.weights not in blocks}
        self._markings.pop(number, None)

    def forward(
        self, number: int, weights: Weights, passes: list[Pass], shared_bytes: int, trays: list[Tray | None]
    ) -> Iterable[Parcel | BadTensor | None]:
        """A graph that does not fit beside a core's part of the shared memory is worked out a second time."""
        half = self._half(weights)
        size = half.graph_bytes([each.layout for each in passes])
        room_bytes = self._room_bytes - (0 if self.setup.gpu else shared_bytes)
        keeps = size + sum(each.size for each in self._graphs.values()) <= room_bytes
        ages_L = self.memory.margins(weights.block)[:, 0].copy()
        predictions, activations = half.forward(passes, keeps)
        self._graphs[number] = Graph(half, activations, size * keeps, weights=weights.block, ages_L=ages_L)
        return map(_packed, predictions, trays)

    def backward(
        self,
        number: int,
        keys: list[PassKey],
        gradients: list[Floats | None],
        weights: list[float],
        new_sum: Block | None,
        trays: list[Tray | None],
    ) -> Iterable[tuple[Parcel | BadTensor | None, bool]]:
        """Each pass's reply, and whether its gradient was other than zero."""
        if (graph := self._graphs.pop(number, None)) is None:  # its weights were freed while this job was queued
            return [(None, False)] * len(keys)
        if new_sum:
            graph.half.begin_sum(self.memory[new_sum].ravel())
            self._sums[graph.weights], self.memory.margins(new_sum)[:] = new_sum, 0
        totals_LW = self.memory.margins(self._sums[graph.weights])

        def entered(reply: bytes | BadTensor | None, key: PassKey, weight: float) -> bytes | BadTensor | None:
            if weight and not (reply is None or isinstance(reply, BadTensor)):
                totals_LW[:] += margins.entry_of(key, weight, graph.ages_L)
            return reply

        results = graph.half.backward(graph.activations, gradients, weights)
        replies = map(_packed, map(entered, results, keys, weights), trays)
        return zip(replies, map(_is_other_than_zero, gradients), strict=True)

    def write_sum(self, weights: Block) -> Iterator[None]:
        return iter(self._halves[weights][0].write_sum())

    def predict(self, weights: Weights, hidden_TD: Floats, layout: Layout) -> Prediction:
        return self._half(weights).predict(hidden_TD, layout)

    def prepared_floats(self, form: Form) -> int:
        return self._like(form).prepared_floats

    def take_encoded(self, weights: Weights, layer: int, encoded: bytes) -> None:
        margin_W, values = margins.parted(encoded)
        self._prepare(weights, layer, decode_flat(values, weights.form.exact), margin_W)

    def take_held(self, weights: Weights, layer: int, shard: Shard) -> None:
        """Prepares one of a shard's layers."""
        row = layer - shard.first
        self._prepare(weights, layer, self.memory[shard.values][row, 0], self.memory.margins(shard.values)[row])

    def take_stored(self, weights: Weights, layer: int, version: Block) -> None:
        config, (rank, cut, _) = self.base.config, weights.form
        start, stop = (packed_size(config, range(cut + each), rank, VERSION_CODEC) for each in (layer, layer + 1))
        packed = self.memory[version].view(np.uint8)[start:stop].tobytes()
        own = range(cut + layer, cut + layer + 1)
        self._prepare(weights, layer, flatten(unpack(packed, config, own, rank, VERSION_CODEC)))

    def load_held(self, shard: Shard, layer: int, stored: StoredLayer) -> Probes:
        self.memory.margins(shard.values)[layer - shard.first] = 0
        return self._layers.load(layer, stored, *self.memory[shard.values][layer - shard.first])

    def store_held(self, shard: Shard, layer: int) -> tuple[StoredLayer, Probes]:
        return self._layers.store(layer, *self.memory[shard.values][layer - shard.first])

    def encode_held(self, values: Block, row: int, exact: bool) -> bytes:
        return self.memory.margins(values)[row].tobytes() + encode_flat(self.memory[values][row, 0], exact)

    def encode_gradient(self, form: Form, gradient: Gradient) -> bytes:
        margin_W, total_N = self._added_up(form, gradient)
        return margin_W.tobytes() + encode_flat(total_N, form.exact)

    def reset(self, shard: Shard, layer: int, keeps_optimizer: bool = False) -> None:
        self.memory[shard.momentum][layer - shard.first] = 0
        if not keeps_optimizer:
            self._optimizer(shard, layer).forget()

    def step(self, weights: Weights, shard: Shard, gradient: Gradient, move: Move) -> tuple[np.ndarray, Tally]:
        """Moves one layer into the shard's spare block, and prepares it. Returns its part of the change's probe."""
        layer, row = gradient.layer, gradient.layer - shard.first
        optimizer, momentum_N = self._optimizer(shard, layer), self.memory[shard.momentum][row]
        total_W, total_N = self._added_up(weights.form, gradient)
        change_N = move.change(total_N, optimizer, momentum_N[: len(total_N)])
        (after_2N := self.memory[shard.spare][row])[:] = self.memory[shard.values][row]
        move.apply(change_N, *after_2N[:, : len(change_N)])
        age, margin_W = int(self.memory.margins(shard.values)[row, 0]), self.memory.margins(shard.spare)[row]
        margin_W[0] = age + 1
        self._prepare(weights, layer, after_2N[0], margin_W)
        tally = margins.tally_of(total_W, age, weights.block.rows)
        return self._layers.flat_probe(layer, change_N), tally

    def begin_marking(
        self, number: int, version: Block, rank: int, questions: list[Question], end_ids: Collection[int]
    ) -> None:
        if version not in self._markers:
            config, layers = self.base.config, range(self.base.config.layers)
            packed = self.memory[version].tobytes()[: packed_size(config, layers, rank, VERSION_CODEC)]
            self._markers = {version: Marker.for_sets(self.base, unpack(packed, config, layers, rank, VERSION_CODEC))}
        self._markings[number] = self._markers[version].marking(questions, end_ids)

    def mark_on(self, number: int, seconds: float) -> list[Mark] | None:
        """None if it is not finished in that time."""
        until = time.monotonic() + seconds
        try:
            while time.monotonic() < until:
                next(self._markings[number])
        except StopIteration as end:
            return end.value
        return None

    def _watch(self, head: socket.socket, *threads: WatchedThreads) -> None:
        """Hangs up if a job is stuck, as on a GPU or a disk that no longer answers. The head then ends it."""
        while time.monotonic() < self._unwatched_until or not any(
            each.stuck_s(LOOK_EVERY_S, self._has_gpu, self.setup.longest_piece_s) for each in threads
        ):
            time.sleep(LOOK_EVERY_S)
        head.shutdown(socket.SHUT_RDWR)

    def _half(self, weights: Weights) -> ServerHalf:
        block = weights.block
        half, changes = self._halves.get(block) or (self._like(weights.form).at(self.memory[block]), -1)
        if changes != weights.changes:
            half.refresh()
        self._halves[block] = half, weights.changes
        return half

    def _prepare(self, weights: Weights, layer: int, parameters_N: Floats, margin_W: np.ndarray | int = 0) -> None:
        self.memory.margins(weights.block)[layer] = margin_W
        self._like(weights.form).prepare(layer, parameters_N, self.memory[weights.block][layer])

    def _optimizer(self, shard: Shard, layer: int) -> Muon:
        rows = slice(layer - shard.first, layer - shard.first + 1)
        state = self.memory[shard.roots][rows], self.memory[shard.covariances][rows]
        return self.optimizer.over(*state, layer, shard.steps)

    def _added_up(self, form: Form, gradient: Gradient) -> tuple[np.ndarray, Floats]:
        """Its margin, and its values."""
        total_W, total_N = np.zeros(margins.WIDTH, np.int64), np.zeros(self.optimizer.layer_floats, np.float32)
        for block in gradient.sums:
            total_W += self.memory.margins(block)[gradient.layer]
            total_N += self.memory[block][gradient.layer]
        total_N = self._like(form).plain(gradient.layer, total_N)
        for margin_W, values in map(margins.parted, gradient.encoded):
            total_W += margin_W
            total_N += decode_flat(values, form.exact)
        return total_W, total_N
