"""A device asks a real model through real servers, over a scanner's link: its wait, its memory and its bytes.

    python -m benchmarks.speed.asking FOLDER

The adapter is nearly the base model, so each answer is cut to a label's length. The link's delay is added to each call,
as in the emulator, and the device computes on this machine's core. It also counts the answers that equal local ones.
"""

import json
import subprocess
import sys
import time
from pathlib import Path
from statistics import median
from typing import Any

import click

from fleettune.device import asking
from fleettune.device.asking_servers import Asker
from fleettune.device.memory import resident_bytes
from fleettune.ops.capacity.device_kinds import LINKS
from fleettune.wire.calls import Call

NOTES = (
    "The box is soaked through at one corner.",
    "Crushed on top, and it rattles when I lift it.",
    "The tape has been cut and the lid is open.",
    "A dent in the side, but the goods look fine.",
    "The label is torn, so I cannot read the address.",
    "Oil has leaked out of the bottom.",
)
INSTRUCTION = "In one word, what is wrong with this parcel?"


def as_a_device(state: Path, tokens: int, questions: int) -> dict[str, Any]:
    rtt_ms, mbit_s = LINKS["scanner"]
    with Asker(state, "labels") as asker:
        call, answers, seconds = asker._link.call, [], []

        def over_the_link(address: str, which: Call, request: Any, timeout_s: float) -> Any:
            time.sleep(rtt_ms / 1000 + request.ByteSize() * 8 / (mbit_s * 1e6))
            return call(address, which, request, timeout_s)

        asker._link.call = over_the_link
        for number in range(1 + questions):
            started, before = time.monotonic(), asker._limits.traffic.up + asker._limits.traffic.down
            answers.append(asker.ask(f"{INSTRUCTION} {NOTES[number % len(NOTES)]}", tokens))
            seconds.append(round(time.monotonic() - started, 3))
        moved = asker._limits.traffic.up + asker._limits.traffic.down - before
    figures = {"first_s": seconds[0], "median_s": median(seconds[1:]), "longest_s": max(seconds[1:])}
    figures |= {"kb": round(moved / 1000), "peak_mb": resident_bytes("VmHWM") >> 20}
    local = [asking.ask(state, f"{INSTRUCTION} {note}", "labels", tokens) for note in NOTES[: len(answers)]]
    same = sum(ours == theirs for ours, theirs in zip(answers, local, strict=False))
    return figures | {"as_local": f"{same} of {len(local)}"}


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--model", default="HuggingFaceTB/SmolLM2-360M-Instruct")
@click.option("--tokens", default=3, help="Trips for one answer: a label of two tokens, and its end.")
@click.option("--questions", default=18)
@click.option("--device", is_flag=True, hidden=True)
def main(folder: Path, model: str, tokens: int, questions: int, device: bool) -> None:
    if device:  # in a process of its own, which holds nothing of the servers'
        return print(json.dumps({"model": model, "tokens": tokens} | as_a_device(folder, tokens, questions)))
    from fleettune.model.adapter import Factors, initial_adapter
    from fleettune.model.config import ModelConfig
    from fleettune.model.export import export_peft
    from fleettune.model.hub import folder_of
    from tests.support.site import running_site, until

    folder.mkdir(parents=True)
    config = ModelConfig.load(folder_of(Path(model)))
    adapter = {key: Factors(a_RI, b_RO + 1e-4) for key, (a_RI, b_RO) in initial_adapter(config, 32).items()}
    export_peft(adapter, config, folder / "given")
    with running_site(folder, f"model={model}", "coordinator.questions_a_minute=600") as site:
        site.write("set/labels.jsonl", [(f"{note} ({n})", note.split()[-1]) for n in range(4) for note in NOTES])
        site.run("task", "labels", "set/labels.jsonl", "--from", "given")
        site.write("van/day.jsonl", [])
        site.device("van")
        state = folder.resolve() / "van" / ".fleettune"
        until((state / "model" / "layer-0.safetensors").exists)
        site.stop("van")
        site.run("fetch", "--state", state, "--task", "labels")
        options = f"--model={model}", f"--tokens={tokens}", f"--questions={questions}", "--device"
        subprocess.run([sys.executable, "-m", "benchmarks.speed.asking", state, *options], check=True)


if __name__ == "__main__":
    main()
