"""Small fixed seeds of the campaign in benchmarks/robustness/faults.py, and falsehoods that the checker must find."""

import shutil
from base64 import b64encode
from copy import copy, deepcopy

import numpy as np
import pytest

from tests.promises.checker import breaches
from tests.promises.emulated.trials import Trial
from tests.promises.histories.delays import faults_cost_little
from tests.promises.histories.merges import versions_follow_their_updates
from tests.promises.record import Record, file_of

ROOMY = Trial(seed=11, devices=20, examples=100, faults=10, window_s=400, nights=1, split_servers=2)
RACING = Trial(seed=12, devices=20, examples=100, faults=6, window_s=20, split_servers=2, window_allows=False)


def recorded(trial, folder):
    trial.run(folder / "trial")
    return Record(folder / "trial" / "workload", folder / "trial" / "run")


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return recorded(ROOMY, tmp_path_factory.mktemp("promises"))


def test_the_promises_hold_under_faults(sound):
    assert breaches(sound) == []
    assert len(sound.faults) >= ROOMY.faults // 2


def test_the_promises_hold_when_updates_race_the_close(tmp_path):
    record = recorded(RACING, tmp_path)
    assert breaches(record, RACING.window_allows) == []
    assert any(line["carried"] for line in record.events("acked"))


def merges(record):
    return [line for line in record.lines("version") if line["updates"]]


def normal(record, lines):
    return [line for line in lines if record.is_normal(line["device"])]


def plain_update(record):
    """Of a normal device, in time, no replay, and with every pass that its leg had stored.

    What comes first or last differs from run to run, so a falsehood picks its place by what makes it false.
    """
    passes, replays = record.stored_passes(), record.replays()
    return next(
        line
        for line in normal(record, record.updates())
        if not line["carried"] and line["leg"] not in replays and 0 < line["steps"] == len(passes[line["leg"]])
    )


def lose_an_acknowledged_update(record):
    record.ledger.remove(record.by("update", "update")[record.events("acked")[0]["update"]])


def leave_an_update_out_of_its_version(record):
    merges(record)[0]["updates"].pop()


def merge_an_update_twice(record):
    merges(record)[-1]["updates"].append(merges(record)[0]["updates"][0])


def weigh_an_update_at_nothing(record):
    merges(record)[0]["weights"][0] = 0.0


def step_against_the_updates(record):
    for version in merges(record):
        version["arithmetic"]["step"] = -np.array(version["arithmetic"]["step"])


def forget_a_replicas_steps(record):
    record.replica_updates()[0]["probe"] = b64encode(bytes(256))


def take_half_a_step(record):
    sums = merges(record)[0]["arithmetic"]
    sums["version"] = np.array(sums["version"]) / 2


def make_up_a_step(record):
    sums = next(line["arithmetic"] for line in merges(record) if not any(line["arithmetic"]["sum"]))
    sums["step"] = sums["version"]


def lose_the_server_half_of_a_saved_leg(record):
    record.ledger.remove(record.stored_steps()[plain_update(record)["leg"]][0][0])


def save_a_leg_before_its_server_half(record):
    update = plain_update(record)
    record.stored_steps()[update["leg"]][0][0]["sequence"] = update["sequence"] + 1


def leave_stored_passes_out_of_a_receipt(record):
    update = next(line for line in record.updates() if record.served().get(line["leg"], {}).get("outcome") == "closed")
    stored, part = record.stored_steps()[update["leg"]][-1]
    stored["legs"].append(part | {"steps": [10**9]})
    record.faults.clear()


def store_a_batch_twice(record):
    never_sent_back = (line for line in record.events("trained") if len(line["applied"]) == 1)
    line = next(line for line in never_sent_back if len(record.stored_passes()[line["leg"]]) > 2)
    ticket = line["applied"][0][:2]
    line["applied"] = [[*ticket, 0, 1], [*ticket, 0, line["steps"] - 1]]


def skip_a_batch(record):
    next(line for line in record.events("trained") if line["steps"])["applied"][0][2] += 1


def let_a_deposed_replica_publish(record):
    record.ledger.append(record.replica_updates()[-1] | {"replica": 0})


def go_on_with_a_replica_after_a_takeover(record):
    last = record.replica_updates()[-1]
    record.ledger += [last | {"kind": "takeover"}, last]


