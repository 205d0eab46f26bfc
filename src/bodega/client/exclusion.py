"""Keeps a member's list of records out of every member's training (docs/exclusions.md)."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import AsyncIterator, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.connection.outage_monitor import log_outages
from bodega.client.connection.saved_topology import add_saved_addresses
from bodega.client.opening import (
    MemberCorpus,
    PathArgument,
    load_credentials,
    open_member_corpus,
    open_tagger,
)
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.passages.edges import list_edge_indexes
from bodega.client.queries import ask_shards, run_query
from bodega.client.recipe import check_query_fields, create_source_options
from bodega.client.sources.source import Source
from bodega.client.state_directory import get_default_state_directory
from bodega.protocol.config import Credentials
from bodega.protocol.errors import QuotaExceededError
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.exclusion_messages import (
    ExcludeTags,
    FinishExclusion,
    GetExclusionUsage,
    StartExclusion,
)
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.records.tags import TagArray, decode_tags, select_distinct_tags
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.shard_messages import TagState
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import unwrap_exception_group
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CLAIM_POLL_SECONDS = 1.0
_POLLS_PER_LOG = 15
_NOTICE_INTERVAL_SECONDS = 15.0


@dataclasses.dataclass(frozen=True)
class ExclusionReport:
    """`record_count` is the sum of the excluded and the already trained records, which include duplicates."""

    record_count: int
    distinct_record_count: int
    excluded_record_count: int  # They are in no accepted update, and enter none until a lift.
    already_trained_record_count: int  # They are excluded too, so a restored run does not train them again.
    total_record_count: int  # The distinct records of all of this member's lists, which its quota limits.
    missing_record_count: int  # How many more records a waiting run expects from this member.
    is_awaited: bool  # The run trains nothing until this member passes `is_complete`.
    already_trained_indexes: list[int] = dataclasses.field(repr=False)  # In the source's order, from 0.
    # In a run of passages, which all other fields then count: those that other documents may still train,
    # because their tags depend on text outside their record.
    unguaranteed_indexes: list[int] = dataclasses.field(default_factory=list, repr=False)


def exclude_records(
    credentials: PathArgument | Credentials, source: Source, **options: Any
) -> ExclusionReport:
    """Call `exclude_records_async`, and block. It also works where an event loop runs, as in a notebook."""
    return run_query(exclude_records_async(credentials, source, **options))


async def exclude_records_async(
    credentials: PathArgument | Credentials,
    source: Source,
    *,
    state_directory: PathArgument | None = None,
    text_field: str | Sequence[str] | None = None,
    allow_other_fields: bool = False,
    encoding: str = "utf-8",
    format: str | None = None,
    tagging_worker_count: int | None = None,
    is_complete: bool = False,
) -> ExclusionReport:
    """Exclude the records of `source`, as `bodega exclude` does. The arguments are those of `AsyncClient`.

    `is_complete` declares that this is the member's last list, which ends a run's wait for its exclusions.
    """
    credentials = load_credentials(credentials)
    manifest = credentials.manifest
    check_query_fields(text_field, manifest, allow_other_fields)
    options = create_source_options(
        text_field, manifest, allow_other_fields=allow_other_fields, encoding=encoding, format=format
    )
    async with (
        open_member_corpus(credentials, source, options, state_directory, tagging_worker_count) as member,
        contextlib.aclosing(member.corpus.iter_tags()) as windows,
        log_outages(member.router, member.tagger),
    ):
        return await exclude_corpus(member, manifest, windows, is_complete)


async def exclude_corpus(
    member: MemberCorpus, manifest: RunManifest, windows: AsyncIterator[TagArray], is_complete: bool
) -> ExclusionReport:
    if not isinstance(member.corpus, PassageCorpus):
        return await exclude_tags(member.router, manifest, windows, is_complete)
    member.corpus.check_list_format()
    report = await exclude_tags(member.router, manifest, windows, is_complete)
    indexes = await run_in_thread(list_edge_indexes, member.corpus)
    return dataclasses.replace(report, unguaranteed_indexes=indexes.tolist())


async def complete_exclusions(credentials: Credentials) -> ExclusionReport:
    """End the run's wait for this member without excluding a record."""
    credentials = add_saved_addresses(credentials, get_default_state_directory(credentials))

    async def iter_empty_window() -> AsyncIterator[TagArray]:
        yield decode_tags(b"")

    async with open_tagger(credentials, 0) as (router, tagger), log_outages(router, tagger):
        return await exclude_tags(router, credentials.manifest, iter_empty_window(), is_complete=True)


