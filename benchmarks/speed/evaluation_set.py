"""How long an evaluation set's verdict takes, through the real commands.

    python -m benchmarks.speed.evaluation_set FOLDER MODEL TRAIN.jsonl CHECKED.jsonl [--split N]

Prints a line of JSON for each night, with the seconds from its close to its verdict by the ledger's clock.
"""

import gzip
import json
from itertools import islice
from pathlib import Path

import click

from fleettune.coordinator.settings import Settings
from tests.support.site import running_site

DEVICES = 3
_PATH = click.Path(path_type=Path, resolve_path=True)


@click.command()
@click.argument("folder", type=_PATH)
@click.argument("model", type=_PATH)
@click.argument("train", type=_PATH)
@click.argument("checked", type=_PATH)
@click.option("--split", default=8, help="Split servers.")
@click.option("--nights", default=3)
@click.option("--examples", default=100, help="For each device and night.")
def main(folder: Path, model: Path, train: Path, checked: Path, split: int, nights: int, examples: int) -> None:
    folder.mkdir(parents=True)
    pairs = ((each["prompt"], each["completion"]) for each in map(json.loads, train.read_text().splitlines()))
    shipped = (
        f"coordinator.held_back={Settings().most_held_back(is_small_fleet=True)}",
        f"coordinator.quorum={Settings.quorum}",
    )
    with running_site(folder, f"model={model}", *shipped, split=split) as site:
        site.run("task", "work", checked)
        site.run("evaluation-set", "work", checked)
        for night in range(1, nights + 1):
            for device in range(DEVICES):
                site.write(f"d{device}/{night}.jsonl", [*islice(pairs, examples)])
                if night == 1:
                    site.device(f"d{device}")
            site.run("open", "--wait")
        site.run("archive", "archive")
    parts = (gzip.decompress(path.read_bytes()) for path in sorted(folder.glob("archive/*.jsonl.gz")))
    for line in map(json.loads, b"".join(parts).splitlines()):
        if line["kind"] == "closed":
            closed_at = line["t"]
        elif line["kind"] == "review":
            print(json.dumps({"seconds": round(line["t"] - closed_at, 1), line["outcome"]: line["why"]}))


if __name__ == "__main__":
    main()
