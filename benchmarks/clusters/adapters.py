"""Plain LoRA adapters for a simulated fleet's clusters, so that its devices can place examples by loss."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random

import torch
from peft import LoraConfig, get_peft_model, get_peft_model_state_dict, set_peft_model_state_dict
from transformers import AutoModelForCausalLM

from fleettune.ledger.state import State
from fleettune.model.batch import Tokens

BATCH = 16


class Adapters:
    """Each night, a cluster's adapter goes on from its own or its parent's, on at most `most` of its examples."""

    def __init__(self, folder: Path, most: int, rate: float) -> None:
        torch.manual_seed(0)
        self._base, self._most, self._rate = (
            AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32),
            most,
            rate,
        )
        self._model = get_peft_model(self._base, LoraConfig(r=16, lora_alpha=32, target_modules="all-linear"))
        self._weights: dict[str | None, dict[str, torch.Tensor]] = {None: self._copy()}
        self.measured = 0
        """Forward passes of one example, for placing."""

    def train(self, state: State, trained: Mapping[str, Sequence[Tokens]]) -> None:
        for name, examples in trained.items():
            start = self._weights.get(name) or self._weights.get(state.clusters[name].parent) or self._weights[None]
            set_peft_model_state_dict(self._model, start)
            some = Random(0).sample(list(examples), min(len(examples), self._most))
            weights = [each for each in self._model.parameters() if each.requires_grad]
            adam, steps = torch.optim.Adam(weights), -(-len(some) // BATCH)
            for step in range(steps):
                adam.param_groups[0]["lr"] = self._rate * min((step + 1) / 3, 1, 2 - 2 * step / steps)
                self._losses(some[BATCH * step :][:BATCH]).mean().backward()
                torch.nn.utils.clip_grad_norm_(weights, 1)
                adam.step()
                adam.zero_grad()
            self._weights[name] = self._copy()

    @torch.no_grad()
    def __call__(self, clusters: Sequence[str], examples: Sequence[Tokens]) -> dict[str, list[float]]:
        found = {}
        for name in clusters:
            set_peft_model_state_dict(self._model, self._weights[name])
            found[name] = self._losses(examples).tolist()
            self.measured += len(examples)
        return found

    def _copy(self) -> dict[str, torch.Tensor]:
        return {key: value.clone() for key, value in get_peft_model_state_dict(self._model).items()}

    def _losses(self, examples: Sequence[Tokens]) -> torch.Tensor:
        """Each one's mean over its answer."""
        ids_ET = torch.nn.utils.rnn.pad_sequence([torch.tensor(each[0]).long() for each in examples], batch_first=True)
        ends_E1, answers_E1 = torch.tensor([(len(each[0]) - 1, each[1]) for each in examples]).T[:, :, None]
        places_T = torch.arange(ids_ET.shape[1] - 1)
        scored_ET = (places_T < ends_E1) & (places_T >= ends_E1 - answers_E1)
        logits = self._base.lm_head(self._base.model(ids_ET[:, :-1], use_cache=False).last_hidden_state[scored_ET])
        each = torch.nn.functional.cross_entropy(logits, ids_ET[:, 1:][scored_ET], reduction="none")
        return torch.zeros(len(examples)).index_add(0, scored_ET.nonzero()[:, 0], each) / scored_ET.sum(1)
