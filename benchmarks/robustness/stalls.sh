#!/bin/bash
# How long one machine's fault holds up each device. Run it as root, from the project's root; it takes five minutes.
#
# Two network namespaces stand for two machines. Each has a coordinator, an aggregator and a split server, and the first
# also has the store and eight devices. For each fault it prints each device's longest time without an acknowledgement.
[ -z "$CONTAINED" ] && CONTAINED=1 exec unshare --net --pid --fork --mount-proc --kill-child bash "$0"
export PATH=$PWD/.venv/bin:$PATH OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
folder=$(mktemp -d) && cd "$folder" || exit 1

unshare --net sleep infinity &
far_pid=$! && sleep 1
far() { nsenter --target $far_pid --net "$@"; }
ip link add near type veth peer name far address 02:00:00:00:00:02 netns $far_pid
ip address add 10.9.0.1/24 dev near && ip link set near up && ip link set lo up
far ip address add 10.9.0.2/24 dev far && far ip link set far up && far ip link set lo up
ip neighbour replace 10.9.0.2 lladdr 02:00:00:00:00:02 dev near nud permanent # or ARP would give the silence away

fleettune init --host 10.9.0.1 --host 10.9.0.2 --cores 2 >/dev/null
sed -Ei 's/^(coordinator|aggregator|split) = [0-9]+/\1 = 1/; s/^store = [0-9]+/store = 0/' cluster.toml
sed -i '0,/^store = 0/s//store = 3/' cluster.toml
fleettune keys >/dev/null
fleettune up --machine 10.9.0.1 >near.log 2>&1 &
far fleettune up --machine 10.9.0.2 >far.log 2>&1 &
until grep -qs "are up" near.log && grep -qs "are up" far.log; do sleep 1; done
for device in dev{0..7}; do
    mkdir $device
    seq 100000 | sed -E "s/.*(.)$/{\"prompt\": \"Parcel & of $device. Which bay?\", \"completion\": \"Bay \1\"}/" >$device/day.jsonl
    fleettune device --join "$(fleettune enroll $device)" --data $device >$device.log 2>&1 &
    until grep -qs Waiting $device.log; do sleep 0.3; done
done
fleettune open >/dev/null
until [ "$(grep -ls '"acked"' dev*/.fleettune/history.jsonl | wc -l)" = 8 ]; do sleep 1; done

mark() { echo "$1 $(date +%s.%N)" >>marks; }
drop() { mark "$1" && far ip rule add "${@:2}" blackhole && sleep 65 && far ip rule del "${@:2}" blackhole && sleep 25; }
mark none && sleep 30
drop cut_from_store ipproto tcp dport 7400-7429
drop silent_machine to 10.9.0.1
mark end

python - <<'PYTHON'
import json
from itertools import pairwise
from pathlib import Path

marks = [(name, float(t)) for name, t in map(str.split, Path("marks").read_text().splitlines())]
histories = [[*map(json.loads, path.open())] for path in sorted(Path().glob("dev*/.fleettune/history.jsonl"))]
acks = [[line["t"] for line in history if line["event"] == "acked"] + [marks[-1][1]] for history in histories]
for (fault, start), (_, end) in pairwise(marks):
    gaps = [max((b - max(a, start) for a, b in pairwise(times) if start < b <= end), default=end - start) for times in acks]
    print(json.dumps({"fault": fault, "longest_without_acknowledgement_s": [round(gap, 1) for gap in gaps]}))
PYTHON
echo "The logs are in $folder." >&2
