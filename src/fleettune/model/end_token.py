"""Whether a model can learn to end its answers.

LoRA leaves the head frozen. The rows of tokens that a base model never saw are nearly alike, so that no adapter can
make one of them likelier than the others together, and an answer that should end in one runs on.
"""

import math
from collections.abc import Sequence

import numpy as np

from fleettune.errors import UserError
from fleettune.model.base import BaseModel
from fleettune.model.tokens import Encoder


def check_end_tokens(base: BaseModel) -> None:
    """Raises `UserError` if the head cannot single out the eos, or the token with which the template ends an answer.

    It says nothing of a folder without weights, which is all that `check` downloads.
    """
    try:
        _ = base.head, base.final_norm
    except UserError:
        return
    encoder, eos = Encoder(base.folder), base.config.eos_id
    if not (faulty := _unlearnable(base, encoder, sorted(encoder.end_ids()))):
        return
    candidates = [eos, encoder.closing_id or eos, *encoder.special_ids()]
    others = set(candidates) - set(_unlearnable(base, encoder, candidates))
    best = next((each for each in candidates if each in others), None)
    if best is None:
        advice = "use the model's instruction-tuned version"
    elif eos in faulty:
        advice = f"set eos_token_id in its config.json to {best}, which is {encoder.decode([best], special=True)}"
    else:
        advice = (
            f"give its folder a chat_template.jinja that ends an answer with {encoder.decode([best], special=True)}"
        )
    token = encoder.decode([eos] if eos in faulty else faulty, special=True)
    raise UserError(
        f"The model in {base.folder} was never trained to write {token}, which ends its answers, and no adapter can "
        f"teach it that, so they would run on: {advice}."
    )


def unlearnable_closing(base: BaseModel) -> str | None:
    """The token with which the chat template ends an answer, if the head cannot single it out."""
    encoder = Encoder(base.folder)
    if encoder.closing_id is None or not _unlearnable(base, encoder, [encoder.closing_id]):
        return None
    return encoder.decode([encoder.closing_id], special=True)


def highest_chances(base: BaseModel, tokens: Sequence[int]) -> np.ndarray:
    """For each token, a probability that it cannot exceed, whatever the layers compute.

    The final norm fixes the length of the head's input, so the distance between two rows bounds their logits' gap.
    """
    gain_D = base.final_norm.astype(np.float64) * math.sqrt(base.config.width)
    own_KD, odds_K = base.head.rows(np.array(tokens)) * gain_D, np.zeros(len(tokens))
    for _, tile_VD in base.head.tiles():
        rows_VD = tile_VD * gain_D
        squares_KV = np.vecdot(own_KD, own_KD)[:, None] + np.vecdot(rows_VD, rows_VD) - 2 * own_KD @ rows_VD.T
        odds_K += np.exp(-np.sqrt(squares_KV.clip(0))).sum(axis=1)
    return 1 / odds_K


def _unlearnable(base: BaseModel, encoder: Encoder, tokens: Sequence[int]) -> list[int]:
    """Those that can never be likelier than not. None, if that holds even for a new line, as in an untrained model."""
    new_line, *chances = highest_chances(base, [encoder.prompt("a", plain=True)[-1], *tokens])
    return [token for token, chance in zip(tokens, chances, strict=True) if chance <= 0.5 < new_line]
