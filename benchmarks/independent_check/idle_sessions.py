"""Renews sessions that claim nothing: `idle_sessions.py CREDENTIALS SESSION_COUNT DURATION_SECONDS`.

Each has its own connection, so every gateway has members when it fails. None should lose its lease.
"""

import asyncio
import contextlib
import random
import sys

from bodega.client.opening import load_credentials
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import OpenSession, RenewSession
from bodega.protocol.run.features import SUPPORTED_FEATURES
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

RENEWAL_LEASE_FRACTION = 0.2


async def renew_sessions(credentials_path: str, session_count: int, duration_seconds: float) -> None:
    credentials = load_credentials(credentials_path)
    runtime = create_runtime(credentials.tls)
    interval_seconds = RENEWAL_LEASE_FRACTION * credentials.manifest.lease_seconds

    async def renew_session(router: MemberRouter) -> None:
        await asyncio.sleep(random.uniform(0, interval_seconds))
        while True:
            lease = await router.call_leader(
                OpenSession(
                    credentials.manifest.tags.test_tag,
                    certificate=credentials.tls.certificate,
                    features=SUPPORTED_FEATURES,
                )
            )
            with contextlib.suppress(SessionExpiredError):
                while True:
                    await asyncio.sleep(interval_seconds)
                    await router.call_leader(RenewSession(lease.session_id, 0))

    async with asyncio.TaskGroup() as tasks:
        routers = [MemberRouter(runtime, credentials.topology) for _ in range(session_count)]
        renewals = [tasks.create_task(renew_session(router)) for router in routers]
        await asyncio.sleep(duration_seconds)
        for renewal in renewals:
            renewal.cancel()


if __name__ == "__main__":
    asyncio.run(renew_sessions(sys.argv[1], int(sys.argv[2]), float(sys.argv[3])))
