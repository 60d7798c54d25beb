import socket
from types import SimpleNamespace

from fleettune.wire.traffic import SocketMeter


def test_bytes_are_still_counted_where_the_kernel_gives_no_count():
    """qemu-user answers TCP_INFO with four bytes. A byte cap must hold there too."""
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):
        near.sendall(bytes(20_000))
        far.recv(20_000, socket.MSG_WAITALL)
        far.sendall(bytes(10_000))
        near.recv(10_000, socket.MSG_WAITALL)
        counted = SocketMeter(near).on_link()
    blind = SocketMeter(SimpleNamespace(getsockopt=lambda *_: bytes(4)))
    blind.sent, blind.received = 20_000, 10_000
    assert all(true <= estimate < 1.5 * true for true, estimate in zip(counted, blind.on_link(), strict=True))
