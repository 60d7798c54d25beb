"""A device's copy of its cluster's released adapter: fetched in pieces, checked by hash, and never an older one.

`adapter` in the state folder is a link to the latest. It changes in one step, so a reader never sees half of one.
"""

import fcntl
import hashlib
import json
import os
import shutil
from pathlib import Path
from typing import NamedTuple

from fleettune.device.servers import Servers
from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused

FACTS_FILE = "release.json"


class Released(NamedTuple):
    folder: Path
    """As PEFT loads it."""
    cluster: str
    """Its name, if the operator has given it one."""
    version: int


def fetch_adapter(state: Path | str, base: str | None = None) -> Released:
    """For the device whose state folder this is, even while it trains. Waits for a coordinator as long as it takes.

    `base` is where the application has the whole base model, for `AutoPeftModelForCausalLM` to find.
    """
    state = Path(state)
    if not (state / "model" / "config.json").exists():
        raise UserError(f"No device has trained with {state} as its state folder: run `fleettune device` first.")
    credentials = Credentials.load(state / "keys")
    link = GrpcLink(credentials)
    try:
        with (state / "adapter.lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            servers = Servers(link, (state / "coordinators").read_text().split(), credentials.name)
            return bring_up_to_date(servers, ModelConfig.load(state / "model"), state, base)
    except OSError as error:
        raise UserError(
            f"Cannot use {error.filename or state} ({error.strerror}): make room or allow access."
        ) from None
    except Refused as refusal:
        raise UserError(f"The cluster refused {credentials.name}: {refusal.why}.") from None
    finally:
        link.hang_up()


def bring_up_to_date(servers: Servers, config: ModelConfig, state: Path, base: str | None) -> Released:
    link, copies = state / "adapter", state / "adapters"
    copies.mkdir(exist_ok=True)
    while True:
        have, offer = _latest(link), servers.adapter(pb.AdapterRequest())
        if have and have.version >= offer.version:
            return have
        if not offer.version:
            raise UserError(
                f"No version of {offer.cluster} has been released yet: try again after the next round."
                if offer.cluster
                else "This device is in no cluster yet: let it train for a night first."
            )
        if (packed := _download(servers, offer, copies / f"{offer.sha256.hex()}.draft")) is not None:
            break
    folder = copies / str(offer.version)
    export_peft(unpack(packed, config, range(config.layers), offer.rank, VERSION_CODEC), config, folder, base)
    for path in folder.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())
    facts = {"cluster": offer.label or offer.cluster, "version": offer.version}
    replace_file(folder / FACTS_FILE, json.dumps(facts).encode())
    (draft := copies / "link").unlink(missing_ok=True)
    draft.symlink_to(folder.relative_to(state))
    draft.replace(link)
    for path in copies.iterdir():  # the one before stays, for an application that is reading it now
        if path.suffix == ".draft":
            path.unlink()
        elif path != folder and not (have and path.name == str(have.version)):
            shutil.rmtree(path)
    return Released(link, offer.label or offer.cluster, offer.version)


def _latest(link: Path) -> Released | None:
    try:
        return Released(link, **json.loads((link / FACTS_FILE).read_bytes()))
    except (FileNotFoundError, ValueError, TypeError):
        return None


def _download(servers: Servers, offer: pb.AdapterReply, draft: Path) -> bytes | None:
    """Goes on from where any earlier try stopped. None if another version is released meanwhile."""
    with draft.open("ab") as file:
        while True:
            reply = servers.adapter(pb.AdapterRequest(sha256=offer.sha256, offset=file.tell()))
            if reply.sha256 != offer.sha256:
                return None
            file.write(reply.data)
            file.flush()
            if file.tell() >= reply.size:
                break
        os.fsync(file.fileno())
    if hashlib.sha256(packed := draft.read_bytes()).digest() != offer.sha256:
        draft.unlink()
        raise UserError(f"Version {offer.version} did not arrive as it was released: try again.")
    return packed
