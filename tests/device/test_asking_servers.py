"""A device asks a released version through the split servers, and gets the answer that it would work out itself."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fleettune.device import asking
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.asking_servers import Asker
from fleettune.device.disk import Disk
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.codec import Codec, decode, encode
from fleettune.model.export import export_peft
from fleettune.model.tokens import Encoder
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.support.models import random_adapter
from tests.support.site import running_site, until

BASE = BaseModel(SMALL_MODEL)
QUESTION, TOKENS, A_MINUTE = "The parcel for the north depot is", 8, 12
TASKS = {
    "sums": 20,
    "notes": [(f"Note {n}: the lid of crate {7 * n} is bent, and its tape is loose.", "Repack it.") for n in range(20)],
}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """Two split servers and two tasks, each with a release. Each test has a device of its own, or two."""
    folder = tmp_path_factory.mktemp("site")
    with running_site(folder, f"coordinator.questions_a_minute={A_MINUTE}", "split.workers=2", split=2) as site:
        for seed, (task, examples) in enumerate(TASKS.items()):
            export_peft(random_adapter(BASE.config, 4, seed), BASE.config, folder / f"given-{task}")
            site.write(f"set/{task}.jsonl", examples)
            site.run("task", task, f"set/{task}.jsonl", "--from", f"given-{task}")
        yield site


def joined(site, name: str, task: str = "sums"):
    """The state folder of a new device that has fetched that task's release."""
    site.write(f"{name}/day.jsonl", [])
    site.device(name)
    state = site.folder / name / ".fleettune"
    until((state / "model" / "layer-0.safetensors").exists)
    site.stop(name)
    site.run("fetch", "--state", state, "--task", task)
    return state


def tapped(asker: Asker, before=lambda requests: None) -> list[pb.AskRequest]:
    """Keeps each `Ask` request, and shows them all to `before` as the latest is about to be sent."""
    requests, call = [], asker._link.call

    def tap(address, which, request, timeout_s):
        if which is calls.ASK:
            requests.append(request)
            before(requests)
        return call(address, which, request, timeout_s)

    asker._link.call = tap
    return requests


def test_the_command_answers_as_the_device_would_with_only_its_own_layer_and_charges_its_cap(site):
    state = joined(site, "van")
    ask = "ask", "sums", QUESTION, "--state", state, "--tokens", TOKENS
    spent = AdapterFolder(state).spent_by_fetch(0)
    remote = site.run(*ask, "--remote")
    assert not (state / "model" / "layer-1.safetensors").exists()
    assert AdapterFolder(state).spent_by_fetch(0) > spent + 5000
    assert "raise --memory-mb" in site.run(*ask, "--remote", "--memory-mb", 30, code=1)
    assert remote and remote == site.run(*ask)


def test_only_activations_at_the_cut_leave_one_trip_for_each_token_and_two_tasks_ask_at_once(site):
    states = {task: joined(site, f"{task}-1", task) for task in TASKS}
    with Asker(states["sums"], "sums") as sums, Asker(states["notes"], "notes") as notes, ThreadPoolExecutor() as pool:
        requests = tapped(sums)
        answers = list(pool.map(lambda asker: asker.ask(QUESTION, TOKENS), (sums, notes)))
    assert answers == [asking.ask(state, QUESTION, task, TOKENS) for task, state in states.items()]
    assert answers[0] != answers[1]
    ids = Encoder(SMALL_MODEL).prompt(QUESTION)
    assert [each.positions for each in requests] == [len(ids)] + [1] * (TOKENS - 1)
    rows = decode(requests[0].hidden, (len(ids), BASE.config.width), Codec.INT8)
    first, second = (at for at, token in enumerate(ids) if token == ids[-1] or at == 0)
    assert not np.allclose(rows[[first, second]], BASE.embed(np.array([ids[first], ids[second]])), atol=0.05)


