"""How much of a leg's text a curious split server rebuilds: a real leg is trained, with an eavesdropper on its link."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleettune.errors import UserError
from fleettune.lab.leakage.eavesdropper import Eavesdropper
from fleettune.lab.scoring.truth import encoded, read_examples
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode, encode, encode_and_round
from fleettune.model.halves import DeviceHalf
from fleettune.model.prediction import EncodedPrediction, decode_hidden, decode_summary
from fleettune.model.recipe import Recipe
from fleettune.model.server_half import Pass, ServerHalf
from fleettune.model.tokens import Encoded, Encoder

DEVICE_RANK, BATCH = 8, 8


class Leakage(NamedTuple):
    """The shares that were rebuilt exactly."""

    cut: int
    prompt_tokens: float
    completion_tokens: float
    whole_examples: float


def usable_examples(data: Path, base: BaseModel, count: int) -> list[Encoded]:
    if not (examples := encoded(Encoder(base.folder), read_examples(data))[:count]):
        raise UserError(f'{data} has no usable example: give a file with one {{"prompt", "completion"}} a line.')
    return examples


def leakage_by_cut(
    base: BaseModel, examples: Sequence[Encoded], cuts: Sequence[int], codec: Codec
) -> Iterator[Leakage]:
    possible = range(1, base.config.layers)
    if not set(cuts) <= set(possible):
        raise UserError(f"This model has {base.config.layers} layers: give a --cut from 1 to {possible[-1]}.")
    return (leakage_at(cut, base, examples, codec) for cut in cuts or possible)


def leakage_at(cut: int, base: BaseModel, examples: Sequence[Encoded], codec: Codec) -> Leakage:
    rebuilt = overhear_leg(cut, base, examples, codec)
    hits = [(guess == example.ids, example.answer) for guess, example in zip(rebuilt, examples, strict=True)]
    return Leakage(
        cut,
        prompt_tokens=float(np.concatenate([hit[:-answer] for hit, answer in hits]).mean()),
        completion_tokens=float(np.concatenate([hit[-answer:] for hit, answer in hits]).mean()),
        whole_examples=float(np.mean([hit.all() for hit, _ in hits])),
    )


def overhear_leg(cut: int, base: BaseModel, examples: Sequence[Encoded], codec: Codec) -> list[Indices]:
    def sent(tensor: Floats) -> Floats:
        return decode(encode(tensor, codec), tensor.shape, codec)

    recipe = Recipe()
    version = initial_adapter(base.config, recipe.version_rank)
    device = DeviceHalf(base, version, cut, DEVICE_RANK)
    server = ServerHalf(base, version, cut)
    eavesdropper = Eavesdropper(base, version, cut)
    rebuilt: list[Indices] = []
    for start in range(0, len(examples), BATCH):
        batch = Batch.of([(np.array(example.ids), example.answer) for example in examples[start : start + BATCH]])
        hidden, hidden_TD = encode_and_round(device.forward(batch), codec)
        (reply,), _ = server.forward([Pass(batch.layout, hidden, b"", codec, True)], keep_graph=False)
        assert isinstance(reply, EncodedPrediction)
        form = base.config, batch.layout.answer_positions, codec
        summary = decode_summary(reply.summary, *form)
        gradient_AD = sent(device.gradient(summary, decode_hidden(reply.hidden, *form)))
        rebuilt += eavesdropper.rebuild(batch.layout, hidden_TD, summary, gradient_AD)
    return rebuilt
