# One address, a pool of split servers, and a new base model

A pilot on SmolLM2 could go no further for three reasons. Devices had to reach every server on its own port. A rented machine
needed an edit to the deployment file and the authority's key. And another base model meant enrolling every device again.

## The proxy reads the TLS server name

Mutual TLS has to end at our servers, since the certificate *is* the device's name. That leaves a proxy one thing to read: SNI.
So an address became `route@host:port`, and servers' certificates gained a wildcard under their role's name. The protocol did
not change. Ending TLS at the proxy, or relaying through the coordinators, would have put activations in the clear in one more place; neither was built.

`benchmarks/deployment/proxy.py`: 12 device processes, 18,000 examples, one split server and two HAProxies on port 443, all on the
loopback of one busy machine. Every run saved every example. Raw figures are in `benchmarks/results/deployment/`.

| | Night, s | Legs abandoned | Proxies' CPU, s |
| --- | --- | --- | --- |
| Direct | 22.8, 27.1, 24.2 | 0 | |
| Through the proxies | 23.8, 30.4, 21.0 | 0 | 1.1, 1.3, 1.0 |
| The busier one killed | 24.0, 24.6, 22.5 | 0 | 1.1, 1.2, 1.2 |
| The busier one paused | 30.9, 29.6, 30.3 | 0, 1, 0 | 1.1, 1.2, 1.0 |
| The same, dialling at random each time (43c00a7) | **240.5** | **40** | 1.9 |

**A wrong guess.** I thought that trying a name's addresses in random order would get past a proxy that hangs, and a first run
agreed (17.9 s, in `proxy-second-design.jsonl`). It was luck, or the older design's longer legs. A paused proxy's kernel
still accepts connections, so half of all new connections waited out a silence, again and again. A device now dials last the address that timed out
last. That needs no constant, and blaming a sound proxy for a paused server only changes the order.

**Host names.** HAProxy's resolver does not read `/etc/hosts`, and its look-up at the start does not follow a pod that moves. So each named
server is listed both ways, the second as a backup. Tried by hand with dnsmasq: a name that appeared late, and then moved, was followed
within 4 s each time, and one known only to `/etc/hosts` still worked after 40 s.

## The pool has no registry

The obvious design reserves n names and certificates, lets a machine claim one, and tells each proxy its address through HAProxy's runtime API.
It was not built. It needs a lease on names, a limit n, an admin socket open to the rented machines, and a way to tell a restarted proxy everything
again. And n certificates in one secret are no safer than one.

A machine already has a unique name: its address. So the pool shares one certificate, a server is called `10.0.8.7-split-2`, and
HAProxy takes the destination out of that name. The price is that a stranger can have the proxy connect to a split server's
port anywhere in `pool_network`. A test tries the addresses and ports just outside.

Settings in the secret would go stale, so coordinators publish theirs, and the secret holds only keys. `fleettune lend` writes itself a
deployment file and runs the supervisor of `fleettune up`, so draining, restarts and health checks are not written twice.

## A new base model is one record

`Rebase` keeps the fleet and drops the clusters. It puts each device's position back to 0, which devices already understood from
restores. That also answers for updates carried into the next round: their examples are trained again. Two things were easy
to miss. Held-back examples are kept as *tokens* of the old tokenizer, and must go. And an audit across the change would see every example
trained twice, so it begins at the latest change.

## What running the real thing found

Under qemu-user a device died at its first call: `TCP_INFO`, from which it counts its bytes, comes back four bytes long there. The
kernels had long passed their tests on ARM, and nothing else had ever run on it. Where the kernel keeps no count, a device now estimates: 6.62 MB
for a night that the kernel counted as 6.12 on x86. It can then no longer tell a slow upload from a silent server.
