"""`fleettune plan` names the limit that binds, and each limit follows its own inputs."""

import json
import re

import pytest
from click.testing import CliRunner

from fleettune.aggregator import saved_replica
from fleettune.cli import main
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, of_layers, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.model.stored_layer import LayerCodec
from tests.support.replica import Replica


def said(*arguments: object) -> str:
    return CliRunner().invoke(main, ["plan", *map(str, arguments)]).output


def plan(*arguments: object) -> dict:
    return json.loads(said("--json", *arguments))


def test_it_asks_for_the_fewest_servers_that_finish_in_three_quarters_of_the_window():
    asked = plan()
    assert asked["tokens"] == pytest.approx(40_000 * 3000 * 80)
    assert asked["limits"]["servers"]["seconds"] <= 3 * 3600
    assert plan("--servers", asked["servers"] - 1)["limits"]["servers"]["seconds"] > 3 * 3600
    twice = plan("--scanners", 60_000, "--tablets", 16_000, "--boxes", 4000)
    assert twice["servers"] == pytest.approx(2 * asked["servers"], abs=1)


@pytest.mark.parametrize(
    ("arguments", "limit", "remedy"),
    [
        (("--servers", 5), "servers", "add cores or GPUs"),
        (("--uplink-mbit-s", 100), "links", "--uplink-mbit-s"),
        (("--server-mbit-s", 1), "links", "--server-mbit-s"),
        (("--store-mb-s", 0.01), "store", "--store-mb-s"),
        (("--tablet-link", 30, 0.05), "slowest device", "quicken its link"),
    ],
)
def test_it_names_the_limit_that_binds_and_its_remedy(arguments, limit, remedy):
    assert plan(*arguments)["binds"] == limit
    words = said(*arguments)
    assert f"binds is the {limit}. It is longer than the window" in words and remedy in words.split("shorter night")[1]


def test_it_says_which_inputs_are_assumed():
    assert plan()["assumed"]["--server-gflops"] == 130
    assert "--scanner-link 80 5" in said()
    assert not {"--examples", "--server-gflops"} & plan("--examples", 3000, "--server-gflops", 99)["assumed"].keys()


def test_at_1b_a_scanner_is_on_the_light_plan_and_a_slow_one_finishes_only_a_part():
    kinds = plan("--model", "1b", "--gpu")["kinds"]
    assert kinds["scanner"]["is_light"] and not plan()["kinds"]["scanner"]["is_light"]
    assert 0 < kinds["slow scanner"]["share_in_window"] < kinds["scanner"]["share_in_window"] == 1
    assert kinds["scanner"]["bytes"] == pytest.approx(457e6, rel=0.2), "far from what a real scanner was seen to move"


def test_a_common_instruction_saves_servers_and_bytes_and_its_tokens_still_count():
    plain, instructed = plan(), plan("--instruction", 40)
    assert instructed["tokens"] == pytest.approx(plain["tokens"])
    assert instructed["servers"] < 0.7 * plain["servers"]
    assert instructed["kinds"]["scanner"]["bytes"] < 0.8 * plain["kinds"]["scanner"]["bytes"]


def test_a_report_gives_the_servers_rate(tmp_path):
    night = {"tokens_merged": 2_000_000, "cpu_seconds": {"split": 100}}
    (tmp_path / "report.json").write_text(json.dumps({"nights": [night]}))
    like = plan("--like", tmp_path / "report.json", "--servers", 10)
    assert like["limits"]["servers"]["seconds"] == pytest.approx(like["tokens"] / 20_000 / 10 / 0.85)
    assert "--server-gflops" not in like["assumed"]
    assert "name the report.json" in said("--like", tmp_path)
    (tmp_path / "report.json").write_text(json.dumps({"nights": [{"tokens_merged": 14_932}]}))
    assert "only `fleettune emulate` measures" in said("--like", tmp_path / "report.json")


def test_impossible_inputs_are_refused_with_what_to_do():
    assert "scanner lacks the memory" in said("--model", "1b", "--cut", 8)
    assert "give a --cut below" in said("--cut", 99)
    assert "give --scanners" in said("--scanners", 0, "--tablets", 0, "--boxes", 0)


