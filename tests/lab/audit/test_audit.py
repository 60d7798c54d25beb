"""Each check, against a run that is right in every way but one. `test_broken_systems` does it with real processes."""

import json
import struct

import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from tokenizers import Tokenizer

from fleettune.cli import main
from fleettune.lab.audit import canaries
from fleettune.lab.audit.capture import Tap
from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason
from tests.support.scripted import Script

CANARY = "zq3f9a61c07be2"


def eventful_run() -> Script:
    """A duplicate, a refusal, a founding, a move to a quiet cluster, a carried update, and each end of a lineage."""
    script = Script(dict.fromkeys("abc", "scanner"))
    script.open()
    first = script.found()
    for device in "abc":
        script.report_backlog(device, 100, first)
    script.leg("a", first, 16)
    leg = script.assign("b", first)
    update = script.train(leg, 24)
    script.hand_in(leg, update)
    script.hand_in(leg, update)
    script.publish(first)
    second = script.found(parent=first)
    for _ in range(2):
        script.leg("a", first, 16)
        script.publish(first)
    script.leg("a", second, 8)
    script.publish(second)
    refused, late = script.assign("c", first), script.assign("b", first)
    script.hand_in(refused, script.train(refused, 8), r.Refusal(refused.number, Reason.NOT_FINITE, "NaN"))
    update = script.train(late, 8)
    script.close()
    script.hand_in(late, update)
    kept = script.state.clusters[first].head.number
    script.open()
    script.publish(first)
    for record, left in ((r.Rollback(first, kept), 50), (r.Restored(1), 42)):
        script.propose(record)
        script.report_backlog("a", left, first)
        script.leg("a", first, 8)
        script.publish(first)
    script.report_backlog("c", 50, first)
    script.leg("c", first, 8)
    script.propose(r.Revoke("c"))
    script.close()
    head = script.state.clusters[first].head
    script.propose(r.Reviewed(Review(first, 2, head.number, head.weights, "held", "it is worse", 1, {})))
    script.propose(r.Release(first, head.number))
    script.open()
    for device in "ab":
        script.report_backlog(device, 8, first)
        script.leg(device, first, 8)
        script.publish(first)
    script.close()
    head = script.state.clusters[first].head
    script.propose(r.Reviewed(Review(first, 3, head.number, head.weights, "held", "it is worse")))
    return script


def line(script, kind, index=0, **fields):
    return [x for x in script.lines if type(x) is kind and all(getattr(x, k) == v for k, v in fields.items())][index]


def merge(script, index=0):
    return line(script, lines.Version, index, cause="merge")


def event(script, device, name, index=0):
    return [each for each in script.histories[device] if each["event"] == name][index]


def change(record, **fields):
    for name, value in fields.items():
        setattr(record, name, value)


def inject(script, **fields):
    script.note("a", "injected", **fields)


def scale(vector, factor):
    vector[:] = [factor * value for value in vector]


def sum_of_devices(script):
    return next(x for x in script.lines if type(x) is lines.Version and x.arithmetic and len(x.updates) > 1)


def train_the_same_examples(script):
    line(script, lines.Update, 1, device="a").position = event(script, "a", "sent", 1)["position"] = 15


def forget_what_was_trained(script):
    history, second = script.histories["a"], event(script, "a", "sent", 1)
    history.insert(history.index(second), event(script, "a", "read", 0) | {"position": second["position"]})


def call_it_in_time(script):
    line(script, lines.Update, carried=True).carried = event(script, "b", "acked", -1)["carried"] = False


def split_a_step_between_two_updates(script):
    first, second = (line(script, lines.ReplicaUpdate, index) for index in range(2))
    second.replica = first.replica


