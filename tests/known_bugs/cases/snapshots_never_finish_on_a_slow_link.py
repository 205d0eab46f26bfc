"""A node with an empty disk is never repaired if its replicas' snapshots share a slow link.

Trigger: server-3 loses its registries' data, and receives at 100 Mbit/s without any packet loss. Its 24
shards need snapshots of about 270 MB in all, which the link carries in 23 s. The transfer settings are
the defaults; log retention and the idle checkpoint are lowered only so that so little data needs
snapshots.

Result: each receiver asks again for its whole window after 1 s without a new chunk, and the duplicates
fill the link. After 5 s it deletes what it has received and starts from zero. The link stays saturated,
and the node stays without a vote. `--control` puts the same data into one shard, which is repaired over
the same link in about 25 s.
"""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from harness import IS_CONTROL, add_member, get_status, run_bodega, run_case, wait_until

from bodega.bench.workload import compute_tags
from bodega.client.fake_trainer import create_fake_model
from bodega.client.opening import load_credentials
from bodega.client.session import Session
from bodega.protocol.tensors import encode_update
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

SHARD_COUNT = 1 if IS_CONTROL else 24
LINK_RATE = os.environ.get("LINK_RATE", "100mbit")
UPDATE_COUNT = 96
CLAIMS_PER_UPDATE = 10
TAGS_PER_CLAIM = 16_000
REPAIR_TIMEOUT_SECONDS = 100
SETTINGS = """
[settings.raft]
segment_bytes = 1048576
min_retained_log_bytes = 1048576
[settings.shard]
idle_checkpoint_seconds = 3.0
"""


async def mark_tags_done(credentials):
    router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
    async with Session(router, credentials.manifest.tags.test_tag) as session:
        for update_index in range(UPDATE_COUNT):
            shard, offsets = update_index % SHARD_COUNT, []
            for claim_index in range(
                update_index * CLAIMS_PER_UPDATE, (update_index + 1) * CLAIMS_PER_UPDATE
            ):
                rows = np.arange(claim_index * TAGS_PER_CLAIM, (claim_index + 1) * TAGS_PER_CLAIM)
                tags = compute_tags((rows * SHARD_COUNT + shard).astype(np.uint64), SHARD_COUNT)
                offsets.append((await session.claim(shard, tags)).offsets)
            update = encode_update(create_fake_model(), os.urandom(16))
            verdict = await session.submit(
                f"update-{update_index}", 0, {shard: np.concatenate(offsets)}, update
            )
            assert verdict.accepted
    await router.close()


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def count_log_lines(text):
    return sum(
        path.read_text().count(text) for path in Path("cluster/nodes/server-3/logs").glob("*registry*.log")
    )


def check_promise():
    run_bodega("init", "cluster", "--registry-processes", 2, "--shards", SHARD_COUNT)
    for path in Path("cluster/nodes").glob("server-*/node.toml"):
        path.write_text(path.read_text() + SETTINGS)
    run_bodega("up", "cluster", "--detach")
    asyncio.run(mark_tags_done(load_credentials(add_member("library"))))
    time.sleep(8)

    run_shell("ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb")
    run_shell(f"tc class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE} burst 200k")
    run_shell("tc qdisc add dev lo parent 1:1 bfifo limit 1000000")
    node_directory = Path("cluster/nodes/server-3").resolve()
    for process in get_status()["processes"]:
        if (process["node"], process["role"]) == ("server-3", "registry"):
            name, port = process["name"], process["address"].rpartition(":")[2]
            os.kill(process["pid"], signal.SIGKILL)
            time.sleep(1)
            shutil.rmtree(node_directory / "data" / name)
            run_shell(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
            )
            with (node_directory / "logs" / f"{name}.log").open("ab") as log_file:
                subprocess.Popen(
                    [sys.executable, "-m", "bodega.node.process", node_directory, name], stderr=log_file
                )

    def is_repaired():
        time.sleep(2)
        return get_status()["is_healthy"]

    start_time = time.monotonic()
    has_finished = wait_until(is_repaired, REPAIR_TIMEOUT_SECONDS)
    sent_bytes, dropped_count = re.search(
        r"Sent (\d+) .*dropped (\d+)", run_shell("tc -s class show dev lo")
    ).groups()
    summary = (
        f"after {time.monotonic() - start_time:.0f} s the link "
        f"has carried {int(sent_bytes) // 10**6} MB and dropped "
        f"{dropped_count} packets; {count_log_lines('installed the snapshot')} "
        f"of {SHARD_COUNT} snapshots are installed, "
        f"and {count_log_lines('abandoning the snapshot')} transfers were abandoned"
    )
    if has_finished:
        print(f"repaired: {summary}")
        return None
    return f"server-3 is not repaired: {summary}"


run_case(check_promise)
