"""Writes a workload of one labelling task, in which each device may mostly see one label. Needs Debian's wordnet-base.

The devices are those of `fleettune workload`, with its links and its shares of slow and silent ones.
"""

import json
import random
import shutil
import subprocess
import sys
from pathlib import Path

import click

NOUNS = Path("/usr/share/wordnet/data.noun")
LABELS = {"04": "act", "05": "animal", "06": "thing", "13": "food", "15": "place", "18": "person", "20": "plant"}
EXAMPLES, GLOSSES_A_LABEL, HELDOUT_A_LABEL = 12_000, 2400, 200


@click.command()
@click.argument("out", type=click.Path(path_type=Path))
@click.option("--devices", default=120, show_default=True)
@click.option("--skew", default=0.9, show_default=True, help="The chance that an example has its device's own label.")
@click.option("--seed", default=0, show_default=True)
def main(out: Path, devices: int, skew: float, seed: int) -> None:
    """At any skew, a seed gives the same devices and the same held-out examples."""
    each, dice = EXAMPLES // devices, random.Random(seed)
    fleet = f"--easy --tasks damage=1 --drift 0 --devices {devices} --examples {each} --seed {seed}"
    subprocess.run([sys.executable, "-m", "fleettune", "workload", out, *fleet.split()], check=True)
    shutil.rmtree(out / "heldout")
    (out / "canaries.txt").unlink()
    (out / "truth.csv").write_text((out / "truth.csv").read_text().replace("damage", "label"))

    rows = [line.split(" | ") for line in NOUNS.read_text().splitlines() if " | " in line]
    pools = []
    for code, label in LABELS.items():
        glosses = [gloss.split(";")[0].strip()[:100] for head, gloss in rows if head[9:11] == code]
        pools.append([{"prompt": gloss, "completion": label} for gloss in dice.sample(glosses, GLOSSES_A_LABEL)])
    write(out / "heldout" / "label.jsonl", [pool.pop() for pool in pools for _ in range(HELDOUT_A_LABEL)])
    for index, folder in enumerate(sorted((out / "data").iterdir())):
        own = pools[index % len(pools)]
        examples = [(own if dice.random() < skew else dice.choice(pools)).pop() for _ in range(each)]
        write(folder / "night-1.jsonl", examples)


def write(path: Path, examples: list[dict[str, str]]) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(json.dumps(example) + "\n" for example in examples))


if __name__ == "__main__":
    main()
