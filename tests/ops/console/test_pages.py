import json

import aiohttp
import pytest

from fleettune.lab.report.writing import report_run
from fleettune.ledger import records as r
from fleettune.ledger.review import Loss, Review
from fleettune.ledger.scores import Score, Scores
from fleettune.ops.console import charts
from fleettune.ops.console.dashboard import Dashboard
from fleettune.wire.refusals import Reason
from tests.support.scripted import Script, busy_night


def card(page, title):
    return page.locator("section", has=page.get_by_role("heading", name=title, exact=True))


async def test_the_report_draws_a_night_from_one_file(page, tmp_path):
    report_run(busy_night(devices=60, cycles=6).write(tmp_path, nights=1))
    await page.goto((tmp_path / "report.html").as_uri())
    assert await card(page, "Loss by version").locator("circle").count() == 3 * 6
    assert (await card(page, "Loss by version").locator("polyline").first.bounding_box())["width"] > 100
    assert await card(page, "Devices by cluster").locator(".bar").count() == 3
    assert "moved in" in await card(page, "Devices by cluster").inner_text()
    assert "kill split1" in await card(page, "Faults").inner_text()
    assert "scanner" in await card(page, "Coverage by kind").inner_text()


async def test_the_dashboard_follows_the_ledger_and_says_when_it_cannot(page, console_of, tmp_path):
    script = busy_night(devices=30, cycles=4, close=False)
    console = console_of(script, down={"split-2"})
    async with Dashboard(*console, tmp_path, "secret").serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/?token=secret")
        assert "secret" not in page.url
        assert "Down: split-2." in await page.inner_text("main")
        assert "3 of 8" in await card(page, "Servers").inner_text()

        script.kinds["k00001"] = '<img src=x onerror="throw 1">'
        heard = len(script.lines)
        script.report_backlog("k00001", 999, "c1")
        leg = script.assign("k00001", "c1")
        script.hand_in(leg, script.train(leg, 8), r.Refusal(leg.number, Reason.NOT_FINITE, "a NaN"))
        for line in script.lines[heard:]:
            console.digest.hear(line)
        await card(page, "Refusals").get_by_text("not_finite").wait_for()
        assert script.kinds["k00001"] in await card(page, "Devices").inner_text()

        await page.get_by_role("searchbox").fill(leg.update_id)
        await page.keyboard.press("Enter")
        await page.get_by_text("was refused (not_finite): a NaN").wait_for()
    await page.get_by_text("This page is out of date").wait_for()


async def test_the_dashboard_shows_a_held_night_and_writes_its_report(page, console_of, tmp_path):
    script = busy_night(devices=30, cycles=4)
    script.propose(r.NameCluster("c1", "damage"))
    assert await Dashboard(*console_of(script), tmp_path, None).write_report() is None  # not reviewed yet
    for name, cluster in script.state.clusters.items():
        outcome, losses = "held" if name == "c1" else "released", {"all": Loss(8, 3, 1), "slow": Loss(2, 4, 1)}
        script.propose(r.EvaluationSet(name, "set"))
        scores = Scores("set", *[Score(2.5, 0.5)] * 3)
        review = Review(name, 1, cluster.head.number, cluster.head.weights, outcome, "", 1, losses, scores)
        script.propose(r.Reviewed(review))
    dashboard = Dashboard(*console_of(script), tmp_path, None)
    folder = await dashboard.write_report()
    assert await dashboard.write_report() is None

    (real,) = json.loads((folder / "report.json").read_text())["nights"]
    (emulated,) = report_run(script.write(tmp_path / "run", nights=1))["nights"]
    assert real.keys() < emulated.keys() and "latency_ms" not in real
    for device in emulated["devices"].values():
        del device["bytes_up"], device["bytes_down"]
    for figure in ("seconds", "examples_merged", "tokens_merged", "versions", "reviews", "devices", "coverage"):
        assert real[figure] == emulated[figure]
    async with dashboard.serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/")
        assert "of damage is held" in await page.locator("main .banner.down").inner_text()
        assert await card(page, "Evaluation set's loss by night").locator("circle").count() == 3
        await page.get_by_role("link", name="Nights").click()
        assert "damage held" in await page.get_by_role("row").last.inner_text()
        await page.get_by_role("link", name="Night 1").click()
        assert {"damage", "held", "slow"} <= set((await card(page, "Released or held").inner_text()).split())


