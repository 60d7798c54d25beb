"""A real device's peak memory against its `--memory-mb`, on conversations of a given length.

python -m benchmarks.data.device_memory --model FOLDER --memory-mb 400 --tokens 2000
"""

import json
import random
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import click

from fleettune.model.shapes import example_of
from fleettune.model.tokens import Encoder
from tests.support.site import running_site

WORDS = ["box", "van", "late", "wet", "north", "door", "left", "open", "red", "driver", "road", "gate"]


def conversation(encoder: Encoder, tokens: int, rng: random.Random) -> dict:
    """Within a few tokens of that length, and never over it. A model without a template gets plain text."""
    words = rng.choices(WORDS, k=tokens)
    while True:
        asked, answered = " ".join(words[:-20]), " ".join(words[-20:])
        turns = [{"role": "user", "content": asked}, {"role": "assistant", "content": answered}]
        record = {"messages": turns} if encoder.chat else {"text": f"{asked} {answered}"}
        if (excess := len(encoder.encode_or_explain(example_of(record)).ids) - tokens) <= 0:
            return record
        del words[: -(-excess // 2)]


@click.command()
@click.option("--model", type=click.Path(exists=True, path_type=Path), required=True)
@click.option("--memory-mb", default=400)
@click.option("--tokens", default=190, help="In each example.")
@click.option("--examples", default=64)
def main(model: Path, memory_mb: int, tokens: int, examples: int) -> None:
    encoder, rng = Encoder(model, 10**6), random.Random(0)
    settings = f"model={model.resolve()}", f"token_limit={max(192, -(-tokens // 64) * 64)}"
    with tempfile.TemporaryDirectory() as folder, running_site(Path(folder), *settings) as site:
        (site.folder / "scanner").mkdir()
        lines = (json.dumps(conversation(encoder, tokens, rng)) + "\n" for _ in range(examples))
        (site.folder / "scanner/day.jsonl").write_text("".join(lines))
        site.device("scanner", "--nights", 1, "--memory-mb", memory_mb)
        site.run("open")
        process, peak_kb = site.processes["scanner"], 0
        while process.poll() is None:
            with suppress(OSError, IndexError):
                peak_kb = int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
            time.sleep(0.05)
        sent, read = site.history("scanner", "sent"), site.history("scanner", "read")
        figures = {
            "model": model.name,
            "memory_mb": memory_mb,
            "tokens_each": tokens,
            "peak_mb": round(peak_kb / 1024),
            "examples_saved": sum(line["examples"] for line in sent),
            "tokens_saved": sum(line["tokens"] for line in sent),
            "cut_short": read[-1]["trimmed"] if read else None,
            "plans": sorted({(line["cut"], line["batch"]) for line in site.history("scanner", "handed")}),
            "refused": [line["why"] for line in site.history("scanner", "refused")],
        }
        click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
