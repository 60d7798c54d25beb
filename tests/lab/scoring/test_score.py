import json
import math
import random
from functools import partial

import numpy as np
import pytest
import torch
from click.testing import CliRunner
from peft import PeftModel

from fleettune.cli import main
from fleettune.errors import UserError
from fleettune.lab import commands
from fleettune.lab.scoring import pooled
from fleettune.lab.scoring.efficiency import Point, bracket, worth
from fleettune.lab.scoring.heldout import answer_logits, load_model, quality
from fleettune.lab.scoring.references import References, untried
from fleettune.lab.scoring.score import merged_by_task
from fleettune.lab.scoring.truth import Example, Truth, encoded
from fleettune.lab.scoring.whole_model import Corpus
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import export_peft
from fleettune.model.tokens import SMALL_MODEL_LIMIT, Encoder

OPPOSITES = {"up": "down", "hot": "cold", "old": "new", "day": "night"}
FILLER = ["the", "a", "very", "quite", "is", "was", "so", "now"]


def examples(task, count, seed):
    rng = random.Random(seed)
    words = rng.choices(list(OPPOSITES), k=count)
    return [Example(f"{rng.choice(FILLER)} {w}", OPPOSITES[w] if task == "flip" else w) for w in words]


def write(path, lines):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(line._asdict()) + "\n" for line in lines))


def test_worth_is_read_on_a_line_in_the_logarithm_of_the_size():
    curve = [Point(100, 3.0, 0), Point(200, 2.0, 0), Point(400, 1.5, 0)]
    assert worth(2.5, curve) == (pytest.approx(100 * 2**0.5), "interpolated")
    assert worth(1.5, curve) == (400, "interpolated")
    assert worth(1.0, curve) == (800, "extrapolated")
    assert worth(4.0, curve) == (50, "extrapolated")
    assert worth(1.0, [*curve, Point(800, 1.499, 0)]) == (None, "flat")
    assert worth(1.75, [*curve, Point(800, 1.9, 0), Point(1600, 1.0, 0)]).examples < 400


@pytest.mark.parametrize(
    ("loss", "trained"),
    [(2.5, [4, 3, 2]), (-1, [4, 3, 2, 1, 0]), (5.5, [4, 5, 6]), (99, [4, 5, 6, 7, 8]), (4, [4, 5])],
)
def test_only_the_sizes_that_lead_to_the_loss_are_trained(loss, trained):
    asked = []
    curve = bracket(loss, 64 << 8, lambda k: asked.append(k) or Point(64 << 8 >> k, k, 0))
    assert asked == trained
    assert [point.loss for point in curve] == sorted(trained, reverse=True)


def test_tuning_goes_on_until_the_best_rate_has_worse_ones_on_both_sides():
    assert untried({}, guess=0.0045) == [0.002, 0.004, 0.008]
    assert untried({0.002: 3, 0.004: 2, 0.008: 1}, 0) == [0.016]
    assert untried({0.002: math.inf, 0.004: math.inf, 0.008: math.inf}, 0) == [0.001]
    assert untried({0.002: 3, 0.004: 2, 0.008: math.inf}, 0) == []


