"""Which combinations of failed peers make an authentication error permanent."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from bodega.protocol.errors import AccessDeniedError, BodegaError, TagKeyMismatchError
from bodega.protocol.topology import ProcessRole
from bodega.transport.peer_authentication import PeerAuthenticationError, PeerConnector


@pytest.mark.parametrize(
    ("error_types", "expected_type"),
    [
        ([TagKeyMismatchError, TagKeyMismatchError, OSError], TagKeyMismatchError),
        ([TagKeyMismatchError, TagKeyMismatchError, None], PeerAuthenticationError),
        ([TagKeyMismatchError, OSError], PeerAuthenticationError),
        ([TagKeyMismatchError, AccessDeniedError, OSError], PeerAuthenticationError),
        ([AccessDeniedError, AccessDeniedError, OSError], PeerAuthenticationError),
    ],
)
def test_an_unreachable_peer_is_ignored_only_if_most_serve_another_run(error_types, expected_type):
    peers = [
        SimpleNamespace(role=ProcessRole.GATEWAY, address=f"host-{index}:1", error_type=error_type)
        for index, error_type in enumerate(error_types)
    ]

    async def connect(peer, _):
        if peer.error_type:
            raise peer.error_type(peer.address)

    connector = PeerConnector(SimpleNamespace(connect=connect), lambda _: peers)
    last_error = None
    for peer in [*peers, *peers, peers[0]]:
        try:
            asyncio.run(connector.connect(peer, asyncio.Protocol))
        except (BodegaError, OSError) as error:
            last_error = error
    assert type(last_error) is expected_type


@pytest.mark.parametrize("is_own_cluster", [True, False])
def test_the_unreachable_peer_decides_whether_the_credentials_are_wrong(is_own_cluster):
    """Two reassigned addresses and one restarting gateway look the same as another cluster's credentials."""
    peers = [SimpleNamespace(role=ProcessRole.GATEWAY, address=f"host-{index}:1") for index in range(3)]
    foreign_error = AccessDeniedError("another cluster")
    outcomes = [foreign_error, foreign_error, OSError(), None if is_own_cluster else foreign_error]
    connector = PeerConnector(SimpleNamespace(connect=mock.AsyncMock(side_effect=outcomes)), lambda _: peers)
    for peer, error_type in zip(
        peers, [PeerAuthenticationError, PeerAuthenticationError, OSError], strict=True
    ):
        with pytest.raises(error_type):
            asyncio.run(connector.connect(peer, asyncio.Protocol))
    with contextlib.nullcontext() if is_own_cluster else pytest.raises(AccessDeniedError):
        asyncio.run(connector.connect(peers[2], asyncio.Protocol))
