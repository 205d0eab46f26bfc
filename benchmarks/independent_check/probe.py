"""Reads recently claimed tags and the model version from every replica, leader or not.

`probe.py CREDENTIALS DURATION_SECONDS`. A deposed leader that still answers shows up as a stale read.
"""

import asyncio
import collections
import contextlib
import os
import random
import sys
from pathlib import Path

from recorder import DIRECTORY_VARIABLE, decode_events, record_event

from bodega.client.opening import load_credentials
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.shard_messages import LookUpTags
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

INTERVAL_SECONDS = 0.25
TAGS_PER_LOOKUP = 24


async def probe_replicas(credentials_path: str, duration_seconds: float) -> None:
    credentials = load_credentials(credentials_path)
    router = Router(create_runtime(credentials.tls), credentials.topology)
    claimed_tags = collections.defaultdict(lambda: collections.deque(maxlen=500))
    offsets = collections.Counter()

    def read_new_claims() -> None:
        for path in Path(os.environ[DIRECTORY_VARIABLE]).glob("[tb]*.history"):
            if path.stat().st_size > offsets[path]:
                with path.open("rb") as file:
                    file.seek(offsets[path])
                    events, byte_count = decode_events(file.read())
                offsets[path] += byte_count
                for event in events:
                    if event["event"] == "send" and event["call"] == "ClaimTags":
                        tags = event["request"]["tags"]
                        claimed_tags[event["request"]["shard"]].extend([tags[:16]] if tags else [])

    async def ask_replica(name: str, request) -> None:
        with contextlib.suppress(BodegaError):
            await router.call_process(name, request)

    loop = asyncio.get_running_loop()
    stop_time, topology_version = loop.time() + duration_seconds, 0
    async with asyncio.TaskGroup() as tasks:
        while loop.time() < stop_time:
            read_new_claims()
            router.schedule_topology_refresh()
            if router.topology.version != topology_version:
                topology_version = router.topology.version
                record_event("topology", version=topology_version, replicas=router.topology.replicas)
            requests = [GetModelVersion()] + [
                LookUpTags(shard, b"".join(random.sample(tags, min(len(tags), TAGS_PER_LOOKUP))))
                for shard, tags in claimed_tags.items()
                if tags
            ]
            for request in requests:
                for name in router.topology.get_group_hosts(request.group):
                    tasks.create_task(ask_replica(name, request))
            await asyncio.sleep(INTERVAL_SECONDS)
    await router.close()


if __name__ == "__main__":
    asyncio.run(probe_replicas(sys.argv[1], float(sys.argv[2])))
