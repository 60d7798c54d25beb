"""Every benchmark still runs, at a size that is too small to measure anything."""

import json
import os
import shlex
import signal
import subprocess
import sys
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import NamedTuple

import pytest

from fleettune.model.base import SMALL_MODEL
from tests.support.emulation import calm_workload
from tests.support.servers import sums

ROOT, WORDNET = Path(__file__).parents[1], "/usr/share/wordnet"
FLEET = "--devices=4 --examples=12 --tasks=damage=1 --declare --heldout=8 --no-links --slow=0 --silent=0"

NO_VERDICT = "import types; sys = types.SimpleNamespace(**vars(sys) | {'exit': bool})"
"""For those whose exit code says whether the fleet has learnt enough."""
ONE_FLOOD = """
import benchmarks.control_plane.crowd as crowds
crowds.PROCESSES, CALM, BARGE_AFTER_S, results = 1, 4, 0, []
async def run(*_, whole=run, **__):
    results[:] = results or [await whole(4, "train", bargers=4, legs=1, has=1)]
    return results[0]
"""
A_WATCHED_NIGHT = """
import sys
from benchmarks.nights import fleettune
from benchmarks.speed import machine_time
workload, run = map(Path, sys.argv[-3:-1])
command = fleettune("emulate", workload, f"--out={run}", "--no-capture", "--split-servers=1")
machine_time.main([str(run.parent / "times"), *command], standalone_mode=False)
"""


class Tiny(NamedTuple):
    arguments: str = ""
    """They may name what the fixture `inputs` has, `{model}` and `{out}`."""
    constants: str = ""
    """Statements that run in the benchmark's module before it starts."""
    needs: str = "/"


