"""What a deployment file may give as a machine's host."""

import re
from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address
from socket import inet_aton

is_localhost = re.compile(r"(.+\.)?localhost(\.localdomain)?\.?", re.IGNORECASE).fullmatch
_is_ipv6_localhost = re.compile(r"ip6-(localhost|loopback)|localhost6(\.localdomain6)?", re.IGNORECASE).fullmatch


def check_host(host: str, has_store: bool) -> None:
    """Raises `ValueError` for a host at which its servers could not be reached, or would be opened too widely."""
    if not re.fullmatch(r"[\w.:\[\]-]{1,253}", host, re.ASCII):
        raise ValueError(f"{host!r} is not a host: write an address, or a DNS name in ASCII")
    if re.fullmatch(r"([^:]*|\[.*\]):\d*", host):
        raise ValueError(f"the host {host!r} has a port: leave that out, and set port under [[machines]]")
    if _is_ipv6_localhost(host.removesuffix(".")) or _is_loopback_spelt_oddly(host):
        raise ValueError(f"the host {host!r} cannot be used: write 127.0.0.1 for loopback")
    if re.search(r"[:\[\]]", host) and (has_store or not _is_remote_ipv6_in_brackets(host)):
        raise ValueError(
            f"the host {host!r} cannot be used: write a DNS name or an IPv4 address, such as 127.0.0.1 for loopback. "
            "An IPv6 address needs brackets, and serves only for a machine with no store node"
        )


def _is_loopback_spelt_oddly(host: str) -> bool:
    with suppress(OSError):
        return (address := IPv4Address(inet_aton(host))).is_loopback and str(address) != host
    return False


def _is_remote_ipv6_in_brackets(host: str) -> bool:
    with suppress(ValueError):
        address = IPv6Address(host[1:-1])
        return host[0] + host[-1] == "[]" and not (address.is_loopback or address.is_unspecified or address.ipv4_mapped)
    return False