def test_a_secret_in_a_question_is_replaced_before_anything_is_computed_from_it(site, monkeypatch):
    state, prompts, encode_prompt = joined(site, "wagon"), [], Encoder.prompt
    monkeypatch.setattr(Encoder, "prompt", lambda self, text, plain: prompts.append(text) or encode_prompt(self, text))
    Disk(state).note_own_rules([r"ACME-\d+", str.split])
    with Asker(state, "sums") as asker, pytest.raises(UserError, match="has functions for secrets"):
        asker.ask("Is ACME-4217 wet?", 1)
    Disk(state).note_own_rules([r"ACME-\d+"])
    with Asker(state, "sums") as asker:
        asker.ask("Tell ann.lee@example.com that ACME-4217 is wet.", 1)
    [sent] = prompts
    assert sent.startswith("Tell ") and "@" in sent and "ann.lee" not in sent and "ACME-4217" not in sent


def test_an_answer_goes_on_at_another_server_when_its_own_is_killed(site):
    state = joined(site, "lorry")
    with Asker(state, "sums") as asker:
        answer, first = asker.ask(QUESTION, TOKENS), asker._ticket.server
        pid = json.loads(site.page(first, "/health"))["pid"]
        requests = tapped(asker, lambda sent: len(sent) == 4 and os.kill(pid, signal.SIGKILL))
        assert asker.ask(QUESTION, TOKENS) == answer
    assert (requests[4].place, requests[4].positions) == (0, requests[0].positions + 3)
    assert pb.AskingTicket.FromString(requests[4].ticket.body).server != first
    until(lambda: all(each["health"] == "up" for each in site.json("status")["servers"]))


def test_a_device_that_asks_too_often_or_sends_what_is_not_due_is_refused(site):
    with Asker(joined(site, "bike"), "sums") as asker:
        requests = tapped(asker)
        asker.ask(QUESTION, 2)
        good, address, width = requests[0], asker._ticket.server_address, BASE.config.width

        def reason(**changes) -> Reason:
            with pytest.raises(Refused) as refusal:
                fields = {field.name: value for field, value in good.ListFields()}
                asker._link.call(address, calls.ASK, pb.AskRequest(**fields | changes), 60)
            return refusal.value.reason

        assert reason(place=good.positions + 5, positions=1) == Reason.NO_SLOT
        assert reason(room=10**6) == reason(positions=0) == reason(hidden=b"short") == Reason.MALFORMED
        assert (
            reason(ticket=pb.Sealed(body=good.ticket.body + b"\x38\x7f", signature=good.ticket.signature)) == "forged"
        )
        huge = encode(np.full((good.positions, width), 1e30, np.float32), Codec.INT8)
        asker._link.call(
            address, calls.ASK, pb.AskRequest(ticket=good.ticket, positions=good.positions, hidden=huge), 60
        )
        with pytest.raises(UserError, match="shorten it to 192"):
            asker.ask("parcel " * 400)
        with pytest.raises(UserError, match=f"it may ask {A_MINUTE} questions a minute"):
            for _ in range(10 * A_MINUTE):
                asker.ask(QUESTION, 1)


def test_no_ticket_is_given_for_weights_that_are_not_released_or_to_a_revoked_device(site):
    state = joined(site, "cart")
    with Asker(state, "sums") as asker:
        with pytest.raises(Refused, match="not, or no longer, released"):
            asker._link.call(asker._coordinators[0], calls.ASKING, pb.AskingRequest(sha256=bytes(32)), 60)
        site.run("revoke", "cart")
        with pytest.raises(UserError, match="has been revoked"):
            asker.ask(QUESTION, 1)


def test_no_question_goes_through_the_servers_once_the_operator_has_taken_the_setting_out(site):
    state = joined(site, "truck")
    site.edit(f"\nquestions_a_minute = {A_MINUTE}", "")
    site.run("restart", "coordinator")
    refusal = site.run("ask", "sums", QUESTION, "--state", state, "--remote", code=1)
    assert "until the operator sets coordinator.questions_a_minute" in refusal
