"""A member's TCP connections through an HTTP or SOCKS proxy."""

import asyncio
import base64
import contextlib
import ipaddress
import re
import socket
import urllib.parse
import urllib.request
from typing import Any

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.transport.listener import close_on_error
from bodega.transport.resolver import Resolver, connect_to_addresses

# By URL scheme: the name of python_socks' ProxyType, and whether the proxy resolves host names.
_SCHEMES = {
    "http": ("HTTP", True),
    "socks4": ("SOCKS4", False),
    "socks4a": ("SOCKS4", True),
    "socks5": ("SOCKS5", True),
    "socks5h": ("SOCKS5", True),
}
# HTTP's refusals (tinyproxy answers a wrong password with 401), SOCKS5's "not allowed by ruleset", and
# SOCKS4's wrong user id. Its other codes also stand for an unreachable target or identd.
_REFUSAL_CODES = (401, 403, 407, 2, 93)
_SOCKS_REFUSALS = ("Username and password", "No acceptable authentication")  # These errors have no code.
_HTTP_RESPONSE_PATTERN = re.compile(rb"HTTP/\S+ +((\d{3})[^\r\n]*+).*?\n\r?\n", re.DOTALL)
_MAX_RESPONSE_BYTES = 2**16


def find_proxy_url(host: str, port: int) -> str | None:
    """Return HTTPS_PROXY or ALL_PROXY, unless NO_PROXY has the host, its domain, range or host:port."""
    proxies = urllib.request.getproxies()
    proxy_url = proxies.get("https") or proxies.get("all")
    if not proxy_url or urllib.request.proxy_bypass(f"{host}:{port}"):
        return None
    for entry in proxies.get("no", "").split(","):
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(" []"), strict=False):
                return None
    return proxy_url


class _ConnectedHop:
    """Stands for the previous proxy of a chain, which is how python_socks accepts a connected socket."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self._socket = tcp_socket

    async def connect(self, **_: object) -> socket.socket:
        return self._socket


async def _resolve_address(resolver: Resolver, host: str) -> str:
    """Prefer IPv4, as python_socks does. Its own lookups would queue in the loop's default executor."""
    infos = await resolver.resolve_host(host, 0)
    return str(min(infos, key=lambda info: info[0] != socket.AF_INET)[4][0])


async def connect_through_proxy(proxy_url: str, host: str, port: int, resolver: Resolver) -> socket.socket:
    """The messages leave `proxy_url` out, because it may hold a password."""
    import python_socks  # Late, to keep the renewal process small.
    from python_socks.async_.asyncio import Proxy

    try:
        url = urllib.parse.urlsplit(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
        type_name, is_resolved_by_proxy = _SCHEMES[url.scheme]
        proxy_port = url.port or (80 if url.scheme == "http" else 1080)
        if not url.hostname:
            raise ValueError
    except (KeyError, ValueError):
        raise InputError(
            f"HTTPS_PROXY must be SCHEME://[USER:PASSWORD@]HOST[:PORT], with one of {', '.join(_SCHEMES)}; "
            "so must ALL_PROXY, which applies without it"
        ) from None
    user, password = (urllib.parse.unquote_to_bytes(text or "") for text in (url.username, url.password))
    if url.scheme != "http" and not (user + password).isascii():
        raise InputError("the user and password of a SOCKS proxy in HTTPS_PROXY or ALL_PROXY must be ASCII")
    proxy_type = python_socks.ProxyType[type_name]
    proxy_addresses = await resolver.resolve_host(url.hostname, proxy_port)
    target_host = host if is_resolved_by_proxy else await _resolve_address(resolver, host)
    try:
        try:
            tcp_socket = await connect_to_addresses(proxy_addresses)
        except OSError as error:
            raise python_socks.ProxyError(f"it is unreachable: {error}") from None
        with close_on_error(tcp_socket):
            if url.scheme == "http":
                await _open_http_tunnel(tcp_socket, user, password, host, port)
            else:
                hop: Any = _ConnectedHop(tcp_socket)
                credentials = user.decode(), password.decode()
                proxy = Proxy(proxy_type, url.hostname, proxy_port, *credentials, is_resolved_by_proxy, hop)
                await proxy.connect(target_host, port)
    except python_socks.ProxyError as error:
        is_refused = error.error_code in _REFUSAL_CODES or str(error).startswith(_SOCKS_REFUSALS)
        message = f"the proxy of HTTPS_PROXY or ALL_PROXY did not connect to {host}:{port}: {error}"
        raise (AccessDeniedError if is_refused else OSError)(message) from None
    return tcp_socket


async def _open_http_tunnel(
    tcp_socket: socket.socket, user: bytes, password: bytes, host: str, port: int
) -> None:
    """python_socks takes the first TCP segment for the whole response, and the rest would break TLS."""
    from python_socks import ProxyError

    authority = b"%s:%d" % (f"[{host}]".encode() if ":" in host else host.encode("idna"), port)
    request = b"CONNECT %s HTTP/1.1\r\nHost: %s\r\n" % (authority, authority)
    if user:
        request += b"Proxy-Authorization: Basic %s\r\n" % base64.b64encode(user + b":" + password)
    loop, response = asyncio.get_running_loop(), b""
    await loop.sock_sendall(tcp_socket, request + b"\r\n")
    # Nothing follows the headers of a success, because the client sends TLS's first message.
    while not (match := _HTTP_RESPONSE_PATTERN.match(response)):
        if not (data := await loop.sock_recv(tcp_socket, _MAX_RESPONSE_BYTES - len(response))):
            raise ProxyError("it sent no HTTP response")
        response += data
    if (status_code := int(match[2])) // 100 != 2:
        raise ProxyError(match[1].decode(errors="replace"), error_code=status_code)
