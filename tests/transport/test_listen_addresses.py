"""The addresses that a server binds."""

import asyncio
import contextlib
import socket

import pytest

from bodega.protocol.addresses import choose_listen_address
from bodega.transport.listener import SocketListener

FOREIGN_ADDRESS = "192.0.2.1"  # Reserved for documentation, so no machine has it.


@pytest.mark.parametrize(
    ("address", "listen_host", "expected"),
    [
        ("db-1.test:7400", "", ":7400"),
        ("db-1.test:7400", "db-1.test", "db-1.test:7400"),
        ("db-1.test:7400", "10.0.0.1", "10.0.0.1:7400"),
        ("10.0.0.1:7400", "::", ":7400"),
        ("10.0.0.1:7400", "", "10.0.0.1:7400"),
        ("[fd00::1]:7400", "", "[fd00::1]:7400"),
        ("localhost:7400", "", "localhost:7400"),
    ],
)
def test_only_a_dns_name_without_listen_host_binds_every_interface(address, listen_host, expected):
    assert choose_listen_address(address, listen_host) == expected


def list_bound_addresses(host, port=0):
    async def bind_listener():
        with contextlib.closing(SocketListener(None)) as listener:
            await listener.bind_address(host, port)
            return {listening_socket.getsockname()[0] for listening_socket in listener.sockets}

    return asyncio.run(bind_listener())


def publish_addresses(monkeypatch, addresses):
    getaddrinfo = socket.getaddrinfo
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda _, *arguments: [info for address in addresses for info in getaddrinfo(address, *arguments)],
    )


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
def test_empty_host_binds_both_families():
    assert list_bound_addresses("") == {"0.0.0.0", "::"}


@pytest.mark.parametrize("addresses", [[FOREIGN_ADDRESS, "127.0.0.1"], ["127.0.0.1", FOREIGN_ADDRESS]])
def test_foreign_address_of_a_name_is_skipped(monkeypatch, addresses):
    publish_addresses(monkeypatch, addresses)
    assert list_bound_addresses("db-1.test") == {"127.0.0.1"}


def test_name_without_a_local_address_is_an_error(monkeypatch):
    publish_addresses(monkeypatch, [FOREIGN_ADDRESS])
    with pytest.raises(OSError, match="Cannot assign requested address"):
        list_bound_addresses("db-1.test")


def test_taken_port_on_one_address_is_an_error(monkeypatch):
    with socket.create_server(("127.0.0.2", 0)) as other_server:
        publish_addresses(monkeypatch, ["127.0.0.2", "127.0.0.3"])
        with pytest.raises(OSError, match="Address already in use"):
            list_bound_addresses("db-1.test", other_server.getsockname()[1])
