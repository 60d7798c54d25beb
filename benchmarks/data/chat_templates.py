"""Training's tokens against the prompts that transformers serves, and their cost, under many real chat templates.

python -m benchmarks.data.chat_templates FOLDER    # of .jinja files, such as TRL's `chat_templates`
"""

import json
import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import product
from pathlib import Path

from transformers import AutoTokenizer

from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Encoder, Unusable
from tests.support.served import KINDS, conversation, faults, with_template

EXCHANGES = 1, 3
TIMED_EXCHANGES = 1, 4, 16, 64, 1000


def outcomes(folder: Path) -> Counter[str]:
    encoder, theirs, tally = Encoder(folder, 8192), AutoTokenizer.from_pretrained(folder), Counter[str]()
    for kind, exchanges in product(KINDS, EXCHANGES):
        try:
            found = faults(encoder, theirs, conversation(kind, exchanges, random.Random(exchanges)))
            tally.update([*found, "wrong"] if found else ["right"])
        except Unusable as why:
            tally.update(["skipped", str(why)])
    return tally


def milliseconds(folder: Path, exchanges: int) -> float:
    """The least of three, at the usual token limit."""
    encoder, times = Encoder(folder, 1024), list[float]()
    example = parse_example(conversation("system", exchanges, random.Random(0)))
    for _ in range(3):
        began = time.perf_counter()
        with suppress(Unusable):
            encoder.encode_or_explain(example)
        times.append(time.perf_counter() - began)
    return round(1000 * min(times), 2)


if __name__ == "__main__":
    total = Counter[str]()
    with tempfile.TemporaryDirectory() as scratch:
        for path in sorted(Path(sys.argv[1]).glob("*.jinja")):
            model = with_template(Path(scratch, path.stem), path.read_text())
            total += (own := outcomes(model))
            times = {exchanges: milliseconds(model, exchanges) for exchanges in TIMED_EXCHANGES}
            print(json.dumps({"template": path.stem, "ms": times} | own))
    print(json.dumps(total))
