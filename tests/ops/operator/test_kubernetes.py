"""The manifests are valid, and agree with the commands and with the deployment that their page has `init` write."""

import re
import shlex
from pathlib import Path

import click
import pytest

from fleettune.cli import main
from tests.support.site import Site

kubernetes_validate = pytest.importorskip("kubernetes_validate")
yaml = pytest.importorskip("yaml")

ROOT = Path(__file__).parents[3]
FOLDER = ROOT / "deploy/kubernetes"
FILES = yaml.safe_load((FOLDER / "kustomization.yaml").read_text())["resources"]
OBJECTS = {
    f"{each['kind']}/{each['metadata']['name']}": each
    for file in FILES
    for each in yaml.safe_load_all((FOLDER / file).read_text())
}


def container(name: str) -> dict:
    [only] = OBJECTS[name]["spec"]["template"]["spec"]["containers"]
    return only


def options(arguments: list[str]) -> dict:
    with main.get_command(click.Context(main), arguments[0]).make_context("", arguments[1:]) as context:
        return context.params


@pytest.mark.parametrize("name", OBJECTS)
def test_each_object_is_valid(name):
    kubernetes_validate.validate(OBJECTS[name], "1.32", strict=True)


def test_the_pods_fit_the_deployment_that_the_page_makes(tmp_path):
    page = (ROOT / "docs/containers.md").read_text().replace("\\\n", "")
    page = page.replace("$hubs", re.search("^hubs=(.*)", page, re.MULTILINE)[1])
    (site := Site(tmp_path)).run(*shlex.split(re.search("-- fleettune (init .*)", page)[1]))
    deployment, hub, pool = site.deployment, container("StatefulSet/hub"), container("Deployment/pool")

    pods = [f"hub-{index}" for index in range(OBJECTS["StatefulSet/hub"]["spec"]["replicas"])]
    assert [options(hub["args"])["machine"].replace("$(POD)", pod) for pod in pods] == deployment.hosts
    assert {node.monitor_port for node in deployment.of_role("store")} == {hub["readinessProbe"]["httpGet"]["port"]}

    lending = options([each.replace("/secret/", f"{deployment.keys}/") for each in pool["args"]])
    assert list(lending["store"]) == deployment.store_addresses[0]
    first = deployment.pool_machine("10.244.0.1", lending["servers"]).servers("split")[0]
    assert first.monitor_port == pool["readinessProbe"]["httpGet"]["port"]


def test_every_stage_of_the_image_has_the_root_certificates_that_buckets_and_the_hub_need():
    _, first, *later = (Path(__file__).parents[3] / "Containerfile").read_text().split("\nFROM ")
    assert "ca-certificates" in first.split() and all(each.startswith("runtime") for each in later)
