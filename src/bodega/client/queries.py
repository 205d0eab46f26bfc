"""Questions about a member's records that need no session."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import create_entries, sort_by_tag, split_by_shard
from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.limits import MAX_CLAIM_TAGS, MAX_REGISTER_TAGS
from bodega.protocol.records.tags import TagArray
from bodega.protocol.shard_messages import LookUpTags, RegisterTags
from bodega.runtime.tasks import unwrap_exception_group
from bodega.transport.router import Router

_MAX_CALLS_IN_FLIGHT = 16

ResultT = TypeVar("ResultT")


def run_query(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Block until `coroutine` returns. It also works where an event loop runs, as in a notebook."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(asyncio.run, coroutine).result()
    return asyncio.run(coroutine)


async def register_tags(router: Router, shard_count: int, tags: TagArray) -> npt.NDArray[np.uint8]:
    """Register `tags` for this member, and return each one's Sharing."""

    async def call_shard(shard: int, data: bytes) -> bytes:
        return (await router.call_leader(RegisterTags(shard, data, report_exclusions=True))).sharing

    return await ask_shards(shard_count, tags, MAX_REGISTER_TAGS, call_shard)


async def look_up_tags(router: Router, shard_count: int, tags: TagArray) -> npt.NDArray[np.uint8]:
    """Return each tag's TagState, and change nothing."""

    async def call_shard(shard: int, data: bytes) -> bytes:
        return (await router.call_leader(LookUpTags(shard, data, report_exclusions=True))).states

    return await ask_shards(shard_count, tags, MAX_CLAIM_TAGS, call_shard)


async def ask_shards(
    shard_count: int,
    tags: TagArray,
    max_tag_count: int,
    call_shard: Callable[[int, bytes], Awaitable[bytes]],
) -> npt.NDArray[np.uint8]:
    """Return one byte per tag. `call_shard` gets a shard and some of its tags, and returns their bytes."""
    answers = np.empty(len(tags), np.uint8)
    slots = asyncio.Semaphore(_MAX_CALLS_IN_FLIGHT)

    async def ask_shard(shard: int, entries: Entries) -> None:
        entries = entries.take(sort_by_tag(entries))
        for start in range(0, len(entries), max_tag_count):
            part = entries[start : start + max_tag_count]
            async with slots:
                answer = await call_shard(shard, part["tag"].tobytes())
            answers[part["record_index"]] = np.frombuffer(answer, np.uint8)

    with unwrap_exception_group():
        async with asyncio.TaskGroup() as tasks:
            for shard, entries in split_by_shard(create_entries(tags, 0), shard_count):
                tasks.create_task(ask_shard(shard, entries))
    return answers
