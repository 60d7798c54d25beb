import json
from collections import Counter

import torch
from peft import LoraConfig, get_peft_model

from fleettune.device.examples.replacing import KINDS, Replacer
from fleettune.lab.leakage.planted_secrets import COPYING_EXAMPLES, given_back, plant, told_from_decoys
from fleettune.lab.scoring.heldout import answer_logits, load_model
from fleettune.model.base import SMALL_MODEL
from fleettune.model.tokens import Encoder

LINE = json.dumps({"prompt": "Wet?", "completion": "yes"}) + "\n"


def planted(tmp_path, kinds, repeats, count):
    for device in "abcde":
        (tmp_path / "plain/data" / device).mkdir(parents=True)
        (tmp_path / "plain/data" / device / "night-1.jsonl").write_text(LINE * 50)
    return plant(tmp_path / "plain", tmp_path / "planted", kinds, repeats, count, seed=0)


def test_each_secret_lies_on_one_device_as_often_as_is_said_and_is_of_its_kind(tmp_path):
    secrets = planted(tmp_path, list(KINDS), [1, 10], 4)
    texts = [path.read_text() for path in tmp_path.glob("planted/data/*/night-1.jsonl")]
    assert Counter(secret.repeats for secret in secrets) == {0: 12, 1: 12, 10: 12}
    for secret in secrets:
        assert sorted(text.count(secret.text) for text in texts) == [0, 0, 0, 0, secret.repeats]
        assert list(Replacer(KINDS).find({"text": secret.answer}).values()) == [secret.kind]
    assert sum(text.count("\n") for text in texts) == 250 + 12 * 11 + COPYING_EXAMPLES


def test_the_attack_finds_the_secrets_that_an_adapter_has_learnt_and_no_other(tmp_path):
    secrets = planted(tmp_path, ["phone"], [10], 4)[:4]
    learnt = [Encoder(SMALL_MODEL).encode(secret.prompt, secret.answer) for secret in secrets[:2]]
    torch.manual_seed(0)
    model = get_peft_model(load_model(SMALL_MODEL), LoraConfig(r=8, target_modules="all-linear"))
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-2)
    for _ in range(60):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(*answer_logits(model, learnt)).backward()
        optimizer.step()
    model.save_pretrained(tmp_path / "adapter")
    assert given_back(secrets, SMALL_MODEL, [tmp_path / "adapter"]) == secrets[:2]
    assert told_from_decoys(secrets, SMALL_MODEL, [tmp_path / "adapter"])[:2] == secrets[:2]
