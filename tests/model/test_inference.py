import numpy as np
import pytest
import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM

from fleettune.errors import UserError
from fleettune.model.adapter import Factors, initial_adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import export_peft, import_peft
from fleettune.model.inference import Inference
from fleettune.model.marking import Marker


def test_an_exported_adapter_read_back_gives_pefts_loss_and_answer(tmp_path):
    base, random = BaseModel(SMALL_MODEL), np.random.default_rng(0)
    start = initial_adapter(base.config, 4)
    changed = {key: Factors(a, random.normal(0, 0.1, b.shape).astype(np.float32)) for key, (a, b) in start.items()}
    export_peft(changed, base.config, tmp_path)
    ours = Inference(base, import_peft(tmp_path, base.config))
    theirs = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(SMALL_MODEL, dtype=torch.float32), tmp_path)

    examples = [(random.integers(1, base.config.vocab, 10 + index), 1 + index % 5) for index in range(11)]
    total = 0.0
    for ids, answer in examples:
        labels = torch.tensor([[-100] * (len(ids) - answer) + ids[-answer:].tolist()])
        total += theirs(input_ids=torch.tensor(ids)[None], labels=labels).loss.item() * answer
    assert ours.loss(examples) == pytest.approx(total / sum(answer for _, answer in examples), rel=1e-4)

    prompt = examples[0][0].tolist()
    greedy = theirs.generate(input_ids=torch.tensor([prompt]), max_new_tokens=6, do_sample=False)[0, len(prompt) :]
    assert Marker(base, changed).answer(prompt, 6) == [
        token for token in greedy.tolist() if token != base.config.eos_id
    ]


def test_an_adapter_that_was_pickled_is_told_to_be_saved_as_safetensors(tmp_path):
    config = BaseModel(SMALL_MODEL).config
    export_peft(initial_adapter(config, 1), config, tmp_path)
    (tmp_path / "adapter_model.safetensors").rename(tmp_path / "adapter_model.bin")
    with pytest.raises(UserError, match="save it as safetensors"):
        import_peft(tmp_path, config)
