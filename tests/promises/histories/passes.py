"""Each pass, as its device, its split server and the ledger tell of it. The ids are those of docs/promises.md."""

from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from statistics import median_high, median_low

from tests.promises.histories.safety import Breaches
from tests.promises.record import Record

MOST_UNSAVED_LEGS = 9
ALLOWANCE_TIMES, FEWEST_USUAL = 4, 100


def server_halves_first(record: Record) -> Breaches:
    """U5: a saved leg counts exactly what some version had stored of it by then; and all, if it closed in peace.

    It leaves out the last pass if that one's gradient never reached its device.
    """
    stored, legs, served = record.stored_steps(), record.by("leg", "leg"), record.served()
    closes = record.by("closed", "night")
    for line in record.updates():
        leg, parts = legs[line["leg"]], stored[line["leg"]]
        earlier = [part for update, part in parts if update["sequence"] < line["sequence"]]
        steps = [0, *accumulate(len(part["steps"]) for part in earlier)]
        examples = [0, *accumulate(part["examples"] for part in earlier)]
        is_all_but_one = line["steps"] + 1 == steps[-1] and examples[-2] <= line["examples"] < examples[-1] + (
            leg.get("epochs", 1) > 1
        )
        if (line["steps"], line["examples"]) not in zip(steps, examples, strict=True) and not is_all_but_one:
            yield f"{line['update']} was saved when {steps[-1]} of its {line['steps']} steps of the server half were"
        end = served.get(line["leg"], {})
        if end.get("outcome") == "closed" and not record.is_troubled(leg["t"], line["t"]):
            is_in_time = end["t"] < closes.get(leg["night"], {"t": end["t"] + 1})["t"]
            if is_in_time and line["steps"] != sum(len(part["steps"]) for _, part in parts):
                yield f"{line['update']} closed in peace, and leaves stored passes to be trained again"
    for leg, parts in stored.items():
        assigned = [legs.get(leg, {}).get(field) for field in ("device", "cluster", "night")]
        for update, part in parts:
            if assigned != [part["device"], update["cluster"], update["night"]]:
                yield f"{update['update']} names leg {leg}, which is of another device, cluster or night"


def one_replica(record: Record) -> Breaches:
    """V9. A replay's pass is stored at once, ahead of the others of its step, so it is counted apart."""
    seen, apart = set[tuple](), {leg: leg for leg in record.replays()}
    latest, must_change = Counter[str](), set[str]()
    for line in record.ledger:
        if line["kind"] == "takeover" or line.get("cause") in ("hold", "release", "rollback", "revoke", "restore"):
            must_change.add(line["cluster"])
        elif line["kind"] == "update" and not line["device"]:
            cluster, replica = line["cluster"], line["replica"]
            steps = {
                (cluster, replica, step, apart.get(part["leg"])) for part in line["legs"] for step in part["steps"]
            }
            if steps & seen:
                yield f"{line['update']} holds a step that an earlier update of its replica had covered"
            if replica < latest[cluster] + (cluster in must_change):
                yield f"{line['update']} is of a replica that had been replaced"
            seen, latest[cluster] = seen | steps, replica
            must_change.discard(cluster)


def retraining_is_bounded(record: Record) -> Breaches:
    """U17: a leg that moved the server half and was not saved is trained again, but not for ever."""
    stored, saved = record.stored_steps(), {line["leg"] for line in record.updates()}
    struck = {node for fault in record.faults for node in fault["nodes"]}
    in_a_row = Counter[tuple[str, int]]()
    for leg in (each for each in record.lines("leg") if not each.get("is_rehearsal")):
        key = leg["device"], leg["night"]
        if leg["leg"] in saved:
            in_a_row[key] = 0
        elif stored[leg["leg"]] and leg["server"] not in struck:
            in_a_row[key] += 1
            if in_a_row[key] == MOST_UNSAVED_LEGS + 1:
                yield f"{leg['device']} moved the server half with the same examples again and again"


