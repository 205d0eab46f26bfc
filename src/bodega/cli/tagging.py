"""Tags a member's records for the commands that open no session."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from pathlib import Path
from typing import Any

from bodega.cli.member_options import print_fields
from bodega.client.connection.outage_monitor import log_outages
from bodega.client.opening import MemberCorpus, get_credentials_path, load_credentials, open_member_corpus
from bodega.client.recipe import check_query_fields, create_source_options
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.protocol.config import Credentials
from bodega.protocol.records.tags import TagArray

logger = logging.getLogger(__name__)

_PROGRESS_SECONDS = 5.0


@contextlib.asynccontextmanager
async def open_tagged_corpus(
    credentials: Path | Credentials,
    data: Sequence[str],
    state_directory: Path | None,
    tagging_worker_count: int | None,
    text_field: Sequence[str] | None,
    allow_other_fields: bool,
    **format_options: Any,
) -> AsyncIterator[tuple[MemberCorpus, AsyncIterator[TagArray]]]:
    """Take the values of `add_source_options`, and yield the corpus and the windows of its tags."""
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    path, credentials = get_credentials_path(credentials), load_credentials(credentials)
    check_query_fields(text_field, credentials.manifest, allow_other_fields)
    options = create_source_options(
        text_field, credentials.manifest, allow_other_fields=allow_other_fields, **format_options
    )
    print_fields(options, credentials.manifest.tags)
    async with (
        open_member_corpus(
            credentials, list(data), options, state_directory, tagging_worker_count, path
        ) as member,
        contextlib.aclosing(_iter_tags_with_progress(member.corpus)) as windows,
        log_outages(member.router, member.tagger),
    ):
        yield member, windows


async def _iter_tags_with_progress(corpus: CachedCorpus) -> AsyncGenerator[TagArray, None]:
    loop = asyncio.get_running_loop()
    record_count, progress_time = 0, loop.time() + _PROGRESS_SECONDS
    async with contextlib.aclosing(corpus.iter_tags()) as windows:
        async for tags in windows:
            if corpus.quota_error:
                raise corpus.quota_error
            yield tags
            record_count += len(tags)
            if loop.time() > progress_time:
                progress_time = loop.time() + _PROGRESS_SECONDS
                logger.info("tagged %s records", f"{record_count:,}")
