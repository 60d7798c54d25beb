"""`privacy.epsilon` on real servers: the noise is in the weights, and no fault or command trains an example twice."""

import shutil
from collections import Counter

import numpy as np
import pytest

from fleettune.coordinator.settings import Settings
from fleettune.device.queue import Queue
from fleettune.ledger import records
from fleettune.model import noise
from fleettune.model.adapter import initial_adapter, of_layers
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.muon import flatten
from fleettune.model.recipe import Recipe
from fleettune.model.replica import Move
from fleettune.wire import calls
from fleettune.wire.fingerprint import BLANK
from tests.support.mishaps import Mishaps
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums
from tests.support.site import restore, running_site
from tests.support.split_bench import running_bench
from tests.support.worker_cluster import Cluster

EXAMPLES = 20


async def test_workers_noise_follows_one_series_and_begins_anew_where_an_engine_is_lost(tmp_path, monkeypatch):
    async def noise_of_a_step() -> np.ndarray:
        _, collected = await cluster._collect()
        before = await cluster.parameters()
        await cluster.holders.apply(collected, Move(1e-4, 1, 0, noise=10.0))
        return (before - await cluster.parameters()) / 1e-3

    def taken_back(earlier_LN: np.ndarray, later_LN: np.ndarray) -> list[int]:
        assert later_LN.std(1) == pytest.approx(1.01, abs=0.03)
        return sorted(np.round(-(earlier_LN * later_LN).mean(1) / noise.TAKEN_BACK))

    mishaps = Mishaps(tmp_path, monkeypatch)
    async with running_bench(tmp_path) as bench:
        cluster = Cluster(bench, "split", name="noisy")
        first, second = await noise_of_a_step(), await noise_of_a_step()
        assert set(taken_back(first, second)) == {1}
        mishaps.plan("applying", "killed")
        assert taken_back(second, retaken := await noise_of_a_step())[0] == 0
        cluster = Cluster(bench, "split", name="noisy")
        assert set(taken_back(retaken, await noise_of_a_step())) == {0}


class Killed(BaseException):
    pass


class Watched:
    """A device's link. It notes the examples whose gradients were taken, and kills the device once, after three."""

    def __init__(self, servers) -> None:
        self._link, self._state, self.trained = servers.link("a"), servers.ledger.state, {}
        self.hang_up, self.first_leg = self._link.hang_up, None

    def call(self, address, call, request, timeout_s):
        if call is calls.CHECK_IN:
            assert request.fingerprint in (b"", BLANK) and not request.HasField("sighting")
        if call is calls.HAND_IN:
            assert not request.loss
        if call is calls.FORWARD:
            assert len(request.lengths) == 1
            self._hidden = request.hidden
        reply = self._link.call(address, call, request, timeout_s)
        if call is calls.FORWARD and reply.stamp.step == 3 and not self.first_leg:
            self.first_leg = self._state.legs[reply.stamp.leg]
            raise Killed
        if call is calls.BACKWARD and not self._state.legs[reply.stamp.leg].assignment.is_replay:
            self.trained[reply.stamp.leg, reply.stamp.step] = self._hidden
        return reply


@pytest.mark.parametrize(
    ("then", "trained", "parked"),
    [("restarted", EXAMPLES, 0), ("wiped", EXAMPLES, 0), ("rewritten", EXAMPLES, 3), ("rolled back", EXAMPLES, 3)],
)
async def test_no_example_is_trained_twice_after_a_kill_in_mid_leg(tmp_path, then, trained, parked):
    """The device's layer is frozen, so an example's activations name it."""
    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["b"] if then == "rolled back" else ["a"])
        if then == "rolled back":
            await night(servers.device("b", sums(2, seed=100)))
            await servers.until(lambda: servers.ledger.state.reviewed)
            await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(EXAMPLES), link := Watched(servers)))
        if then == "wiped":
            shutil.rmtree(tmp_path / "a")
        if then == "rolled back":
            await servers.until(lambda: link.first_leg.stored_steps == 3)
            await servers.ledger.propose(records.Rollback("c1", servers.ledger.state.clusters["c1"].released.number))
        await night(servers.device("a", sums(EXAMPLES)[:: -1 if then == "rewritten" else 1], link))
        assert Counter(Counter(link.trained.values()).values()) == {1: trained}
        assert history(servers, "a", "read")[-1]["unsure"] == parked


async def test_a_wiped_device_parks_the_lines_that_it_had_begun_and_could_not_read_at_first(tmp_path):
    class Unmounted(list):
        def __iter__(self):
            raise OSError("not mounted")

    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(EXAMPLES), link := Watched(servers)))
        shutil.rmtree(tmp_path / "a")
        Queue(tmp_path / "a").add(sums(2, seed=100))
        for tonight, pairs in enumerate((Unmounted(), sums(EXAMPLES)), 1):
            await night(servers.device("a", pairs, link), after=tonight - 1)
            await servers.ledger.propose(records.CloseRound(tonight, "it would wait for the first disk"))
            await servers.until(lambda: servers.ledger.state.reviewed)
            await servers.open_round(["a"])
        assert Counter(Counter(link.trained.values()).values()) == {1: EXAMPLES + 2}
        assert history(servers, "a", "read")[-1]["unsure"] == 3


async def test_a_clone_that_is_behind_parks_the_examples_that_it_had_begun_on(tmp_path):
    """The ledger forgets their passes once the other disk has trained."""
    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(EXAMPLES), link := Watched(servers)))
        (tmp_path / "a").rename(tmp_path / "first disk")
        for tonight, count in enumerate((1, 5), 1):
            await night(servers.device("a", sums(count, seed=100), link), after=tonight - 1)
            await servers.ledger.propose(records.CloseRound(tonight, "it would wait for the first disk"))
            await servers.until(lambda: servers.ledger.state.reviewed)
            await servers.open_round(["a"])
        shutil.rmtree(tmp_path / "a")
        (tmp_path / "first disk").rename(tmp_path / "a")
        await night(servers.device("a", sums(EXAMPLES), link))
        assert Counter(Counter(link.trained.values()).values()) == {1: EXAMPLES + 5}
        assert history(servers, "a", "read")[-1]["unsure"] == 3


