"""The five promises. Each check yields a sentence for each breach; the ids are those of docs/promises.md."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations
from pathlib import Path

import numpy as np
from ahocorasick_rs import BytesAhoCorasick

from tests.promises.record import Example, Line, Record, file_of

Breaches = Iterator[str]
CLOCKS_AGREE_S = 1.0
TEXT_BYTES, TEXT_TOKENS = 24, 10  # enough of an example not to be there by chance


def updates_once(record: Record) -> Breaches:
    """U1, U2."""
    saved, homes = record.by("update", "update"), record.homes()
    sent = {line["update"]: line for line in record.events("sent")}
    for update, count in Counter(line["update"] for line in record.lines("update")).items():
        if count > 1:
            yield f"{update} was saved {count} times"
    for ack in record.events("acked"):
        if (line := saved.get(ack["update"])) is None:
            yield f"{ack['update']} was acknowledged to {ack['device']}, and is not in the ledger"
        elif line["t"] > ack["t"] + CLOCKS_AGREE_S:
            yield f"{ack['update']} was acknowledged before it was saved"
    for update in homes.keys() - saved.keys():
        yield f"{update} is in a version, and was never saved"
    for update, line in saved.items():
        if len(homes[update]) != 1:
            yield f"{update} is in {len(homes[update])} versions"
        elif homes[update][0]["cluster"] != line["cluster"]:
            yield f"{update} was merged into another cluster than its own"
    for line in record.updates():
        update, fields = line["update"], ("device", "cluster", "position", "examples", "tokens", "steps")
        if update in sent and any(sent[update][field] != line[field] for field in fields):
            yield f"{update} was not saved as it was sent"
        if update not in sent and (line["device"], line["trained_for"]) not in record.cut_short:
            yield f"{update} was saved, and never sent"
    for version in (line for line in record.lines("version") if not _mutes(line)):
        weights = version["weights"]
        if len(weights) != len(version["updates"]) or not all(weight and weight > 0 for weight in weights):
            yield f"version {version['version']} names an update and gives it no weight"


def examples_once(record: Record) -> Breaches:
    """U4: a device's updates follow on from one another, and have the tokens of the very lines that it chose for them,
    none of which was trained before."""
    positions, trained = Counter[str](), defaultdict[tuple[str, str], set[int]](set)
    chosen = {f"u{line['leg']}": line["rows"] for line in record.events("chosen")}
    for line in record.updates():
        device = line["device"]
        if line["position"] != positions[device]:
            yield f"{line['update']} starts at example {line['position']} of {device}, not at {positions[device]}"
        positions[device] = line["position"] + line["examples"]
        file, count = (device, file_of(line)), line["examples"]
        examples = {each.row: each for each in record.data[file] if each.row not in trained[file]}
        rows = [row for _, start, stop in chosen.get(line["update"], ()) for row in range(start, stop)][:count]
        lengths = [len(examples[row].ids) for row in examples.keys() & rows]
        trained[file].update(rows)
        if len(lengths) < count or sum(lengths) != line["tokens"]:
            yield f"{line['update']} counts other examples or tokens than {file} has there"


def nothing_spoilt_is_saved(record: Record) -> Breaches:
    """G5."""
    behaviours = {device: row.get("behaviour") for device, row in record.devices.items()}
    for line in record.updates():
        if behaviours[line["device"]] in ("nan", "nan_activations", "nan_gradients"):
            yield f"{line['update']} held NaN, and was saved"
    for line in record.replica_updates():
        if any(behaviours[part["device"]] in ("nan_activations", "nan_gradients") for part in line["legs"]):
            yield f"{line['update']} holds a step on NaN, and was saved"


def versions_forward(record: Record) -> Breaches:
    """V1, V2, V4, V8, V11."""
    for device, history in record.histories.items():
        for before, after in combinations([line for line in history if line["event"] == "handed"], 2):
            are_two_tasks_releases = (
                before.get("to_use") and after.get("to_use") and before["cluster"] != after["cluster"]
            )
            if after["version"] < before["version"] and not are_two_tasks_releases:
                yield f"{device} was handed version {after['version']} after {before['version']}"
    heads: dict[str, int] = {}
    founded: set[str] = set()
    for line in record.ledger:
        cluster = line.get("cluster", "")
        if line["kind"] == "version":
            if line["version"] <= heads.get(cluster, -1):
                yield f"{cluster} went back to version {line['version']}"
            if (
                line["updates"]
                and (line["cause"] == "revoke" or not _mutes(line))
                and line["origin"] != [cluster, heads.get(cluster)]
            ):
                yield f"version {line['version']} does not build on {cluster}'s head, whose updates are so lost"
            heads[cluster] = line["version"]
        elif line["kind"] == "leg" and line["version"] != heads.get(cluster):
            yield f"leg {line['leg']} does not start from {cluster}'s head"
        elif line["kind"] == "regrouped":
            yield from (f"the id {cluster} was used again" for cluster in founded.intersection(line["founded"]))
            founded.update(line["founded"])
    legs = record.by("leg", "leg")
    released = {(line["cluster"], line["version"]) for line in record.lines("released")}
    for line in record.events("handed"):
        if line.get("to_use"):
            if (line["cluster"], line["version"]) not in released:
                yield f"{line['device']} fetched version {line['version']}, which was never released"
        elif any(legs.get(line["leg"], {}).get(field) != line[field] for field in ("device", "cluster", "version")):
            yield f"{line['device']} was handed leg {line['leg']}, which the ledger does not have as handed"


def holds_hold(record: Record) -> Breaches:
    """R2. Under manual approval, a version that has passed stands for a release."""
    blobs, held, released = {}, set(), {}
    for line in record.ledger:
        cluster = line.get("cluster")
        if line["kind"] == "version":
            blobs[cluster, line["version"]] = line["blob"]
            if line["cause"] == "hold" and (line["blob"] != released.get(cluster, "") or line["updates"]):
                yield f"after a hold, {cluster} does not go on from its released weights with every update kept"
        elif line["kind"] == "review":
            (held.add if line["outcome"] == "held" else held.discard)((cluster, blobs[cluster, line["version"]]))
            if line["outcome"] == "passed":
                released[cluster] = blobs[cluster, line["version"]]
        elif line["kind"] == "released":
            released[cluster] = line["blob"]
            if (cluster, line["blob"]) in held:
                yield f"version {line['version']} releases weights that are held"


def retired_clusters_rest(record: Record) -> Breaches:
    """R13. That its saved updates are still merged is R11."""
    retired_at = {cluster: line["sequence"] for line in record.lines("regrouped") for cluster in line["ended"]}
    for line in (*record.lines("leg"), *record.lines("update")):
        if line["sequence"] > retired_at.get(line["cluster"], line["sequence"]):
            yield f"{line['cluster']} was retired, and still took work"


def answers(record: Record) -> Breaches:
    """U6, U8."""
    saved, legs, homes = record.by("update", "update"), record.by("leg", "leg"), record.homes()
    closes = record.by("closed", "night")
    heard = defaultdict(set)
    for line in record.events("acked", "refused"):
        if "update" in line:
            heard[line["update"]].add(_answer(line))
    for update, given in heard.items():
        if len(given) > 1:
            yield f"{update} got different answers: {sorted(given)}"
        if "refused: " in given:
            yield f"{update} was refused without a reason"
        if update in saved and given != {_answer(saved[update])}:
            yield f"{update} was {_answer(saved[update])}, and its device was told {sorted(given)}"
    for line in record.events("injected"):
        if line["what"] == "duplicate" and not line["same"]:
            yield f"{line['device']} sent an update twice and got two answers"
    for device, history in record.histories.items():
        for place, line in enumerate(history):
            excused = (device, line["night"]) in record.cut_short
            if line["event"] == "sent" and line["update"] not in heard and not (excused or _forgot(history[place:])):
                yield f"{line['update']} of {device} was never answered"
    for line in record.replica_updates():
        if line["night"] in closes and line["sequence"] > closes[line["night"]]["sequence"]:
            yield f"{line['update']} of a replica came after its round's close"
    for line in record.updates():
        update, night = line["update"], legs[line["leg"]]["night"]
        late = night in closes and line["sequence"] > closes[night]["sequence"]
        if line["carried"] != late:
            yield f"{update} came {'after' if late else 'before'} its round's close, and was called {_answer(line)}"
        if any((version["night"] > night) != line["carried"] for version in homes[update]):
            yield f"{update} of night {night} was {_answer(line)}, and merged in night {homes[update][0]['night']}"


def no_raw_text(record: Record) -> Breaches:
    """P3."""
    canaries = {each: record.ids(each) for each in (record.workload / "canaries.txt").read_text().split()}
    examples = [example for file in record.data.values() for example in file]
    paths = [path for path in (record.run / "ledger.jsonl", *record.run.glob("servers/**/*")) if path.is_file()]
    return raw_text_in(paths, examples, canaries)


def raw_text_in(paths: list[Path], examples: list[Example], canaries: dict[str, list[int]]) -> Breaches:
    """Looks for the canaries and for the start of every prompt and completion, as text and as token ids."""
    texts = {text.encode()[:TEXT_BYTES] for example in examples for text in (example.prompt, example.completion)}
    runs = {tuple(example.ids[:TEXT_TOKENS]) for example in examples if len(example.ids) >= TEXT_TOKENS}
    runs = {run for run in runs if len(set(run)) > TEXT_TOKENS // 2} | set(map(tuple, canaries.values()))
    needles = [text for text in texts if len(text) == TEXT_BYTES] + [canary.encode() for canary in canaries]
    needles += [np.array(run, kind).tobytes() for run in runs for kind in ("<u2", "<u4", "<u8")]
    needles += [separator.join(map(str, run)).encode() for run in runs for separator in (",", ", ")]
    search = BytesAhoCorasick(needles)
    for path in paths:
        if found := search.find_matches_as_indexes(path.read_bytes()):
            yield f"{path} holds {needles[found[0][0]]!r}"


def no_raw_text_sent(record: Record) -> Breaches:
    """P1."""
    if not sum(capture["requests"] for capture in record.captures):
        yield "nothing that devices sent was searched"
    for capture in record.captures:
        yield from (f"a canary left its device: {hit}" for hit in capture["sent"] + capture["stored"])


def _mutes(version: Line) -> bool:
    """Whether it is one of those that U3 lets name updates at no weight."""
    return bool(
        version["cause"] in ("rollback", "revoke", "restore")
        and version["why"]
        and version["weights"] == [0] * len(version["updates"])
    )


def _answer(line: Line) -> str:
    if "reason" in line:
        return f"refused: {line['reason']}"
    return "carried" if line["carried"] else "saved"


def _forgot(history: list[Line]) -> bool:
    """Whether the device lost its outbox, and so the means to ask again, before it took another leg."""
    for line in history:
        if line["event"] == "handed" and "leg" in line:
            break
        if line.get("what") == "restart" and line["disk"] != "same":
            return True
    return False
