"""What running devices make of a restore, and what `up` makes of a store's disks under other names."""

import json
from concurrent.futures import ThreadPoolExecutor

from fleettune.device.limits import Stopped
from fleettune.device.servers import Servers
from fleettune.device.trainer import Trainer
from fleettune.ledger import records
from fleettune.ledger.state import EPOCH
from fleettune.ops.operator import session
from fleettune.wire import fleet_pb2 as pb
from tests.support.servers import sums
from tests.support.site import restore, running_site, until


def test_a_device_that_waits_to_measure_trains_again_what_a_restore_lost(tmp_path):
    with running_site(tmp_path, "coordinator.held_back=8") as site:
        Trainer(tmp_path / "absent", site.run("enroll", "absent")).close()  # it keeps the round open
        site.write("van/day.jsonl", 1500)
        site.device("van", "--not-now", "off")
        site.run("open")
        until(lambda: site.history("van", "acked"))
        (tmp_path / "off").touch()
        until(lambda: site.json("status", "--device", "van")["stage"] == "paused")
        site.run("backup", "backup")
        (tmp_path / "off").unlink()
        until(lambda: site.history("van", "finished"))
        saved = site.json("status", "--device", "van")["examples_saved"]
        restore(site, "backup")
        until(lambda: site.json("status", "--device", "van")["examples_saved"] == saved, 120)


def test_after_a_rekey_a_device_forgets_the_numbers_and_the_adapter_that_a_thief_gave_it(tmp_path):
    facts = tmp_path / "a/.fleettune/adapter/release.json"
    with running_site(tmp_path) as site:
        site.write("a/1.jsonl", 40)
        site.device("a")
        site.run("backup", "monday")
        session.on_ledger(tmp_path / "cluster.toml", lambda _, __, ledger: ledger.propose(records.Restored(10**6)))
        site.run("open", "--wait")
        until(facts.exists)
        forged = json.loads(facts.read_text())["version"]
        site.stop("a")

        restore(site, "monday", rekey=True)
        (tmp_path / "a/.fleettune/keys/certificate.pem").unlink()
        site.device("a")
        assert not facts.exists()
        assert site.json("open", "--wait")["examples"] == 40
        until(facts.exists)
        assert json.loads(facts.read_text())["version"] < forged


def test_an_update_that_is_unanswered_at_a_rekey_gets_the_true_answer_and_no_example_is_lost_or_doubled(
    tmp_path, monkeypatch
):
    hand_in, names = Servers.hand_in, ("saved", "unsent")

    def cut_off(servers, request, aggregators):
        if pb.Receipt.FromString(request.receipt.body).device == "saved":
            hand_in(servers, request, aggregators)
        raise Stopped

    def train(name):
        with Trainer(tmp_path / name / ".fleettune") as trainer:
            trainer.queue.add(sums(40))
            trainer.train("none", [])

    monkeypatch.setattr(Servers, "hand_in", cut_off)
    with running_site(tmp_path) as site, ThreadPoolExecutor() as threads:
        for name in names:
            Trainer(tmp_path / name / ".fleettune", site.run("enroll", name)).close()
        site.run("open")
        list(threads.map(train, names))
        site.run("backup", "monday")
        restore(site, "monday", rekey=True)
        for name in names:
            (tmp_path / name / ".fleettune/keys/certificate.pem").unlink()
            site.device(name)
        until(lambda: all(site.history(name, "finished") for name in names))
        answers = [site.history(name, "acked", "refused")[0] for name in names]
        assert [each["update"] for each in answers] == [site.history(name, "sent")[0]["update"] for name in names]
        assert [each.get("reason") for each in answers] == [None, "leg_void"]
        assert [site.json("status", "--device", name)["examples_saved"] for name in names] == [40, 40]


def test_a_corrected_host_name_is_refused_until_the_stores_folders_are_renamed_too(tmp_path):
    with running_site(tmp_path) as site:
        Trainer(tmp_path / "anna", site.run("enroll", "anna")).close()
        site.stop("up")
        site.edit('hosts = ["127.0.0.1"]', 'hosts = ["localhost"]')
        up = site.start("up", "up")
        until(lambda: "are up" in site.log("up") or up.poll() is not None)
        assert "localhost-store-1 would start empty" in site.log("up")
        for folder in list(tmp_path.glob("servers/store-*")):
            folder.rename(folder.with_name(f"localhost-{folder.name}"))
        site.up()
        assert site.json("status", "--device", "anna")["device"] == "anna"


def test_a_device_whose_adapter_a_restore_withdraws_gets_the_backups_under_a_number_that_keeps_promise_2(tmp_path):
    link = tmp_path / "van/.fleettune/adapter"
    weights = link / "adapter_model.safetensors"
    with running_site(tmp_path, "coordinator.download_mb_s=0.05") as site:
        site.write("van/day.jsonl", 200)
        site.device("van", "--not-now", "off")
        site.run("open", "--wait")
        until(link.exists)
        backed_up = weights.read_bytes()
        (tmp_path / "off").touch()
        site.write("van/day.jsonl", 200)
        site.run("open")
        site.run("backup", "backup")
        (tmp_path / "off").unlink()
        until(lambda: weights.read_bytes() != backed_up)
        (tmp_path / "off").touch()
        restore(site, "backup")
        (tmp_path / "absent").mkdir()
        (tmp_path / "always").touch()  # the round stays open for this one, so there is no later release
        site.device("absent", "--not-now", "always")
        (tmp_path / "off").unlink()
        until(lambda: int(site.history("van", "acked")[-1]["update"][1:]) > EPOCH and weights.exists())
        until(lambda: weights.read_bytes() == backed_up)
        assert site.json("status")["open"]
        lines = [*map(json.loads, (link.parent / "history.jsonl").read_text().split("\n")[:-1])]
        fetched = [line for line in lines if "to_use" in line][-1]
        assert fetched["version"] >= max(
            EPOCH, *(line["version"] for line in site.history("van", "handed") if line["t"] < fetched["t"])
        )


def test_a_device_that_misses_two_restores_keeps_its_account_of_what_is_saved(tmp_path):
    with running_site(tmp_path, "coordinator.held_back=4") as site:
        site.write("van/day.jsonl", 60)
        site.device("van")
        site.run("open", "--wait")
        for backup in ("first", "second"):
            site.run("backup", backup)
            restore(site, backup)
        (file := tmp_path / "van/day.jsonl").write_text("".join(file.read_text().splitlines(keepends=True)[:10]))
        site.write("van/day.jsonl", [(f"Parcel {number} is at the", "door") for number in range(40)])
        saved, read = site.json("open", "--wait")["examples"], site.history("van", "read")[-1]
        assert (saved + read["held_back"], read["unsure"], read["rewritten"]) == (40, 10, 10)