def replays_add_nothing(record: Record) -> Breaches:
    """U17: a replay pulls nothing, and saves only what its leg had stored in that cluster and not saved."""
    stored, legs, saved = record.stored_steps(), record.by("leg", "leg"), Counter[int]()
    saved.update({line["leg"]: line["examples"] for line in record.updates()})
    for replay, leg in record.replays().items():
        saved[leg] += saved[replay]
        if any(part["pull"] for _, part in stored[replay]):
            yield f"the replay {replay} moved its replica"
        taught = sum(part["examples"] for update, part in stored[leg] if update["cluster"] == legs[replay]["cluster"])
        if saved[replay] and saved[leg] > taught:
            yield f"leg {leg} taught {taught} examples, and with the replay {replay} saves {saved[leg]}"


def allowances(record: Record) -> dict[tuple[int, str], float]:
    """By night and cluster: four times the median of its devices' examples at its roll call, or less if that says so.

    Its devices are those whose last choice it was, and those that the roll call names and that had ever chosen it.
    One that had yet to call counts as what it last had. Release 0.1.0, which had no roll call, went by the whole night.
    """
    chose, ever, former = defaultdict(dict), defaultdict(set), defaultdict(set)
    sizes, last, latest, allowed = Counter[tuple[str, int]](), Counter[str](), {}, {}
    for line in record.ledger:
        night, cluster = key = line["night"], line.get("cluster")
        if line["kind"] == "backlog":
            ever[cluster].add(device := line["device"])
            if size := line["total"] - line["position"]:
                last[device] = sizes[device, night] = max(sizes[device, night], size)
                chose[night][device] = cluster
            latest[device] = night, chose[night].get(device)
        elif line["kind"] == "revoked":
            chose[night].pop(line["device"], None)
            latest.pop(line["device"], None)
        elif line["kind"] == "roll_call":
            callers = {name for name, choice in chose[night].items() if choice == cluster}
            callers |= {name for name, (then, choice) in latest.items() if then == night - 1 and choice == cluster}
            usual = median_low([last[each] for each in callers | line["examples"].keys() & ever[cluster]] or [0])
            allowed.setdefault(key, min(line["allowance"], ALLOWANCE_TIMES * max(usual, FEWEST_USUAL)))
        elif line["kind"] == "leg" and not line.get("allowance"):
            former[key].add(line["device"])
    for key, devices in former.items():
        usual = median_high(sizes[each, key[0]] for each in devices)
        allowed[key] = max(allowed.get(key, 0), ALLOWANCE_TIMES * max(usual, FEWEST_USUAL))
    return allowed


def pull_is_bounded(record: Record) -> Breaches:
    """G6. A part with no examples has only later epochs. U17 shows that a replay pulls nothing."""
    pulls, allowed = Counter[tuple[str, int, str]](), allowances(record)
    replays = record.replays()
    for update in record.replica_updates():
        for part in (each for each in update["legs"] if each["leg"] not in replays):
            pulls[part["device"], update["night"], update["cluster"]] += part["pull"]
            if not (0 < part["pull"] <= part["examples"] or part["pull"] == part["examples"] == 0):
                yield f"leg {part['leg']} pulls {part['pull']} with {part['examples']} examples"
    for (device, night, cluster), pull in pulls.items():
        if pull > (allowance := allowed.get((night, cluster), ALLOWANCE_TIMES * FEWEST_USUAL)):
            yield f"{device} pulled {pull:.0f} on {cluster} in night {night}, over its allowance of {allowance}"


def allowances_never_rise(record: Record) -> Breaches:
    """G6. The first roll call fixes a cluster's. A leg may lower its own device's for new examples, and no other's."""
    fixed, lowered = {}, {}
    for line in (each for each in record.ledger if each.get("allowance")):
        night, cluster = key = line["night"], line["cluster"]
        if line["kind"] == "roll_call":
            fixed.setdefault(key, line["allowance"])
        if line["allowance"] > fixed.get(key, 0):
            yield f"the allowance of {cluster} rose in night {night}"
        if line["kind"] == "leg" and not line["is_rehearsal"]:
            if line["allowance"] > lowered.get((key, line["device"]), line["allowance"]):
                yield f"{line['device']}'s own allowance on {cluster} rose in night {night}"
            lowered[key, line["device"]] = line["allowance"]


