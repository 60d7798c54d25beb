import json

from fleettune.ledger import records as r
from fleettune.ops.transcript.export import export_ledger
from fleettune.store.follower import Ledger
from tests.support.scripted import PLAN
from tests.support.store import running_trio


async def test_only_accepted_records_appear_as_updates_and_versions(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            await ledger.propose(r.Enroll(["d"]))
            await ledger.propose(r.OpenRound(1, 60))
            await ledger.propose(r.Regroup(0, {}, [r.NewCluster(b"", None)], "the first"))
            await ledger.propose(r.Takeover("c1", "a", 1))
            leg = await ledger.propose(r.Assignment("d", 1, "c1", 0, 0, PLAN, "s", 1, "k", 0))
            update = r.Update(leg.number, "", r.Work(2, 16, 800, 80, 1.0), 1.0, bytes(256))
            sums, steps = r.Arithmetic([], [], [], 0, 0), [r.LegSteps(leg.number, "d", 16, (0, 1))]
            stored = r.Publish("c1", 1, 0, "first", 32, {}, sums, r.ReplicaUpdate(leg.number, steps, 80, bytes(256)))
            publish = r.Publish("c1", 1, 1, "blob", 32, {leg.number: 1.0}, sums)
            for record in (stored, stored, update, update, publish, publish, update):
                await ledger.propose(record)
            merged = ledger.state.clusters["c1"].head.number
            for record in (r.Republish("c1", merged), r.Rollback("c1", merged), r.Restored(1)):
                await ledger.propose(record)
        await export_ledger(store, tmp_path / "ledger.jsonl")

    lines = [json.loads(line) for line in (tmp_path / "ledger.jsonl").read_text().splitlines()]
    updates = [line for line in lines if line["kind"] == "update"]
    assert [(u["update"], u["device"], u["cluster"], u["examples"]) for u in updates] == [
        (f"u{leg.number + 1}", None, "c1", 0),
        (leg.update_id, "d", "c1", 16),
    ]
    assert [(line["cause"], line["updates"]) for line in lines if line["kind"] == "version"] == [
        ("start", []),
        ("merge", [f"u{leg.number + 1}"]),
        ("merge", [leg.update_id]),
        ("republish", []),
        ("rollback", []),
        ("restore", []),
    ]
    assert [line["record"] for line in lines if line["kind"] == "rejected"] == ["Publish", "Publish"]
