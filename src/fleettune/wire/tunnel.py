"""A way out through the HTTP proxy that `https_proxy` names. TLS passes through it, and still ends at the server."""

import http.client
import ipaddress
import socket
from base64 import b64encode
from contextlib import closing, suppress
from urllib.parse import SplitResult, unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass

from fleettune.wire.refusals import Misconfigured

_LOG_IN = "give https_proxy a name and a password that it accepts, as in http://NAME:PASSWORD@HOST:PORT"
_ADVICE = {
    401: _LOG_IN,
    407: _LOG_IN,
    403: "have it allow CONNECT to that host and port, or list the host in no_proxy",
}


def tunnel(host: str, port: int, timeout_s: float) -> socket.socket | None:
    """A socket that leads to the host, or None if no proxy is to be used for it. No error shows the password."""
    if not (url := getproxies().get("https")) or _is_exempt(host, port):
        return None
    proxy, target, headers = _parse(url), f"[{host}]" if ":" in host else host, {}
    if proxy.username is not None:
        secret = b64encode(unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}"))
        headers["Proxy-Authorization"] = f"Basic {secret.decode()}"
    with closing(http.client.HTTPConnection(name := proxy.netloc.rpartition("@")[2], timeout=timeout_s)) as line:
        try:
            line.request("CONNECT", f"{target}:{port}", headers=headers | {"Host": f"{target}:{port}"})
            with http.client.HTTPResponse(line.sock, method="CONNECT") as reply:
                reply.begin()  # the server says nothing before the device does, so this reads none of its bytes
        except TimeoutError:
            raise TimeoutError(f"no answer through the proxy at {name}") from None
        except (OSError, http.client.HTTPException) as error:
            raise ConnectionError(f"the proxy at {name} does not answer ({error})") from None
        if reply.status // 100 == 2:
            return socket.socket(fileno=line.sock.detach())
    said = f"proxy at {name} answered {reply.status} for {target}:{port}"
    if advice := _ADVICE.get(reply.status):
        raise Misconfigured(f"The {said}: {advice}.")
    raise ConnectionError(f"the {said}, which no_proxy does not list")


def _parse(url: str) -> SplitResult:
    with suppress(ValueError):
        proxy = urlsplit(url.strip() if "://" in url else f"http://{url.strip()}")
        is_whole = not (proxy.path.strip("/") or proxy.query or proxy.fragment)  # else a password was cut in two
        if proxy.scheme == "http" and proxy.hostname and " " not in proxy.hostname and proxy.port != 0 and is_whole:
            return proxy
    raise Misconfigured(
        "https_proxy must be http://HOST:PORT or http://NAME:PASSWORD@HOST:PORT, with signs such as / and # in the "
        "password written as %2F and %23. A proxy that needs SOCKS or TLS cannot be used."
    )


def _is_exempt(host: str, port: int) -> bool:
    """Whether `no_proxy` has the host, its domain or its network."""
    for entry in getproxies().get("no", "").split(","):
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(" []"), strict=False):
                return True
    return bool(proxy_bypass(f"{host}:{port}"))
