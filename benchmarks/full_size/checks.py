"""Checks a cluster against its ledger, and the ledger against what the members have recorded."""

import asyncio
import collections

import numpy as np

from benchmarks.full_size.context import Context
from benchmarks.full_size.record_sets import count_unexplained_skips, find_ids, unpack_log
from benchmarks.full_size.results import LedgerResult, LoadLog, MachineResult
from bodega.bench.crowd_check import check_records, collect_record_ids
from bodega.bench.model import list_versions
from bodega.bench.model_deltas import StandInModel
from bodega.bench.model_replay import count_wrong_slices, select_windows
from bodega.bench.steady import compare_totals
from bodega.bench.testbed import Testbed
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS
from bodega.protocol.run.features import SAMPLED_UPLOADS
from bodega.transport.accepted_updates import list_updates

_REPLAYED_VERSION_COUNT = 16  # Each replay takes all updates up to its version.


async def check_cluster(context: Context, cluster: ClusterDirectory, prefix: str = "") -> LedgerResult:
    """Compare the model and the shards of an idle `cluster` with its ledger, and audit the replicas."""
    async with cluster.connect_as_operator() as router:
        testbed, weights = Testbed(cluster, router, {}), await fetch_model(cluster)
        updates, versions = await list_updates(router, 0, 2**31), await list_versions(router)
        violations = await compare_totals(testbed, sum(update.record_count for update in updates), 0)
    is_sampled = SAMPLED_UPLOADS in cluster.read_config().plan.manifest.required_features
    model, max_divisor = context.plan.create_model(), max(SAMPLE_DIVISORS) if is_sampled else 1
    violations["wrong_model_block"], _ = await asyncio.gather(
        asyncio.to_thread(model.count_wrong_blocks, weights, updates, versions, max_divisor),
        context.run_command("audit", cluster.path, is_required=False),
    )
    context.result.violations |= {prefix + kind: count for kind, count in violations.items()}
    windows = select_windows(weights, len(updates)) if is_sampled else []
    return LedgerResult(len(testbed.shard_groups), updates, versions, windows)


def find_violations(results: list[MachineResult]) -> dict[str, int]:
    operator = next((result for result in results if result.ledger), None)
    if operator is None or (operator.plan.is_rehearsal and operator.restore is None):
        return {"run_incomplete": 1}
    ledger, loads = operator.ledger, [result.load for result in results]
    members = [member for load in loads for member in load.members]
    logs = [unpack_log(member, ledger.shard_count) for member in members]
    violations = collections.Counter(operator.violations)
    violations.update(check_records(ledger.updates, logs, ledger.shard_count))
    violations["healthy_session_expired"] += sum(len(load.expired_passive_ids) for load in loads)
    trained_ids = np.sort(collect_record_ids(ledger.updates, logs))
    violations["untrained_record_settled"] = sum(
        count_unexplained_skips(member, trained_ids, ledger.shard_count) for member in members
    )
    violations.update(_check_models(operator.plan.create_model(), ledger, loads))
    if restore := operator.restore:
        saved_ids = np.sort(collect_record_ids(ledger.updates[: restore.update_count], logs))
        is_saved = find_ids(saved_ids, np.frombuffer(restore.done_ids + restore.won_ids, np.uint64))
        is_done = np.arange(len(is_saved)) < len(restore.done_ids) // 8
        violations["restored_wrong_claim_answer"] = int(np.count_nonzero(is_saved != is_done))
    return dict(+violations)


def _check_models(model: StandInModel, ledger: LedgerResult, loads: list[LoadLog]) -> dict[str, int]:
    violations: collections.Counter[str] = collections.Counter()
    if ledger.weight_windows:
        encodings = {digest: encoding for load in loads for digest, encoding in load.encodings}
        violations["wrong_model_slice"] = count_wrong_slices(
            model, ledger.weight_windows, ledger.updates, encodings, len(ledger.versions)
        )
    loaded_models = sorted(set().union(*(load.loaded_models for load in loads)))
    violations["members_got_different_models"] = len(loaded_models) - len(dict(loaded_models))
    for version, data in loaded_models[:: -max(1, len(loaded_models) // _REPLAYED_VERSION_COUNT)]:
        updates = ledger.updates[: ledger.versions[version].last_update_number]
        violations["member_got_wrong_model"] += not model.is_exact_tensor_correct(
            np.frombuffer(data), updates, ledger.versions
        )
    return violations
