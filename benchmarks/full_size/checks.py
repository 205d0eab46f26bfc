"""Checks a cluster against its ledger, and the ledger against what the members have recorded."""

import asyncio
import collections
import functools
import itertools
import logging
import multiprocessing
import os
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

import numpy as np

from benchmarks.full_size.context import Context
from benchmarks.full_size.plan import Plan
from benchmarks.full_size.record_sets import MemberRecords, count_unexplained_skips, find_ids, unpack_log
from benchmarks.full_size.results import LedgerResult, LoadLog, MachineResult
from bodega.bench.crowd_check import check_records, collect_record_ids
from bodega.bench.model import list_versions
from bodega.bench.model_replay import SentEncoding, WeightWindow, count_wrong_slices, select_ranges
from bodega.bench.steady import compare_totals
from bodega.bench.testbed import Testbed
from bodega.client.models.model_export import download_final_model
from bodega.cluster.audit import checks as audit
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS
from bodega.protocol.model.slices import ModelLayout, TensorRange
from bodega.protocol.run.features import SAMPLED_UPLOADS
from bodega.protocol.tensors import get_dtype
from bodega.transport.accepted_updates import list_updates
from bodega.transport.blobs import BlobReader, ByteRange
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CONCURRENT_READ_COUNT = 32
_MAX_WORKER_COUNT = 8
_REPLAYED_VERSION_COUNT = 16  # Each replay takes all updates up to its version.


async def check_cluster(context: Context, cluster: ClusterDirectory, prefix: str = "") -> LedgerResult:
    """Compare the model and the shards of an idle `cluster` with its ledger.

    Of a model without distinct values, this reads only the exact tensor and the ranges for a replay.
    """
    model, cluster_plan = context.plan.create_model(), cluster.read_config().plan
    layout = ModelLayout(cluster_plan.model_schema)
    is_sampled = SAMPLED_UPLOADS in cluster_plan.manifest.required_features
    async with cluster.connect_as_operator() as router:
        testbed, updates = Testbed(cluster, router, {}), await list_updates(router, 0, 2**31)
        ranges = [(0, layout.slices[0][0]), *(select_ranges(layout, len(updates)) if is_sampled else [])]
        _, (exact, *windows) = await download_final_model(
            router, functools.partial(_read_windows, layout, ranges)
        )
        versions = await list_versions(router)
        violations = await compare_totals(testbed, sum(update.record_count for update in updates), 0)
    if model.has_distinct_values:
        weights, max_divisor = await fetch_model(cluster), max(SAMPLE_DIVISORS) if is_sampled else 1
        wrong_count = await asyncio.to_thread(
            model.count_wrong_blocks, weights, updates, versions, max_divisor
        )
    else:
        wrong_count = int(not model.is_exact_tensor_correct(np.frombuffer(exact.data), updates, versions))
    violations["wrong_model_block"] = wrong_count
    context.result.violations |= {prefix + kind: count for kind, count in violations.items()}
    return LedgerResult(len(testbed.shard_groups), updates, versions, windows)


async def _read_windows(
    layout: ModelLayout, ranges: list[tuple[int, TensorRange]], router: Router, version: ModelVersion
) -> list[WeightWindow]:
    slots = asyncio.Semaphore(_CONCURRENT_READ_COUNT)

    def count_bytes(name: str, start: int, stop: int) -> int:
        return (stop - start) * get_dtype(layout.schema[name].dtype).itemsize

    async def read_window(index: int, window: TensorRange) -> WeightWindow:
        offset = 0 if index else len(layout.header)
        for name, start, stop in layout.slices[index]:
            offset += count_bytes(name, start, window.start if name == window.name else stop)
            if name == window.name:
                break
        byte_range = ByteRange(version.weight_locations[index], offset, offset + count_bytes(*window))
        async with slots:
            chunks = BlobReader(router).iter_chunks([byte_range])
            return WeightWindow(index, window, b"".join([bytes(chunk.data) async for chunk in chunks]))

    return await asyncio.gather(*itertools.starmap(read_window, ranges))


