"""Builds a member's router, tagger and corpus from its credentials and source."""

import asyncio
import contextlib
import dataclasses
import os
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TypeAlias

import numpy as np

from bodega.client.connection.member_certificate import renew_member_certificate
from bodega.client.connection.saved_topology import add_saved_addresses, save_topology_changes
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.source import Source
from bodega.client.state_directory import get_default_state_directory, lock_state_directory
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.runtime.config_file import read_config_file
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import cancel_tasks
from bodega.tagging.tagger import Tagger
from bodega.transport.certificates import check_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

PathArgument: TypeAlias = str | os.PathLike[str]

_MAX_DEFAULT_TAGGING_WORKERS = 8
_MMAP_THRESHOLD_BYTES = 8 * 2**20


@dataclasses.dataclass(frozen=True)
class MemberCorpus:
    router: MemberRouter
    tagger: Tagger
    corpus: CachedCorpus
    state_directory: Path


def load_credentials(credentials: PathArgument | Credentials) -> Credentials:
    if isinstance(credentials, Credentials):
        return credentials
    loaded = read_config_file(Path(credentials), Credentials)
    shard_count = len(loaded.topology.replicas) - 1
    if loaded.manifest.shard_count != shard_count:
        raise InputError(
            f"{credentials} has shard_count={loaded.manifest.shard_count}, but lists {shard_count} shards"
        )
    for process in loaded.topology.processes.values():
        host, _, port = process.address.rpartition(":")
        if not (host and port.isdecimal() and 0 < int(port) < 2**16):
            raise InputError(f"{credentials} has address={process.address!r}, expected host:port")
    return loaded


def get_credentials_path(credentials: PathArgument | Credentials) -> Path | None:
    return None if isinstance(credentials, Credentials) else Path(credentials).absolute()


def _raise_mmap_threshold() -> None:
    """Make glibc reuse the buffers of scanning and tagging, which saves two thirds of the page faults.

    Freeing a mapped block raises the mmap threshold to its size, and the trim threshold to twice that
    (mallopt(3)). Unlike a call of `mallopt`, this lowers neither, and overrides no setting of the trainer.
    """
    np.empty(_MMAP_THRESHOLD_BYTES, np.uint8)


@contextlib.asynccontextmanager
async def open_tagger(
    credentials: Credentials, worker_count: int | None
) -> AsyncIterator[tuple[MemberRouter, Tagger]]:
    """By default, tagging uses half of the cores, and at most 8."""
    if worker_count is None:
        worker_count = min(_MAX_DEFAULT_TAGGING_WORKERS, len(os.sched_getaffinity(0)) // 2)
    _raise_mmap_threshold()
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    try:
        check_identity(credentials.tls)
        async with Tagger(credentials, router, worker_count) as tagger:
            yield router, tagger
    finally:
        await router.close()


@contextlib.asynccontextmanager
async def open_member_corpus(
    credentials: Credentials,
    source: Source,
    options: SourceOptions,
    state_directory: PathArgument | None,
    tagging_worker_count: int | None,
    credentials_path: Path | None = None,
) -> AsyncIterator[MemberCorpus]:
    root = get_default_state_directory(credentials) if state_directory is None else Path(state_directory)
    root = root.absolute()  # The trainer may change the working directory.
    with lock_state_directory(root, source) as directory:
        credentials = await run_in_thread(add_saved_addresses, credentials, root)
        async with open_tagger(credentials, tagging_worker_count) as (router, tagger):
            corpus_type = PassageCorpus if credentials.manifest.tags.has_passages else CachedCorpus
            corpus = await run_in_thread(
                corpus_type, source, options, tagger, credentials.manifest.tags, directory, state_root=root
            )
            with contextlib.closing(corpus):
                saving = asyncio.create_task(save_topology_changes(router, credentials, directory))
                renewal = asyncio.create_task(
                    renew_member_certificate(router, credentials.tls, credentials_path)
                )
                try:
                    yield MemberCorpus(router, tagger, corpus, directory)
                finally:
                    await cancel_tasks([saving, renewal])
                await run_in_thread(corpus.warn_of_unread_data)
