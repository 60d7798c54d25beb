import itertools
from pathlib import Path
from types import SimpleNamespace

import pytest

from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.recipe import Recipe
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import override
from fleettune.ops.launch.serve import Wiring, store_node_of
from fleettune.ops.launch.writing import as_toml
from fleettune.ops.operator.new_deployment import found
from fleettune.store.context import Context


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
        (["coordinator.opens_at=22"], {}, "a local time with no offset"),
        (['coordinator.opens_at="22:00+02:00"'], {}, "a local time with no offset"),
        (["coordinator.idle_call_s=1e300"], {}, "make it at most 86400"),
        (["recipe.rate=0"], {}, "recipe.rate is 0.0: make it greater than 0"),
        (["recipe.version_rank=1024"], {}, "make it at most 256"),
        (["store.max_gb=1e-9"], {}, "make it at least 0.01"),
        (["proxy=fleet.example.com:99999"], {}, "write a name and a port"),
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


@pytest.mark.parametrize(("setting", "advice"), [("recipe.cut=6", "at most 5"), ("split.budget_mb=1", "raise split")])
def test_a_setting_that_does_not_fit_the_model_is_refused_before_anything_is_written(tmp_path, setting, advice):
    with pytest.raises(UserError, match=advice):
        found(tmp_path, [], 7400, None, [setting])
    assert not list(tmp_path.iterdir())


def test_no_server_fixes_too_deep_a_cut_in_the_ledger():
    with pytest.raises(UserError, match=r"recipe\.cut"):
        Context.terms.fget(SimpleNamespace(base=BaseModel(SMALL_MODEL), recipe=Recipe(cut=6), token_limit=64))


def test_adding_servers_moves_no_other():
    before, after = deployment().servers, deployment(coordinator=3, split=5).servers
    assert {(x.name, x.address) for x in before.values()} < {(x.name, x.address) for x in after.values()}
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


@pytest.mark.parametrize(
    ("hosts", "store", "place"),
    [(["a"], {}, "nodes"), (["a", "b"], {}, "nodes"), (["a"], {"blobs": "folder"}, "folder")],
)
def test_blobs_have_three_copies_unless_the_settings_name_another_place(hosts, store, place):
    settings = {"machines": [{"hosts": hosts, "store": 3, "coordinator": 1, "aggregator": 1}], "store": store}
    assert Deployment.new(settings, Path(), "").store.blobs == Deployment.of(settings, Path(), "").store.blobs == place


@pytest.mark.parametrize(
    ("store", "advice"),
    [
        ({"blobs": "folder"}, "several machines"),
        ({"blobs": "/mnt/blobs"}, "s3://BUCKET/PREFIX"),
        ({"blobs": "s3://bucket/../up"}, "s3://BUCKET/PREFIX"),
        ({"s3_endpoint": "https://s3.example.com"}, "names no bucket"),
        ({"blobs": "s3://bucket", "s3_endpoint": "s3.example.com"}, "write a URL"),
    ],
)
def test_a_place_for_blobs_that_cannot_work_is_refused(store, advice):
    machines = [{"hosts": ["a", "b", "c"], "store": 1, "coordinator": 1, "aggregator": 1}]
    with pytest.raises(UserError, match=advice):
        Deployment.of({"machines": machines, "store": store}, Path(), "")


def test_no_machine_has_two_nodes_of_a_store_group_if_that_can_be_helped(tmp_path):
    for counts in itertools.product(range(4), repeat=4):
        if any(counts) and sum(counts) % 3 == 0:
            tables = [
                {"hosts": [f"10.0.0.{at}"], "store": count, "coordinator": 1, "aggregator": 1}
                for at, count in enumerate(counts, 1)
            ]
            groups = (deployment := Deployment.of({"machines": tables}, tmp_path, "")).store_groups
            assert max(counts) > len(groups) or all(len({node.host for node in group}) == 3 for group in groups)
            for server in deployment.of_role("store"):
                node = store_node_of(deployment, server, Wiring(server.port, deployment.store_addresses))
                assert groups[node.group][node.index] == server
