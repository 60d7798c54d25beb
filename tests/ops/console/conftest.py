import shutil
from pathlib import Path
from typing import NamedTuple

import msgspec
import pytest

from fleettune.ledger.state import State
from fleettune.ops.console.overview import Overview, overview
from fleettune.ops.console.tonight import Tonight
from fleettune.ops.console.watch import Watch
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.progress import progress
from fleettune.store.presence import Member, Roster

MACHINES = [{"hosts": ["127.0.0.1"], "store": 3, "coordinator": 1, "aggregator": 1, "split": 2}]


class Console(NamedTuple):
    watch: Watch
    digest: Digest
    tonight: Tonight

    def overview(self) -> Overview:
        share = self.watch.deployment.coordinator.close_at_share
        return overview(progress(self.digest, self.watch.now(self.digest.state), share), self.watch)


class StillRoster(Roster):
    """Its members never fall silent, and its clock is a script's."""

    def __init__(self, script, members):
        self._script, self._members = script, members

    def alive(self):
        return self._members

    def ledger_time(self):
        return self._script.now


@pytest.fixture
def console_of():
    def make(script, down=()):
        deployment = Deployment.of({"machines": MACHINES}, Path(), "the test")
        up = [server for name, server in deployment.servers.items() if name not in down]
        members = [Member(each.role, each.name, each.address, 1) for each in up]
        room = {"slots": 8, "slots_taken": 3, "budget_bytes": 1 << 30, "used_bytes": 1 << 28}
        members = [msgspec.structs.replace(each, **room) if each.role == "split" else each for each in members]
        roles = ("coordinator", "aggregator", "split")
        rosters = {role: StillRoster(script, [each for each in members if each.role == role]) for role in roles}
        watch, digest, tonight = Watch(deployment, rosters), Digest(State()), Tonight()
        watch.store_nodes_up = {server.address for server in up if server.role == "store"}
        watch.store_answered_at = float("inf")
        digest.state, digest.listeners = script.state, [tonight.hear]
        for line in script.lines:
            digest.hear(line)
        return Console(watch, digest, tonight)

    return make


@pytest.fixture
async def page():
    """A tab in real Chromium. Any error in it, and any request that would leave this machine, fails the test."""
    from playwright.async_api import async_playwright

    if not (chromium := next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)):
        pytest.skip("Chromium is not on the PATH: install it, for example with apt install chromium")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium)
        tab, errors, requests = await browser.new_page(), [], []
        tab.set_default_timeout(120_000)
        tab.on("pageerror", lambda error: errors.append(error))
        tab.on("request", lambda request: requests.append(request.url))
        yield tab
        await browser.close()
    assert not errors
    assert all(url.startswith(("http://127.0.0.1:", "file:", "data:")) for url in requests), requests
