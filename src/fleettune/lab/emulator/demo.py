"""A small Kestrel night sized to this machine, and what its adapters have learnt."""

import os
import textwrap
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from tokenizers import Tokenizer

from fleettune.errors import UserError
from fleettune.lab.scoring.truth import Truth, encoded
from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.fleet import Scenario
from fleettune.lab.workloads.writer import write_workload
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.export import import_peft
from fleettune.model.inference import Inference
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder

_DEVICES_A_CORE, _FEWEST_DEVICES, _MOST_DEVICES = 20, 40, 200
_EXAMPLES = 200
_WINDOW_S = 200
"""On a slow machine the night is cut short, not the five minutes overrun."""
_HELDOUT = 100
_ANSWER_TOKENS = 40


def prepare(folder: Path | None) -> tuple[Path, Path]:
    """Writes the workload, and returns its folder and the run's."""
    folder = folder or Path("runs") / time.strftime("demo-%Y%m%d-%H%M%S")
    devices = min(max(_DEVICES_A_CORE * len(os.sched_getaffinity(0)), _FEWEST_DEVICES), _MOST_DEVICES)
    scenario = Scenario(
        devices, _EXAMPLES, window_s=_WINDOW_S, links=False, silent=0, drift=0, heldout=_HELDOUT, declare=True
    )
    tasks = {name: kestrel.load(name, scenario.seed, scenario.depots) for name in scenario.task_names}
    try:
        write_workload(folder / "workload", scenario, tasks)
    except OSError as error:
        raise UserError(f"Cannot write {folder} ({error.strerror}): name another folder with --out.") from None
    return folder / "workload", folder / "run"


def lessons(workload: Path, run: Path, devices: Mapping[str, Any]) -> Iterator[str]:
    """Each task's held-out loss and a sample answer, without and with the adapter that most of its devices got."""
    base = BaseModel(run / "base")
    encoder, tokenizer = Encoder(base.folder), Tokenizer.from_file(str(base.folder / "tokenizer.json"))
    before = initial_adapter(base.config, 1)
    truth = Truth(workload, encoder)
    for task, (cluster, _, _) in truth.placings(1, devices).items():
        if cluster is None or not (folder := run / "adapters" / "night-1" / cluster).is_dir():
            yield f"\n{task}: no adapter was released. The report says why."
            continue
        after = import_peft(folder, base.config)
        heldout = truth.heldout[task]
        examples = [(np.array(ids), answer) for ids, answer, *_ in encoded(encoder, heldout)]
        ids, answer = examples[0]
        losses = (f"{Inference(base, adapter).loss(examples):.2f}" for adapter in (before, after))
        yield f"\n{task} (cluster {cluster}): held-out loss {' -> '.join(losses)}"
        yield _labelled("prompt", heldout[0].prompt)
        for label, adapter in (("before", before), ("after", after)):
            written = Marker(base, adapter).answer(ids[:-answer].tolist(), _ANSWER_TOKENS)
            yield _labelled(label, tokenizer.decode(written))
        yield _labelled("wanted", heldout[0].completion)


def _labelled(label: str, text: str) -> str:
    return textwrap.fill(
        " ".join(text.split()) or "(nothing)", 110, initial_indent=f"  {label:8}", subsequent_indent=" " * 10
    )