async def audit_cluster(context: Context, cluster: ClusterDirectory) -> None:
    """The preloaded tags are in no update, so the audit must report exactly their count."""
    plan, start_time = context.plan, time.monotonic()
    done_count = plan.preload_count // plan.shard_count * plan.shard_count
    expected_findings = [f"{done_count} done tags belong to no accepted update"] if done_count else []
    context.result.errors.append(pending_error := "the audit has not ended")  # For a result saved meanwhile.
    try:
        findings = (await asyncio.wait_for(audit.audit_cluster(cluster), plan.audit_seconds)).findings
    except TimeoutError:
        findings = [f"it has exceeded audit_seconds={plan.audit_seconds:g}"]
    context.result.errors.remove(pending_error)
    logger.info("the audit has ended after %.1f s", time.monotonic() - start_time)
    if findings != expected_findings:
        context.result.errors.append(f"the audit has {findings=}, expected {expected_findings}")


def find_violations(results: list[MachineResult]) -> dict[str, int]:
    operator = next((result for result in results if result.ledger), None)
    if operator is None or (operator.plan.is_rehearsal and operator.restore is None):
        return {"run_incomplete": 1}
    ledger, loads = operator.ledger, [result.load for result in results]
    members = [member for load in loads for member in load.members]
    violations = collections.Counter(operator.violations)
    violations.update(_check_models(operator.plan, ledger, loads))
    logs = _map_in_threads(lambda member: unpack_log(member, ledger.shard_count), members)
    violations.update(check_records(ledger.updates, logs, ledger.shard_count, operator.plan.preload_count))
    violations["healthy_session_expired"] += sum(len(load.expired_passive_ids) for load in loads)
    trained_ids = np.sort(collect_record_ids(ledger.updates, logs))
    violations["untrained_record_settled"] = sum(
        _map_in_threads(
            lambda member: count_unexplained_skips(member, trained_ids, ledger.shard_count), members
        )
    )
    if restore := operator.restore:
        saved_ids = np.sort(collect_record_ids(ledger.updates[: restore.update_count], logs))
        is_saved = find_ids(saved_ids, np.frombuffer(restore.done_ids + restore.won_ids, np.uint64))
        is_done = np.arange(len(is_saved)) < len(restore.done_ids) // 8
        violations["restored_wrong_claim_answer"] = int(np.count_nonzero(is_saved != is_done))
    return dict(+violations)


def _map_in_threads(function: Callable[[MemberRecords], Any], members: list[MemberRecords]) -> list[Any]:
    with ThreadPoolExecutor(_count_workers()) as executor:
        return list(executor.map(function, members))


def _count_workers() -> int:
    return min(len(os.sched_getaffinity(0)), _MAX_WORKER_COUNT)


def _replay_slices(
    plan: Plan,
    ledger: LedgerResult,
    encodings: dict[bytes, SentEncoding],
    worker_count: int,
    worker_index: int,
) -> int:
    windows = [
        window for window in ledger.weight_windows if window.slice_index % worker_count == worker_index
    ]
    return count_wrong_slices(plan.create_model(), windows, ledger.updates, encodings, len(ledger.versions))


def _check_models(plan: Plan, ledger: LedgerResult, loads: list[LoadLog]) -> dict[str, int]:
    violations: collections.Counter[str] = collections.Counter()
    if ledger.weight_windows:
        encodings = {digest: encoding for load in loads for digest, encoding in load.encodings}
        count = min(_count_workers(), len(ledger.weight_windows))
        with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as executor:
            replay_slices = functools.partial(_replay_slices, plan, ledger, encodings, count)
            violations["wrong_model_slice"] = sum(executor.map(replay_slices, range(count)))
    model = plan.create_model()
    loaded_models = sorted(set().union(*(load.loaded_models for load in loads)))
    violations["members_got_different_models"] = len(loaded_models) - len(dict(loaded_models))
    for version, data in loaded_models[:: -max(1, len(loaded_models) // _REPLAYED_VERSION_COUNT)]:
        updates = ledger.updates[: ledger.versions[version].last_update_number]
        violations["member_got_wrong_model"] += not model.is_exact_tensor_correct(
            np.frombuffer(data), updates, ledger.versions
        )
    return violations
