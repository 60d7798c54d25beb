"""What int8 products cost in learning: pooled training in float32 and in int8, on the same examples in the same order.

    python benchmarks/int8_learning.py MODEL WORKLOAD TASK EXAMPLES RATE SEED

A third training, in int8 on half of the examples, turns the difference in held-out loss into data efficiency.
"""

import json
import sys
from pathlib import Path

import numpy as np

from fleettune.audit import pooled
from fleettune.audit.truth import Truth, encoded
from fleettune.audit.whole_model import Corpus
from fleettune.model.base import BaseModel
from fleettune.model.tokens import Encoder

model, workload, task, examples, rate, seed = sys.argv[1:]
truth, pool = Truth(Path(workload), encoder := Encoder(model)), []
for day in np.random.default_rng(int(seed)).permutation(len(truth.days)):
    if len(pool) < 4 * int(examples) and truth.days[day].first_task == task:
        pool += truth.gathered(truth.days[day])[task]
corpus, heldout = Corpus.of(pool), Corpus.of(encoded(encoder, truth.heldout[task][:1000]))
rows, losses = np.random.default_rng(int(seed)).permutation(len(pool))[: int(examples)], {}
for name, some in {"int8": rows, "int8, half": rows[: len(rows) // 2], "float32": rows}.items():
    training = pooled.Training(BaseModel(model), pooled.Method(), float(rate), 1, exact=name == "float32")
    pooled.run_trainings([training], corpus, some, heldout)
    losses[name] = round(training.loss, 4)
efficiency = 2 ** ((losses["float32"] - losses["int8"]) / (losses["int8, half"] - losses["int8"]))
print(json.dumps({"model": Path(model).name, "task": task, "examples": len(rows), **losses, "efficiency": efficiency}))
