"""Chooses a `Shortlist`'s tokens on a GPU, in two sweeps over the logits and with no wait for the host.

Sorting or summing along a whole vocabulary would take longer than the head's product. So each sweep only reduces blocks
of words, and the choice is made among blocks, and then within the few that were chosen.
"""

import torch
from torch import Tensor

from fleettune.model.gpu.pointwise import log_sum_exp_of_each_block, peak_of_each_block
from fleettune.model.kernels.portable import DRAWN, LIKELIEST

_WORDS_A_BLOCK = 128
CHANCES = 1 + DRAWN
"""Of each position: one for all its draws' blocks, and one for each draw's word."""


def padding_for(vocab: int) -> int:
    return -vocab % _WORDS_A_BLOCK


def choose_tokens(logits_AV: Tensor, chances_AC: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """The likeliest tokens, those drawn from the rest, and the rest's log-sum-exp. It uses up the padded logits."""
    logits_ABW = logits_AV.unflatten(1, (-1, _WORDS_A_BLOCK))
    blocks_AL = peak_of_each_block(logits_ABW).topk(min(LIKELIEST, logits_ABW.shape[1])).indices
    places_AL = logits_ABW.take_along_dim(blocks_AL[..., None], 1).flatten(1).topk(LIKELIEST).indices
    likeliest_AL = blocks_AL.gather(1, places_AL // _WORDS_A_BLOCK) * _WORDS_A_BLOCK + places_AL % _WORDS_A_BLOCK
    logits_AV.scatter_(1, likeliest_AL, -torch.inf)
    masses_AB = log_sum_exp_of_each_block(logits_ABW)
    marks_AM = (chances_AC[:, :1] + torch.arange(DRAWN, device=logits_AV.device)) / DRAWN
    blocks_AM = _draw(masses_AB, marks_AM)
    places_AM = _draw(logits_ABW.take_along_dim(blocks_AM[..., None], 1).float(), chances_AC[:, 1:, None])[..., 0]
    return likeliest_AL, blocks_AM * _WORDS_A_BLOCK + places_AM, masses_AB.logsumexp(1, keepdim=True)


def _draw(logits: Tensor, marks: Tensor) -> Tensor:
    """Where each mark, from 0 to 1, falls along the last dimension's softmax. It never falls on padding."""
    passed = logits.softmax(-1).cumsum(-1)
    places = torch.searchsorted(passed, marks * passed[..., -1:], right=True)
    last = torch.where(logits > -torch.inf, torch.arange(logits.shape[-1], device=logits.device), 0).amax(-1, True)
    return places.minimum(last)
