"""`fleettune plan` answers in proportion to what it is asked."""

import json

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.model.base import SMALL_MODEL


def plan(*arguments: object) -> dict:
    result = CliRunner().invoke(main, ["plan", "--json", *map(str, arguments)])
    assert result.exit_code == 0, result.output
    return json.loads(result.output)


def small(*arguments: object) -> dict:
    return plan(*arguments)["the small model"]


def test_the_servers_that_it_asks_for_are_enough_and_half_of_them_are_not():
    asked = small()
    assert asked["spare_servers"] >= 1
    assert asked["tokens"] == pytest.approx(40_000 * 3000 * 80, rel=0.03)
    assert small("--servers", asked["servers"])["kinds"]["scanner"]["finished"] == 1
    assert small("--servers", asked["servers"] // 2)["kinds"]["scanner"]["examples"] < 0.8


def test_a_fleet_twice_the_size_needs_twice_the_servers():
    twice = small("--scanners", 60_000, "--tablets", 16_000, "--boxes", 4000)
    assert twice["servers"] == pytest.approx(2 * small()["servers"], rel=0.1)


def test_at_1b_a_scanner_runs_one_layer_and_a_slow_one_finishes_only_a_part():
    projection = plan()["a 1B model, on GPUs"]
    assert projection["projected"]
    assert projection["kinds"]["scanner"]["cut"] == 1
    assert 0 < projection["kinds"]["slow scanner"]["examples"] < 0.5


def test_any_model_and_length_are_planned_for_cores_and_for_gpus():
    def on_gpus(*arguments: object) -> dict:
        return plan("--model", SMALL_MODEL, "--tokens", 3000, 500, *arguments)[f"{SMALL_MODEL}, on GPUs"]

    usual = on_gpus("--gpu-gflops", 5000)
    assert usual["server_flops_a_token"] > 0 and usual["kinds"]["box"]["mb"] > 10 * small()["kinds"]["box"]["mb"]
    assert on_gpus("--gpu-gflops", 2500)["servers"] > 1.5 * usual["servers"]
    assert on_gpus("--gpu-gb", 8)["slots"] < usual["slots"] / 5
    assert "--gpu-gb" in CliRunner().invoke(main, ["plan", "--gpu-gb", "1"]).output


def test_bytes_follow_the_examples_and_store_nodes_follow_the_writes():
    usual, double = small(), small("--examples", 6000)
    assert double["kinds"]["scanner"]["mb"] == pytest.approx(2 * usual["kinds"]["scanner"]["mb"], rel=0.2)
    assert usual["kinds"]["scanner"]["mb"] > 3000 * 80 * 2 * 128 / 1e6
    tight = small("--store-mb-s", 10)
    assert tight["store_mb_s"] <= 10 and tight["cycle_s"] > 2 * usual["cycle_s"]
    assert tight["store_nodes"] == 3 < usual["store_nodes"]


def test_a_common_instruction_saves_servers_and_bytes_and_its_tokens_still_count():
    plain, instructed = small(), small("--instruction", 40)
    assert instructed["tokens"] == pytest.approx(plain["tokens"])
    assert instructed["servers"] < 0.7 * plain["servers"]
    assert instructed["kinds"]["scanner"]["mb"] < 0.8 * plain["kinds"]["scanner"]["mb"]


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        (("--servers", 5), "add servers"),
        (("--store-mb-s", 0.01), "above --store-mb-s"),
        (("--store-mb-s", 0.2), "versions"),
        (("--device-mb", 50), "above --device-mb"),
        (("--link", "scanner", 80, 0.05), "slow scanner has time for only"),
    ],
)
def test_it_warns_of_a_limit_that_cannot_be_kept(arguments, words):
    assert small()["warnings"] == []
    assert words in " ".join(small(*arguments)["warnings"])


def test_a_workload_gives_the_fleet(tmp_path):
    assert CliRunner().invoke(main, ["workload", str(tmp_path / "w"), "--devices", "40"]).exit_code == 0
    kinds = small("--workload", tmp_path / "w", "--servers", 2)["kinds"]
    assert [kinds[kind]["cut"] for kind in ("scanner", "tablet", "box")] == [1, 2, 3]


def test_more_servers_do_not_hurry_a_small_fleet_through_its_steps():
    fleet = "--scanners", 200, "--tablets", 0, "--boxes", 0, "--slow", 0, "--examples", 200
    some, many = (small(*fleet, "--servers", servers) for servers in (16, 64))
    assert many["night_s"] == pytest.approx(some["night_s"], rel=0.05)
    assert small(*fleet)["servers"] < 4


def test_the_same_examples_take_longer_on_more_devices_that_share_the_cores():
    def night_s(devices: int) -> float:
        fleet = "--scanners", 0, "--tablets", 0, "--boxes", devices, "--examples", 400_000 // devices
        return small(*fleet, "--servers", 8, "--shared-cores")["night_s"]

    assert night_s(10_000) > 1.05 * night_s(500)


def test_a_report_gives_the_servers_rate(tmp_path):
    def servers(split_s: float) -> int:
        night = {"tokens_merged": 2_000_000, "cpu_seconds": {"split": split_s}}
        (tmp_path / "report.json").write_text(json.dumps({"nights": [night]}))
        return small("--like", tmp_path / "report.json")["servers"]

    assert servers(200) == pytest.approx(2 * servers(100), rel=0.05)
    assert "name the report.json" in CliRunner().invoke(main, ["plan", "--like", str(tmp_path)]).output
