"""An evaluation set's figures and verdict, and its marking by split servers that come and go."""

import asyncio
import json
from contextlib import suppress
from dataclasses import replace
from functools import partialmethod
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fleettune.coordinator.releases import evaluation_set
from fleettune.coordinator.releases.evaluation_set import EvaluationSets, by_results
from fleettune.coordinator.releases.markers import Markers
from fleettune.coordinator.releases.metrics import Examination, Results
from fleettune.coordinator.releases.own_metrics import computed_apart, own_metrics
from fleettune.errors import UserError
from fleettune.ledger.review import Review
from fleettune.ledger.version import Version
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, pack
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.marking import Mark, Marker
from fleettune.model.shapes import parse_example
from fleettune.model.tokens import Encoder
from fleettune.ops.operator import heldout
from fleettune.ops.status.evaluating import awaited_sets
from fleettune.split.versions import VersionCache
from fleettune.store.context import running
from fleettune.store.marks import JobRunner
from fleettune.store.presence import Roster
from tests.support.chats import say
from tests.support.models import random_adapter
from tests.support.servers import running_servers, sums
from tests.support.site import until


def labelled(right: list[int], loss: float = 0.5, each: int = 40) -> Results:
    """Of a set with `each` examples of every label, of which the first so many are answered rightly."""
    answers = [(f"l{label}" * (at < count), f"l{label}") for label, count in enumerate(right) for at in range(each)]
    return Results(np.full(len(answers), loss), np.ones(len(answers)), answers, True)


def written(answer: str, loss: float = 0.5) -> Results:
    answers = [(answer, f"The van {number} is late") for number in range(100)]
    return Results(np.full(100, loss), np.ones(100), answers, False)


def verdict(new: Results, released: Results, **more):
    return by_results("set", new, released, replace(new, losses_E=new.losses_E + 9, answers=released.answers), **more)


@pytest.mark.parametrize("labels", [8, 77])
def test_a_label_that_collapses_holds_the_night_and_is_named_though_the_mean_rises(labels):
    found = verdict(labelled([0, *[34] * (labels - 1)], 0.4), labelled([15, *[30] * (labels - 1)]))
    assert found.outcome == "held" and "'l0' has collapsed from 15 to 0 of 40" in found.why
    assert found.scores.new.exact_match > found.scores.released.exact_match
    assert "accuracy" in found.why and "weakest label is 'l0' 0 of 40 (before: 15)" in found.scores.in_words("nats")


def test_a_night_that_is_better_in_every_figure_shown_is_released():
    def results(common_loss: float, rare_loss: float, rare_answer: str) -> Results:
        answers = [("common", "common")] * 194 + [(rare_answer, "rare")] * 6
        return Results(np.repeat([common_loss, rare_loss], [194, 6]), np.ones(200), answers, True)

    found = by_results("set", new=results(0.2, 0.2, "rare"), released=results(0.01, 10, ""), base=results(9, 10, ""))
    assert found.outcome == "released", found.why


def test_the_figures_that_are_shown_decide_however_loss_is_spread_over_examples_and_their_lengths():
    random, outcomes = np.random.default_rng(0), set()
    for _ in range(300):
        tokens_E = random.integers(1, 20, 200)
        spreads = 10 ** random.uniform(-1.5, 1, 2)
        both = (tokens_E * random.gamma(each, random.uniform(0.3, 0.6) / each, 200) for each in spreads)
        found = verdict(*(Results(losses_E, tokens_E, [], False) for losses_E in both))
        new, before = (tokens_E.mean() * each.loss for each in (found.scores.new, found.scores.released))
        if found.outcome != "released":
            assert new > before and "% worse" in found.why
        elif np.log1p(new) - np.log1p(before) > 0.03:
            percent, way = found.why.partition("its examples vote it ")[2].split("% ")
            assert way == "better" or float(percent) <= 3.05
        outcomes.add(found.outcome)
    assert outcomes == {"released", "unmeasured", "held"}


