"""An example with its secrets replaced, under a fixed key."""

from fleettune.device.examples.replacing import KINDS, Replacer

KEY = bytes(32)


def replaced(prompt: str, completion: str = "ok", rules=tuple(KINDS)) -> tuple[str, str]:
    example = Replacer(rules, KEY).replace({"prompt": prompt, "completion": completion})
    return example["prompt"], example["completion"]
