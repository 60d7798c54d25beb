"""A real S3 server on loopback: SeaweedFS, with one bucket and one pair of keys."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from fleettune.orphans import die_with
from tests.support.store import reserve_ports
from tests.support.tiers import skip_if_quick

BUCKET, ACCESS_KEY, SECRET = "adapters", "tester", "a-secret-for-tests"


@dataclass(frozen=True)
class S3:
    endpoint: str
    process: subprocess.Popen

    @property
    def client(self) -> S3Store:
        keys = {"access_key_id": ACCESS_KEY, "secret_access_key": SECRET, "token": None, "expires_at": None}
        return S3Store(
            BUCKET,
            aws_endpoint_url_s3=self.endpoint,
            credential_provider=lambda: keys,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )

    @contextmanager
    def paused(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)


def write_credentials(folder: Path, secret: str = SECRET) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "s3.toml").write_text(f'access_key_id = "{ACCESS_KEY}"\nsecret_access_key = "{secret}"\n')


def weed_command(folder: Path, host: str, ports: dict[str, int]) -> list[str]:
    """The server's command line. It writes the keys into `folder`. Each part also takes the port above its own."""
    identity = {"name": "tester", "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET}], "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    return [
        *("weed", "server"),
        *(f"-{part}.port={port}" for part, port in ports.items()),
        *(f"-{part}.port.grpc={port + 1}" for part, port in ports.items()),
        *(f"-{part}.localSocket={folder / part}.sock" for part in ("filer", "s3")),
        *(f"-ip={host}", f"-ip.bind={host}", "-master.telemetry=false", "-s3.port.iceberg=0"),
        *("-s3", f"-s3.config={folder / 's3.json'}", f"-dir={folder}", "-volume.max=100"),
        *("-master.volumeSizeLimitMB=256", "-master.peers=none", "-volume.minFreeSpace=0"),
    ]


@contextmanager
def running_s3(folder: Path) -> Iterator[S3]:
    skip_if_quick()
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed: see .ci/run")
    with ExitStack() as stack:
        ports = {part: reserve_ports(stack) for part in ("master", "volume", "filer", "s3")}
        log = stack.enter_context((folder / "weed.log").open("wb"))
        orphan_guard = partial(die_with, os.getpid())
        process = subprocess.Popen(
            weed_command(folder, "127.0.0.1", ports), cwd=folder, stdout=log, stderr=log, preexec_fn=orphan_guard
        )
        stack.callback(process.wait)
        stack.callback(process.kill)
        s3, deadline = S3(f"http://127.0.0.1:{ports['s3']}", process), time.monotonic() + 120
        while True:
            assert process.poll() is None and time.monotonic() < deadline, (folder / "weed.log").read_text()[-2000:]
            with suppress(BaseError, OSError):
                s3.client.put("first", b"an administrator's first write makes the bucket")
                break
            time.sleep(0.2)
        s3.client.delete("first")
        yield s3
