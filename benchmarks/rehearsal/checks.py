"""Checks a cluster against its ledger, and the ledger against what the members have recorded."""

import collections

import numpy as np

from benchmarks.rehearsal.context import Context
from benchmarks.rehearsal.results import LedgerResult, MachineResult
from bodega.bench.crowd_check import check_records, collect_record_ids
from bodega.bench.model import list_versions
from bodega.bench.steady import compare_totals
from bodega.bench.testbed import Testbed
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.transport.accepted_updates import list_updates

_REPLAYED_VERSION_COUNT = 16  # Each replay takes all updates up to its version.


async def check_cluster(context: Context, cluster: ClusterDirectory, prefix: str = "") -> LedgerResult:
    """Compare the model and the shards of an idle `cluster` with its ledger, and audit the replicas."""
    async with cluster.connect_as_operator() as router:
        testbed, weights = Testbed(cluster, router, {}), await fetch_model(cluster)
        updates, versions = await list_updates(router, 0, 2**31), await list_versions(router)
        violations = await compare_totals(testbed, sum(update.record_count for update in updates), 0)
    await context.run_command("audit", cluster.path, is_required=False)
    violations["wrong_model_block"] = context.plan.create_model().count_wrong_blocks(
        weights, updates, versions
    )
    context.result.violations |= {prefix + kind: count for kind, count in violations.items()}
    return LedgerResult(len(testbed.shard_groups), updates, versions)


def find_violations(results: list[MachineResult]) -> dict[str, int]:
    operator = next((result for result in results if result.ledger), None)
    if operator is None or operator.restore is None:
        return {"rehearsal_incomplete": 1}
    ledger, restore = operator.ledger, operator.restore
    loads = [load for result in results for load in result.loads]
    logs = [log for load in loads for log in load.members]
    violations = collections.Counter(operator.violations)
    violations.update(check_records(ledger.updates, logs, ledger.shard_count))
    violations["healthy_session_expired"] += sum(load.expired_passive_count for load in loads)

    loaded_models = sorted(set().union(*(load.loaded_models for load in loads)))
    violations["members_got_different_models"] = len(loaded_models) - len(dict(loaded_models))
    model = operator.plan.create_model()
    for version, data in loaded_models[:: -max(1, len(loaded_models) // _REPLAYED_VERSION_COUNT)]:
        updates = ledger.updates[: ledger.versions[version].last_update_number]
        violations["member_got_wrong_model"] += not model.is_exact_tensor_correct(
            np.frombuffer(data), updates, ledger.versions
        )

    saved_ids = collect_record_ids(ledger.updates[: restore.update_count], logs)
    is_saved = np.isin(
        np.frombuffer(restore.done_ids + restore.won_ids, np.uint64), saved_ids, assume_unique=True
    )
    is_done = np.arange(len(is_saved)) < len(restore.done_ids) // 8
    violations["restored_wrong_claim_answer"] = int(np.count_nonzero(is_saved != is_done))
    return dict(+violations)