def step_after_the_close(record):
    record.replica_updates()[-1]["sequence"] = record.lines("closed")[0]["sequence"] + 1


def pull_beyond_the_allowance(record):
    record.replica_updates()[0]["legs"][0] |= {"pull": 10**5, "examples": 10**5}


def raise_a_clusters_allowance(record):
    roll_call = record.lines("roll_call")[0]
    record.ledger.append(roll_call | {"allowance": roll_call["allowance"] + 1})


def raise_a_devices_allowance_again(record):
    leg = next(each for each in record.lines("leg") if each["allowance"] and not each["is_rehearsal"])
    record.ledger.insert(record.ledger.index(leg), leg | {"allowance": leg["allowance"] - 1})


def save_a_leg_at_no_weight(record):
    for _, part in record.stored_steps()[plain_update(record)["leg"]]:
        part["pull"] *= 1e-17


def train_a_retired_cluster(record):
    record.lines("regrouped")[0]["ended"] = [record.lines("leg")[-1]["cluster"]]


def release_what_is_held(record):
    next(line for line in record.lines("review") if line["outcome"] == "released")["outcome"] = "held"


def keep_held_weights(record):
    record.ledger.append(merges(record)[-1] | {"cause": "hold", "blob": "of the night that was held"})


def fetch_what_was_never_released(record):
    line = record.events("handed")[0]
    record.histories[line["device"]].append(line | {"to_use": True, "version": 10**9})


def save_a_replicas_update_under_two_names(record):
    record.ledger.append(record.replica_updates()[0] | {"update": "u0"})


def store_a_leg_in_another_cluster(record):
    record.replica_updates()[0]["cluster"] = "c0"


def weigh_a_replica(record, factor):
    name = record.replica_updates()[0]["update"]
    [version] = record.homes()[name]
    version["weights"][version["updates"].index(name)] = factor


def weigh_a_replica_at_next_to_nothing(record):
    weigh_a_replica(record, 1e-9)


def weigh_a_replica_double(record):
    weigh_a_replica(record, 2.0)


def weigh_a_device(record, factor):
    [version] = record.homes()[name := plain_update(record)["update"]]
    version["weights"][version["updates"].index(name)] *= factor


def weigh_a_device_thirtyfold(record):
    weigh_a_device(record, 30)


def train_the_same_examples_for_ever(record):
    update = record.replica_updates()[0]
    leg = record.by("leg", "leg")[update["legs"][0]["leg"]]
    for number in range(-10, 0):
        record.ledger.append(leg | {"leg": number})
        update["legs"].append(update["legs"][0] | {"leg": number})
    record.faults.clear()


def add_a_gradient_to_a_later_step(record):
    _, part = record.stored_steps()[plain_update(record)["leg"]][0]
    part["steps"][-1] += 1


def step_on_nan(record):
    record.devices[record.replica_updates()[0]["legs"][0]["device"]]["behaviour"] = "nan_gradients"


def sum_an_update_twice(record):
    weigh_a_device(record, 0.5)


def acknowledge_before_saving(record):
    record.events("acked")[0]["t"] -= 100


def train_examples_twice(record):
    next(line for line in record.updates() if line["position"])["position"] -= 1


def inflate_the_tokens(record):
    record.updates()[0]["tokens"] += 1


def train_a_line_twice(record):
    update = next(line for line in record.updates() if line["position"] and line["trained_for"] == 1)
    earlier = next(line for line in record.updates() if line["device"] == update["device"] and not line["position"])
    chosen = {line["leg"]: line for line in record.events("chosen")}
    trained_row = chosen[earlier["leg"]]["rows"][0][1]
    again = sorted(record.data[update["device"], file_of(update)], key=lambda each: each.row != trained_row)
    chosen[update["leg"]]["rows"] = [["", each.row, each.row + 1] for each in again]
    update["tokens"] = sum(len(each.ids) for each in again[: update["examples"]])


def save_nan(record):
    record.devices[record.updates()[0]["device"]]["behaviour"] = "nan"


def hand_out_an_older_version(record):
    last = max(record.events("handed"), key=lambda line: line["version"])
    record.histories[last["device"]].append(last | {"version": last["version"] - 1})


def fork_a_cluster(record):
    merges(record)[-1]["origin"][1] -= 1


def apply_a_stale_gradient(record):
    next(line for line in record.events("trained") if line["steps"])["applied"][0][1] -= 1


