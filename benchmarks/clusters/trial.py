"""Which gradient makes the best fingerprint, once each example is clipped and the sum is noised.

    python -m benchmarks.clusters.trial [--model DIR]

Every candidate gives a vector of unit length for each example. A device adds them up, and adds the noise that the
guarantee needs. A device is then placed at the nearest mean of a task's other depots, so only the sketches differ.
"""

from collections.abc import Callable
from itertools import combinations
from pathlib import Path
from random import Random

import click
import numpy as np
import torch
from transformers import AutoModelForCausalLM

from benchmarks.clusters import corpora
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder

TASKS = (
    "damage",
    "chat",
    "route",
    "genus",
    "category",
    "define",
    "subject",
    "ending",
    "headword",
    "section",
    "synopsis",
)
TWINS = {"damage-twin": "damage", "category-twin": "category"}
DEPOTS, EACH, BATCH, SIDE = 6, 96, 32, 32
NOISE = 4.0


def unit(rows: np.ndarray) -> np.ndarray:
    return rows / np.maximum(np.linalg.norm(rows, axis=-1, keepdims=True), 1e-9)


def projection(width: int, side: int, seed: int = 0) -> torch.Tensor:
    return torch.randn(width, side, generator=torch.Generator().manual_seed(seed)) / side**0.5


