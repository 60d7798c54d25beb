"""What a hold, a rollback or a revocation ends. The letters are those of PROMISES.md."""

from tests.promises.record import Record
from tests.promises.safety import Breaches


def set_aside_is_counted(record: Record) -> Breaches:
    """1l. Each version has its origin's legs, and those whose passes it names."""
    named = {line["update"]: {part["leg"] for part in line["legs"]} for line in record.replica_updates()}
    steps, heads = {}, {}

    def legs_in(version: tuple | None) -> set[int]:
        legs = set()
        while version in steps:
            own, version = steps[version]
            legs |= own
        return legs

    for line in record.lines("version"):
        cluster, version = line["cluster"], (line["cluster"], line["version"])
        origin = tuple(line["origin"] or ())
        own = {leg for update in line["updates"] for leg in named.get(update, ())}
        steps.setdefault(version, (own, origin if origin in steps else None))
        if line["cause"] in ("hold", "rollback", "release", "revoke"):
            before, after = legs_in(heads.get(cluster)), legs_in(version)
            saved = [each for each in record.updates() if each["cluster"] == cluster]
            left = sum(each["examples"] * ((each["leg"] in before) - (each["leg"] in after)) for each in saved)
            if line["set_aside"] != left:
                yield f"version {line['version']} sets {left} examples aside, and says {line['set_aside']}"
        heads[cluster] = version


def revocations_end_replicas(record: Record) -> Breaches:
    """1m. Its momentum would hold the device's passes."""
    for revoked in record.lines("revoked"):
        trained = set()
        for line in record.replica_updates():
            replica = line["cluster"], line["replica"]
            if any(part["device"] == revoked["device"] for part in line["legs"]):
                trained.add(replica)
            if replica in trained and line["sequence"] > revoked["sequence"]:
                yield f"{line['update']} is of a replica that a revoked device had trained"