def count_a_batch_twice(script):
    """The device was sent back to a batch that the replica had."""
    trained = event(script, "a", "trained")
    (leg, version, _, _), (replica, _) = trained["applied"][0], trained["replica_steps"][0]
    trained.update(steps=3, applied=[[leg, version, 0, 1], [leg, version, 0, 2]])
    trained["replica_steps"].append([replica, 2])
    line(script, lines.ReplicaUpdate).legs[0].steps.append(2)


def publish_the_same_server_half(script):
    for update in script.lines:
        if type(update) is lines.ReplicaUpdate:
            update.probe = bytes(len(update.probe))


def never_step_on_the_sums(script):
    for version in script.lines:
        if type(version) is lines.Version and version.arithmetic:
            scale(version.arithmetic.step, 0)


def step_as_if_for_one_token(script):
    for each in script.lines:
        if type(each) is lines.ReplicaUpdate:
            each.legs[0].pull = each.legs[0].examples
        elif type(each) is lines.Version and each.arithmetic:
            each.arithmetic.distance = 0.1 * each.arithmetic.rate


def overtake_a_step(script):
    split_a_step_between_two_updates(script)
    line(script, lines.ReplicaUpdate).legs[0].steps = [98, 99]


def revoke_and_merge(script):
    script.lines.insert(script.lines.index(merge(script)), replace(line(script, lines.Revoked), device="a"))


def merge_across_a_rollback(script):
    rollback = line(script, lines.Version, cause="rollback")
    later = next(
        each for each in script.lines if type(each) is lines.ReplicaUpdate and each.sequence > rollback.sequence
    )
    later.legs.append(lines.LegSteps(rollback.version - 1, "b", 8, [0]))


def release_weights_that_no_version_had(script):
    script.lines.append(made_up := replace(line(script, lines.Released, -1), version=10**12, blob="other"))
    script.note("a", "handed", cluster=made_up.cluster, version=made_up.version, to_use=True)