@pytest.mark.parametrize(
    ("token", "method", "path", "headers", "status"),
    [
        (None, "GET", "/", {}, 200),
        (None, "GET", "/", {"Host": "rebound.example"}, 403),
        (None, "POST", "/", {}, 405),
        ("secret", "GET", "/", {}, 401),
        ("secret", "GET", "/panels?token=", {}, 401),
        ("secret", "GET", "/explain?name=a&token=gu%C3%A9ss", {"Cookie": "fleettune=guess"}, 401),
        ("secret", "GET", "/panels", {"Cookie": "fleettune=secret"}, 200),
    ],
)
async def test_who_may_look(console_of, tmp_path, token, method, path, headers, status):
    async with (
        Dashboard(*console_of(Script({})), tmp_path, token).serving("127.0.0.1", 0) as port,
        aiohttp.request(method, f"http://127.0.0.1:{port}{path}", headers=headers) as response,
    ):
        assert response.status == status


async def test_the_page_stays_small_with_40_000_devices(console_of, tmp_path):
    script = Script({f"k{row:05}": "scanner" for row in range(40_000)})
    script.open()
    cluster = script.found()
    for name in script.kinds:
        script.report_backlog(name, 64, cluster)
        script.assign(name, cluster)
    console = console_of(script)
    async with (
        Dashboard(*console, tmp_path, None).serving("127.0.0.1", 0) as port,
        aiohttp.request("GET", f"http://127.0.0.1:{port}/") as response,
    ):
        html = await response.text()
    assert "of 40,000 are done" in html
    assert len(html) < 300_000


def test_a_long_line_is_thinned_between_its_true_ends():
    points = [(float(second), 5.0 - second / 10_000) for second in range(10_001)]
    line = charts.plot({"c1": points}, 10_000, charts.from_zero(5)).lines["c1"]
    assert len(line) == charts.MOST_POINTS
    assert (line[0][0], line[-1][0]) == (charts.LEFT, charts.RIGHT)


def test_the_second_half_of_a_nights_loss_takes_a_good_part_of_its_chart():
    losses = {"c1": [(second, 0.6 + 8 / second) for second in range(1, 101)]}
    line = charts.plot(losses, 100, charts.for_losses(losses, after=50)).lines["c1"]
    assert charts.TOP < line[49][1] < line[-1][1] < charts.BOTTOM
    assert line[-1][1] - line[49][1] > (charts.BOTTOM - charts.TOP) / 3


async def test_the_table_of_devices_is_searched_and_paged(page, console_of, tmp_path):
    script = busy_night(devices=130, cycles=4, close=False)
    script.report_backlog("k00007", 9999, excuse=Reason.TOO_SMALL)
    async with Dashboard(*console_of(script), tmp_path, None).serving("127.0.0.1", 0) as port:
        await page.goto(f"http://127.0.0.1:{port}/")
        await page.get_by_role("link", name="Devices").click()
        await page.get_by_role("link", name="Next").click()
        await page.get_by_text("101 to 130 of 130 devices").wait_for()
        await page.get_by_role("searchbox").fill("K0000")
        await page.get_by_role("combobox", name="State").select_option("refused")
        await page.get_by_role("button").click()
        await page.get_by_text("1 to 1 of 1 device").wait_for()
        assert {"k00007", "too_small", "9,999"} <= set((await page.get_by_role("row").last.inner_text()).split())


@pytest.mark.parametrize("width", [1300, 1500])
async def test_no_table_is_clipped(page, console_of, tmp_path, width):
    script = busy_night(devices=30, cycles=4)
    script.propose(r.NameCluster("c1", "summaries-of-the-drivers-chat-with-depot"))
    for name, cluster in script.state.clusters.items():
        losses = {"all": Loss(123_456, 3.21, 1.23), "kind:scanner": Loss(2, 4, 1)}
        review = Review(name, 1, cluster.head.number, cluster.head.weights, "released", "", 1, losses)
        script.propose(r.Reviewed(review))
    report_run(script.write(tmp_path / "run", nights=1))
    await (dashboard := Dashboard(*console_of(script), tmp_path, None)).write_report()
    await page.set_viewport_size({"width": width, "height": 900})
    async with dashboard.serving("127.0.0.1", 0) as port:
        served = (f"http://127.0.0.1:{port}/{path}" for path in ("", "nights", "devices", "report?night=1"))
        for address in *served, (tmp_path / "run/report.html").as_uri():
            await page.goto(address)
            excess = "tables => tables.map(t => t.offsetWidth - t.parentElement.clientWidth)"
            assert max(await page.locator("table").evaluate_all(excess)) <= 0, address