def test_a_few_wrong_labels_in_the_set_do_not_stop_a_version_that_grows_surer_of_the_right_ones():
    def results(on_right: float, on_wrong: float) -> Results:
        return replace(labelled([194], each=200), losses_E=np.repeat([on_right, on_wrong], [194, 6]))

    found = verdict(results(0.001, 14), results(0.01, 8))
    assert found.scores.new.loss > 1.5 * found.scores.released.loss
    assert found.outcome == "released" and "its examples vote it 0.67% worse" in found.why


def test_a_night_that_is_not_released_is_told_by_which_figure():
    assert verdict(labelled([40], 0.9), labelled([40])).why.startswith("its loss is clearly worse")
    assert by_results("set", labelled([20], 0.4), labelled([40]), labelled([0], 9)).why.startswith(
        "its accuracy is clearly worse"
    )
    best = [Review("c1", 1, 1, "w", "released", "", scores=verdict(labelled([40], 0.45), labelled([40])).scores)]
    assert verdict(labelled([40], 0.51), labelled([40]), trusted=best).why.startswith(
        "its loss is worse than the best release's, 0.450,"
    )
    assert verdict(labelled([38], 0.4), labelled([39]), trusted=best).why.startswith(
        "its accuracy is worse than the best release's, 100.0%,"
    )


def test_a_label_that_wears_away_is_held_against_its_best_night():
    first = verdict(labelled([20, 30]), labelled([20, 20]))
    trusted = [Review("c1", 1, 1, "w", "released", "", scores=first.scores)]
    night = labelled([2, 40], 0.1), labelled([6, 36])
    assert verdict(*night).outcome == "released"
    assert "'l0' has collapsed from 20 to 2" in verdict(*night, trusted=trusted).why


@pytest.mark.parametrize("each", [5, 10, 40])
def test_chance_seldom_collapses_one_of_many_labels(each):
    random, held = np.random.default_rng(0), 0
    for _ in range(200):
        recalls = np.repeat(random.uniform(0.1, 0.9, 77), each)  # two versions that are equally good, and independent
        rights = [f"l{label}" for label in range(77) for _ in range(each)]
        new, released = (
            Results(
                np.ones(len(rights)),
                np.ones(len(rights)),
                [(x * hit, x) for x, hit in zip(rights, hits, strict=True)],
                True,
            )
            for hits in (random.random((2, len(rights))) < recalls).tolist()
        )
        held += "collapsed" in verdict(new, released).why
    assert held <= 4


def test_text_has_rouge_l_and_f1_in_any_script_and_a_clear_fall_holds_the_night():
    overlaps = Results(np.ones(2), np.ones(2), [("b a c", "A, b c d"), ("包裹晚了", "包裹到了")], False).overlaps
    assert overlaps["ROUGE-L"] == pytest.approx([4 / 7, 3 / 4]) and overlaps["F1"] == pytest.approx([6 / 7, 3 / 4])
    assert verdict(written("The van is late", 0.4), written("The van")).outcome == "released"
    found = verdict(written("The van", 0.4), written("The van is late"))
    assert found.outcome == "held" and "its ROUGE-L has clearly fallen" in found.why


@pytest.mark.parametrize(
    ("answer", "right"), [("मेल टाटा मोल", "माल टूटा मिला"), ("কুল রীতি", "কাল রাত"), ("புல் வேலை", "பால் விலை")]
)
def test_words_that_differ_only_in_their_vowel_signs_do_not_overlap(answer, right):
    overlaps = Results(np.ones(2), np.ones(2), [(answer, right), (right, right)], False).overlaps
    assert overlaps["ROUGE-L"].tolist() == overlaps["F1"].tolist() == [0, 1]


@pytest.mark.parametrize(
    ("answer", "right", "overlap"),
    [
        ("می\u200cروم", "می\u200cخورم", 0),
        ("ක්\u200dරම", "ක්\u200dරීඩා", 0),
        ("par\u00adcel", "parcel", 1),
        ("wet\u200bbox", "wet box", 1),
    ],
)
def test_joiners_and_soft_hyphens_split_no_word(answer, right, overlap):
    assert Results(np.ones(1), np.ones(1), [(answer, right)], False).overlaps["F1"].tolist() == [overlap]


