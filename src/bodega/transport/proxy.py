"""A member's TCP connections through an HTTP or SOCKS proxy."""

import socket

import python_socks
from python_socks.async_.asyncio import Proxy

from bodega.protocol.errors import AccessDeniedError, InputError

_REFUSAL_STATUS_CODES = (403, 407)  # Forbidden, and Proxy Authentication Required.


async def connect_through_proxy(proxy_url: str, host: str, port: int) -> socket.socket:
    """The messages leave `proxy_url` out, because it may hold a password."""
    try:
        proxy = Proxy.from_url(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    except ValueError:
        raise InputError(
            "HTTPS_PROXY must be http://, socks4:// or socks5://[USER:PASSWORD@]HOST:PORT"
        ) from None
    try:
        tcp_socket: socket.socket = await proxy.connect(host, port)
    except python_socks.ProxyError as error:
        message = f"the proxy of HTTPS_PROXY did not connect to {host}:{port}: {error}"
        raise (AccessDeniedError if error.error_code in _REFUSAL_STATUS_CODES else OSError)(message) from None
    return tcp_socket
