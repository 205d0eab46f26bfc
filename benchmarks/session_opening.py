"""Times the opening of a session while gateways are paused. A paused one still accepts TCP connections."""

import asyncio
import os
import signal
import time

from bodega.bench.failover import wait_until_balanced
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import start_testbed
from bodega.client.session import Session
from bodega.protocol.topology import ProcessRole
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

MEMBER_COUNT = 18  # Each tries the gateways in a random order.


async def time_opening(credentials):
    router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
    start_time = time.monotonic()
    async with Session(router, credentials.manifest.tags.test_tag, is_waiting=lambda: True):
        seconds = time.monotonic() - start_time
    await router.close()
    return seconds


async def main():
    async with start_testbed(BenchOptions()) as testbed:
        await wait_until_balanced(testbed)
        pids = [testbed.pids[name] for name in testbed.router.topology.get_process_names(ProcessRole.GATEWAY)]
        for paused_count in 3 * list(range(len(pids))):
            for pid in pids[:paused_count]:
                os.kill(pid, signal.SIGSTOP)
            try:
                seconds = await asyncio.gather(*map(time_opening, testbed.create_members(MEMBER_COUNT)))
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            print(f"{paused_count} of {len(pids)} gateways paused: at most {max(seconds):.2f} s")


if __name__ == "__main__":
    asyncio.run(main())