def test_a_deployment_keeps_its_guarantee_through_the_operators_commands(tmp_path):
    config = BaseModel(SMALL_MODEL).config
    with running_site(tmp_path, "privacy.epsilon=4") as site:
        site.write("van/1.jsonl", EXAMPLES)
        assert "only if" in site.run("check", "van")
        site.device("van")
        site.run("backup", "backup")
        assert site.json("open", "--wait")["examples"] == EXAMPLES
        assert "No version of c1 has been released" in site.run("export", "c1", "adapter", code=1)
        site.run("release", "c1")
        site.run("export", "c1", "adapter")
        assert "ε = 4 and δ = 1e-08" in (tmp_path / "adapter/README.md").read_text()
        both = import_peft(tmp_path / "adapter", config), initial_adapter(config, Recipe.version_rank)
        lower, upper = (np.subtract(*(flatten(of_layers(x, y)) for x in both)) for y in (range(1), range(1, 99)))
        assert abs(lower).max() < 1e-4
        assert np.median(abs(upper)) > 0.01  # the gradients alone would move no value so far
        assert "only once" in site.run("retrain", "c1", "--round", 1, code=1)
        assert "only once" in site.run("epochs", "c1", 2, code=1)

        restore(site, "backup")
        site.write("van/2.jsonl", 7)
        assert site.json("open", "--wait")["examples"] == 7
        assert Queue(tmp_path / "van/.fleettune").counts()["1.jsonl"] == {"parked": EXAMPLES}

        site.stop("up")
        site.edit("\n# held_back =", "\nheld_back = 8")
        assert "needs coordinator.held_back = 0" in site.run("up", code=1)
        site.edit("\nepsilon = 4.0", "")
        assert "epsilon is off and the deployment's is 4.0" in site.run("up", code=1)


def test_a_rebase_trains_no_example_again_on_a_wiped_device_unless_it_is_told_to_end_privacy(tmp_path):
    def edit_for_a_rebase(old: str, new: str) -> None:
        site.stop("up")
        site.edit(old, new)
        site.up("--only", "store")

    def examples_of_a_night() -> int:
        site.stop("up")
        site.up()
        return site.json("open", "--wait")["examples"]

    with running_site(tmp_path, "privacy.epsilon=4") as site:
        for name in "van", "wiped":
            site.write(f"{name}/1.jsonl", EXAMPLES)
            site.device(name)
        site.run("open", "--wait")
        site.stop("wiped")
        shutil.rmtree(tmp_path / "wiped/.fleettune")
        site.device("wiped")
        site.write("van/1.jsonl", 7)
        edit_for_a_rebase("\nepsilon = 4.0", "\nepsilon = 2.0")
        assert "are not trained again" in site.run("rebase", "first")
        assert examples_of_a_night() == 7

        edit_for_a_rebase("\nepsilon = 2.0", "")
        assert "--end-privacy" in site.run("rebase", "second", code=1)
        assert (site.deployment.coordinator.held_back, site.deployment.recipe.batch) == (
            Settings.held_back,
            Recipe.batch,
        )
        site.edit("\n# held_back =", "\nheld_back = 0")  # as release 0.2.0 wrote it
        assert "remove held_back = 0" in site.run("rebase", "second", "--end-privacy", code=1)
        site.edit("\nheld_back = 0", "\n# held_back =")
        site.run("rebase", "second", "--end-privacy", "--from-round", 1)
        site.edit("\n# held_back =", "\nheld_back = 0")
        assert examples_of_a_night() == 2 * EXAMPLES + 7


def test_a_rebase_turns_it_on_and_examples_then_go_only_to_the_task_that_they_name(tmp_path):
    with running_site(tmp_path, "recipe.batch=1") as site:
        site.write("van/1.jsonl", EXAMPLES)
        site.device("van", "--task", "kilos=kilos-*.jsonl")
        site.run("open", "--wait")
        site.edit("# epsilon =", "epsilon = 8")
        assert "not in force" in site.run("open", code=1)
        site.stop("up")
        site.up("--only", "store")
        site.run("rebase", "backup", "--from-round", 1)
        site.stop("up")
        site.up()
        assert site.json("open", "--wait")["examples"] == EXAMPLES

        site.write("samples/kilos.jsonl", [(f"Is box {number} wet?", "yes") for number in range(200)])
        site.run("task", "kilos", "samples/kilos.jsonl")
        site.write("van/kilos-1.jsonl", 7)
        site.write("van/2.jsonl", 5)
        assert site.json("open", "--wait")["examples"] == 7
        assert site.history("van", "sent")[-1]["cluster"] == "c3"
        assert "must name one of the tasks" in site.history("van", "refused")[-1]["why"]


def test_no_command_shows_a_training_loss_or_advises_retrain(tmp_path):
    with running_site(tmp_path, "privacy.epsilon=4") as site:
        site.write("van/1.jsonl", 4)
        site.device("van")
        site.run("open", "--wait")
        version = site.json("release", "c1")["version"]
        assert "training loss" not in site.run("status")
        site.write("van/2.jsonl", 7)
        site.run("open", "--wait")
        said = site.run("rollback", "c1", version)
        assert "7 examples that were saved since are set aside: privacy.epsilon" in said
        assert "retrain" not in said + site.run("status")