def steps_have_company(record: Record) -> Breaches:
    """U21. A step may take several turns. A replay is no company."""
    legs, replays = record.by("leg", "leg"), record.replays()
    for update in record.replica_updates():
        turns = defaultdict(list)
        for part in update["legs"]:
            for turn in part["steps"] if part["leg"] not in replays else ():
                turns[turn].append(legs.get(part["leg"], part))
        for step in update.get("turns", []):
            its = [leg for turn in step for leg in turns[turn]]
            devices, quorum = {leg["device"] for leg in its}, max((leg.get("quorum", 1) for leg in its), default=0)
            if len(devices) < quorum:
                yield f"step {step} of {update['update']} has {sorted(devices)}, for a quorum of {quorum}"


def stamps(record: Record) -> Breaches:
    """G2, G4. Old tensors that were taken, with the reply lost, would show in G1."""
    legs, trained = record.by("leg", "leg"), {line["leg"]: line for line in record.events("trained", "rehearsed")}
    for leg, line in trained.items():
        due, is_in_turn = 0, sum(count for *_, count in line["applied"]) == line["steps"]
        for *ticket, first, count in line["applied"]:
            is_in_turn &= ticket == [leg, legs.get(leg, {}).get("version")] and first <= due
            due = first + count
        if not is_in_turn:
            yield f"{line['device']} applied gradients stamped {line['applied']} out of turn in leg {leg}"
    served = record.served()
    for line in record.updates():
        for witness in (trained.get(line["leg"]), served.get(line["leg"])):
            if witness and (witness["version"] != legs[line["leg"]]["version"] or witness["steps"] < line["steps"]):
                yield f"the two halves of {line['update']} differ in version or steps"
    for line in record.events("injected"):
        if line["what"] == "replay" and line["answer"] not in ("stale_stamp", "no_slot", "unanswered"):
            yield f"{line['device']} sent old tensors again, and the answer was {line['answer']}"


def gradients_meet_their_weights(record: Record) -> Breaches:
    """G1, G4: a leg's k-th stored pass is its device's k-th batch, in the step whose prediction the device heard.

    So no batch is stored twice or passed over, however often the device was sent back.
    """
    stored, saved = record.stored_passes(), {line["leg"]: line["steps"] for line in record.updates()}
    for line in record.events("trained", "rehearsed"):
        batches = [batch for *_, first, count in line["applied"] for batch in range(first, first + count)]
        heard = {(batch, *step) for batch, step in zip(batches, line["replica_steps"], strict=False)}
        passes = stored[line["leg"]]
        # A leg may have been given up for want of the last one's reply, but then its receipt does not count that.
        certain = passes[: max(len(passes) - 1, saved.get(line["leg"], 0))]
        if len(line["replica_steps"]) != line["steps"] or not heard >= {(k, *step) for k, step in enumerate(certain)}:
            yield f"a gradient of leg {line['leg']} was added to other weights than had produced it"


def no_step_is_overtaken(record: Record) -> Breaches:
    """G7: turns are numbered as they begin, so one that is stored after a higher one had met earlier weights.

    A replay's passes step nothing, and are stored at once.
    """
    latest, replays = Counter[tuple[str, int]](), record.replays()
    for line in record.replica_updates():
        key, steps = (line["cluster"], line["replica"]), line.get("turns", [])
        named = {turn for part in line["legs"] if part["leg"] not in replays for turn in part["steps"]}
        is_in_order = all(max(earlier) < min(later) for earlier, later in pairwise(steps))
        if not is_in_order or any(turn < latest[key] for turn in named):
            yield f"{line['update']} steps on a gradient of earlier weights"
        latest[key] = max([latest[key], *named])
