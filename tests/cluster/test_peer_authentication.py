"""A peer that fails authentication ends nobody else."""

import asyncio
import contextlib
import datetime
import threading

import pytest

from bodega.cluster.launcher import launch_cluster
from bodega.node.supervisor import terminate_pids
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import GetTopology
from bodega.transport.certificates import create_authority, issue_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime
from tests.cluster.commands import check_model, get_pids, train_texts


@contextlib.contextmanager
def serve_foreign_certificate(addresses):
    """Listen on `addresses` with a certificate of another authority."""
    network = create_runtime(
        issue_identity(create_authority("another-run"), Peer(Role.NODE, "foreign"))
    ).network
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)
    listeners = [loop.run_until_complete(network.listen(address, asyncio.Protocol)) for address in addresses]
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        for listener in listeners:
            listener.close()
        loop.close()


def test_servers_and_members_use_the_peers_that_pass(running_cluster):
    cluster = running_cluster
    processes = cluster.read_topology().processes.values()
    foreign_nodes = {"server-1", "key-1"}
    stopped = [p for p in processes if p.node in foreign_nodes or p.role != "registry"]
    terminate_pids(get_pids(cluster)[process.name] for process in stopped)
    with serve_foreign_certificate([p.address for p in processes if p.node in foreign_nodes]):
        pids = asyncio.run(launch_cluster(cluster, nodes={p.node for p in processes} - foreign_nodes))
        texts = [f"record {index}" for index in range(8)]
        for index, text in enumerate(texts):  # Each member chooses its first peers at random.
            train_texts(cluster, f"member-{index}", [text])
        check_model(cluster, texts)
        assert pids.items() <= get_pids(cluster).items()


@pytest.mark.parametrize("role", ["gateway", "key-service"])
def test_a_member_exits_if_every_peer_of_a_role_fails(create_cluster, role):
    cluster = create_cluster()
    addresses = [p.address for p in cluster.read_topology().processes.values() if p.role == role]
    with serve_foreign_certificate(addresses), pytest.raises(AccessDeniedError, match="issued these"):
        train_texts(cluster, "member", ["record"])


def test_a_member_exits_when_its_own_certificate_expires(running_cluster, tmp_path):
    credentials = running_cluster.add_member("library", tmp_path / "library.toml")
    peer = Peer(Role.MEMBER, "library", running_cluster.get_member("library").number)
    tls = issue_identity(running_cluster.read_config().authority, peer, datetime.timedelta(seconds=5))

    async def call_until_refused():
        router = MemberRouter(create_runtime(tls), credentials.topology)
        try:
            while await router.call_gateway(GetTopology()):
                await asyncio.sleep(0.1)
        finally:
            await router.close()

    with pytest.raises(AccessDeniedError, match="expired"):
        asyncio.run(asyncio.wait_for(call_until_refused(), 90))
