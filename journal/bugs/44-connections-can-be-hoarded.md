# 44. A stranger or a revoked device can take all of a server's connections

**Showed.** 392 silent sockets stopped every hand-in, and one revoked device every check-in. Peer and gate ports took any number, at 60 KB each.

**Found by.** The review of `850ef65`.

**Cause.** gRPC gives its connections to whoever comes first, and cannot be told which to drop.

**Fix.** Every such port has a door (`wire/door.py`), which splices callers to the server's own Unix socket. A caller has no place until its TLS hello is
all there. When places are short, addresses take turns, and a place is taken from whoever has not been served: a stranger after 3 s, a refused device, or any
but a device's latest connection. The proxy passes on each caller's address, and bounds one address's share of its own connections. `connections.nft`, which
would have shut out a carrier's devices, is gone.

**Test.** `tests/wire/test_door.py`.

**Cost.** Splicing adds nothing measurable to a call of up to 350 KB, 3 ms to one of 2.7 MB, and half a millisecond to a handshake. A flood of 6,000 devices was
served at the same rate (one run each). A worker that falls silent is given up after 6 s, not 4, since its event loop now carries its pings. A connection takes three file descriptors. A crowded server holds a caller for up to 5 s before it hangs up. The proxy's
configuration has changed, so `fleettune keys` must write it again.

**Not tried.** A higher bound with a sweep of idle sockets: a caller that redials at once would take every place that the sweep freed.

**Two holes, mended** (`tests/wire/test_lobby.py`). Once one address had filled the lobby, all the devices behind another could have only one caller waiting; now
the address with the most gives way. And a stranger at any private address could claim a new address for each socket, as a proxy does, and so take every turn; now
that is believed only where the deployment has a proxy.

**Then: a stranger at the devices' own address, or one who gets round the proxy.** Either could fill the lobby before them. A device now names a
knock among the protocols in its TLS hello, derived from the devices' authority, which nobody is given before joining. Hellos with it have a lobby of their own, which
is served first. That costs 17 bytes a handshake, and up to twice the sockets in a lobby. `tests/wire/test_lobby.py`, and the case "many" in `test_door.py`.

**Open** for one who knows the knock, from a stolen device or by overhearing, and is at the devices' address or gets round the proxy.
`test_one_who_knows_the_knock_and_is_at_the_devices_own_address_keeps_none_of_them_out`. A knock for each device would bound a thief, but would let an
eavesdropper follow the device from network to network; it was not built. By reading, a stranger at that address can also still delay joining, which has no
knock, and use up the 8,192 connections that a proxy allows one address.

On real servers, 5,000 redialling sockets at the devices' address refused none of a device's 92 calls, and the longest took 1.8 s. The coordinator grew from 105 MB to 345 in
40 s, and to 364 in three minutes; whether that creep ends was not seen.
