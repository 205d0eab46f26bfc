"""Reads claimed and excluded tags and the model version through every gateway, even one that is cut off.

`probe.py CREDENTIALS DURATION_SECONDS`. A deposed leader that still answers shows up as a stale read, and
a gap between a group's answers as an outage.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import random
import sys
from pathlib import Path

from history import split_tags
from recorder import DIRECTORY_VARIABLE, decode_events

from bodega.client.opening import load_credentials
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.shard_messages import LookUpTags
from bodega.protocol.topology import ProcessRole
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

INTERVAL_SECONDS = 0.25
TAGS_PER_LOOKUP = 8
EXCLUDED_TAGS_PER_LOOKUP = 3


def sample_tags(tags: collections.deque, max_count: int) -> set[bytes]:
    return set(random.sample(tags, min(len(tags), max_count)))


async def probe_gateways(credentials_path: str, duration_seconds: float) -> None:
    credentials = load_credentials(credentials_path)
    # Unlike a MemberRouter, it calls the gateway that it is given.
    router = Router(create_runtime(credentials.tls), credentials.topology)
    claimed_tags = collections.defaultdict(lambda: collections.deque(maxlen=500))
    excluded_tags = collections.defaultdict(lambda: collections.deque(maxlen=50))
    offsets = collections.Counter()

    def read_new_tags() -> None:
        for path in Path(os.environ[DIRECTORY_VARIABLE]).glob("[tbe]*.history"):
            if path.stat().st_size > offsets[path]:
                with path.open("rb") as file:
                    file.seek(offsets[path])
                    events, byte_count = decode_events(file.read())
                offsets[path] += byte_count
                for event in events:
                    if event["event"] == "send" and event["call"] == "ClaimTags":
                        tags = event["request"]["tags"]
                        claimed_tags[event["request"]["shard"]].extend([tags[:16]] if tags else [])
                    elif event["event"] == "send" and event["call"] == "ExcludeTags":
                        recent_tags = excluded_tags[event["request"]["shard"]]
                        recent_tags.extend(set(split_tags(event["request"]["tags"])) - set(recent_tags))

    def create_lookup(shard: int) -> LookUpTags:
        tags = sample_tags(claimed_tags[shard], TAGS_PER_LOOKUP) | sample_tags(
            excluded_tags[shard], EXCLUDED_TAGS_PER_LOOKUP
        )
        return LookUpTags(shard, b"".join(tags), report_exclusions=random.random() < 0.5)

    async def ask_gateway(name: str, request) -> None:
        with contextlib.suppress(BodegaError):
            response = await router.call_process(name, request)
            if isinstance(request, GetTopology):
                router.update_topology(response)

    loop = asyncio.get_running_loop()
    stop_time = loop.time() + duration_seconds
    async with asyncio.TaskGroup() as tasks:
        while loop.time() < stop_time:
            read_new_tags()
            names = router.topology.get_process_names(ProcessRole.GATEWAY)
            tasks.create_task(ask_gateway(random.choice(names), GetTopology()))
            requests = [GetModelVersion()] + [
                create_lookup(shard) for shard, tags in claimed_tags.items() if tags
            ]
            for name, request in itertools.product(names, requests):
                tasks.create_task(ask_gateway(name, request))
            await asyncio.sleep(INTERVAL_SECONDS)
    await router.close()


if __name__ == "__main__":
    asyncio.run(probe_gateways(sys.argv[1], float(sys.argv[2])))