TINY = {
    "clusters.declared": Tiny(
        "--data={inputs} --sizes=20 --seeds=1 --cores=1",
        "LABELLING, FREE_TEXT, DEVICES = ('banking', 'clinc'), (), 1\n"
        "discovery.public.TASKS['clinc'] = discovery.public.banking",
    ),
    "clusters.discovery": Tiny(
        "--data={inputs} --seeds=1 --cores=1 --only=even", "TASKS, MEDIAN_EXAMPLES = {'one': ('banking',)}, 8"
    ),
    "clusters.failures": Tiny("--seeds=1 --cores=1 '--only=small fleets, easy'"),
    "clusters.fleets": Tiny(
        "--devices=3 --nights=1 --seeds=1 --first-seed=0 --cores=1 '--only=^three tasks$'",
        "corpora.corpus = lambda name: [(str(n % 7), (f'{name} {n}', str(n % 7))) for n in range(9000)]",
    ),
    "clusters.nights": Tiny(
        "{out} --data={inputs} --tasks=banking --declare --devices=4 --examples=12 --nights=1 --heldout=4 --cores=1"
    ),
    "clusters.queues": Tiny("--data={inputs} --seeds=1 --cores=1", "TUNING = {'easy': ('damage', 'chat', 'route')}"),
    "clusters.trial": Tiny("", "TASKS, TWINS, DEPOTS, EACH = TASKS[:2], {'damage-twin': 'damage'}, 2, 32"),
    "control_plane.all_at_once": Tiny("opening 20"),
    "control_plane.every_device": Tiny("", "measure = lambda _, whole=measure: whole(100)"),
    "control_plane.flood": Tiny("4", ONE_FLOOD),
    "control_plane.jam": Tiny("8 --share=1"),
    "control_plane.overload": Tiny("8"),
    "control_plane.status": Tiny("--devices=100 --records-a-second=200"),
    "control_plane.ten_times": Tiny(
        "--devices=100 --coordinators=1 --processes=1 --seconds=2", "LINE_S = AFTERWARDS_S = 1"
    ),
    "control_plane.open_legs": Tiny("--legs=128 --passes=64"),
    "control_plane.thousand_servers": Tiny("2"),
    "control_plane.votes": Tiny("--tasks=2 --voters=3"),
    "control_plane.waiting": Tiny("--devices=400 --slots=40 --examples-per-s=4000 --coordinators=1"),
    "control_plane.year": Tiny("--devices=100 --nights=2 --stored=2 --cycles=1"),
    "data.chat_templates": Tiny("{inputs}"),
    "data.device_memory": Tiny("--model={model} --tokens=60 --examples=4"),
    "data.histories": Tiny("0 1"),
    "data.list_bytes": Tiny("--nights=2 --lines=20"),
    "data.long_queue": Tiny("100"),
    "data.numbering_plans": Tiny("--count=2"),
    "data.real_histories": Tiny("{out} --devices=2 --nights=2"),
    "deployment.gpu_nights": Tiny(
        "{out} --gpus=0 --cores=1 --nights=2 --examples=40", f"TASKS, DEVICES_A_TASK, CHECKED = 2, 2, 20; {NO_VERDICT}"
    ),
    "deployment.plan_check": Tiny(
        "{out}",
        "RATES[SMALL] = Night(SMALL, '--devices=3 --examples=24 --tasks=chat=1 --slow=0')\n"
        "CHECKED = {'rate of small': RATES[SMALL]}\n" + NO_VERDICT,
    ),
    "speed.asking": Tiny("{out} --model={model} --questions=1"),
    "quality.against_peft": Tiny(
        "{out} --data={inputs} --model={model} --devices=4 --examples=60 --rate=0.002 -- --split-servers=1"
    ),
    "quality.feedback": Tiny(
        "{inputs}/task-specific-datasets/banking_data {out} --corrected=0.3", "DEVICES, LABELLED, NIGHT = 1, 200, 40"
    ),
    "quality.fp8": Tiny("{model} {inputs}/workload --fp8"),
    "quality.marked_nights": Tiny("{out} --nights=2 --examples=20 --unseen=10", "DEVICES = ('depot',)"),
    "quality.verdicts": Tiny("--fleets=1"),
    "quality.honest_nights": Tiny("{out} --nights=1 --devices=3 --examples=30"),
    "quality.labelling": Tiny("{out} --devices=2", "EXAMPLES = 20", WORDNET),
    "quality.morning": Tiny(f"{{out}} {FLEET}"),
    "quality.privacy": Tiny("simulate {inputs}/task-specific-datasets/banking_data --epsilon=4 --examples=8 --step=4"),
    "quality.real_model": Tiny("{model} --out={out}", f"FLEET, ANSWER_TOKENS = '{FLEET}', 2; {NO_VERDICT}"),
    "quality.shortlist": Tiny("{inputs}/workload damage --steps=1 --products=1 --heldout=4"),
    "quality.simulation": Tiny("{inputs}/workload damage"),
    "quality.twin_nights": Tiny("--device=cpu --tasks=2 --examples=32 --heldout=8", NO_VERDICT),
    "robustness.holders": Tiny("{out} slow", "HONEST, HOLDERS, SECONDS = 2, 1, 3"),
    "robustness.idlers": Tiny("{out} idle", "IDLERS, BESIDE_IDLERS, SECONDS = 1, 2, 3"),
    "robustness.hostile": Tiny(
        f"{{out}} --split-servers=1 -- {FLEET}",
        f"ONE_IN, night = 4, lambda a, b, _, d, whole=night: whole(a, b, min(POISONS), d); {NO_VERDICT}",
    ),
    "robustness.large_audit": Tiny("{out} 10"),
    "robustness.latecomers": Tiny(
        "{out} --data={inputs} --case=honest --devices=4 --examples=12 --late-s=0", "INTENTS = 3"
    ),
    "robustness.questions": Tiny("8 --rate=20 --seconds=1"),
    "robustness.thieves": Tiny(f"{{out}} --case=honest --one-in=5 -- {FLEET} --devices=5", NO_VERDICT),
    "speed.answering": Tiny("", "CALLERS, CONNECTIONS, CALLS_OF_SIZE = 2, 4, {100: 8}"),
    "speed.busy_servers": Tiny(
        "{inputs}/workload --split-servers=1", "FLEETTUNE = Path(sys.executable).with_name('fleettune')"
    ),
    "speed.delta_net": Tiny(
        "--length=8 --chunk=4 --heads=16 --turns=1",
        "POSITIONS = 8; SHAPES['qwen3.5-0.8b'] |= {'hidden_size': 64, 'intermediate_size': 64, 'vocab_size': 999}",
    ),
    "speed.evaluation_set": Tiny(
        "{out} {model} {inputs}/pairs.jsonl {inputs}/pairs.jsonl --split=1 --nights=1 --examples=12"
    ),
    "speed.families": Tiny(
        "tiny --turns=1", "SHAPES['tiny'] = shape('olmo3', layers=4, width=64, mlp=64, heads=(2, 2), vocab=999)"
    ),
    "speed.fleet_size": Tiny("--devices=4", "EXAMPLES = 12"),
    "speed.gpu": Tiny("{model} --device=cpu --step=4 --examples=2 --steps=1", "PEFT_BATCH = 4"),
    "speed.host": Tiny("{model} --devices=4 --device-processes=1 --clusters=1 --examples=1 --seconds=1"),
    "speed.marking": Tiny("{model}", "GROUP_EXAMPLES = 2"),
    "speed.optimizer": Tiny("--sums=1 --profile"),
    "speed.phases": Tiny("{inputs}/workload {out}/run all={out}/times/seconds.npz", A_WATCHED_NIGHT),
    "speed.pilot_night": Tiny("{out} --model={model} --devices=6 --examples=12 --heldout=20 -- --split-servers=1"),
    "speed.replayed_night": Tiny(
        "{model} {out} --engines=cores --split=1 --tasks=1 --devices=4 --real=1 --processes=1 "
        "--examples=32 --links=false"
    ),
    "speed.slowest": Tiny(
        "--devices=4",
        "EXAMPLES, WINDOW_S, workloads = 12, 20, lambda *given, whole=workloads: dict([[*whole(*given).items()][1]])",
    ),
    "speed.tail": Tiny("--devices=100 --examples=100 --slots=80"),
    "speed.transport": Tiny("", "REPEATS = 1"),
    "speed.step": Tiny("--step=4 --repeats=1 --profile"),
    "speed.table": Tiny("real --model={model} --repeats=1", f"REAL_FLEET = {FLEET.split()}"),
    "speed.timeline": Tiny("{inputs}/workload {out} --by-second --split-servers=1"),
    "store.blob_speed": Tiny("{out}", "SECONDS, UPDATE_BYTES, VERSION_BYTES = 5, 1000, 1000"),
    "store.crashes": Tiny("{out} 0 1"),
    "store.night_bytes": Tiny("{inputs}/workload {out} -- --split-servers=1"),
    "store.return_as_another_dies": Tiny("{out} 1"),
    "store.slow_disk": Tiny("{out} follower", "CLIENTS, APPENDERS, BLOB_WRITERS, CALM_S, SLOW_S = 1, 2, 1, 2, 1"),
    "store.speed": Tiny("{out}", "SECONDS, MB = 1.5, 1000"),
    "store.update_costs": Tiny("8 --aggregators=1", "IDLE_S = 0.5"),
}
ONLY_IMPORTED = {
    "control_plane.callers": "ten_times runs it",
    "control_plane.crowd": "flood runs it",
    "control_plane.lean": "overload runs it",
    "deployment.arm": "it installs a whole system, as root",
    "deployment.image": "it installs a whole system, as root",
    "deployment.proxy": "it mounts over /etc/hosts, as root",
    "quality.full_night": "it only draws recorded results, with matplotlib",
    "quality.learning": "it only draws recorded results, with matplotlib",
    "quality.ten_nights": "its story takes ten nights",
    "robustness.faults": "tests/promises runs small seeds of its trials",
    "robustness.fuzz": "tests/security/test_fuzz.py is the same run",
    "robustness.stalls": "its faults take minutes, and tests/promises runs the same rig",
    "speed.flower_baseline": "it needs an environment of its own",
    "speed.libraries": "it needs the libraries that were turned down",
    "speed.machine_time": "the tiny night of phases runs it",
    "speed.real_size": "it is about a model of 2.5 GB",
    "speed.replaying": "replayed_night runs it",
    "store.power_cuts": "it mounts file systems, as root",
    "store.recording_writer": "it runs until it is stopped, beside faults that the user supplies",
}


