"""What marking an evaluation set costs one core, which is how a GPU's host marks too.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.speed.marking FOLDER

FOLDER has a model, or gets Llama 3.2 1B's shape with random weights. Those answer wrongly from the first token, and
write on to the limit, which is the most that an answer can cost. A right answer costs no writing.
"""

import json
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.speed.llama_shape import write_model
from benchmarks.speed.step import RANK
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.heap import keep_freed_memory
from fleettune.model.marking import GROUP_EXAMPLES, Marker, Question, finished, grouped

SHAPES = {"a label": (17, 4), "a note": (64, 16), "a summary": (152, 40)}
"""The tokens of a prompt and of its answer."""


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
def main(folder: Path) -> None:
    keep_freed_memory()
    base, random = BaseModel(write_model(folder)), np.random.default_rng(0)
    began = time.thread_time()
    marker = Marker.for_sets(base, initial_adapter(base.config, RANK))
    marker.answer([1, 2, 3], most_tokens=2)
    click.echo(json.dumps({"loading_s": round(time.thread_time() - began, 1)}))
    for name, (prompt, answer) in SHAPES.items():
        figures = {}
        for case, most_tokens in {"right_ms": 0, "running_on_ms": 2 * answer + 16}.items():
            examples = random.integers(base.config.vocab, size=(GROUP_EXAMPLES, prompt + answer)).tolist()
            questions = [Question(ids, answer, (), most_tokens) for ids in examples]
            group, began = next(grouped(questions, base.config)), time.thread_time()
            finished(marker.marking([questions[at] for at in group], end_ids=()))
            figures[case] = round(1000 * (time.thread_time() - began) / len(group), 1)
        click.echo(json.dumps({"example": name} | figures))


if __name__ == "__main__":
    main()