def accept_old_tensors(record):
    line = record.events("trained")[0]
    record.histories[line["device"]].append(line | {"event": "injected", "what": "replay", "answer": "accepted"})


def change_an_answer(record):
    ack = record.events("acked")[0]
    record.histories[ack["device"]].append(ack | {"event": "refused", "reason": "leg_void"})


def never_answer(record):
    ack = normal(record, record.events("acked"))[0]
    record.histories[ack["device"]].remove(ack)


def save_a_late_update_into_a_closed_round(record):
    record.lines("closed")[0]["sequence"] = record.updates()[0]["sequence"] - 1


def store_text(record):
    prompt = max((example.prompt for file in record.data.values() for example in file), key=len)
    (record.run / "servers" / "planted").write_text(prompt)


def store_token_ids(record):
    example = next(example for file in record.data.values() for example in file)
    (record.run / "servers" / "planted").write_bytes(np.array(example.ids, "<u2").tobytes())


def skip_a_device_with_no_fault(record):
    record.ledger.remove([line for line in normal(record, record.updates()) if line["examples"]][-1])


def skip_one_example(record):
    plain_update(record)["examples"] -= 1


def flatter_the_report(record):
    record.report["nights"][0]["examples_merged"] += 1


def close_late(record):
    record.lines("closed")[0]["t"] = record.lines("opened")[0]["t"] + ROOMY.window_s + 61


def keep_a_slot(record):
    trained = next(line for line in normal(record, record.events("trained")) if line["steps"])
    handed = next(line for line in record.events("handed") if line.get("leg") == trained["leg"])
    record.histories[trained["device"]] = [handed, trained]
    record.logs[record.by("leg", "leg")[trained["leg"]]["server"]] = [{"t": trained["t"] + 500, "message": "running"}]
    record.faults.clear()


def stall(record):
    normal(record, record.events("acked"))[0]["t"] += 61


def leave_a_cluster_without_an_owner(record):
    record.homes()[plain_update(record)["update"]][0]["t"] += 61


def keep_steps_out_of_the_mean(record):
    """The first that are more than rounding: a new replica's lead shrinks to next to nothing at once."""
    lead = next(line["lead"] for line in record.replica_updates() if line["lead"]["travelled"] > 0.01)
    lead["after"] = [lead["kept"] * each for each in lead["before"]]
    lead["after"][0] += lead["travelled"]


def drop_a_replicas_lead(record):
    lead = max((line["lead"] for line in record.replica_updates()), key=lambda lead: np.linalg.norm(lead["before"]))
    lead["before"] = [0] * len(lead["before"])


def step_as_if_for_one_token(record):
    for sums in (line["arithmetic"] for line in merges(record)):
        sums["distance"] = 0.1 * sums["rate"]


def apply_an_overtaken_step(record):
    for line in record.replica_updates():
        line["legs"][0]["steps"].append(10**9)


def step_on_an_overtaken_gradient(record):
    record.replica_updates()[0]["turns"].append([1])


def step_alone(record):
    for update in record.replica_updates():
        del update["legs"][1:]
        record.by("leg", "leg")[update["legs"][0]["leg"]]["quorum"] = 2