def test_a_reference_is_what_peft_and_torchs_adamw_give(tmp_path):
    base, method, rate = BaseModel(SMALL_MODEL), pooled.Method(weight_decay=0.5), 0.002
    lessons, tests = (encoded(Encoder(SMALL_MODEL), examples("flip", 128, seed)) for seed in (0, 1))
    export_peft(pooled.new_adapter(base.config, method), base.config, tmp_path)
    model = PeftModel.from_pretrained(load_model(SMALL_MODEL), tmp_path, is_trainable=True)
    weights = [weight for weight in model.parameters() if weight.requires_grad]
    optimizer = torch.optim.AdamW(weights, betas=method.betas, weight_decay=method.weight_decay)
    batches = np.array_split(np.arange(128), -(-128 // method.batch(128)))
    for step, rows in enumerate(batches):
        torch.nn.functional.cross_entropy(*answer_logits(model, [lessons[row] for row in rows])).backward()
        torch.nn.utils.clip_grad_norm_(weights, method.clip)
        optimizer.param_groups[0]["lr"] = rate * method.schedule(step, len(batches))
        optimizer.step()
        optimizer.zero_grad()
    theirs, data = quality(model, tests).loss, (Corpus.of(lessons), np.arange(128), Corpus.of(tests))
    assert theirs < quality(load_model(SMALL_MODEL), tests).loss - 3

    exact, rounded = (pooled.Training(base, method, rate, workers=2, exact=exact) for exact in (True, False))
    pooled.run_trainings([exact, rounded], *data)
    assert exact.loss == pytest.approx(theirs, abs=1e-3)
    assert rounded.loss == pytest.approx(theirs, abs=0.02)
    jobs = [pooled.Job(method, 1e30, *data), pooled.Job(pooled.method_for("fleet", 32), 4 * rate, *data)]
    diverged, with_the_fleets_optimizer = pooled.train(base, jobs)
    assert diverged == math.inf
    assert with_the_fleets_optimizer < theirs + 0.5


def test_quality_agrees_with_transformers_own_loss_and_greedy_decoding():
    model, encoder = load_model(SMALL_MODEL), Encoder(SMALL_MODEL)
    texts = [("It is a truth", "universally known"), ("Call me " * 20, "Ishmael, if you will be so kind"), ("a", "b")]
    tests, total = [encoder.encode(*text[:2]) for text in texts], 0.0
    for ids, answer, *_ in tests:
        labels = [-100] * (len(ids) - answer) + ids[-answer:]
        total += answer * model(torch.tensor([ids]), labels=torch.tensor([labels])).loss.item()
    assert quality(model, tests).loss == pytest.approx(total / sum(test.answer for test in tests), abs=1e-4)

    greedy = model.generate(torch.tensor([tests[0].ids[:3]]), max_new_tokens=4, do_sample=False)[0].tolist()
    right = tests[0]._replace(ids=greedy, answer=len(greedy) - 3)
    wrong_at_the_end = right._replace(ids=[*greedy[:-1], greedy[-1] ^ 1])
    assert quality(model, [right, wrong_at_the_end]).exact_match == 0.5


def test_pools_follow_a_drift_between_tasks_that_share_their_prompts(tmp_path):
    (tmp_path / "truth.csv").write_text("id,night,first_task,last_task\na,1,flip,echo\na,2,echo,echo\nb,1,flip,flip\n")
    for task in ("flip", "echo"):
        write(tmp_path / f"heldout/{task}.jsonl", examples(task, 100, 0))
    before, after, later = examples("flip", 13, 1), examples("echo", 29, 2), examples("echo", 5, 3)
    write(tmp_path / "data/a/night-1.jsonl", [*before, Example("too", "long " * 300), *after])
    write(tmp_path / "data/a/night-2.jsonl", later)
    with (tmp_path / "data/a/night-2.jsonl").open("ab") as file:
        file.write(b'\n\xff\n[1]\n{"prompt": "a", "completion": 7}\n{"prompt')
    truth = Truth(tmp_path, Encoder(SMALL_MODEL))
    tokens = partial(encoded, Encoder(SMALL_MODEL))
    assert list(map(truth.gathered, truth.days)) == [
        {"flip": tokens(before), "echo": tokens(after)},
        {"echo": tokens(later)},
        {"flip": []},
    ]
    nights = {1: {"a": {"examples_merged": 42}}, 2: {"a": {"examples_merged": 3}}}
    assert merged_by_task(truth, nights, 1) == {"flip": 13, "echo": 29}
    assert merged_by_task(truth, nights, 2) == {"flip": 13, "echo": 32}


def test_a_night_that_learns_from_a_quarter_of_its_examples_has_that_efficiency(tmp_path, monkeypatch):
    workload, run, cache = tmp_path / "workload", tmp_path / "run", tmp_path / "cache"
    options = "--devices 3 --examples 300 --tasks route --instruction none --heldout 100"
    assert CliRunner().invoke(main, ["workload", str(workload), *options.split()]).exit_code == 0
    base = BaseModel(SMALL_MODEL)
    references = References(workload, base, SMALL_MODEL_LIMIT, pooled.Method(), tmp_path / "other cache", print)
    quarter, total = references.point("route", 2), references.examples("route")
    devices = {f"k0000{row}": {"cluster": home, "examples_merged": total // 3} for row, home in enumerate("aab")}
    export_peft(pooled.new_adapter(base.config, pooled.Method()), base.config, run / "adapters/night-1/a")
    (run / "base").symlink_to(SMALL_MODEL)
    report = {"workload": str(workload), "nights": [{"night": 1, "devices": devices}]}
    (run / "report.json").write_text(json.dumps(report))

    def score(*options):
        return CliRunner().invoke(main, ["score", str(run), "--cache", str(cache), *options]).stdout

    untrained = json.loads(score("--json"))["nights"][0]["tasks"]["route"]
    heldout = encoded(Encoder(SMALL_MODEL), references.truth.heldout["route"])
    assert untrained["loss"] == pytest.approx(quality(load_model(SMALL_MODEL), heldout).loss, abs=1e-3)
    assert (untrained["cluster"], untrained["devices_in_cluster"], untrained["efficiency"]) == ("a", 2, 0)

    monkeypatch.setattr(pooled, "heldout_loss", lambda *_: quarter.loss + 1e-3)
    quick = json.loads(score("--json", "--rate", "0.004"))["nights"][0]["tasks"]["route"]
    assert 0 < quick["fleet"]["efficiency"] < 1
    assert {point["rate"] for point in quick["fleet"]["references"]} == {0.004}
    printed = json.loads(score("--json", "--optimizer", "adamw"))
    assert printed == json.loads((run / "score.json").read_text())
    route = printed["nights"][0]["tasks"]["route"]
    assert (route["efficiency"], route["basis"]) == (pytest.approx(0.25, abs=0.02), "interpolated")

    monkeypatch.setattr(pooled, "train", None)  # the references are cached by now, under their content
    moved = workload.rename(tmp_path / "moved")
    assert f"{route['efficiency']:.0%}" in score("--workload", str(moved), "--optimizer", "adamw")
    arguments = ["references", str(moved), "--halvings", "2", "--optimizer", "adamw", "--cache", str(cache)]
    assert f"{total // 4} examples" in CliRunner().invoke(main, arguments).stdout
    (moved / "data/k00000/night-1.jsonl").unlink()
    assert isinstance(CliRunner().invoke(main, arguments).exception, TypeError)


def test_a_folder_that_is_no_run_is_refused(tmp_path):
    with pytest.raises(UserError, match=r"report\.json"):
        CliRunner().invoke(commands.score, [str(tmp_path)], catch_exceptions=False)
