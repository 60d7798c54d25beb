"""The audit of a real deployment, whose ledger may have gaps and whose devices may have lost lines."""

import gzip
import json
from copy import copy, deepcopy
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from fleettune.coordinator.releases.verdict import Verdict
from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ops.transcript import lines
from tests.support.gate import RIGHT, Fleet
from tests.support.scripted import Script
from tests.support.site import running_site, until


def three_nights(kind: type[Script] = Script) -> Script:
    """The first two each carry an update into the next."""
    script = kind(dict.fromkeys("ab", "scanner"))
    for night in (1, 2, 3):
        script.open()
        cluster = script.found() if night == 1 else "c1"
        for device in "ab":
            script.report_backlog(device, 100, cluster)
        for _ in range(2):
            script.leg("a", cluster, 8)
            script.publish(cluster)
        late = script.assign("b", cluster) if night < 3 else None
        update = late and script.train(late, 8)
        script.close()
        if late:
            assert script.hand_in(late, update).carried
    return script


def archive_of(script: Script, folder: Path, *spans: tuple[int, int]) -> Path:
    folder.mkdir()
    for after, last in spans:
        held = msgspec.json.Encoder().encode_lines([line for line in script.lines if after < line.sequence <= last])
        (folder / f"ledger.{last:018}.after-{after}.jsonl.gz").write_bytes(gzip.compress(held))
    return folder


def breaches(archive: Path, run: Path) -> list[str]:
    return [each.what for verdict in audit_run(archive, run / "servers", run / "devices") for each in verdict.breaches]


def test_no_part_of_a_sound_ledger_shows_a_breach_wherever_it_begins_or_ends(tmp_path):
    run, end = (script := three_nights()).write(tmp_path / "run", nights=3), script.state.sequence
    for cut in range(1, end):
        assert not breaches(archive_of(script, tmp_path / f"head{cut}", (0, cut)), run)
        assert not breaches(archive_of(script, tmp_path / f"tail{cut}", (cut, end)), run)
        assert not breaches(archive_of(script, tmp_path / f"gap{cut}", (0, cut), (cut + 5, end + 5)), run)


@pytest.mark.parametrize("after", [0, 12])
def test_a_lost_update_is_a_breach_in_an_archive_too(tmp_path, after):
    run = (script := three_nights()).write(tmp_path / "run", nights=3)
    merge = [line for line in script.lines if type(line) is lines.Version and line.merged and line.night == 2][-1]
    lost, _ = merge.updates.pop(), merge.weights.pop()
    found = breaches(archive_of(script, tmp_path / "archive", (after, script.state.sequence)), run)
    assert f"{lost} was saved, and is in 0 versions" in found


def test_lines_that_a_power_cut_took_from_a_history_are_no_breach_whichever_they_are(tmp_path):
    run = (script := three_nights()).write(tmp_path / "run", nights=3)
    archive = archive_of(script, tmp_path / "archive", (0, script.state.sequence))
    facts = json.loads((run / "emulation.json").read_text())
    facts["nights"][2]["histories_cut_short"] = ["a"]
    (run / "emulation.json").write_text(json.dumps(facts))
    whole = (history := run / "devices/a/history.jsonl").read_bytes().splitlines(keepends=True)
    for first in range(len(whole)):
        for count in (1, 4, len(whole)):
            history.write_bytes(b"".join([*whole[:first], bytes(40), b"\n", *whole[first + count :]]))
            assert not breaches(archive, run) + breaches(run, run)
    history.write_bytes(b"")
    assert "may have lost some lines" in " ".join(audit_run(run)[0].unchecked)


