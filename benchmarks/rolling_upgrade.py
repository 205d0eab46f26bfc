"""Measures the longest wait of a claim while each server stops and returns, during and after an upgrade.

    python -m benchmarks.rolling_upgrade PREVIOUS_PYTHON [ROUND_COUNT]

PREVIOUS_PYTHON has release 0.6.0 installed. Its members train throughout, and its probes claim ten new tags
on every shard every 50 ms. Each round upgrades the servers, restarts them without and with a drain, and
takes them back to 0.6.0.
"""

import asyncio
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MEMBER_COUNT = PROBE_COUNT = 3
RECORDS_PER_ROUND = 300_000  # Per member, which trains up to 1,000 a second.
SERVERS = ["server-1", "server-2", "server-3"]


async def run_probe(credentials_path: Path) -> None:
    """For each line of input, print the longest wait since the previous line."""
    from bodega.bench.failover import StallProbe
    from bodega.client.session import Session
    from bodega.protocol.config import Credentials
    from bodega.runtime.config_file import read_config_file
    from bodega.transport.member_router import MemberRouter
    from bodega.transport.tls import bind_to_run, create_runtime

    credentials = read_config_file(credentials_path, Credentials)
    manifest = credentials.manifest
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    session = Session(router, manifest.tags.test_tag, is_waiting=lambda: True)
    async with session, asyncio.TaskGroup() as tasks:
        probe = StallProbe(session, manifest.shard_count)
        for shard in range(manifest.shard_count):
            tasks.create_task(probe.run(shard))
        start_time = time.monotonic()
        while await asyncio.to_thread(sys.stdin.readline):
            print(probe.compute_stall_seconds(start_time), flush=True)
            start_time = time.monotonic()


def measure_stalls(directory: Path, previous_python: str, round_count: int) -> None:
    # The probes run this file with the previous release, which cannot import these.
    from tests.cluster.commands import get_status, run_command, wait_until
    from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster

    def read_stall_seconds() -> float:
        for probe in probes:
            print(file=probe.stdin, flush=True)
        return max(float(probe.stdout.readline()) for probe in probes)

    def have_leaders_returned() -> bool:
        return all(group.leader == group.replicas[0] for group in get_status(mixed.cluster).groups)

    with MixedCluster(directory, previous_python, "--tag-scheme", "shared-key", "--shards", 6) as mixed:
        for node in mixed.nodes:
            mixed.start_node(node, previous_python)
        mixed.wait_until_healthy()
        for number in range(MEMBER_COUNT):
            mixed.add_member(
                f"member-{number}", (f"{number} {i}" for i in range(round_count * RECORDS_PER_ROUND))
            )
            options = ["--records-per-update", 200, "--delay-seconds-per-record", 0.001]
            mixed.start_training(f"member-{number}", previous_python, *options)
        probes = []
        for number in range(PROBE_COUNT):
            mixed.add_member(f"probe-{number}", [])
            command = [previous_python, "-P", __file__, "--probe", directory / f"probe-{number}.toml"]
            probes.append(mixed.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        wait_until(lambda: (get_status(mixed.cluster).accepted_update_count or 0) > 50)
        steps = [
            ("previous, SIGTERM", False, CURRENT_PYTHON),
            ("current, SIGTERM", False, CURRENT_PYTHON),
            ("current, drain and SIGTERM", True, previous_python),
        ]
        for label, is_drained, next_python in round_count * steps:
            for node in SERVERS:
                read_stall_seconds()
                start_time = time.monotonic()
                if is_drained:
                    run_command("node", "drain", mixed.path, node)
                mixed.stop_node(node)
                duration_seconds = time.monotonic() - start_time
                time.sleep(2)
                stop_stall_seconds = read_stall_seconds()
                mixed.start_node(node, next_python)
                mixed.wait_until_healthy()
                wait_until(have_leaders_returned)
                status = get_status(mixed.cluster)
                print(
                    f"{label}: {node} stopped in {duration_seconds:.1f} s; longest claim "
                    f"{stop_stall_seconds:.2f} s at the stop, {read_stall_seconds():.2f} s at the return; "
                    f"{status.timed_out_session_count} leases lost, {status.accepted_record_count} records"
                )


if __name__ == "__main__":
    if sys.argv[1] == "--probe":
        asyncio.run(run_probe(Path(sys.argv[2])))
    else:
        with tempfile.TemporaryDirectory() as name:
            measure_stalls(Path(name), sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 1)
