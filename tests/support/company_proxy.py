"""A company's HTTP proxy, on the loopback. It leads nowhere else, whatever host it is asked for."""

import socket
import socketserver
import time
from base64 import b64encode
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from queue import SimpleQueue
from threading import Thread

CREDENTIALS, _DECODED = "anna:s%2Fcret", b"anna:s/cret"


class CompanyProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.url = f"http://{CREDENTIALS}@{self.address}"
        self.status, self.bytes_per_s = 200, float("inf")
        """It takes a device's bytes at once, and passes them on at that rate."""
        self.asked: list[str] = []

    def finish_request(self, near: socket.socket, _: object) -> None:
        with near.makefile("rb") as lines:
            request = b"".join(iter(lambda: lines.readline() or b"\r\n", b"\r\n"))
        self.asked.append(target := request.removeprefix(b"CONNECT ").split()[0].decode())
        status = self.status if b"Proxy-Authorization: Basic " + b64encode(_DECODED) in request else 407
        near.sendall(f"HTTP/1.0 {status} So be it\r\n\r\n".encode())
        if status == 200:
            with suppress(OSError), socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2]))) as far:
                held = SimpleQueue[bytes]()
                Thread(target=_carry, args=(lambda: near.recv(1 << 14), held.put), daemon=True).start()
                Thread(target=self._pass_on, args=(held, far), daemon=True).start()
                _carry(lambda: far.recv(1 << 16), near.sendall)

    def _pass_on(self, held: SimpleQueue[bytes], far: socket.socket) -> None:
        with suppress(OSError):
            while data := held.get():
                far.sendall(data)
                time.sleep(len(data) / self.bytes_per_s)
            far.shutdown(socket.SHUT_RDWR)


def _carry(read, write) -> None:
    with suppress(OSError):
        while data := read():
            write(data)
    with suppress(OSError):
        write(b"")


@contextmanager
def company_proxy() -> Iterator[CompanyProxy]:
    with CompanyProxy() as proxy:
        Thread(target=proxy.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
