"""What a hold, a rollback or a revocation ends. The ids are those of docs/promises.md."""

from collections import Counter

from tests.promises.histories.safety import Breaches
from tests.promises.record import Record


def set_aside_is_counted(record: Record) -> Breaches:
    """U18. Each version has its origin's passes, and those that it names. An update's examples are its leg's first."""
    named = {line["update"]: line["legs"] for line in record.replica_updates()}
    steps, heads = {}, {}

    def examples_in(version: tuple | None) -> Counter[int]:
        examples = Counter[int]()
        while version in steps:
            parts, version = steps[version]
            for part in parts:
                examples[part["leg"]] += part["examples"]
        return examples

    parts, replays = [part for own in named.values() for part in own], record.replays()
    again = {line["leg"] for line in record.lines("leg") if line.get("is_rehearsal")} | set(replays)

    def taught_by(update: dict) -> int:
        """A replay's examples are in the passes of an earlier leg."""
        own = (each["leg"] for each in parts if each["device"] == update["device"] and each["leg"] < update["leg"])
        return max(set(own) - again, default=0) if update["leg"] in replays else update["leg"]

    def saved_in(version: tuple | None, cluster: str) -> int:
        stored = examples_in(version)
        return sum(
            min(stored[taught_by(each)], each["examples"])
            for each in record.updates()
            if each["cluster"] == cluster and each["sequence"] < line["sequence"]
        )

    for line in record.lines("version"):
        cluster, version = line["cluster"], (line["cluster"], line["version"])
        origin = record.origin_of(line)
        own = [part for update in line["updates"] for part in named.get(update, ())]
        steps.setdefault(version, (own, origin if origin in steps else None))
        if line["cause"] in ("hold", "cut", "rollback", "release", "revoke"):
            left = saved_in(heads.get(cluster), cluster) - saved_in(version, cluster)
            if line["set_aside"] != left:
                yield f"version {line['version']} sets {left} examples aside, and says {line['set_aside']}"
        heads[cluster] = version


def revocations_end_replicas(record: Record) -> Breaches:
    """R14. Its momentum would hold the device's passes."""
    for revoked in record.lines("revoked"):
        trained = set()
        for line in record.replica_updates():
            replica = line["cluster"], line["replica"]
            if any(part["device"] == revoked["device"] for part in line["legs"]):
                trained.add(replica)
            if replica in trained and line["sequence"] > revoked["sequence"]:
                yield f"{line['update']} is of a replica that a revoked device had trained"
