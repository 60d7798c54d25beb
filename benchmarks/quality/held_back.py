"""What holding back more examples gains the verdict, and what it takes from training.

    python -m benchmarks.quality.held_back FOLDER [--task NAME | --file JSONL] [--noise SHARE]

Three devices train ungated through the real commands, and each night's version is marked on unseen examples. The votes
are then replayed on draws from those. A replayed hold changes no later version. Prints a line of JSON.
"""

import json
from pathlib import Path
from random import Random

import click
import numpy as np

from fleettune.coordinator.releases.metrics import Examination, Results
from fleettune.lab.workloads import kestrel
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder
from fleettune.model.votes import Rise, badness, consensus, ruined_night, tally
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import heldout, session, versions
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.wire.calls import KEPT_PASSED, KEPT_WAITING
from tests.support.site import running_site

DEVICES, HARM, HARMED_SHARE, HARMED_NIGHTS = 3, 1.5, 0.1, 3


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--task", default="damage", type=click.Choice(list(kestrel.TASKS)))
@click.option("--file", type=click.File(), help="Prompts and completions of one task, each dealt out once.")
@click.option("--noise", default=0.0, help="The share of examples that are given another one's answer.")
@click.option("--nights", default=12)
@click.option("--examples", default=160, help="For a device each night.")
@click.option("--unseen", default=1500)
@click.option("--draws", default=300)
def main(
    folder: Path, task: str, file: list[str] | None, noise: float, nights: int, examples: int, unseen: int, draws: int
) -> None:
    def day(count: int) -> list[tuple[str, str]]:
        pairs = [pool.pop() for _ in range(count)] if file else work.examples(rng, 0, count)
        return [(prompt, rng.choice(pairs)[1] if rng.random() < noise else answer) for prompt, answer in pairs]

    async def mark(deployment: Deployment, store: Store, ledger: Ledger) -> Results:
        base, head = versions.base_of(deployment, ledger.state), ledger.state.clusters["c1"].head
        marker = Marker.for_sets(base, await versions.read(deployment, store, base, head))
        return heldout._results(marker, Examination(questions, Encoder(base.folder, deployment.token_limit)), head)

    folder.mkdir(parents=True)
    rng, work, marked = Random(0), kestrel.load(task, 0, 1), []
    pool = [(each["prompt"], each["completion"]) for each in map(json.loads, file or [])]
    rng.shuffle(pool)
    questions = [{"prompt": prompt, "completion": answer} for prompt, answer in day(unseen)]
    with running_site(folder.resolve(), "coordinator.discover_tasks=false") as site:
        for night in range(nights):
            for device in range(DEVICES):
                site.write(f"d{device}/{night}.jsonl", day(examples))
                if not night:
                    site.device(f"d{device}")
            site.run("open", "--wait")
            marked.append(session.on_ledger(site.folder / "cluster.toml", mark))
    badness_NE = badness([each.losses_E for each in marked])
    np.save(folder / "badness.npy", badness_NE)
    facts = {
        "task": getattr(file, "name", task),
        "noise": noise,
        "right": [round(each.matches.mean(), 3) for each in marked],
    }
    facts["badness"] = badness_NE.mean(axis=1).round(3).tolist()
    rates = {f"one in {each}": _rates(badness_NE, max(1, examples // each), draws) for each in (20, 10)}
    print(json.dumps(facts | rates))


def _rates(badness_NE: np.ndarray, held: int, draws: int) -> dict[str, float]:
    random, sound, through = np.random.default_rng(0), [], []
    for _ in range(draws):
        sound += _replay(badness_NE, held, random)
        harmed_NE = badness_NE.copy()
        harmed_NE[-HARMED_NIGHTS:] += HARM * (random.random(badness_NE.shape[1]) < HARMED_SHARE)
        through.append(Rise.NONE in _replay(harmed_NE, held, random)[-HARMED_NIGHTS:])
    shares = {"sound not released": np.array(sound) > Rise.NONE, "sound held": np.array(sound) == Rise.CLEAR}
    return {name: round(float(np.mean(each)), 4) for name, each in (shares | {"harm released": through}).items()}


def _replay(badness_NE: np.ndarray, held: int, random: np.random.Generator) -> list[Rise]:
    """The outcome of each night after the first."""

    def rises(nights: list[int]) -> list[np.ndarray]:
        return [*(badness_NE[night] - badness_NE[passed[-1]])[np.concatenate(drawn_NDH[nights], axis=1)]]

    drawn_NDH = random.integers(badness_NE.shape[1], size=(len(badness_NE), DEVICES, held))
    passed, waiting, drift, outcomes = [0], [], 0.0, []
    for night in range(1, len(badness_NE)):
        earlier, fresh = passed[-KEPT_PASSED:], [*waiting, night][-KEPT_WAITING:]
        both = rises(earlier + fresh)
        outcome = max(tally(both).rise, tally(rises(earlier), drift).rise)
        is_ruined = any(ruined_night(each_E, np.repeat(earlier + fresh, held)) for each_E in both)
        if is_ruined or tally(rises(fresh), among=both).rise == Rise.CLEAR:
            outcome = Rise.CLEAR
        if outcome == Rise.NONE:
            drift = max(0.0, drift + consensus(rises(earlier)))
            passed.append(night)
        waiting = fresh if outcome == Rise.UNCLEAR else []
        outcomes.append(outcome)
    return outcomes


if __name__ == "__main__":
    main()