def test_a_torn_line_and_a_file_that_cannot_be_read_are_gaps_and_the_rest_is_checked(tmp_path):
    run, end = (script := three_nights()).write(tmp_path / "run", nights=3), script.state.sequence
    archive = archive_of(script, tmp_path / "archive", (0, 10), (10, 20), (20, end))
    whole = (history := run / "devices/a/history.jsonl").read_bytes().splitlines(keepends=True)
    at, sound = (
        next(at for at, line in enumerate(whole) if b'"trained"' in line),
        audit_run(archive, None, run / "devices"),
    )
    for cut in range(1, len(whole[at]) - 1):
        history.write_bytes(b"".join([*whole[:at], whole[at][:cut], *whole[at + 1 :]]))
        verdicts = audit_run(archive, None, run / "devices")
        assert not any(each.breaches for each in verdicts) and verdicts[3].checked == sound[3].checked
    for left in b"\x1f\x8b torn", b"":
        sorted(archive.iterdir())[1].write_bytes(left)
        assert not breaches(archive, run) and "cannot be read" in " ".join(audit_run(archive)[0].unchecked)


def test_a_restore_is_no_breach_wherever_its_backup_was_taken_and_hides_none_that_follows(tmp_path):
    class Remembering(Script):
        def propose(self, record):
            written = super().propose(record)
            states.append(deepcopy(self.state))
            return written

    states = []
    end = (whole := three_nights(Remembering)).state.sequence
    for backup in states[3:]:
        script, folder = Script({}), tmp_path / str(backup.sequence)
        script.kinds, script.state, script.now = whole.kinds, backup, whole.now
        script.histories, script.server_log = deepcopy(whole.histories), list(whole.server_log)
        script._merged, script.lines = copy(whole._merged), []
        script.propose(r.Restored(1))
        if not backup.round.open:
            script.open()
        script.report_backlog("a", 100, "c1")
        last = script.leg("a", "c1", 8)
        script.publish("c1"), script.close()
        run, archive = script.write(folder, nights=3), archive_of(whole, folder / "archive", (0, end))
        later = archive / f"ledger.{backup.number:018}.after-{end}.jsonl.gz"
        later.write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines(script.lines)))
        assert not breaches(archive, run)
    twice = next(line for line in script.lines if type(line) is lines.Update)
    later.write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines([*script.lines, twice])))
    assert f"{last.update_id} was saved more than once" in breaches(archive, run)


def test_a_real_deployment_is_audited_live_and_from_its_archive(tmp_path):
    with running_site(tmp_path, "aggregator.ledger_rounds=1") as site:
        site.write("a/0.jsonl", 16)
        site.device("a")
        for _ in range(3):
            site.write("a/0.jsonl", 16)
            site.run("open", "--wait")
            site.run("archive", "archive")
        (tmp_path / "histories").mkdir()
        (tmp_path / "histories/a").symlink_to(tmp_path / "a")
        whole = site.json("audit", "archive", "--devices", "histories", "--servers", "servers")
        assert [each["outcome"].split(",")[0] for each in whole] == ["held"] * 4 + ["NOT CHECKED"]
        assert whole[0]["checked"]["saved updates"] == len(site.history("a", "acked"))

        until(lambda: "trimming" in (tmp_path / "servers/aggregator-1/server.log").read_text())
        live = site.json("audit", "--devices", "histories")
        assert 0 < live[0]["checked"]["saved updates"] < whole[0]["checked"]["saved updates"]
        assert "not at hand" in " ".join(live[0]["unchecked"])


def test_a_fetch_is_no_breach_if_the_archive_ends_before_its_verdict_and_is_one_if_that_held_it(tmp_path):
    fleet = Fleet(tmp_path, Mock())
    for outcome in ("released", "held"):
        fleet.work(RIGHT), fleet.review(by_set=Verdict(outcome, ""))
    run, end = fleet.write(tmp_path / "run", nights=2), fleet.state.sequence
    released, held = (line for line in fleet.lines if type(line) is lines.Review)

    def fetching(verdict: lines.Review, last: int) -> list[str]:
        handed = {"t": 0, "night": 1, "event": "handed", "cluster": "c1", "version": verdict.version, "to_use": True}
        (run / "devices/d0/history.jsonl").write_text(json.dumps(handed) + "\n")
        return breaches(archive_of(fleet, tmp_path / f"to{last}", (0, last)), run)

    assert not fetching(released, released.sequence - 1)
    assert fetching(held, end) == [f"it fetched version {held.version} of c1, which was not released"]
