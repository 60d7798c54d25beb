"""Loss and exact match as transformers and PEFT compute them, with none of the fleet's own arithmetic."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import torch
import transformers
from peft import PeftModel
from torch import Tensor

from fleettune.model.config import ModelConfig
from fleettune.model.tokens import Encoded

POSITIONS_AT_ONCE = 768  # more leave a core's cache


class Quality(NamedTuple):
    loss: float  # the mean over all completions' tokens and their eos
    exact_match: float  # the share of completions that greedy decoding gives token for token


def load_model(base: Path, adapter: Path | None = None) -> torch.nn.Module:
    transformers.logging.disable_progress_bar()
    config = ModelConfig.load(base)
    attention = "eager" if config.score_cap else None  # the default leaves the cap out
    model = getattr(transformers, config.auto_class).from_pretrained(
        base, dtype=torch.float32, attn_implementation=attention
    )
    return model if adapter is None else PeftModel.from_pretrained(model, adapter)


@torch.no_grad()
def quality(model: torch.nn.Module, examples: Sequence[Encoded]) -> Quality:
    total_loss, matches = 0.0, 0
    for group in similar_lengths(examples):
        logits_AV, labels_A = answer_logits(model, group)
        total_loss += torch.nn.functional.cross_entropy(logits_AV, labels_A, reduction="sum").item()
        right_A = logits_AV.argmax(dim=1) == labels_A
        matches += sum(bool(right.all()) for right in right_A.split([example.scored for example in group]))
    return Quality(total_loss / sum(example.scored for example in examples), matches / len(examples))


def similar_lengths(examples: Sequence[Encoded]) -> Iterator[list[Encoded]]:
    """Groups that need little padding."""
    rest = sorted(examples, key=lambda example: -len(example.ids))
    start = 0
    while start < len(rest):
        count = max(1, POSITIONS_AT_ONCE // len(rest[start].ids))
        yield rest[start : start + count]
        start += count


def answer_logits(model: torch.nn.Module, group: Sequence[Encoded]) -> tuple[Tensor, Tensor]:
    """The logits that predict a completion token or the eos, and those tokens. Padding comes last, so needs no mask."""
    ids_BT = torch.nn.utils.rnn.pad_sequence([torch.tensor(example.ids) for example in group], batch_first=True)
    answers_BT = torch.zeros_like(ids_BT, dtype=torch.bool)
    for row, example in zip(answers_BT, group, strict=True):
        row[len(example.ids) - example.answer : len(example.ids)] = True
        row[[len(example.ids) - example.answer + place for place in example.ignored]] = False
    hidden_BTD = model.get_decoder()(input_ids=ids_BT[:, :-1], use_cache=False).last_hidden_state
    logits_AV, settings = model.get_output_embeddings()(hidden_BTD[answers_BT[:, 1:]]), model.config
    logits_AV = logits_AV / getattr(settings, "logits_scaling", 1)
    if cap := getattr(settings, "final_logit_softcapping", None):
        logits_AV = cap * torch.tanh(logits_AV / cap)
    return logits_AV, ids_BT[answers_BT]
