"""A family works through the commands, from `check` to an export that answers in PEFT as `ask` does."""

import re
from pathlib import Path

import pytest

from fleettune.model.export import export_peft
from tests.support.families import FAMILIES
from tests.support.models import WHOLE_BLOCKS, model_with_a_tokenizer, random_adapter
from tests.support.site import running_site

_LIKE_ANOTHER = {"llama", "mistral", "qwen 2", "qwen 3", "smollm 3", "phi 3", "phi 3.5", "gemma 2", "gemma 3"}
_LIKE_ANOTHER |= {"ministral 3", "granite 3"}
"""Beyond their arithmetic these have nothing that another row or another test's night lacks."""
QUESTION = "What do 3 and 4 kilos weigh?"


def answer_in_peft(folder: Path) -> str:
    """By the code on the export's card."""
    code = re.search(r"```python\n(.*?)```", (folder / "README.md").read_text(), re.DOTALL)[1]
    exec(code.replace("new_tokens=100", "new_tokens=8"), names := {"adapter_folder": folder, "prompt": QUESTION})
    assert not any("vision" in name and "lora" in name for name, _ in names["model"].named_parameters())
    return names["answer"].strip()


@pytest.mark.parametrize("family", [name for name in FAMILIES if name not in _LIKE_ANOTHER])
def test_a_family_is_checked_planned_imported_trained_judged_asked_and_exported(tmp_path, family):
    untied = {"tie_word_embeddings": False}  # a random model with a tied head only repeats its prompt's last token
    base = model_with_a_tokenizer(tmp_path / "model", **WHOLE_BLOCKS | FAMILIES[family] | untied)
    export_peft(random_adapter(base.config, 4), base.config, tmp_path / "given")
    with running_site(tmp_path, "model=model", "token_limit=64") as site:
        site.write("van/day.jsonl", 160)
        site.write("set/sums.jsonl", 20)
        assert "160 usable" in site.run("check", "van")
        assert site.run("plan", "--model", "model", "--scanners", 10)
        site.run("task", "sums", "set/sums.jsonl", "--from", "given")
        site.run("export", "sums", "before")
        before = site.run("ask", "sums", QUESTION, "--tokens", 8)
        assert before and before == answer_in_peft(tmp_path / "before")

        site.run("evaluation-set", "sums", "set/sums.jsonl")
        site.device("van")
        assert "160 examples saved" in site.run("open", "--wait")
        review = site.json("versions")[-1]["review"]
        assert review["outcome"] == "released" and review["scores"]["new"]["loss"] < review["scores"]["base"]["loss"]
        site.run("export", "sums", "after")
        assert site.run("ask", "sums", QUESTION, "--tokens", 8) == answer_in_peft(tmp_path / "after")
