"""The report and the dashboard say first whether each task got better, and what the operator must decide."""

import json
from collections import Counter

import pytest
from msgspec.structs import replace

from fleettune.lab.report.writing import report_run
from fleettune.ledger import records as r
from fleettune.ledger.release_records import Holding
from fleettune.ledger.review import Loss, Review
from fleettune.ledger.scores import Score, Scores
from fleettune.ops.console.dashboard import Dashboard
from fleettune.ops.console.fleet import fleet_of
from fleettune.ops.console.morning import headline, morning_of
from fleettune.ops.console.results import task_result
from tests.ops.console.test_pages import card
from tests.support.mornings import KINDS, MB, after_nights
from tests.support.site import running_site, until


def reviewed(night: int, **more) -> Review:
    return Review("c1", night, 10 * night, f"w{night}", "released", "", **more)


def on_a_set(name: str, night: int, now: float, before: float) -> Review:
    return reviewed(night, scores=Scores(name, Score(1.0, now), Score(2.0, before), Score(3.0, 0.0)))


@pytest.mark.parametrize("path", ["", "report?night=4"])
async def test_a_page_leads_with_each_tasks_own_metric_its_trend_and_the_decisions(page, console_of, tmp_path, path):
    script = after_nights(4)
    await (dashboard := Dashboard(*console_of(script), tmp_path, None)).write_report()
    await page.set_viewport_size({"width": 1400, "height": 800})
    async with dashboard.serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/{path}")
        assert await page.locator("h2").first.inner_text() == "Night 4: chat and route got better; damage got worse"
        answers = [" ".join(each.split()) for each in await page.locator(".answer").all_inner_texts()]
        assert answers == [
            "55.0% accuracy worse than 88.0% before. Devices are not given it",
            "0.800 checks:names_the_town better than 0.600 before",
            "0.400 loss better than 0.500 before",
        ]
        damage, held = card(page, "damage"), script.state.clusters["c1"].reviews[-1].version
        heights = await damage.locator("circle").evaluate_all("dots => dots.map(dot => -dot.cy.baseVal.value)")
        assert sorted(range(4), key=heights.__getitem__) == [3, 0, 1, 2] and await damage.locator(".fault").count() == 1
        assert "'wet' 15 of 50 (before: 43)" in await damage.inner_text()
        assert f"fleettune release damage --version {held}" in await page.locator("#decisions code").all_inner_texts()
        assert await page.locator(".banner", has_text="of damage is held").count() == 1
        lowest = await page.locator("#decisions, .answer").evaluate_all("all => all.map(x => x.offsetTop)")
        assert max(lowest) < 800, "it is not on the first screen"
        assert (await page.locator(".tile").first.bounding_box())["y"] > max(lowest)


async def test_the_dashboard_leads_from_a_depot_to_the_devices_that_lack_their_release(page, console_of, tmp_path):
    script = after_nights(3)
    first, latest = (script.state.clusters["c2"].reviews[at].version for at in (0, -1))
    async with Dashboard(*console_of(script), tmp_path, None).serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/")
        spread = f"on 4 devices night 3's version {latest}, which is offered on 2 devices night 1's version {first}"
        assert spread in " ".join((await card(page, "chat").inner_text()).split())
        rows = card(page, "Releases and bytes by depot").get_by_role("row")
        assert (await rows.nth(1).inner_text()).split()[:5] == ["depot0", "6", "6", "0", "MB"]
        await page.get_by_role("link", name="depot0").click()
        await page.get_by_text("1 to 6 of 6 devices").wait_for()
        assert f"chat {first}" in await page.get_by_role("row").nth(2).inner_text()
        await page.get_by_role("checkbox").uncheck()
        await page.get_by_label("Release").select_option("current")
        await page.get_by_label("Order").select_option("bytes")
        await page.get_by_role("button").click()
        await page.get_by_text("1 to 12 of 12 devices").wait_for()
        assert "GB" in await page.get_by_role("row").nth(1).inner_text()
        assert "400 MB" in await page.get_by_role("row").last.inner_text()


async def test_a_fleet_of_many_depots_is_summed_and_paged_and_its_names_are_only_text(page, console_of, tmp_path):
    script = after_nights(0, depots=130, devices_each=1)
    script.kinds[f"depot7-{0:016x}"] = kind = '`<img src=x onerror="throw 1">'
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(KINDS, kind, MB)
        script.night()
    async with Dashboard(*console_of(script), tmp_path, None).serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/")
        assert kind in await card(page, "Releases and bytes by kind").inner_text()
        await page.get_by_role("link", name="All 130 depots").click()
        await page.get_by_role("link", name="Next").click()
        await page.get_by_text("101 to 130 of 130 depots").wait_for()
        assert (await page.get_by_role("row").last.inner_text()).split()[0] == "depot7"