FAULTS = [
    (1, "queued a second time", forget_what_was_trained),
    (1, "is in 0 versions", lambda s: s.lines.remove(merge(s, -1))),
    (1, "is in 2 versions", lambda s: s.lines.append(replace(merge(s, -1), version=10**11))),
    (1, "saved more than once", lambda s: s.lines.append(replace(line(s, lines.Update)))),
    (1, "never saved", lambda s: s.lines.remove(line(s, lines.Update))),
    (1, "merged elsewhere", lambda s: change(merge(s, -1), cluster="c2")),
    (1, "has not saved it", lambda s: s.note("a", "acked", update="u999")),
    (1, "other examples than were sent", lambda s: change(line(s, lines.Update), examples=15)),
    (1, "does not have", lambda s: event(s, "b", "read").update(usable=31)),
    (1, "count the same examples", train_the_same_examples),
    (1, "not that of the updates", lambda s: change(sum_of_devices(s), weights=[0.5, 1.0])),
    (1, "not that of the updates", lambda s: change(merge(s).arithmetic, sum=[None] * 64)),
    (1, "no weight", lambda s: change(sum_of_devices(s), weights=[0.5, 0.0])),
    (1, "not its parent plus", lambda s: scale(sum_of_devices(s).arithmetic.step, 1.001)),
    (1, "names no update", lambda s: change(merge(s), updates=[], weights=[])),
    (1, "steps were in replicas' updates", lambda s: line(s, lines.ReplicaUpdate).legs[0].steps.pop()),
    (1, "more than one update of a replica", lambda s: line(s, lines.ReplicaUpdate).legs[0].steps.append(0)),
    (1, "had saved already", split_a_step_between_two_updates),
    (1, "in the server half twice", count_a_batch_twice),
    (1, "the server half of c1 is the same", publish_the_same_server_half),
    (1, "the device half of c1 is the same", never_step_on_the_sums),
    (1, "leaves no trace", lambda s: change(line(s, lines.ReplicaUpdate), probe=bytes(256))),
    (1, "does not say how much", lambda s: change(line(s, lines.ReplicaUpdate), lead=None)),
    (1, "less than 25% of its steps", lambda s: change(line(s, lines.ReplicaUpdate).lead, after=[0.76])),
    (1, "does not go on from the weights", lambda s: change(line(s, lines.ReplicaUpdate).lead, after=[0.5])),
    (1, "less than its devices' updates are worth", step_as_if_for_one_token),
    (3, "to later weights than had produced it", overtake_a_step),
    (1, "moved with no device's update", lambda s: change(merge(s).arithmetic, step=[1.0] * 64)),
    (1, "a later one had replaced", lambda s: change(line(s, lines.ReplicaUpdate, 1), replica=1)),
    (1, "names no step", lambda s: change(line(s, lines.ReplicaUpdate), legs=[])),
    (1, "another device or cluster", lambda s: change(line(s, lines.ReplicaUpdate).legs[0], device="c")),
    (1, "its replica's update exactly once", lambda s: change(merge(s), weights=[2.0])),
    (1, "merged with a revoked device's work", revoke_and_merge),
    (1, "holds no revoked device's work", lambda s: change(line(s, lines.Revoked), device="b")),
    (1, "trained on discarded weights", merge_across_a_rollback),
    (3, "added to other weights", lambda s: change(line(s, lines.ReplicaUpdate), replica=1)),
    (1, "not its parent plus", lambda s: scale(merge(s, -1).arithmetic.version, 1.001)),
    (1, "new weights but no updates", lambda s: change(line(s, lines.Version, cause="republish"), blob="other")),
    (2, "went from version", lambda s: change(merge(s, -1), version=2)),
    (2, "started on an older", lambda s: change(line(s, lines.Leg, -1), version=merge(s).version)),
    (2, "after", lambda s: s.note("a", "handed", cluster="c1", version=merge(s).version)),
    (2, "never existed", lambda s: s.note("a", "handed", cluster="c1", version=10**12)),
    (2, "never existed", release_weights_that_no_version_had),
    (2, "turn down", lambda s: s.note("a", "refused", reason="older_version")),
    (3, "another leg, version or step", lambda s: event(s, "a", "trained")["applied"][0].__setitem__(1, 1)),
    (3, "another leg, version or step", lambda s: event(s, "a", "trained")["applied"][0].__setitem__(2, 1)),
    (3, "another device or version", lambda s: s.server_log[0].update(version=1)),
    (3, "more steps than its server", lambda s: s.server_log[0].update(steps=1)),
    (3, "sent again, and accepted", lambda s: inject(s, what="replay", answer="accepted")),
    (4, "as if in time", call_it_in_time),
    (4, "no later round merged it", lambda s: s.lines.remove(line(s, lines.Version, night=2))),
    (4, "neither saved nor refused", lambda s: s.histories["c"].remove(event(s, "c", "refused"))),
    (4, "without a reason", lambda s: event(s, "c", "refused").update(reason="")),
    (4, "different answers", lambda s: event(s, "b", "acked", 1).update(event="refused", reason="expired")),
    (4, "saved all the same", lambda s: event(s, "a", "acked").update(event="refused", reason="expired")),
    (4, "two different answers", lambda s: inject(s, what="duplicate", same=False)),
]


@pytest.fixture
def run(tmp_path):
    eventful_run().write(tmp_path, nights=2)
    (tmp_path / "workload/canaries.txt").write_text(f"{CANARY}\n")
    (tmp_path / "base").symlink_to(SMALL_MODEL)
    return tmp_path


def breaches(run, promise):
    return [breach.what for breach in audit_run(run)[promise - 1].breaches]


def test_a_right_run_passes_and_says_what_was_not_checked(run):
    causes = {line.cause for line in eventful_run().lines if isinstance(line, lines.Version)}
    assert causes == set(lines.Cause.__args__) - {"cut"}  # which only archives of 0.1.0 have
    result = CliRunner().invoke(main, ["audit", str(run)])
    assert result.exit_code == 0, result.output
    assert "not checked: what devices sent: the run has no capture of it" in result.output


