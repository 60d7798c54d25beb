"""A LAN of network namespaces, inside private namespaces of the rig's own, so that nothing outlives it or leaves it."""

import itertools
import os
import subprocess
import sys
import threading
import time

HOSTS = [f"198.18.0.{n}" for n in (1, 2, 3, 4)]
HUBS = HOSTS[:3]
"""These run every role. The fourth has only a split server."""
DEPOTS = [f"198.18.0.{n}" for n in (11, 12, 13)]
BUCKET_HOST, LENT_HOST, OPERATOR = "198.18.0.20", "198.18.0.21", "198.18.0.100"
FIRST_PORT = 10400
PORTS = {
    "store": "10400-10429",
    "coordinator": "10430-10439",
    "aggregator": "10440-10459",
    "split": "10460-10589",
    "peer": "10860-10989",
}
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def sh(*words, stdin: str | None = None) -> None:
    subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True, input=stdin)


def is_isolated() -> bool:
    return os.getpid() == 1


def isolate() -> None:
    """Starts this program again in namespaces of its own, and returns only there."""
    if not is_isolated():
        os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}
        os.environ["no_proxy"] = "*"
        os.execvp("unshare", [*UNSHARE, sys.executable, *sys.orig_argv[1:]])
    if child := os.fork():  # the namespace's first process only buries orphans
        while (ended := os.wait())[0] != child:
            pass
        sys.exit(os.waitstatus_to_exitcode(ended[1]))


def address_set(addresses) -> str:
    """As nft writes one."""
    return "{" + ",".join(addresses) + "}"


class Lan:
    """A bridge, with a namespace for each server machine and each depot. The operator is on the bridge itself."""

    def __init__(self) -> None:
        for line in ("link set lo up", "link add name lan up type bridge", f"addr add {OPERATOR}/24 dev lan"):
            sh("ip", *line.split())
        self._holders, self._cables = {}, itertools.count()
        for address in *HOSTS, *DEPOTS, BUCKET_HOST, LENT_HOST:
            self._plug_in(address)

    def hand_over(self, address: str) -> None:
        """To a new machine. The old one stays on the network, at a spare address."""
        self._configure(address, f"addr flush dev eth0\naddr add 198.18.0.{200 + next(self._cables)}/24 dev eth0")
        self._plug_in(address)

    def inside(self, address: str) -> list[str]:
        """The prefix that runs a command at that address."""
        return ["nsenter", "--net", "--target", str(self._holders[address])]

    def drop(self, address: str, seconds: float, incoming: str = "", outgoing: str = "") -> dict:
        """Drops the packets that match those nft rules, for so long. Returns the rules, for the record."""
        table = f"cut{threading.get_ident()}"
        rules = {"input": incoming, "output": outgoing}
        chains = [f"chain {h} {{ type filter hook {h} priority 0; {rule} drop; }}" for h, rule in rules.items() if rule]
        sh(*self.inside(address), "nft", "-f", "-", stdin="\n".join([f"table ip {table} {{", *chains, "}"]))
        time.sleep(seconds)
        sh(*self.inside(address), "nft", "delete", "table", "ip", table)
        return {"drops": [incoming, outgoing]}

    def _plug_in(self, address: str) -> None:
        self._holders[address] = holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):  # noqa: PTH115
            time.sleep(0.01)
        sh("ip", *f"link add name v{next(self._cables)} up master lan type veth peer name eth0 netns {holder}".split())
        self._configure(address, f"link set lo up\nlink set eth0 up\naddr add {address}/24 dev eth0")

    def _configure(self, address: str, commands: str) -> None:
        sh(*self.inside(address), "ip", "-batch", "-", stdin=commands)
