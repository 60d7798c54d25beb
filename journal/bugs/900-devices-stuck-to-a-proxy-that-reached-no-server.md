# 900. Devices stuck to a proxy that reached no server

**Showed.** One of two proxies was off for a while, and came back. Later the other lost its link to the servers. Every device dialled only that one, and the night saved nothing.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** A device tries last the IP address that timed out last. A proxy that accepts and then closes never times out, so it stayed first for good.

**Fix.** A handshake that breaks off also sends its IP address to the back. That holds only for the one server, so that a dead server does not send the calls for all others to a dead proxy.

**Test.** `tests/wire/test_addresses.py`.

**Cost.** While one proxy is silent, a device that a crowded server turns away tries that proxy next, and waits for it.