@pytest.fixture(scope="module")
def inputs(tmp_path_factory) -> Path:
    """A workload, some pairs, a chat template, and made-up questions in the place of banking77's."""
    folder, pairs = tmp_path_factory.mktemp("inputs"), sums(700)
    calm_workload(folder / "workload", devices=4, examples=12, nights=1, declare=True)
    (folder / "pairs.jsonl").write_text(
        "".join(json.dumps({"prompt": x, "completion": y}) + "\n" for x, y in pairs[:60])
    )
    (folder / "plain.jinja").write_text("{% for message in messages %}{{ message.content }}{{ eos_token }}{% endfor %}")
    (banking := folder / "task-specific-datasets/banking_data").mkdir(parents=True)
    for part in "train", "test":
        (banking / f"{part}.csv").write_text("\n".join(map(",".join, [("text", "category"), *pairs])))
    return folder


def test_every_benchmark_has_a_tiny_size_or_a_reason_for_none():
    scripts = [each for each in (ROOT / "benchmarks").glob("*/*.py") if '"__main__"' in each.read_text()]
    assert sorted(f"{each.parent.name}.{each.stem}" for each in scripts) == sorted([*TINY, *ONLY_IMPORTED])


@pytest.mark.slow
@pytest.mark.parametrize("name", TINY)
def test_a_benchmark_runs_and_prints_its_figures(name, inputs, tmp_path, capfd):
    arguments, constants, needs = TINY[name]
    if not Path(needs).exists():
        pytest.skip(f"it needs {needs}")
    words = [word.format(inputs=inputs, out=tmp_path / "out", model=SMALL_MODEL) for word in shlex.split(arguments)]
    command = [sys.executable, "-m", "tests.support.shrinking", f"benchmarks.{name}", constants, *words]
    with subprocess.Popen(command, cwd=ROOT, process_group=0) as benchmark:
        try:
            benchmark.wait()
        finally:
            with suppress(ProcessLookupError):
                os.killpg(benchmark.pid, signal.SIGKILL)
    printed, errors = capfd.readouterr()
    assert benchmark.returncode == 0 and printed, errors[-3000:] + printed[-1000:]


@pytest.mark.parametrize("name", ONLY_IMPORTED)
def test_a_benchmark_that_cannot_be_run_here_still_imports(name):
    try:
        assert import_module(f"benchmarks.{name}").__doc__
    except ModuleNotFoundError as error:
        if error.name.partition(".")[0] not in ("matplotlib", "flwr"):
            raise
        pytest.skip(f"it needs {error.name}")
