"""Choosing loopback ports that no other local cluster is about to use."""

import contextlib
import random
import socket
from collections.abc import Collection

from bodega.cluster.planning.machines import LOOPBACK_HOST
from bodega.protocol.errors import BodegaError

_FIRST_PORT = 10_240
_EPHEMERAL_RANGE_START = 32_768  # Linux gives higher ports to outgoing connections.
_BLOCK_PORT_COUNT = 64


def reserve_port_range(port_count: int, excluded_ports: Collection[int] = ()) -> int:
    """Return the first of `port_count` consecutive free ports, chosen at random.

    The port below them is left in TIME_WAIT, which keeps other calls off the range for a minute:
    long enough to start the processes that listen on it.
    """
    marker_ports = list(range(_FIRST_PORT, _EPHEMERAL_RANGE_START - port_count, _BLOCK_PORT_COUNT))
    random.SystemRandom().shuffle(marker_ports)
    for marker_port in marker_ports:
        ports = range(marker_port + 1, marker_port + 1 + port_count)
        if any(port in excluded_ports for port in ports):
            continue
        with contextlib.suppress(OSError), socket.socket() as marker:
            marker.bind((LOOPBACK_HOST, marker_port))
            for port in ports:
                with socket.socket() as probe:
                    probe.bind((LOOPBACK_HOST, port))
            marker.listen()
            with socket.create_connection((LOOPBACK_HOST, marker_port)):
                marker.accept()[0].close()
            return ports[0]
    raise BodegaError(f"found no {port_count} consecutive free ports below {_EPHEMERAL_RANGE_START}")
