import shutil
from random import Random
from statistics import NormalDist

import numpy as np
import pytest

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.choosing import Chooser
from fleettune.device.training.fingerprint import Fingerprints, fingerprint
from fleettune.device.training.gradient import Sketcher
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.support.fingerprints import SKETCHER, held, made_up


def sent(path, examples: list[tuple[np.ndarray, int]], first: int = 0) -> bytes:
    return Fingerprints(SKETCHER, path / "fingerprint").latest(held(examples), first, len(examples))


def counted(fingerprint: bytes) -> int:
    return int(wire.decode([fingerprint]).examples_N[0])


@pytest.mark.parametrize("count", [1, 2, 20, 100, 512])
def test_no_example_moves_a_fingerprint_by_more_than_the_guarantee_allows(count):
    """Part by part, given the same noised means, as the guarantee's proof has it."""
    assert NormalDist().cdf(wire.MU / 2) < 0.6
    rng, others, moves = Random(count), made_up(Random(0), count - 1), []
    noise_D = np.random.default_rng(count).normal(0, wire.noise(count))
    for _ in range(max(2000 // count, 8)):
        one, other = ([example, *others] for example in made_up(rng, 2))
        move_D = (SKETCHER.mean(one) - SKETCHER.mean(other)) * count
        move_D[wire.PAIRING] = 0
        move_D[wire.PAIRING] = (SKETCHER.total(one, noise_D) - SKETCHER.total(other, noise_D + move_D))[wire.PAIRING]
        moves.append(np.linalg.norm(move_D / wire.noise(count)))
    assert 0.6 * wire.MU < max(moves) <= wire.MU


@pytest.mark.parametrize("count", [2, 16, 23, 24, 100])
def test_no_copy_or_repeated_answer_moves_a_fingerprint_by_more_than_the_guarantee_allows(count):
    rng, moves = Random(count), []
    for _ in range(40):
        answers = made_up(rng, rng.choice((2, 12, 40)))
        drawn = [(np.append(rng.randrange(4), ids), answer) for ids, answer in rng.choices(answers, k=count + 1)]
        examples, other, place = drawn[1:], rng.choice((made_up(rng, 1), drawn[:1])), rng.randrange(count)
        move_D = (SKETCHER.mean(examples) - SKETCHER.mean(examples[:place] + other + examples[place + 1 :])) * count
        moves.append(abs(move_D[wire.REPEATS.start]) / wire.NORMS_D[wire.REPEATS.start])
        assert np.linalg.norm((move_D / wire.noise(count))[: wire.PAIRING.start]) <= wire.MU
    assert 0.8 < max(moves) < 1.001


def test_the_noise_is_as_large_as_it_is_said_to_be():
    examples = made_up(Random(1), 1)
    points = wire.decode([fingerprint(SKETCHER, examples) for _ in range(500)])
    assert wire.SIZE <= 1024
    assert (points.means_ND.std(axis=0) / wire.noise(1)).mean() == pytest.approx(1, abs=0.02)


def test_an_example_enters_one_fingerprint_through_restarts_new_examples_and_a_new_order(tmp_path):
    old, new = made_up(Random(2), 700), made_up(Random(3), 30)
    first = sent(tmp_path, old)
    assert counted(first) == 350
    assert sent(tmp_path, old + new, first=349) == first
    assert counted(sent(tmp_path, old, first=350)) == 350
    last = sent(tmp_path, new + old)
    assert counted(last) == 30
    assert sent(tmp_path, old[::-1]) == sent(tmp_path, new, first=30) == last


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Neither disk knows what the other has sent.")
def test_an_example_enters_one_fingerprint_though_its_disk_is_cloned(tmp_path):
    trained, shared, own = (made_up(Random(seed), 40) for seed in range(3))
    (original := tmp_path / "original").mkdir()
    sent(original, trained)
    clone = shutil.copytree(original, tmp_path / "clone")
    fingerprints = {sent(original, shared), sent(clone, shared + own)}
    assert sum(map(counted, fingerprints)) <= len(shared + own)


@pytest.mark.parametrize("clusters", [["c1"], ["c1", "c2"], ["c1", ""]])
def test_a_device_with_few_examples_says_nothing_without_noise(clusters):
    means_CD = np.eye(len(clusters), wire.WIDTH) * np.arange(len(clusters))[:, None]
    centres = pb.Centres(grouping=1, centres=map(wire.encode_centre, means_CD), clusters=clusters)

    def said(count: int) -> pb.CheckInRequest:
        chooser = Chooser(SKETCHER, held(made_up(Random(4), count)), [""] * count)
        chooser.describe(request := pb.CheckInRequest(), centres, 0)
        return request

    assert said(wire.TELLING - 1) == pb.CheckInRequest(grouping=1)
    assert said(wire.TELLING).cluster == "c1" and said(wire.TELLING).HasField("sighting")


def test_the_sketch_is_of_the_models_own_weights(tmp_path):
    shutil.copytree(SMALL_MODEL, tmp_path / "other")
    embedding, examples = BaseModel(tmp_path / "other").embedding, made_up(Random(5), 4)
    with embedding.path.open("r+b") as file:
        file.seek(embedding.offset)
        file.write(embedding.values[::-1].astype("<f2").tobytes())
    change_D = Sketcher(BaseModel(tmp_path / "other")).mean(examples) - SKETCHER.mean(examples)
    assert min(np.linalg.norm(change_D[part]) for part in (wire.ANSWERS, wire.PROMPTS, wire.PAIRING)) > 0.1


def test_an_example_enters_no_second_fingerprint_when_its_tokens_change(tmp_path):
    """As they do under a chat template that prints the date, and under another token limit."""
    pairs = [(f"Is van {n} late, or is it at the gate, or has it left?", "No.") for n in range(40)]

    def sent_at(limit: int) -> bytes:
        examples = Examples.of(pairs, Encoder(SMALL_MODEL, limit))
        return Fingerprints(SKETCHER, tmp_path / "fingerprint").latest(examples, 0, len(pairs))

    assert sent_at(192) == sent_at(12)


def test_a_coordinator_that_makes_up_centres_can_tell_one_example_from_another_as_the_threat_model_says():
    """The choice has no noise. Coordinators are trusted."""
    others, right = made_up(Random(6), 63), []
    for seed in range(20):
        queues = [[*others[:30], secret, *others[30:]] for secret in made_up(Random(100 + seed), 2)]
        means_2D = np.stack([SKETCHER.mean(queue) for queue in queues])
        means_2D[:, wire.PAIRING] = 0
        centres = pb.Centres(grouping=1, centres=map(wire.encode_centre, means_2D), clusters=["c1", "c2"])
        for name, queue in zip(centres.clusters, queues, strict=True):
            Chooser(SKETCHER, held(queue), [""] * len(queue)).describe(request := pb.CheckInRequest(), centres, 0)
            right.append(request.cluster == name)
    assert np.mean(right) >= 0.8
