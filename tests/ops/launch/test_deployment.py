from pathlib import Path

import pytest

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import override
from fleettune.ops.launch.writing import as_toml


def deployment(*assignments: str, **machine) -> Deployment:
    everything = {"hosts": ["127.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1, "split": 2}
    settings = {"machines": [everything | machine]}
    override(settings, assignments)
    return Deployment.of(settings, Path("/depot"), "cluster.toml")


def test_a_written_file_explains_its_settings_and_reads_back_the_same(tmp_path):
    original = deployment("coordinator.codec=int4", "coordinator.opens_at=22:30:00", "recipe.batch=4", "keys=secrets")
    (path := tmp_path / "cluster.toml").write_text(text := as_toml(original))
    assert Deployment.load(path).model_dump() == original.model_dump()
    assert original.keys == Path("/depot/secrets")
    assert "# How a step's tensors travel.\ncodec = " in text


@pytest.mark.parametrize(
    ("assignments", "machine", "message"),
    [
        (["split.slts=3"], {}, "split.slts is unknown: write slots"),
        (["zzz=3"], {}, "zzz is unknown: choose from model, "),
        (["split.slots=many"], {}, "split.slots is 'many': make it a valid integer"),
        (["split.slots=0"], {}, "split.slots is 0: make it greater than"),
        (["coordinator.codec=int3"], {}, "'int8'"),
        (["slots"], {}, "SECTION.KEY=VALUE"),
        ([], {"splits": 1}, "machines[1].splits is unknown: write split"),
        ([], {"store": 4}, "multiple of 3"),
        ([], {"aggregator": 0}, "set aggregator to 1 or more"),
        ([], {"hosts": ["a", "a"]}, "listed twice"),
    ],
)
def test_a_mistake_is_named_in_one_line_with_its_fix(assignments, machine, message):
    with pytest.raises(UserError) as error:
        deployment(*assignments, **machine)
    assert message in str(error.value)
    assert "\n" not in str(error.value)


def test_adding_servers_moves_no_other():
    before, after = deployment().servers, deployment(coordinator=3, split=5).servers
    assert before.items() < after.items()
    ports = [server.port + offset for server in after.values() for offset in range(server.ports)]
    assert len(set(ports)) == len(ports)


def test_store_groups_span_machines():
    groups = deployment(hosts=["a", "b", "c"], store=2).store_groups
    assert [[node.host for node in group] for group in groups] == [["a", "b", "c"]] * 2


def test_a_machine_that_is_not_in_the_file_is_told_how_to_name_itself():
    several = deployment(hosts=["a.invalid", "b.invalid"])
    assert several.this_host("b.invalid") == "b.invalid"
    with pytest.raises(UserError, match="--machine"):
        several.this_host(None)
