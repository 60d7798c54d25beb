"""A workload's references: pooled training on 1, 1/2, 1/4, ... of each task's data, each size at its best rate.

Every training leaves one small file, in a folder named by a hash of all that it depends on. So machines can share out
the work, and merge their caches by copying.
"""

import hashlib
import json
import math
import multiprocessing
import os
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import cached_property
from itertools import product
from pathlib import Path

import numpy as np

from fleettune.errors import UserError
from fleettune.lab.scoring import pooled
from fleettune.lab.scoring.efficiency import Point
from fleettune.lab.scoring.truth import Day, Truth, encoded
from fleettune.lab.scoring.whole_model import Corpus
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.tokens import Encoder

RATES = tuple(0.001 * 2.0**power for power in range(-6, 8))
FIRST_RATE = 0.004
"""Where tuning starts on a model 128 wide, if no neighbouring size is known. Wider models start lower."""


def untried(losses: Mapping[float, float], guess: float) -> list[float]:
    """The rates to train next. None once both neighbours of the best have been tried."""
    if not losses:
        best = min(RATES, key=lambda rate: abs(math.log(rate / guess)))
    else:
        best = min(losses, key=lambda rate: (losses[rate], rate))  # the lowest, if all diverged
    index = RATES.index(best)
    return [rate for rate in RATES[max(0, index - 1) : index + 2] if rate not in losses]


def default_cache() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fleettune" / "references"


class References:
    def __init__(
        self,
        workload: Path,
        base: BaseModel,
        token_limit: int,
        method: pooled.Method,
        cache: Path,
        say: Callable[[str], None],
        rates: Collection[float] = (),
    ) -> None:
        """With `rates`, only those are trained, and none is searched for."""
        self._base, self.method, self._say, self.rates = base, method, say, rates
        self._encoder = Encoder(base.folder, token_limit)
        self.truth = Truth(workload, self._encoder)
        self._pools: dict[str, Corpus] = {}
        model = [
            base.folder / "config.json",
            base.folder / "tokenizer.json",
            *sorted(base.folder.glob("*.safetensors")),
        ]
        heldout = [workload / "heldout" / f"{task}.jsonl" for task in self.truth.heldout]
        data = [path for day in self.truth.days for path in self.truth.files(day)]
        files = [*model, workload / "truth.csv", *heldout, *data]
        self._folder = cache / _digest(repr((method, token_limit)), files)

    @cached_property
    def heldout(self) -> dict[str, Corpus]:
        return {task: Corpus.of(encoded(self._encoder, examples)) for task, examples in self.truth.heldout.items()}

    def examples(self, task: str) -> int:
        """The usable ones of all nights."""
        return int(self._kept(task, "examples", lambda: len(self._pool(task))))

    def base_loss(self, task: str) -> float:
        nothing = initial_adapter(self._base.config, self.method.rank)
        return self._kept(task, "base", lambda: pooled.heldout_loss(self._base, nothing, self.heldout[task]))

    def point(self, task: str, halvings: int) -> Point:
        self.train([task], [halvings], self.rates)
        while not self.rates and (rates := untried(self._losses(task, halvings), self._guess(task, halvings))):
            self.train([task], [halvings], rates)
        loss, rate = min((loss, rate) for rate, loss in self._losses(task, halvings).items())
        if loss == math.inf:
            raise UserError(f"Pooled training on {task} diverged at every rate: check the model's weights.")
        return Point(self.examples(task) >> halvings, loss, rate)

    def train(self, tasks: Collection[str], sizes: Collection[int], rates: Collection[float]) -> None:
        """Trains all of these that the cache lacks, at once. Each size's examples include the smaller's."""
        jobs = {}
        for task, halvings, rate in product(tasks, sizes, rates):
            if rate not in self._losses(task, halvings):
                pool = self._pool(task)
                rows = np.random.default_rng(0).permutation(len(pool))[: len(pool) >> halvings]
                if not len(rows):
                    raise UserError(f"{task} has only {len(pool)} usable examples: ask for fewer halvings.")
                self._say(f"{task}: training with {self.method.optimizer} on {len(rows):,} examples at {rate}")
                jobs[task, f"{halvings}-{rate}"] = pooled.Job(self.method, rate, pool, rows, self.heldout[task])
        for (task, name), loss in zip(jobs, pooled.train(self._base, list(jobs.values())) if jobs else (), strict=True):
            self._keep(task, name, loss)

    def _losses(self, task: str, halvings: int) -> dict[float, float]:
        paths = {rate: self._folder / task / f"{halvings}-{rate}" for rate in RATES}
        return {rate: float(path.read_text()) for rate, path in paths.items() if path.exists()}

    def _guess(self, task: str, halvings: int) -> float:
        for distance in (1, -1, 2, -2, 3, -3):
            if losses := self._losses(task, halvings + distance):
                return min(losses, key=losses.__getitem__)
        return FIRST_RATE * 128 / self._base.config.width

    def _pool(self, task: str) -> Corpus:
        if task not in self._pools:
            days = [day for day in self.truth.days if task in (day.first_task, day.last_task)]
            with multiprocessing.get_context("fork").Pool(pooled.cores(), _adopt, (self.truth, task)) as workers:
                self._pools[task] = Corpus.joined(workers.map(_tokenized, days))
        return self._pools[task]

    def _kept(self, task: str, name: str, compute: Callable[[], float]) -> float:
        if not (path := self._folder / task / name).exists():
            self._keep(task, name, compute())
        return float(path.read_text())

    def _keep(self, task: str, name: str, value: float) -> None:
        draft = self._folder / task / f"draft-{os.getpid()}"
        try:
            draft.parent.mkdir(parents=True, exist_ok=True)
            draft.write_text(f"{value}\n")
            draft.replace(draft.with_name(name))
        except OSError as error:
            raise UserError(f"Cannot write {draft.parent} ({error.strerror}): name another --cache.") from error


def _digest(settings: str, files: Iterable[Path]) -> str:
    digests = [settings]
    for path in files:
        with path.open("rb") if path.is_file() else Path(os.devnull).open("rb") as file:
            digests.append(hashlib.file_digest(file, "sha256").hexdigest())
    return hashlib.sha256(json.dumps(digests).encode()).hexdigest()[:24]


_job: tuple[Truth, str]  # in a tokenizing process, which inherits it


def _adopt(truth: Truth, task: str) -> None:
    global _job
    _job = truth, task


def _tokenized(day: Day) -> Corpus:
    truth, task = _job
    return Corpus.of(truth.gathered(day)[task])
