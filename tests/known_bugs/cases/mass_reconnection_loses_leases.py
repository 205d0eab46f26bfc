"""Healthy sessions lose their leases when thousands reconnect to servers on an oversubscribed host.

Trigger: 4,000 sessions with the default lease claim tags. All servers share one core with
BUSY_PROCESS_COUNT other busy processes. Every gateway is killed and started again.

Result: the TLS handshakes queue for longer than the rest of a lease, while the ledger's clock runs on.
`--control` has the same load, and kills no gateway.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from harness import BODEGA, IS_CONTROL, add_member, get_pids, get_status, run_bodega, run_case, wait_until

LOADER_COUNT, SESSIONS_PER_LOADER = 4, 1000
BUSY_PROCESS_COUNT = int(os.environ.get("BUSY_PROCESS_COUNT", 4))


async def hold_sessions(name):
    import resource

    from bodega.client.opening import load_credentials
    from bodega.client.session import Session
    from bodega.transport.member_router import MemberRouter
    from bodega.transport.tls import bind_to_run, create_runtime

    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    credentials = load_credentials(f"{name}.toml")
    runtime = create_runtime(bind_to_run(credentials))

    async def run_session():
        await asyncio.sleep(random.uniform(0, 8))
        async with Session(
            MemberRouter(runtime, credentials.topology), credentials.manifest.tags.test_tag
        ) as session:
            for _ in range(40):
                shard = random.randrange(credentials.manifest.shard_count)
                words = np.frombuffer(os.urandom(16 * 50), "<u4").reshape(-1, 4).copy()
                words[:, 3] = (2 * shard + 1) * 2**31 // credentials.manifest.shard_count
                await session.claim(shard, words.view(np.uint64))
                await asyncio.sleep(random.uniform(3, 5))

    await asyncio.gather(*(run_session() for _ in range(SESSIONS_PER_LOADER)), return_exceptions=True)


def pin_processes(pids, cpus):
    for pid in pids:
        subprocess.run(["taskset", "-a", "-p", "-c", ",".join(map(str, cpus)), str(pid)], capture_output=True)


def check_promise():
    server_cpu, *loader_cpus = sorted(os.sched_getaffinity(0))
    run_bodega("init", "cluster", "--registry-processes", 1)
    run_bodega("up", "cluster", "--detach")
    for index in range(LOADER_COUNT):
        add_member(f"loader-{index}")
        pin_processes(
            [subprocess.Popen([sys.executable, sys.argv[0], "--loader", f"loader-{index}"]).pid], loader_cpus
        )
    assert wait_until(lambda: get_status()["session_count"] == LOADER_COUNT * SESSIONS_PER_LOADER)
    time.sleep(16)  # The standby connections open within 15 s.
    pids = get_pids()
    busy_command = ["taskset", "-c", str(server_cpu), "timeout", "60", "sh", "-c", "while :; do :; done"]
    for _ in range(BUSY_PROCESS_COUNT):
        subprocess.Popen(busy_command)
    pin_processes(pids.values(), [server_cpu])
    kill_time = time.monotonic()
    if not IS_CONTROL:
        for name in (name for name in pids if "gateway" in name):
            os.kill(pids[name], signal.SIGKILL)
        time.sleep(0.5)
        subprocess.Popen(
            [*BODEGA, "up", "cluster", "--detach"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        for path in Path("cluster/nodes").glob(
            "*/logs/*gateway.log"
        ):  # Only the handshakes are slowed, not the start.
            assert wait_until(lambda path=path: path.read_text().count('"starting ') == 2)
        pin_processes(
            [path.read_text().split()[0] for path in Path("cluster/nodes").glob("*/run/*gateway.pid")],
            [server_cpu],
        )
        print(f"the gateways were down for {time.monotonic() - kill_time:.1f} s")
    time.sleep(kill_time + 55 - time.monotonic())
    pin_processes(pids.values(), loader_cpus)
    status = wait_until(lambda: (value := get_status())["timed_out_session_count"] is not None and value)
    print(f"{status['session_count']} sessions are open")
    return (
        f"{count} healthy sessions lost their leases"
        if (count := status["timed_out_session_count"])
        else None
    )


if "--loader" in sys.argv:
    asyncio.run(hold_sessions(sys.argv[-1]))
else:
    run_case(check_promise)