@pytest.mark.parametrize(("promise", "words", "fault"), FAULTS, ids=[f"{p}-{words}" for p, words, _ in FAULTS])
def test_one_wrong_thing_is_caught(tmp_path, promise, words, fault):
    fault(script := eventful_run())
    found = breaches(script.write(tmp_path, nights=2), promise)
    assert any(words in what for what in found), found


def test_a_breach_exits_with_1_and_shows_its_records(tmp_path):
    (script := eventful_run()).note("a", "acked", update="u999")
    run = str(script.write(tmp_path, nights=2))
    result = CliRunner().invoke(main, ["audit", run])
    assert result.exit_code == 1
    assert '"update":"u999"' in result.output
    assert json.loads(CliRunner().invoke(main, ["audit", run, "--json"]).output)[0]["outcome"] == "BROKEN"


def test_an_update_lost_with_its_devices_disk_is_no_breach(tmp_path):
    (script := eventful_run()).note("a", "sent", update="u999")
    inject(script, what="restart", disk="empty")
    assert not breaches(script.write(tmp_path, nights=2), 4)


def test_merges_add_up_after_a_restore_that_lacked_a_blob(tmp_path):
    (script := eventful_run()).open()
    script.report_backlog("a", 50, "c1")
    script.leg("a", "c1", 8)
    script.publish("c1")
    script.propose(r.Restored(2, [script.state.clusters["c1"].head.weights]))
    script.leg("a", "c1", 8)
    script.publish("c1")
    assert not breaches(script.write(tmp_path, nights=3), 1)


def test_an_exported_adapter_must_be_the_published_version(run):
    config = ModelConfig.load(SMALL_MODEL)
    export_peft(initial_adapter(config, 4), config, run / "adapters/night-1/c1")
    assert breaches(run, 1) == ["adapters/night-1/c1 is not the version released that night"]


def spellings():
    ids = Tokenizer.from_file(str(SMALL_MODEL / "tokenizer.json")).encode(f"Parcel {CANARY}s, torn").ids
    yield "text", f"Parcel {CANARY}".encode()
    yield "16-bit token ids", struct.pack(f"<{len(ids)}H", *ids)
    yield "32-bit token ids", struct.pack(f">{len(ids)}i", *ids)
    yield "64-bit token ids", struct.pack(f"<{len(ids)}q", *ids)
    yield "varint token ids", pb.ForwardRequest(lengths=ids).SerializeToString()
    yield "decimal token ids", json.dumps(ids).encode()


@pytest.mark.parametrize(("spelling", "data"), list(spellings()), ids=dict(spellings()))
def test_a_canary_is_found_on_the_wire_and_on_a_disk(run, monkeypatch, spelling, data):
    tap = Tap(run / "workload", SMALL_MODEL, run / "capture/here.json")
    tap.see("a", "Forward", pb.ForwardRequest(hidden=bytes(999)).SerializeToString())
    tap.see("b", "Forward", pb.ForwardRequest(hidden=b"\x01" + data).SerializeToString())
    tap.flush()
    monkeypatch.setattr(canaries, "CHUNK", 1000)
    (run / "servers/split0/spill").write_bytes(bytes(1000 - len(data) // 2) + data)
    sent, stored = breaches(run, 5)
    assert sent.startswith(f"b sent {CANARY} as") and spelling in sent
    assert stored.startswith(f"split0/spill holds {CANARY} as") and spelling in stored


def test_a_field_outside_the_contract_is_a_breach(run):
    tap = Tap(run / "workload", SMALL_MODEL, run / "capture/here.json")
    tap.see("a", "Close", pb.CloseRequest().SerializeToString() + b"\x7a\x02hi")
    tap.flush()
    assert breaches(run, 5) == ["a sent something that the protocol has no field for, in a call to Close"]