FALSEHOODS = {
    step_alone: "for a quorum of 2",
    keep_steps_out_of_the_mean: "hardly enters its version",
    drop_a_replicas_lead: "has dropped what its replica was ahead by",
    step_as_if_for_one_token: "less than its updates are worth",
    apply_an_overtaken_step: "a gradient of earlier weights",
    step_on_an_overtaken_gradient: "a gradient of earlier weights",
    lose_an_acknowledged_update: "is not in the ledger",
    leave_an_update_out_of_its_version: "is in 0 versions",
    merge_an_update_twice: "is in 2 versions",
    weigh_an_update_at_nothing: "gives it no weight",
    step_against_the_updates: "the way that its updates point",
    forget_a_replicas_steps: "does not move its replica",
    take_half_a_step: "is not its parent plus its updates",
    make_up_a_step: "no update explains",
    lose_the_server_half_of_a_saved_leg: "steps of the server half were",
    save_a_leg_before_its_server_half: "steps of the server half were",
    save_a_replicas_update_under_two_names: "an earlier update of its replica had covered",
    store_a_leg_in_another_cluster: "of another device, cluster or night",
    weigh_a_replica_at_next_to_nothing: "less than its share",
    weigh_a_device_thirtyfold: "counts more than once",
    leave_stored_passes_out_of_a_receipt: "closed in peace",
    store_a_batch_twice: "other weights than had produced it",
    skip_a_batch: "out of turn",
    let_a_deposed_replica_publish: "had been replaced",
    go_on_with_a_replica_after_a_takeover: "had been replaced",
    step_after_the_close: "of a replica came after",
    pull_beyond_the_allowance: "over its allowance",
    raise_a_clusters_allowance: "the allowance of",
    raise_a_devices_allowance_again: "own allowance",
    save_a_leg_at_no_weight: "saved at a weight of",
    train_a_retired_cluster: "still took work",
    release_what_is_held: "weights that are held",
    keep_held_weights: "does not go on from its released weights",
    fetch_what_was_never_released: "never released",
    weigh_a_replica_double: "counts more than once",
    train_the_same_examples_for_ever: "again and again",
    add_a_gradient_to_a_later_step: "other weights than had produced it",
    step_on_nan: "a step on NaN",
    sum_an_update_twice: "is not the weighted sum",
    acknowledge_before_saving: "before it was saved",
    train_examples_twice: "starts at example",
    inflate_the_tokens: "other examples or tokens",
    train_a_line_twice: "other examples or tokens",
    save_nan: "held NaN",
    hand_out_an_older_version: "was handed version",
    fork_a_cluster: "does not build on",
    apply_a_stale_gradient: "applied gradients stamped",
    accept_old_tensors: "sent old tensors again",
    change_an_answer: "different answers",
    never_answer: "was never answered",
    save_a_late_update_into_a_closed_round: "came after its round's close",
    store_text: "planted holds",
    store_token_ids: "planted holds",
    skip_a_device_with_no_fault: "had no fault",
    skip_one_example: "had no fault",
    flatter_the_report: "is not the ledger's",
    close_late: "after its window",
    keep_a_slot: "never freed",
    stall: "waited for its answer",
    leave_a_cluster_without_an_owner: "waited to be merged",
}


@pytest.mark.parametrize("plant", FALSEHOODS, ids=lambda plant: plant.__name__)
def test_a_falsehood_is_found(sound, tmp_path, plant):
    record = copy(sound)
    for part in ("ledger", "histories", "report", "devices", "logs", "faults"):
        setattr(record, part, deepcopy(getattr(sound, part)))
    record.run = tmp_path
    (tmp_path / "servers").mkdir()
    shutil.copy(sound.run / "ledger.jsonl", tmp_path)
    plant(record)
    assert any(FALSEHOODS[plant] in breach for breach in breaches(record))


@pytest.mark.parametrize(("ms", "words"), [(11_000, "another worker"), (31_000, "held up {device}")])
def test_a_fault_that_holds_others_up_is_found(sound, ms, words):
    record = copy(sound)
    record.histories = deepcopy(sound.histories)
    trained = next(line for line in normal(record, record.events("trained")) if len(line["step_ms"]) > 1)
    handed = next(line for line in record.events("handed") if line.get("leg") == trained["leg"])
    record.devices = {trained["device"]: record.devices[trained["device"]]}
    record.histories[trained["device"]] = [handed | {"event": "read"}, handed, trained]
    record.faults = [{"t": handed["t"], "role": "split", "action": "kill", "nodes": ["elsewhere"]}]
    trained |= {"step_ms": [100, 100], "applied": trained["applied"][:1]}
    assert list(faults_cost_little(record)) == []
    trained["step_ms"] = [100, ms]
    assert any(words.format(**trained) in breach for breach in faults_cost_little(record))


@pytest.mark.parametrize("has_its_weights", [True, False])
def test_a_renumbered_release_is_an_origin_only_by_its_weights(sound, has_its_weights):
    record = Record(sound.workload, sound.run)
    blobs = {(line["cluster"], line["version"]): line["blob"] for line in merges(record)}
    version = next(line for line in merges(record) if tuple(line["origin"]) in blobs)
    blob = blobs[tuple(version["origin"])] if has_its_weights else version["blob"]
    record.ledger.append({"kind": "released", "cluster": version["cluster"], "version": 10**9, "blob": blob})
    version["origin"][1] = 10**9
    assert any(versions_follow_their_updates(record)) != has_its_weights