async def test_report_json_has_the_same_answers_and_each_devices_release_and_bytes(console_of, tmp_path):
    script = after_nights(4)
    folder = await Dashboard(*console_of(script), tmp_path, None).write_report()
    [night] = json.loads((folder / "report.json").read_text())["nights"]
    assert [each["change"] for each in night["tasks"]] == ["worse", "better", "better"]
    assert [each["value"] for each in night["tasks"][0]["trend"]] == [0.62, 0.81, 0.88, 0.55]
    assert [each["about"] for each in night["decisions"]] == ["release"]
    used = Counter()
    for name, kind in script.kinds.items():
        used[kind] += 0 if name.startswith("depot0-") else KINDS[kind]
    assert {each["name"]: each["bytes"] for each in night["fleet"]["by_kind"]} == used
    released = script.state.clusters["c1"].released.number
    assert night["fleet"]["devices"][f"depot1-{0:016x}"]["releases"] == {"damage": released}

    emulated = report_run(script.write(tmp_path / "run", nights=4))["nights"]
    assert emulated[-1]["tasks"] == night["tasks"] and len(emulated[1]["tasks"][0]["trend"]) == 2


def test_a_device_stands_by_the_version_that_it_is_offered_and_a_forgotten_one_is_an_earlier_one():
    script = after_nights(2)
    wiped, ancient, revoked = (f"depot1-{row:016x}" for row in range(3))
    script.propose(r.Holdings(wiped, {"c1": Holding()}))
    script.propose(r.Holdings(ancient, {"c2": Holding("ab" * 32)}))
    script.propose(r.Revoke(revoked))
    devices = fleet_of(script.state).devices
    assert (devices[wiped].standing, devices[wiped].releases) == ("none", {"damage": 0})
    assert (devices[ancient].standing, devices[ancient].releases) == ("behind", {"chat": None})
    assert revoked not in devices


def test_a_device_is_behind_only_once_it_has_turned_the_release_down_or_the_next_round_has_opened():
    script = after_nights(2)
    off, unwilling = f"depot0-{0:016x}", f"depot0-{3:016x}"
    has, offered = script.state.devices[off].adapters["c1"].sha256, script.state.clusters["c1"].released.sha256
    script.propose(r.Holdings(unwilling, {"c1": Holding(has, offered, examples=8, is_worse=True)}))
    devices = fleet_of(script.state).devices
    assert (devices[off].standing, devices[unwilling].standing) == ("due", "behind")
    script.open()
    assert fleet_of(script.state).devices[off].standing == "behind"


def test_with_every_night_released_and_taken_nothing_waits_for_the_operator():
    assert morning_of(after_nights(3).state).decisions == []


@pytest.mark.parametrize(
    ("accuracy", "loss", "outcome", "change"),
    [
        (0.6, 1.0, "released", "better"),
        (0.49, 1.0, "released", "unclear"),
        (0.51, 2.1, "released", "unclear"),
        (0.5, 1.0, "released", "unclear"),
        (0.6, 1.0, "held", "unclear"),
        (0.3, 1.0, "held", "worse"),
        (0.3, 1.0, "overruled", "worse"),
    ],
)
def test_a_task_is_called_better_or_worse_only_if_nothing_says_otherwise(accuracy, loss, outcome, change):
    scores = Scores("set", new=Score(loss, accuracy), released=Score(2.0, 0.5), base=Score(3.0, 0.0))
    assert task_result("c1", "damage", [replace(reviewed(1, scores=scores), outcome=outcome)], {}).change == change


def test_a_trend_has_only_the_nights_that_were_measured_on_the_latest_set():
    reviews = [on_a_set("old", 1, 0.9, 0.0), on_a_set("new", 2, 0.5, 0.4), reviewed(3), on_a_set("new", 4, 0.6, 0.5)]
    assert [each.night for each in task_result("c1", "damage", reviews, {}).trend] == [2, 4]


def test_a_night_that_nothing_measured_is_not_given_an_earlier_nights_answer():
    result = task_result("c1", "damage", [on_a_set("set", 1, 0.9, 0.0), reviewed(2)], {})
    assert headline([result], 2) == "damage went unmeasured" and headline([result], 3) == "no task has a verdict"


def test_a_loss_in_an_earlier_releases_unit_is_left_out_of_the_trend():
    losses = {"all": Loss(8, 1.0, 2.0)}
    reviews = [replace(reviewed(1, losses=losses), unit="nats per answer"), reviewed(2, losses=losses)]
    assert [each.night for each in task_result("c1", "chat", reviews, {}).trend] == [2]


def test_a_real_devices_release_and_bytes_reach_the_next_nights_report(tmp_path):
    with running_site(tmp_path, "on_night=exit 0") as site:
        site.write("van/day.jsonl", 48)
        site.start(
            "van", "device", "--join", site.run("enroll", "leeds", "--depot", 5), "--data", "van", "--kind", "van"
        )
        site.wait_for("van", "Waiting for a round")
        site.run("open", "--wait")
        until(lambda: site.json("status")["clusters"][0]["adoption"]["taken"])
        released = site.json("status")["clusters"][0]["released"]
        site.write("van/day.jsonl", 48)
        site.run("open", "--wait")
        reports = site.folder / "servers" / "coordinator-1" / "reports"
        until(lambda: (reports / "last-night.txt").read_text() == "2")
        until(lambda: len(site.history("van", "finished")) == 2)
        lines = [line for line in site.history("van", "trained", "finished") if line["night"] == 2]
    [night] = json.loads((reports / "night-2" / "report.json").read_text())["nights"]
    [van] = night["fleet"]["devices"].values()
    assert (van["kind"], van["depot"], van["releases"]) == ("van", "leeds", {"c1": released})
    assert van["bytes"] == pytest.approx(sum(line["bytes_up"] + line["bytes_down"] for line in lines), rel=0.25)
