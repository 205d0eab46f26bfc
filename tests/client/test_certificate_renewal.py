"""The lease subprocess reconnects with its parent's renewed certificate and topology, over loopback TLS."""

import asyncio
import contextlib
import datetime

from bodega.client.connection.renewal_process import RenewalProcess
from bodega.protocol.identity import Role
from bodega.protocol.ledger_messages import Lease, RenewSession
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, Topology
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.certificates import issue_identity, read_expiry_time
from bodega.transport.ledger_keys import create_ledger_keys, sign_delegated_certificate
from tests.transport.loopback import AUTHORITY, MEMBER, describe_process, serve_handlers


def test_the_lease_subprocess_uses_the_renewed_certificate_without_a_restart():
    tls = issue_identity(AUTHORITY, MEMBER, datetime.timedelta(hours=1))
    gateway, certificates = describe_process("gateway", ProcessRole.GATEWAY), [tls.certificate]
    topology = Topology(1, {gateway.name: gateway}, {LEDGER_GROUP: []})
    lease = Lease(session_id=1, lease_seconds=1.0, progress_timeout_seconds=600.0, ledger_time_ms=0)
    process = RenewalProcess(tls, lambda: topology, lambda: certificates[-1])

    async def run_scenario():
        expiry_times = asyncio.Queue()

        async def renew_session(peer, request):
            expiry_times.put_nowait({connection.expiry_unix_time for connection in server.connections})
            return lease

        async def get_topology(peer, request):
            return topology

        handlers = {RenewSession: renew_session, GetTopology: get_topology}
        async with serve_handlers(gateway, handlers, Role.GATEWAY) as server, asyncio.timeout(60):
            await process.start()
            pid, supervision = process._process.pid, asyncio.create_task(process.supervise())
            process.lease.start_lease(lease, process.lease.get_time())
            first_expiry_time = read_expiry_time(tls).timestamp()
            assert await expiry_times.get() == {first_expiry_time}
            certificates.append(
                sign_delegated_certificate(create_ledger_keys(AUTHORITY), MEMBER, tls.certificate)
            )
            while min(await expiry_times.get(), default=0) <= first_expiry_time:
                for connection in server.connections:
                    if connection.expiry_unix_time == first_expiry_time:
                        connection.expiry_unix_time = 0  # The server now treats the certificate as expired.
            assert process._process.pid == pid
            await cancel_tasks([supervision])

    try:
        asyncio.run(run_scenario())
    finally:
        process.close()


def test_the_lease_subprocess_renews_through_a_gateway_that_was_added_after_its_start():
    tls, gateway = issue_identity(AUTHORITY, MEMBER), describe_process("added", ProcessRole.GATEWAY)
    removed_gateway = describe_process("removed", ProcessRole.GATEWAY)
    topologies = [Topology(1, {removed_gateway.name: removed_gateway}, {LEDGER_GROUP: []})]
    process = RenewalProcess(tls, lambda: topologies[-1], lambda: tls.certificate)

    async def run_scenario():
        has_renewed, lease = asyncio.Event(), Lease(session_id=1, lease_seconds=1.0)

        async def renew_session(peer, request):
            has_renewed.set()
            return lease

        async with serve_handlers(gateway, {RenewSession: renew_session}, Role.GATEWAY), asyncio.timeout(20):
            await process.start()
            supervision = asyncio.create_task(process.supervise())
            topologies.append(Topology(2, {gateway.name: gateway}, {LEDGER_GROUP: []}))
            process.lease.start_lease(lease, process.lease.get_time())
            await has_renewed.wait()
            await cancel_tasks([supervision])

    with contextlib.closing(process):
        asyncio.run(run_scenario())