def is_short(answer: str, _right: str) -> bool:
    return len(answer) < 10


def test_the_operators_own_metric_counts_for_its_task_and_a_faulty_one_is_named():
    own = own_metrics([f"chat={__name__}:is_short", "other=missing:metric"], "c1", "chat")
    found = verdict(written("The van is late", 0.4), written("The van"), own=own)
    assert found.outcome == "held" and f"{__name__}:is_short 0.000 (before: 1.000)" in found.why
    with pytest.raises(UserError, match="Cannot load the metric missing:metric"):
        own_metrics(["missing:metric"])
    with pytest.raises(UserError, match="builtins:len raised"):
        verdict(written("a"), written("b"), own=own_metrics(["builtins:len"]))


@pytest.mark.parametrize(("new", "outcome"), [([30, 30], "unmeasured"), ([0, 40], "held")])
async def test_a_faulty_metric_releases_nothing_and_hides_no_collapse(new, outcome):
    sets = EvaluationSets(None, None, None, ["missing:metric"])
    both = labelled(new, 0.4), labelled([20, 20])
    found = await sets._with_own_metrics(lambda own: verdict(*both, own=own), both, "c1")
    assert found.outcome == outcome and "Cannot load the metric missing:metric" in found.why


@pytest.mark.parametrize(
    ("body", "outcome", "words"),
    [
        ("return print('noise') or len(answer) < 10", "held", "checks:own 0.000 (before: 1.000)"),
        (r"return re.fullmatch(r'(\w+ ?)+', 'w' * 99 + '.')", "unmeasured", "metrics took over 2 s"),
        ("os._exit(9)", "unmeasured", "ended with code 9"),
    ],
)
async def test_an_own_metric_runs_apart_so_that_it_cannot_freeze_or_end_the_server(
    tmp_path, monkeypatch, body, outcome, words
):
    (tmp_path / "checks.py").write_text(f"import os, re\ndef own(answer, right):\n    {body}\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    if "fullmatch" in body:
        monkeypatch.setattr(evaluation_set, "METRICS_S", 2)
    both, sets = (written("The van is late", 0.4), written("The van")), EvaluationSets(None, None, None, ["checks:own"])
    found = await sets._with_own_metrics(lambda own: verdict(*both, own=own), both, "c1")
    assert found.outcome == outcome and words in found.why


async def test_a_metric_may_keep_a_pool_of_processes_which_ends_with_it(tmp_path, monkeypatch):
    pool = "import os, concurrent.futures\npool = concurrent.futures.ProcessPoolExecutor(1)\n"
    (tmp_path / "checks.py").write_text(f"{pool}def own(answer, right):\n    return pool.submit(os.getpid).result()\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    metrics = await asyncio.wait_for(computed_apart(["checks:own"], [("a", "b")]), 60)
    with suppress(FileNotFoundError, ProcessLookupError):
        until(lambda: not Path(f"/proc/{metrics['checks:own']('a', 'b'):.0f}/cmdline").read_bytes())


def test_the_base_model_is_not_right_where_it_writes_on_after_the_answer():
    base, encoder = BaseModel(SMALL_MODEL), Encoder(SMALL_MODEL)
    marker = Marker(base, initial_adapter(base.config, 4))
    first, *rest = encoder.decode(marker.answer(encoder.prompt("def f(x):", plain=True), 40)).strip("\n").splitlines()
    examination = Examination([{"prompt": "def f(x):", "completion": first}], encoder)
    assert rest and not heldout._results(marker, examination, Version(0, 0)).matches.any()


def test_a_set_of_lone_texts_has_no_exact_match():
    only_text = Examination([{"text": "It rains."}], Encoder(SMALL_MODEL))
    found = verdict(*(only_text.results([Mark(loss, [])]) for loss in (1.0, 2.0)))
    assert found.scores.new.exact_match is None and "match" not in found.why and found.why.endswith(")")


def test_the_right_answer_is_the_last_scored_turn_and_a_lone_text_has_only_a_loss():
    lines = [
        {"messages": say("Wet?", "No", "Torn?", "Yes", "Thanks.")},
        {"text": "Box.", "label": " wet"},
        {"text": "Hi"},
    ]
    examination = Examination(map(parse_example, lines), Encoder(SMALL_MODEL))
    assert examination.references == ["Yes", "wet", None]
    only_text = Examination([{"text": "It rains."}], Encoder(SMALL_MODEL))
    assert verdict(*(only_text.results([Mark(loss, [])]) for loss in (1.0, 2.0))).outcome == "released"


@pytest.mark.parametrize(("each", "is_seen"), [(7, False), (8, True)])
def test_labels_with_too_few_examples_to_show_a_collapse_are_counted(each, is_seen):
    examples = [{"prompt": "Box.", "completion": f"l{label}"} for label in range(8) for _ in range(each)]
    assert Examination(examples, Encoder(SMALL_MODEL)).thin_labels() == (0 if is_seen else 8, 8)
    found = verdict(labelled([0, *[each] * 7], each=each), labelled([each] * 8, each=each))
    assert ("collapsed" in found.why) == is_seen


STORED_BY_0_1_0 = [
    *({"prompt": prompt, "completion": completion} for prompt, completion in sums(200)),
    {"messages": say("Wet?", "No"), "prompt_turns": 0, "options": {"tools": None}, "id": "7"},
    {"text": "It rains."},
]


@pytest.mark.parametrize("fault", ["none", "one dies", "one falls silent", "all die", "none is up"])
async def test_split_servers_mark_a_set_and_their_faults_change_no_figure(tmp_path, monkeypatch, fault):
    ran_on, is_struck = list[str](), asyncio.Event()

    victims = {"one dies": ["a"], "one falls silent": ["a"], "all die": ["a", "b"]}.get(fault, [])

    async def noted(runner: JobRunner | VersionCache, run, *job):
        name = runner._context.name
        if ran_on.count(name) == 1 and name in victims:
            is_struck.set()
            if fault == "one falls silent":
                raise OSError("its heartbeats go on")
            servers.tasks[name].cancel()
            await asyncio.Future()
        ran_on.append(name)
        return await run(runner, *job)

    async with running_servers(tmp_path) as servers:
        context, roster = await servers.start("coordinator", "coordinator"), await Roster.of(servers.store, "split")
        await asyncio.gather(*(servers.start("split", name) for name in "ab" * (fault != "none is up")))
        await servers.until(lambda: len(roster.alive()) == 2 * (fault != "none is up"))
        blobs, rank = servers.store.blobs, servers.recipe.version_rank
        head = Version(1, 1, await blobs.put("test.0", pack(random_adapter(servers.base.config, rank), VERSION_CODEC)))
        blob = await blobs.put("test.0", json.dumps(STORED_BY_0_1_0).encode())
        cluster = SimpleNamespace(evaluation_set=blob, head=head, baseline=Version(0, 0), trusted_reviews=[], label="")
        state, said = (
            SimpleNamespace(clusters={"c1": cluster}, bare_pairs=False, names_of=lambda name: [name]),
            set[str](),
        )

        async def judged(split_servers: Roster):
            markers = Markers(context, split_servers)
            sets = EvaluationSets(context, state, markers, ())
            async with running(markers.run()):
                judging = asyncio.create_task(sets.judge("c1"))
                while not judging.done():
                    said.update(awaited_sets([SimpleNamespace(evaluating=sets.progress)], {"c1": "sums"}))
                    with suppress(TimeoutError):
                        await asyncio.wait_for(asyncio.shield(judging), 0.005)
            return judging.result()

        wanted = await judged(Roster())
        for kind, method in (JobRunner, "run"), (VersionCache, "compute_under"):
            monkeypatch.setattr(kind, method, partialmethod(noted, getattr(kind, method)))
        assert await judged(roster) == wanted and wanted.scores.labels["3 kilos"].examples == 29

    assert is_struck.is_set() == bool(victims)
    assert ("coordinator" in ran_on) == (fault in ("all die", "none is up"))
    assert "the evaluation set of sums (0 of 404 answers marked)" in said and len(said) > 3
