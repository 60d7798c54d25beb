"""A slice of `benchmarks.quality.verdicts`: seeded fleets on real versions' losses, with slow and absent voters."""

from tests.support.gate_nights import RecordedFleet


def test_no_ruined_night_is_released_and_nine_in_ten_sound_ones_are_if_all_voters_answer(new_fleet):
    nights = [night for seed in range(12) for night in RecordedFleet(*new_fleet.args, seed).nights()]
    ruined = [each.outcome for each in nights if each.is_ruined]
    sound = [each.outcome for each in nights if each.kind == "sound" and each.all_answer]
    assert {*ruined} == {"held", "disputed", "incomplete"}
    assert sound.count("released") >= 0.9 * len(sound) >= 20


def test_swapped_answers_on_a_task_that_is_hardly_learnt_are_not_released(new_fleet):
    """They take accuracy on banking77 from 21.5% to 10.3%, and these four devices' losses fall."""
    fleet = RecordedFleet(*new_fleet.args, seed=372)
    sound, ruined = fleet.nights()
    assert sound.outcome == "released" and ruined.is_ruined and ruined.outcome == "inconclusive"
    assert fleet.c1.reviews[-1].why.startswith("it gets about 7% of 112 examples held back on released nights right")
