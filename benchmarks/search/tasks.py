"""Two tasks whose loss keeps falling, as token ids. `python -m benchmarks.search.tasks FOLDER` writes the text of one."""
# ruff: noqa

import random
import re
import sys
import sysconfig
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from fleettune.model.base import SMALL_MODEL


def facts(_):
    """A street of two words has one of 256 depots, and streets are drawn by Zipf's law."""
    table, streets = np.random.default_rng(1), 100_000
    words, pairs = table.permutation(np.arange(500, 4000)), table.permutation(400 * 400)[:streets]
    ids = np.zeros((streets, 5), np.int64) + [300, 0, 0, 310, 0]
    ids[:, 1], ids[:, 2], ids[:, 4] = (
        words[pairs // 400],
        words[400 + pairs % 400],
        words[800 + table.integers(0, 256, streets)],
    )
    shares = np.cumsum(1 / (np.arange(streets) + 10.0))

    def draw(rng, count):
        return [(ids[k], 1) for k in np.searchsorted(shares / shares[-1], rng.random(count))]

    return draw, draw(np.random.default_rng(0), 8000)


def code(folder):
    """Seven tokens of Python source, then the next fourteen. Held-out windows come from other files."""
    held, train = np.load(folder / "held.npy"), np.load(folder / "train.npy", mmap_mode="r")

    def draw(rng, count, text=train):
        return [(np.array(text[at : at + 21], np.int64), 14) for at in rng.integers(0, len(text) - 22, count)]

    return draw, draw(np.random.default_rng(0), 3000, held)


def workload(folder):
    """One task of a workload, as `np.savez` of its padded `ids`, `lengths` and `answers`. The first 4,000 are held out."""
    saved = np.load(folder / "workload.npz")
    ids, lengths, answers = saved["ids"], saved["lengths"], saved["answers"]

    def example(row):
        return ids[row, : lengths[row]].astype(np.int64), int(answers[row])

    def draw(rng, count):
        first = rng.integers(4000, len(ids) - count)  # neighbours are of one device
        return [example(row) for row in range(first, first + count)]

    return draw, [example(row) for row in range(4000)]


if __name__ == "__main__":
    paths = sorted(Path(sysconfig.get_path("purelib")).glob("**/*.py"))
    random.Random(0).shuffle(paths)
    texts = [re.sub(r"[ \t]+", " ", path.read_text(errors="ignore"))[:60_000] for path in paths]
    tokenizer = Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json"))
    files = [np.array(each.ids, np.int16) for each in tokenizer.encode_batch_fast(texts, add_special_tokens=False)]
    np.save(Path(sys.argv[1]) / "held.npy", np.concatenate(files[: len(files) // 25]))
    np.save(Path(sys.argv[1]) / "train.npy", np.concatenate(files[len(files) // 25 :]))
