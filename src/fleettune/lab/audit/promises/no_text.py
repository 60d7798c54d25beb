"""Promise 5: the planted strings are nowhere in what devices sent, nor on any server's disk or in its log.

This shows that no text and no token ids left. It does not show that activations hide their text: see `leakage`.
"""

from pathlib import Path

import msgspec

from fleettune.lab.audit.canaries import Canaries
from fleettune.lab.audit.capture import Capture, search_folder
from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked

PROMISE = "Only activations, fingerprints and adapter factors leave a device. Raw examples never do."


def check_run(evidence: Evidence) -> Findings:
    if evidence.emulation is None:
        yield Unchecked("what devices sent: only an emulation plants strings to search for")
        return
    run = evidence.run
    captures = []
    for path in sorted(run.glob("capture/*.json")):
        try:
            captures.append(msgspec.json.decode(path.read_bytes(), type=Capture))
        except msgspec.DecodeError:
            yield Unchecked(f"what capture/{path.name} found: it was cut short, as by a power cut")
    for capture in captures:
        yield from map(Breach, sorted(capture.sent | capture.stored))
        yield Checked("requests searched", capture.requests)
        yield Checked("servers' files searched", capture.files)
    if not captures:
        yield Unchecked("what devices sent: the run has no capture of it")
    elif missed := evidence.updates_of.keys() - {device for capture in captures for device in capture.devices}:
        yield Unchecked(f"what {len(missed):,} of the devices that trained sent: the capture has nothing of theirs")

    workload = Path(evidence.emulation.workload)
    if missing := [path for path in (workload / "canaries.txt", run / "base/tokenizer.json") if not path.is_file()]:
        yield Unchecked(f"servers' disks and logs, here: there is no {missing[0]}")
        return
    canaries = Canaries.of(workload, run / "base")
    for canary in canaries.too_short:
        yield Unchecked(f"the token ids of {canary!r}: it has too few to be told from chance")
    files, found = search_folder(canaries, run / "servers")
    yield from map(Breach, sorted(found))
    yield Checked("servers' files searched", files)
