"""The morning after, through the real commands."""

import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer

from tests.support.site import running_site

QUESTION = "Parcel 9003 weighs 3 kilos. How heavy is it?"


def test_a_named_clusters_release_answers_on_the_device_and_off_it(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 600)
        site.device("a")
        assert "of c1 is released" in site.run("open", "--wait")
        site.run("name", "c1", "weights")
        assert "cannot be a name" in site.run("name", "c1", "c2", code=1)
        assert "choose from weights" in site.run("ask", "damage", QUESTION, code=1)
        assert "Cluster weights (c1)" in site.run("status")
        assert site.run("ask", "weights", QUESTION) == "3 kilos"

        exported, fetched = site.json("export", "weights", "out"), site.json("fetch", "--state", "a/.fleettune")
        assert (fetched["cluster"], fetched["version"]) == ("weights", exported["version"])
        assert site.metric("coordinator-1", "fleettune_released_version", cluster="weights") == exported["version"]
    files = [tmp_path / folder / "adapter_model.safetensors" for folder in ("out", fetched["folder"])]
    assert files[0].read_bytes() == files[1].read_bytes()
    model = AutoPeftModelForCausalLM.from_pretrained(tmp_path / "out")
    tokenizer = AutoTokenizer.from_pretrained(model.name_or_path)
    ids = torch.tensor([tokenizer(QUESTION + "\n", add_special_tokens=False).input_ids])
    answer = model.generate(input_ids=ids, max_new_tokens=8)[0, ids.shape[1] :]
    assert tokenizer.decode(answer, skip_special_tokens=True) == "3 kilos"