async def exclude_tags(
    router: Router, manifest: RunManifest, windows: AsyncIterator[TagArray], is_complete: bool = False
) -> ExclusionReport:
    """A missing permission, an invalid record or an insufficient quota raises before anything is excluded."""
    await router.call_leader(StartExclusion(manifest.tags.test_tag))  # A refusal then costs no key quota.
    tags = decode_tags(b"".join([window.tobytes() async for window in windows]))
    distinct_tags = select_distinct_tags(tags)
    policy = await router.call_leader(StartExclusion(manifest.tags.test_tag))
    used_count, new_count = await _fetch_usage(router, manifest.shard_count, policy, distinct_tags)
    if new_count and used_count + new_count > policy.quota:
        raise QuotaExceededError(
            f"{new_count:,} new and {used_count:,} earlier exclusions exceed this member's quota of "
            f"{policy.quota:,} {manifest.tags.unit_name}, so nothing was excluded; the operator sets the "
            "quota with `bodega exclusions allow --quota`"
        )
    states = await _fetch_final_states(router, manifest, policy, tags)
    # Another process of this member may have added a list meanwhile.
    total_count, _ = await _fetch_usage(router, manifest.shard_count, policy, tags[:0])
    policy = await router.call_leader(FinishExclusion(policy.generation, total_count, is_complete))
    trained_indexes = np.flatnonzero(states == TagState.DONE.value).tolist()
    return ExclusionReport(
        record_count=len(tags),
        distinct_record_count=len(distinct_tags),
        excluded_record_count=int(np.count_nonzero(states == TagState.EXCLUDED.value)),
        already_trained_record_count=len(trained_indexes),
        total_record_count=total_count,
        missing_record_count=max(0, policy.awaited_record_count - total_count),
        is_awaited=bool(policy.awaited_record_count),
        already_trained_indexes=trained_indexes,
    )


async def _fetch_usage(
    router: Router, shard_count: int, policy: ExclusionPolicy, distinct_tags: TagArray
) -> tuple[int, int]:
    """Return the number of tags that the member has excluded, and of `distinct_tags` that it has not."""
    used_counts: dict[int, int] = {}
    new_counts: list[int] = []

    async def call_shard(shard: int, data: bytes) -> bytes:
        usage = await router.call_leader(GetExclusionUsage(shard, policy, data))
        used_counts[shard] = usage.tag_count
        new_counts.append(usage.new_tag_count)
        return bytes(len(decode_tags(data)))

    await ask_shards(shard_count, distinct_tags, MAX_CLAIM_TAGS, call_shard)
    for shard in range(shard_count):
        if shard not in used_counts:
            await call_shard(shard, b"")
    return sum(used_counts.values()), sum(new_counts)


async def _fetch_final_states(
    router: Router, manifest: RunManifest, policy: ExclusionPolicy, tags: TagArray
) -> npt.NDArray[np.uint8]:
    """Exclude `tags`, and return EXCLUDED or DONE for each, once no claim holds any."""
    shard_count = manifest.shard_count
    has_new_claims = asyncio.Event()

    async def call_shard(shard: int, data: bytes) -> bytes:
        return (await router.call_leader(ExcludeTags(shard, policy, data))).states

    async def exclude_batch(shard: int, data: bytes) -> bytes:
        if TagState.CONTESTED.value in (batch_states := await call_shard(shard, data)):
            has_new_claims.set()
        return batch_states

    with unwrap_exception_group():
        async with asyncio.TaskGroup() as tasks:
            notices = tasks.create_task(_notify_holders(router, manifest, has_new_claims))
            states = await ask_shards(shard_count, tags, MAX_CLAIM_TAGS, exclude_batch)
            poll_count = 0
            while len(claimed_indexes := np.flatnonzero(states == TagState.CONTESTED.value)):
                if poll_count % _POLLS_PER_LOG == 0:
                    logger.info("waiting for the claims of %s records to end", f"{len(claimed_indexes):,}")
                poll_count += 1
                await asyncio.sleep(_CLAIM_POLL_SECONDS)
                states[claimed_indexes] = await ask_shards(
                    shard_count, tags[claimed_indexes], MAX_CLAIM_TAGS, call_shard
                )
            notices.cancel()
    return states


async def _notify_holders(router: Router, manifest: RunManifest, has_new_claims: asyncio.Event) -> None:
    """Send a notice without waiting for the other shards. Its repetition covers a change of leader."""
    await has_new_claims.wait()
    while True:
        has_new_claims.clear()
        await router.call_leader(StartExclusion(manifest.tags.test_tag, waits_for_claims=True))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_NOTICE_INTERVAL_SECONDS):
                await has_new_claims.wait()
