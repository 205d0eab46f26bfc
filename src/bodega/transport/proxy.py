"""A member's TCP connections through an HTTP or SOCKS proxy."""

import contextlib
import ipaddress
import socket
import urllib.parse
import urllib.request

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.transport.resolver import Resolver

# By URL scheme: the name of python_socks' ProxyType, and whether the proxy resolves host names.
_SCHEMES = {
    "http": ("HTTP", True),
    "socks4": ("SOCKS4", False),
    "socks4a": ("SOCKS4", True),
    "socks5": ("SOCKS5", True),
    "socks5h": ("SOCKS5", True),
}
# HTTP's Forbidden and Proxy Authentication Required, and SOCKS5's "not allowed by ruleset".
_REFUSAL_CODES = (403, 407, 2)
_SOCKS_REFUSALS = ("Username and password", "No acceptable authentication")  # These errors have no code.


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
    # python_socks encodes an HTTP password as Latin-1, so this sends the URL's own bytes.
    user, password = (
        urllib.parse.unquote_to_bytes(text or "").decode("latin-1") for text in (url.username, url.password)
    )
    if url.scheme != "http" and not (user + password).isascii():
        raise InputError("the user and password of a SOCKS proxy in HTTPS_PROXY or ALL_PROXY must be ASCII")
    proxy_type = python_socks.ProxyType[type_name]
    proxy_host = await _resolve_address(resolver, url.hostname)
    target_host = host if is_resolved_by_proxy else await _resolve_address(resolver, host)
    proxy = Proxy(proxy_type, proxy_host, proxy_port, user, password, is_resolved_by_proxy)
    try:
        tcp_socket: socket.socket = await proxy.connect(target_host, port)
    except python_socks.ProxyError as error:
        is_refused = error.error_code in _REFUSAL_CODES or str(error).startswith(_SOCKS_REFUSALS)
        message = f"the proxy of HTTPS_PROXY or ALL_PROXY did not connect to {host}:{port}: {error}"
        raise (AccessDeniedError if is_refused else OSError)(message) from None
    return tcp_socket