def gradients(model: torch.nn.Module, examples: list) -> dict[str, np.ndarray]:
    """Each example's own gradients, sketched."""
    longest = max(len(each.ids) for each in examples)
    ids = torch.tensor([each.ids + [0] * (longest - len(each.ids)) for each in examples])
    ends, answers = (
        torch.tensor(x)[:, None] for x in zip(*((len(e.ids) - 1, e.answer) for e in examples), strict=True)
    )
    places = torch.arange(longest - 1)
    real, scored = places < ends, (places < ends) & (places >= ends - answers)
    layers, seen = model.model.layers, {}
    watched = {"first": layers[0], "middle": layers[len(layers) // 2], "last": layers[-1]}
    hooks = [
        layer.mlp.down_proj.register_forward_hook(lambda _, x, y, name=name: seen.update({name: (x[0], y)}))
        for name, layer in watched.items()
    ]
    embedded = model.model.embed_tokens(ids[:, :-1]).requires_grad_()
    hidden = model.model(inputs_embeds=embedded, output_hidden_states=True).hidden_states
    for hook in hooks:
        hook.remove()

    def slope(final: torch.Tensor, at: list[torch.Tensor]) -> tuple[torch.Tensor, ...]:
        loss = torch.nn.functional.cross_entropy(model.lm_head(final[scored]), ids[:, 1:][scored], reduction="sum")
        return torch.autograd.grad(loss, at, retain_graph=True)

    def outer(left: torch.Tensor, right: torch.Tensor, where: torch.Tensor) -> torch.Tensor:
        left, right = left @ projection(left.shape[-1], SIDE), right @ projection(right.shape[-1], SIDE, 1)
        return torch.einsum("eti,etj->eij", left * where[..., None], right).flatten(1)

    def by_token(rows: torch.Tensor) -> torch.Tensor:
        return torch.nn.functional.normalize(rows, dim=-1)

    *at_layers, at_head = slope(hidden[-1], [*(y for _, y in seen.values()), hidden[-1]])
    early = model.model.norm(hidden[1])
    (early_slope,) = slope(early, [early])
    labels = by_token(model.lm_head.weight[ids[:, 1:]] - model.lm_head.weight.mean(0))
    inputs = by_token(embedded - model.model.embed_tokens.weight.mean(0))
    found = {f"{name} layer's weights": outer(g, seen[name][0], real) for name, g in zip(seen, at_layers, strict=True)}
    found |= {f"{name} layer's bias": g.sum(1) for name, g in zip(seen, at_layers, strict=True)}
    prompt = by_token((inputs * (real & ~scored)[..., None]).sum(1, keepdim=True)).expand_as(labels)
    found |= {
        "head's weights": outer(at_head, hidden[-1], scored),
        "head's bias": at_head.sum(1),
        "head's bias, each token normalized": (by_token(at_head) * scored[..., None]).sum(1),
        "head fed by layer 1, weights": outer(early_slope, early, scored),
        "head fed by layer 1, bias": early_slope.sum(1),
        "no layers: answer rows": (labels * scored[..., None]).sum(1),
        "no layers: answer rows x previous token": outer(labels, inputs, scored),
        "no layers: answer rows x prompt": outer(labels, prompt, scored),
        "prompt rows": prompt[:, 0],
    }
    return {name: value.detach().numpy() for name, value in found.items()}


def lengths(counts: np.ndarray, per_octave: float = 2.0) -> np.ndarray:
    return unit(np.exp(-((per_octave * np.log2(counts)[:, None] - np.arange(16)) ** 2) / 4))


def counted(examples: list) -> dict[str, np.ndarray]:
    """For comparison, with no weight of the model."""
    tokens = np.zeros((len(examples), 256))
    for row, each in zip(tokens, examples, strict=True):
        row[np.array(each.ids[-each.answer :]) * 2654435761 % 2**32 >> 24] = 1
    answers, prompts = np.array([(each.answer, len(each.ids) - each.answer) for each in examples]).T
    return {"answer tokens, hashed": tokens, "answer length": lengths(answers), "prompt length": lengths(prompts)}


def collect(folder: Path) -> dict[str, np.ndarray]:
    """Task x depot x example x value, for each candidate."""
    model, encoder = AutoModelForCausalLM.from_pretrained(folder).float().requires_grad_(False), Encoder(folder, 96)
    found: dict[str, list[np.ndarray]] = {}
    for name in (*TASKS, *TWINS):
        task = corpora.load(name, 1, DEPOTS)
        for depot in range(DEPOTS):
            pairs = task.examples(Random(f"{name}{depot}"), depot, EACH + 8)
            examples = [each for pair in pairs if (each := encoder.encode(*pair))][:EACH]
            for first in range(0, EACH, BATCH):
                batch = examples[first : first + BATCH]
                for key, rows in (gradients(model, batch) | counted(batch)).items():
                    found.setdefault(key, []).append(rows)
    return {key: np.vstack(rows).reshape(-1, DEPOTS, EACH, rows[0].shape[1]) for key, rows in found.items()}


def centred(rows: np.ndarray) -> np.ndarray:
    return unit(rows) - unit(rows).mean((0, 1, 2))


def whitened(rows: np.ndarray, keep: int, power: float) -> np.ndarray:
    """On the fleet's own top directions, which a real fleet would have to learn through the noise."""
    flat = centred(rows).reshape(-1, rows.shape[-1])
    values, axes = np.linalg.eigh(flat.T @ flat)
    return centred(rows) @ axes[:, -keep:] / np.maximum(values[-keep:], 1e-6) ** power


TREATMENTS: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "normalized": unit,
    "centred": centred,
    "top 16": lambda rows: whitened(rows, 16, 0),
    "whitened": lambda rows: whitened(rows, 128, 0.5),
}


def judge(rows: np.ndarray) -> list[str]:
    rows, rng, tasks = unit(rows), np.random.default_rng(0), len(TASKS)
    depots = rows.mean(2)
    others = (depots.sum(1, keepdims=True) - depots) / (DEPOTS - 1)
    cells = []
    for count in (20, 96):
        devices = rows[:tasks, :, rng.integers(EACH, size=(20, count))].mean(3)
        devices += rng.normal(0, NOISE / count, devices.shape)
        centres = others[:tasks].transpose(1, 0, 2)
        fits = np.einsum("tdnv,dcv->tdnc", devices, centres) - (centres**2).sum(-1)[None, :, None] / 2
        cells.append(f"{(fits.argmax(-1) == np.arange(tasks)[:, None, None]).mean():.0%}")
    halves = rows[:, :, ::2].mean(2), rows[:, :, 1::2].mean(2)

    def apart(one: tuple, other: tuple) -> float:  # without sampling noise
        first, second = (np.atleast_2d(half[one] - half[other]).mean(0) for half in halves)
        return max(float(first @ second), 0) ** 0.5

    within = np.array([apart((t, a), (t, b)) for t in range(tasks) for a, b in combinations(range(DEPOTS), 2)])
    between = np.array([apart((s,), (t,)) for s, t in combinations(range(tasks), 2)])
    twins = [apart((tasks + index,), (TASKS.index(name),)) for index, name in enumerate(TWINS.values())]
    figures = (np.median(between), np.quantile(between, 0.1), np.median(within), np.quantile(within, 0.9), *twins)
    return [*cells, f"{(between[:, None] > within).mean():.0%}", *(f"{figure:.2f}" for figure in figures)]


@click.command()
@click.option("--model", default=SMALL_MODEL, type=Path)
def main(model: Path) -> None:
    found = collect(model)
    columns = "right, 20 | right, 96 | tasks further than depots | tasks apart | tenth | depots apart | ninth tenth"
    click.echo(f"| gradient | treatment | {columns} | {' | '.join(TWINS)} |\n{'| --- ' * 11}|")
    for name, rows in found.items():
        for treatment, treat in TREATMENTS.items():
            click.echo(f"| {' | '.join([name, treatment, *judge(treat(rows))])} |")


if __name__ == "__main__":
    main()
