"""A device's examples of one task do not lighten those of another."""

import gzip
import json

from tests.support.site import running_site


def test_a_small_task_counts_in_full_though_a_large_one_is_queued_behind_it(tmp_path):
    places = [(f"Where does parcel {n} go?", "It goes to the loading dock by the north gate.") for n in range(230)]
    with running_site(tmp_path, "coordinator.discover_tasks=false") as site:
        site.write("tasks/sums.jsonl", 30)
        site.write("tasks/places.jsonl", places[:30])
        for task in "sums", "places":
            site.run("task", task, f"tasks/{task}.jsonl")
        site.write("box/1-places.jsonl", places[30:130])
        site.write("box/2-sums.jsonl", 1000)
        site.write("van/1-places.jsonl", places[130:])
        for name in "box", "van":
            site.device(name)
        site.run("open", "--wait")
        site.run("archive", "archive")
        handed = site.history("box", "handed")
    assert handed[0]["cluster"] != handed[-1]["cluster"]
    archived = b"".join(gzip.decompress(path.read_bytes()) for path in tmp_path.glob("archive/*.gz"))
    lines = map(json.loads, archived.splitlines())
    parts = [part for line in lines if line.get("cluster") == handed[0]["cluster"] for part in line.get("legs", [])]
    assert {part["pull"] / part["examples"] for part in parts if part["device"] == "box"} == {1}
