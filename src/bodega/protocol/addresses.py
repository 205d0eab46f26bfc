"""Which local addresses a server binds."""

import ipaddress


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def choose_listen_address(address: str, listen_host: str) -> str:
    """Return the `host:port` to bind for `address`. An empty host stands for every interface and family.

    A DNS name tells others how to reach the machine, and is never resolved for binding: its addresses
    can change, belong to a NAT or to a disabled family, or be a loopback alias in the local hosts file.
    """
    host, _, port = address.rpartition(":")
    if listen_host:
        host = "" if listen_host.strip("[]") == "::" else listen_host
    elif host != "localhost" and not is_ip_address(host.strip("[]")):
        host = ""
    return f"{host}:{port}"
