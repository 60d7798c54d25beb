# 719. A host given as an IPv6 address never came up, and `[::1]` listened on every address

**Showed.** `init` took `fd00::1`, `[fd00::1]` and `[::1]`. The store then waited for its peers for ever. With the last, ports that have no password were open on every address.

**Found by.** Two models, testing installation and odd settings.

**Cause.** The file's check let these spellings through. The store uses one spelling both in URLs and for dialling, and only IPv4's loopback was recognised.

**Fix.** Such a host is refused, with the advice to give a DNS name, which works over IPv6. One case stays allowed: a bracketed address that is not loopback, on a machine with no store node.
The first plan was to refuse that too, but a night whose only split server was at `[fd00::1]` trained and was released.

**Tests.** Two in `tests/ops/launch/test_settings_as_typed.py`.

**Cost.** A machine of the store still needs a name to be reached over IPv6.
