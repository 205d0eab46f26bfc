"""Obtains the cluster's signed statement of which records a model version contains (docs/attestations.md)."""

import contextlib
import json
import re
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np

from bodega.client.attestation_file import Attestation, AttestationFile, TagBatch, decode_attestation
from bodega.client.connection.outage_monitor import log_outages
from bodega.client.opening import MemberCorpus, PathArgument, load_credentials, open_member_corpus
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.queries import ask_shards, run_query
from bodega.client.recipe import check_query_fields, create_source_options
from bodega.client.sources.source import Source
from bodega.protocol.config import Credentials
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.ledger_messages import CountAcceptedUpdates, GetModelVersion
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.attestations import (
    AttestTags,
    BatchReceipt,
    SignAttestation,
    SignedStatement,
    StartAttestation,
)
from bodega.protocol.records.tags import TagArray, decode_tags, select_distinct_tags
from bodega.runtime.paths import is_regular_file
from bodega.runtime.temporary_files import open_output_file
from bodega.transport.router import Router

_AGGREGATION_WAIT_SECONDS = 20.0
_MAX_ATTEMPT_COUNT = 3
_MAPPING_CHUNK_RECORD_COUNT = 65_536
_STATEMENT_START = rb'{"format_version":\d+,"signed":'
_MAPPING_START = rb'{"file": ".*", "line": \d+, "tag": "[0-9a-f]{32}", "state": "\w+"(}\n|, "text": )'


def attest_records(
    credentials: PathArgument | Credentials, source: Source, output: PathArgument, **options: Any
) -> Attestation:
    """Call `attest_records_async`, and block."""
    return run_query(attest_records_async(credentials, source, output, **options))


async def attest_records_async(
    credentials: PathArgument | Credentials,
    source: Source,
    output: PathArgument,
    *,
    mapping: PathArgument | None = None,
    version: int | None = None,
    permit: str = "",
    state_directory: PathArgument | None = None,
    text_field: str | Sequence[str] | None = None,
    allow_other_fields: bool = False,
    encoding: str = "utf-8",
    format: str | None = None,
    tagging_worker_count: int | None = None,
) -> Attestation:
    """Write the statement to `output`, as `bodega attest` does. The source's options are `AsyncClient`'s."""
    credentials = load_credentials(credentials)
    check_query_fields(text_field, credentials.manifest, allow_other_fields)
    options = create_source_options(
        text_field,
        credentials.manifest,
        allow_other_fields=allow_other_fields,
        encoding=encoding,
        format=format,
    )
    async with (
        open_member_corpus(credentials, source, options, state_directory, tagging_worker_count) as member,
        contextlib.aclosing(member.corpus.iter_tags()) as windows,
        log_outages(member.router, member.tagger),
    ):
        return await write_attestation(credentials, member, windows, output, mapping, version, permit)


async def write_attestation(
    credentials: Credentials,
    member: MemberCorpus,
    windows: AsyncIterator[TagArray],
    output: PathArgument,
    mapping: PathArgument | None,
    version: int | None,
    permit: str,
) -> Attestation:
    if permit and version is None:
        raise InputError("permit needs the version that it was issued for")
    if mapping is not None and Path(mapping).resolve() == Path(output).resolve():
        raise InputError(f"output and mapping are the same file, {output}")
    _check_output_path(Path(output), _STATEMENT_START, "statement")
    if mapping is not None:
        _check_output_path(Path(mapping), _MAPPING_START, "mapping")
    tags = decode_tags(b"".join([window.tobytes() async for window in windows]))
    shard_count, authority = credentials.manifest.shard_count, credentials.tls.ca_certificate
    signed, batches = await fetch_statement(member.router, shard_count, tags, version, permit)
    data = msgspec.json.encode(AttestationFile(1, signed, authority, batches))
    attestation = decode_attestation(data, credentials)
    with _create_file(output) as file:
        file.write(data)
    if mapping is not None:
        states = attestation.get_states(tags.tobytes())
        with _create_file(mapping) as file:
            for indexes in np.array_split(np.arange(len(tags)), len(tags) // _MAPPING_CHUNK_RECORD_COUNT + 1):
                locations = member.corpus.locate_records(indexes) if len(indexes) else []
                rows = [
                    {"file": name, "line": line, "tag": tags[index].tobytes().hex(), "state": states[index]}
                    for index, (name, line) in zip(indexes.tolist(), locations, strict=True)
                ]
                if isinstance(member.corpus, PassageCorpus):
                    for row, text in zip(rows, member.corpus.read_records(indexes).texts, strict=True):
                        row["text"] = text
                # Unlike msgspec, json escapes the surrogates of a file name that is not UTF-8.
                file.write("".join(f"{json.dumps(row)}\n" for row in rows).encode())
    return attestation


async def fetch_statement(
    router: Router, shard_count: int, tags: TagArray, version: int | None = None, permit: str = ""
) -> tuple[SignedStatement, list[TagBatch]]:
    """Without `version`, attest the newest one, after a bounded wait for the accepted updates."""
    if version is None:
        accepted_count = await router.call_leader(CountAcceptedUpdates())
        await router.call_leader(
            GetModelVersion(accepted_count, _AGGREGATION_WAIT_SECONDS, is_checkpoint=True)
        )
    tags = select_distinct_tags(tags)

    async def run_attempt() -> tuple[SignedStatement, list[TagBatch]]:
        newest_version = await router.call_leader(StartAttestation())
        attested_version = newest_version if version is None else version
        batches: list[TagBatch] = []
        receipts: list[BatchReceipt] = []

        async def call_shard(shard: int, data: bytes) -> bytes:
            result = await router.call_leader(AttestTags(shard, data, attested_version, permit))
            batches.append(TagBatch(data, result.states))
            receipts.append(result.receipt)
            return result.states

        await call_shard(0, b"")  # See SignAttestation.
        await ask_shards(shard_count, tags, MAX_CLAIM_TAGS, call_shard)
        return await router.call_leader(SignAttestation(attested_version, receipts)), batches

    for _ in range(_MAX_ATTEMPT_COUNT - 1 if version is None else 0):
        with contextlib.suppress(ConflictError):  # A new ledger leader does not know the started version.
            return await run_attempt()
    return await run_attempt()


def _check_output_path(path: Path, start_pattern: bytes, kind: str) -> None:
    """Only an empty file or an earlier output of the same `kind` may be replaced."""
    if is_regular_file(path):
        with path.open("rb") as file:
            if (start := file.read(65_536)) and not re.match(start_pattern, start):
                raise InputError(f"{path} exists and is no earlier {kind}; choose another path, or delete it")


@contextlib.contextmanager
def _create_file(path: PathArgument) -> Iterator[BinaryIO]:
    try:
        with open_output_file(Path(path)) as descriptor, open(descriptor, "wb", closefd=False) as file:
            yield file
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
