"""Real devices, from their tokens on, against one deployment of real processes."""

import json
import os
import re
import shutil
import socket
import stat
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fleettune.device.program import Device
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.parts import parts_of
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import read_token, servers_ca_pem
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.servers import sums
from tests.support.site import Site, running_site, until

BARE = """
import sys

class OnlyWhatADeviceInstalls:
    def find_spec(self, name, path=None, target=None):
        allowed = "fleettune click cryptography _cffi_backend numpy google tokenizers typing_extensions".split()
        allowed += ["h2", "hpack", "hyperframe", "jinja2", "markupsafe", "safetensors", "gguf", "yaml"]
        if name.partition(".")[0] not in {*allowed, *sys.stdlib_module_names}:
            raise ModuleNotFoundError(name, name=name)

sys.meta_path.insert(0, OnlyWhatADeviceInstalls())
from fleettune.cli import main
from fleettune.device.examples import backlog
backlog.WINDOW_ROWS = 100  # so that there are several legs
main()
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """With a round open, which a device that never calls keeps so."""
    with running_site(tmp_path_factory.mktemp("site")) as site:
        Trainer(site.folder / "keeper", site.run("enroll", "keeper")).close()
        site.run("open")
        yield site


def test_a_device_with_only_its_own_dependencies_trains_and_holds_only_its_own_layers(site):
    site.write("bare/good.jsonl", 150)
    site.write("bare/more.jsonl", 150)
    (site.folder / "bare/table.csv").write_text("prompt,completion\n")
    (site.folder / "bare/gone.jsonl").symlink_to("nowhere")
    site.device("bare", "--nights", 1, command=[sys.executable, "-c", BARE])
    assert site.processes["bare"].wait(300) == 0

    log = site.log("bare")
    assert (
        "300 examples saved and 0 left" in log
        and len(set(re.findall(r"Cannot read \S+", log))) == 2
        and "Traceback" not in log
    )
    cuts = [line["cut"] for line in site.history("bare", "handed")]
    assert set(cuts) == {1} and not site.history("bare", "abandoned")
    held = BaseModel(site.folder / "bare/.fleettune/model").tensors
    assert {name.split(".")[2] for name in held if ".layers." in name} == {"0"}

    site.start("help", "--help", command=[sys.executable, "-c", BARE]).wait(60)
    site.start("init", "init", command=[sys.executable, "-c", BARE]).wait(60)
    assert "enroll" in site.log("help") and "pip install 'fleettune[server]'" in site.log("init")


def test_any_iterable_is_trained_once_even_by_a_device_that_lost_its_disk(site, caplog):
    folder = site.folder / "api"
    with Trainer(folder, site.run("enroll", "api")) as trainer:
        assert trainer.train("day", iter([*sums(20), {"prompt": "a", "completion": "b"}, ("half",), 7])) == (21, 23)
        with pytest.raises(UserError, match="Another process"):
            Trainer(folder)
    assert "2 left out as broken" in caplog.text and "day:22, day:23" in caplog.text

    shutil.rmtree(folder)
    before = site.metric("coordinator-1", "fleettune_examples")
    with Trainer(folder, site.run("enroll", "api")) as trainer:
        assert trainer.train("renamed", [*sums(20), ("a", "b"), *sums(9, seed=100)]) == (30, 30)
    until(lambda: site.metric("coordinator-1", "fleettune_examples") != before)
    assert site.metric("coordinator-1", "fleettune_examples") == before + 9


def test_a_reused_file_name_and_a_rotation_train_what_is_new_and_status_says_what_is_left_out(site):
    def night(token: str | None = None) -> dict:
        with Trainer(site.folder / "reuser/.state", token) as trainer:
            trainer.train_nightly(site.folder / "reuser", nights=1)
        return json.loads(site.run("status", "--device", "reuser", "--json"))

    site.write("reuser/day.jsonl", sums(40))
    assert night(site.run("enroll", "reuser"))["examples_saved"] == 40
    shutil.rmtree(site.folder / "reuser")
    site.write("reuser/day.jsonl", sums(30, seed=100))
    assert night(site.run("enroll", "reuser"))["examples_saved"] == 70
    (site.folder / "reuser/day.jsonl").rename(site.folder / "reuser/day.1.jsonl")
    site.write("reuser/day.jsonl", sums(20, seed=200))
    assert {"examples_saved": 90, "stage": "done"}.items() <= night().items()
    shutil.copy(site.folder / "reuser/day.jsonl", site.folder / "reuser/copy.jsonl")
    assert {"examples_saved": 90, "stage": "done"}.items() <= night().items()
    (site.folder / "reuser/day.1.jsonl").unlink()
    site.write("reuser/day.1.jsonl", sums(30, seed=100)[10:])
    assert {"examples_saved": 90, "stage": "unusable"}.items() <= night().items()
    said = site.run("status")
    assert "20 examples left out as perhaps trained before, on reuser (20)." in said
    assert "--files replace" in said and "--files unique" in said


def test_a_device_that_could_use_none_of_its_lines_is_not_done(site):
    with Trainer(site.folder / "misshapen", site.run("enroll", "misshapen")) as trainer:
        assert trainer.train("day", [{"asked": "Wet?", "said": "yes"}] * 12) == (0, 12)
    said = site.run("status", "--device", "misshapen")
    assert "data that cannot be trained" in said and "12 broken" in said
    assert site.metric("coordinator-1", "fleettune_devices", state="unusable") >= 1


def test_status_names_the_devices_that_found_nothing_and_subfolders_are_trained(site):
    for name in ("empty", "tabular", "dated/2027-01-05"):
        (site.folder / name).mkdir(parents=True)
    (site.folder / "tabular/day.csv").write_text("prompt,completion\n")
    (site.folder / "dated/2027-01-05/train.json").write_text(json.dumps([{"text": a, "label": b} for a, b in sums(8)]))
    stages = {}
    for name in ("empty", "tabular", "dated"):
        with Trainer(site.folder / name / "state", site.run("enroll", name)) as trainer:
            trainer.train_nightly(site.folder / name, nights=1)
        said = json.loads(site.run("status", "--device", name, "--json"))
        stages[name] = said["stage"], said["examples_saved"]
    assert stages == {"empty": ("unusable", 0), "tabular": ("unusable", 0), "dated": ("done", 8)}
    assert re.search(r"found no usable example: [^.]*empty, tabular", " ".join(site.run("status").split()))


def test_a_download_resumes_and_a_damaged_part_is_fetched_again(site):
    folder, parts = site.folder / "resumer", parts_of(SMALL_MODEL)
    Trainer(folder, site.run("enroll", "resumer")).close()
    (folder / "model").mkdir()
    for part in parts[:2]:
        (folder / "model" / part.name).write_bytes(part.read(0, part.size))
    ends, layer = parts[2:4]
    (folder / "model" / f"{ends.name}.draft").write_bytes(ends.read(0, ends.size - 1000))
    (folder / "model" / layer.name).write_bytes(layer.read(0, layer.size - 1) + b"?")

    def sent() -> float:
        time.sleep(0.1)
        return site.metric("coordinator-1", "fleettune_call_bytes_total", call="Fetch", direction="out")

    before = sent()
    with Trainer(folder) as trainer:
        trainer.train("nothing", [])
    assert sent() - before == pytest.approx(1000 + layer.size, abs=50)
    assert all((folder / "model" / part.name).read_bytes() == part.read(0, part.size) for part in (ends, layer))


def test_a_full_disk_gets_one_line_and_loses_no_example(site):
    with Trainer(site.folder / "full", site.run("enroll", "full")) as trainer:
        trainer.train("nothing", [])
        (site.folder / "full/outbox.draft").symlink_to("/dev/full")
        with pytest.raises(UserError, match=r"^Cannot use \S+ \(No space left on device\): [^\n]+$"):
            trainer.train("day", sums(16))
        (site.folder / "full/outbox.draft").unlink()
        assert trainer.train("day", sums(16)) == (16, 16)


def test_a_device_with_another_model_is_refused(site, tmp_path):
    model = shutil.copytree(SMALL_MODEL, tmp_path / "model")
    with (model / "model.safetensors").open("r+b") as weights:
        weights.seek(-100_000, os.SEEK_END)
        weights.write(b"another")
    own = Credentials.load(site.folder / "keeper/keys")
    coordinators = [site.deployment.servers["coordinator-1"].address]
    device = Device(own, coordinators, tmp_path, BaseModel(model), lambda night: [], 1 << 30, "", GrpcLink(own))
    with pytest.raises(Refused, match="wrong_model"):
        device.night()


def test_a_device_of_a_depot_with_the_longest_name_can_be_enrolled_by_its_own(site):
    name = "d" * 40 + "-97d21a308a26fe5c"
    assert site.run("enroll", name)
    assert "up to 40" in site.run("enroll", name, "--depot", 2, code=1)
    assert "up to 40" in site.run("enroll", "d" + name, code=1)


def test_a_depot_s_token_admits_exactly_its_number_however_many_race(site, tmp_path):
    token = site.run("enroll", "north", "--depot", 3)

    def join(index: int) -> str:
        try:
            with Trainer(tmp_path / str(index), token) as trainer:
                return trainer.name
        except UserError as error:
            return str(error)

    with ThreadPoolExecutor(10) as threads:
        outcomes = list(threads.map(join, range(10)))
    names = {name for name in outcomes if re.fullmatch("north-[0-9a-f]{16}", name)}
    assert len(names) == 3 and sum("used up" in outcome for outcome in outcomes) == 7

    index = outcomes.index(min(names))
    (tmp_path / f"{index}/keys/certificate.pem").unlink()  # as if the reply had been lost
    assert join(index) == min(names)


def test_tokens_end_and_a_revoked_device_never_comes_back(site, tmp_path):
    brief, withdrawn = site.run("enroll", "brief", "--expires", "0.1s"), site.run("enroll", "south", "--depot", 9)
    site.run("revoke", "south")
    for token in (brief, withdrawn):
        with pytest.raises(UserError, match="expired or been withdrawn"):
            Trainer(tmp_path / "late", token)
    with pytest.raises(UserError, match="not a whole token"):
        Trainer(tmp_path / "late", brief[:-9])

    token = site.run("enroll", "west", "--depot", 9)
    with Trainer(tmp_path / "stolen", token) as trainer:
        site.run("revoke", trainer.name)
    assert "never used again" in site.run("enroll", trainer.name, code=1)
    for folder, again in [
        ("stolen", None),
        ("stolen", token),
        ("stolen", site.run("enroll", "west", "--depot", 9)),
        ("wiped", token),
    ]:
        why = "revoked" if folder == "stolen" else "withdrawn"
        with pytest.raises(UserError, match=why), Trainer(tmp_path / folder, again) as thief:
            thief.train("day", sums(8))
    assert site.metric("coordinator-1", "fleettune_refusals_total", reason="not_enrolled") > 0


def test_strangers_reach_only_the_join_port_and_write_nothing(site, tmp_path):
    token, server = read_token(text := site.run("enroll", "patient")), site.deployment.servers["coordinator-1"]
    link, join_address = (
        GrpcLink(Credentials("", "device", b"", b"", servers_ca_pem(token), b"")),
        token.join_addresses[0],
    )
    time.sleep(1)
    written = site.metric("coordinator-1", "fleettune_ledger_records")
    for _ in range(300):
        for secret in (os.urandom(16), token.secret):
            with pytest.raises(Refused, match=r"bad_token|malformed"):
                link.call(join_address, calls.JOIN, pb.JoinRequest(secret=secret, public_key=os.urandom(91)), 30)
    with pytest.raises(Refused, match="too large"):
        link.call(join_address, calls.JOIN, pb.JoinRequest(secret=bytes(10_000)), 30)
    for address, call, request in [
        (join_address, calls.HELLO, pb.HelloRequest()),
        (server.address, calls.HELLO, pb.HelloRequest()),
    ]:
        with pytest.raises(TryAgain):
            link.call(address, call, request, 30)
    assert site.metric("coordinator-1", "fleettune_ledger_records") <= written + 5

    files = site.metric("coordinator-1", "process_open_fds")
    idlers = [socket.create_connection((server.host, server.join_port)) for _ in range(600)]
    assert site.metric("coordinator-1", "process_open_fds") < files + 300
    Trainer(tmp_path, text).close()  # once the idlers have been thrown out
    for idler in idlers:
        idler.close()


def test_each_server_has_only_the_secrets_of_its_role(site):
    def secrets(name: str) -> set[str]:
        files = [*site.deployment.keys_of(site.deployment.servers[name]).iterdir()]
        assert all(stat.S_IMODE(file.stat().st_mode) == 0o600 for file in files)
        return {file.name for file in files if "key" in file.name}

    assert secrets("store-1") == {"key.pem"}
    assert secrets("split-1") == secrets("aggregator-1") == {"key.pem", "seal.key"}
    assert secrets("coordinator-1") == {"key.pem", "seal.key", "devices-ca-key.pem"}
    site.deployment.authority.rename(site.folder / "elsewhere")
    try:
        site.run("restart", "aggregator")
    finally:
        (site.folder / "elsewhere").rename(site.deployment.authority)


def test_every_metric_in_the_alerts_and_the_reference_is_served(site):
    root = Path(__file__).parents[3]
    with Trainer(site.folder / "metered", site.run("enroll", "metered")) as trainer:
        trainer.train("day", sums(8))
    time.sleep(1)
    served = set(
        re.findall(
            r"^# TYPE fleettune_(\w+)",
            "".join(site.page(name, "/metrics") for name in site.deployment.servers),
            re.MULTILINE,
        )
    )
    table = (root / "docs/reference.md").read_text().partition("| From | Metrics |")[2].partition("\n\n")[0]
    assert set(re.findall(r"`(\w+)`", table)) == served
    assert set(re.findall(r"fleettune_(\w+?)(?:_count)?\b", (root / "deploy/alerts.yml").read_text())) <= served


def test_a_device_with_only_its_own_dependencies_keeps_a_gguf_tells_the_application_and_answers(tmp_path):
    bare = Site(tmp_path, [sys.executable, "-c", BARE])
    with running_site(tmp_path) as site:
        site.write("van/day.jsonl", 60)
        hook = 'head -c 4 "$FLEETTUNE_ADAPTER/adapter.gguf" >> told; echo " $FLEETTUNE_TASK $FLEETTUNE_VERSION" >> told'
        site.device("van", "--gguf", "--on-release", hook, command=bare.command)
        assert "has no adapter" in bare.run("ask", "--state", "van/.fleettune", "1 + 1", code=1)
        site.run("open", "--wait")
        version = bare.json("fetch", "--state", "van/.fleettune")["version"]
        until(lambda: (told := tmp_path / "told").exists() and told.read_text() == f"GGUF c1 {version}\n")
        assert site.run("ask", "c1", "1 + 1") == bare.run("ask", "--state", "van/.fleettune", "1 + 1")
        site.write("van/day.jsonl", 20)
        assert "20 examples saved" in site.run("open", "--wait")
        bare.run("fetch", "--state", "van/.fleettune")
        site.stop("van")
        for mark in (tmp_path / "van/.fleettune/adapters").glob("fleettune-told.*"):
            mark.unlink()  # so that it tells again
        site.start("hung", "device", "--data", "van", "--on-release", "echo serving; sleep 100; touch outlasted")
        site.wait_for("hung", "serving")
        assert site.stop("hung") == 0 and not (tmp_path / "outlasted").exists()
        answer = site.run("ask", "c1", "1 + 1")
        site.stop("up")
        assert bare.run("ask", "c1", "1 + 1", "--state", "van/.fleettune") == answer != ""