def test_it_counts_a_version_with_all_that_is_stored_beside_it():
    config, rank, cut = ModelConfig.load(SMALL_MODEL), Recipe.version_rank, Recipe.cut
    lower = of_layers(version := initial_adapter(config, rank), range(cut))
    replica, night = Replica(config, version, cut, 0, 1.0), saved_replica.Night("c1", 1)
    zeros = replica.lead.reshape(replica.layers, -1)[0]
    layer, _ = LayerCodec(config, cut, rank).store(0, zeros, zeros)
    lead = saved_replica.pack(night, replica.checkpoint(), [layer] * replica.layers)
    written = len(pack(version, VERSION_CODEC) + pack(lower, VERSION_CODEC) + lead)

    why = plan("--tasks", 1000)["limits"]["store"]["why"]
    _, a_night, quota = (1e9 * float(each.replace(",", "")) for each in re.findall(r"([\d,.]+) GB", why))
    assert a_night == pytest.approx(1000 * 32 * written, rel=0.05)
    assert quota == pytest.approx(1000 * 16 * written, rel=0.05)


def test_a_plan_with_epsilon_says_whether_the_fleet_can_afford_it():
    pilot = "--scanners", 30, "--tablets", 0, "--boxes", 0, "--epsilon", 4
    assert plan(*pilot)["privacy"] == {"examples_a_task": 30_000, "examples_needed": 1_000_000}
    assert "too few" in CliRunner().invoke(main, ["plan", *map(str, pilot)]).output
    assert "are enough" in CliRunner().invoke(main, ["plan", "--epsilon", "4"]).output


def test_a_fleet_has_only_the_kinds_of_device_that_were_counted():
    assert plan("--tablets", 3, "--examples", 300)["tokens"] == pytest.approx(3 * 300 * 80)
    assert "too few" in said("--scanners", 3, "--examples", 300, "--epsilon", 4)


def test_it_gives_the_bytes_that_a_real_scanner_moved_at_1b():
    """`benchmarks.speed.real_size` counted them on the sockets of one that trained 240 examples in two legs."""
    scanner = plan("--model", "1b", "--gpu", "--examples", 240)["kinds"]["scanner"]
    assert scanner["legs"] == 2 and scanner["bytes"] == pytest.approx(457e6 * 240 / 3000, rel=0.05)


def test_more_devices_or_a_shorter_night_need_more_coordinators_and_aggregators():
    assert plan("--scanners", 30)["roles"] == {"coordinators": 2, "coordinator_bytes": 110.6e6, "aggregators": 2}
    usual, larger = plan()["roles"], plan("--scanners", 100_000)["roles"]
    hurried = plan("--window", 900, "--examples", 1000)["roles"]
    assert (usual["coordinators"], larger["coordinators"]) == (4, 8)
    assert hurried["coordinators"] > usual["coordinators"] and hurried["aggregators"] > usual["aggregators"]
    assert "It also needs 4 coordinators, with 910 MB each, and " in said()


def test_a_nights_likely_length_is_above_its_limits_and_slow_devices_add_to_it_until_the_window_ends():
    pilot = "--scanners", 40, "--examples", 300, "--servers", 4
    quick, with_slow = plan(*pilot, "--slow", 0), plan(*pilot)
    assert max(each["seconds"] for each in quick["limits"].values()) < quick["seconds"] == quick["normal_s"]
    assert with_slow["seconds"] > 2 * with_slow["normal_s"] and "slow devices to go on for" in said(*pilot)
    assert plan("--model", "1b", "--gpu")["seconds"] == 4 * 3600
    assert "some examples will be left" in said("--servers", 5)


def test_the_busiest_device_sets_the_length_of_a_night_with_servers_to_spare():
    even, uneven = (
        plan("--servers", 32, "--kind", f"van:devices=20,examples=300,most-examples={x}") for x in (300, 3000)
    )
    assert uneven["seconds"] > 2 * even["seconds"] and uneven["binds"] == "slowest device"
    assert "correct most-examples" in said("--kind", "van:devices=20,examples=300,most-examples=200")
