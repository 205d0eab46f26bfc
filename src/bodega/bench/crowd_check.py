"""Checks what the crowd's clients trained against the ledger, the shards and the model."""

import numpy as np

from bodega.bench.crowd_clients import CrowdLog
from bodega.bench.crowd_corpus import draw_record_ids
from bodega.bench.steady import compare_totals
from bodega.bench.testbed import Testbed
from bodega.bench.workload import IdArray, compute_preloaded_ids
from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates


async def find_violations(
    testbed: Testbed,
    logs: list[CrowdLog],
    preloaded_done_count: int = 0,
    other_totals: tuple[int, int] = (0, 0),
) -> dict[str, int]:
    """The ledger names the accepted updates, and the clients what they trained for each.

    `other_totals` are the count and id sum of the records that members outside the crowd had accepted.
    """
    updates: list[AcceptedUpdate] = []
    while page := await testbed.router.call_leader(ListUpdates(len(updates))):
        updates += page
    record_ids = collect_record_ids(updates, logs)
    other_count, other_id_sum = other_totals
    totals = len(record_ids) + other_count, (int(record_ids.sum()) + other_id_sum) % 2**64
    violations = check_records(updates, logs, len(testbed.shard_groups), preloaded_done_count, other_count)
    return violations | await compare_totals(testbed, *totals)


def collect_record_ids(updates: list[AcceptedUpdate], logs: list[CrowdLog]) -> IdArray:
    submitted = {update_id: data for log in logs for update_id, data in log.record_ids.items()}
    return np.frombuffer(b"".join(submitted.get(update.update_id, b"") for update in updates), np.uint64)


def check_records(
    updates: list[AcceptedUpdate],
    logs: list[CrowdLog],
    shard_count: int,
    preloaded_done_count: int = 0,
    other_count: int = 0,
) -> dict[str, int]:
    """Return the violations that need no running cluster, by kind."""
    record_ids = collect_record_ids(updates, logs)
    confirmed_ids = {update_id for log in logs for update_id in log.accepted_update_ids}
    record_count = len(record_ids) + other_count
    rows = np.array([0, preloaded_done_count // shard_count])
    first_done_id, end_done_id = compute_preloaded_ids(rows, 0, shard_count)
    sorted_ids = np.append(record_ids, np.uint64(2**64 - 1))  # A sentinel for `searchsorted`.
    del record_ids  # Each copy has 3 GB in a round of the third target.
    sorted_ids.sort()
    skipped_count = 0
    for corpus, number in ((log.corpus, number) for log in logs for number in log.finished_numbers):
        ids = draw_record_ids(number, corpus, shard_count)
        ids = np.sort(ids[(ids < first_done_id) | (ids >= end_done_id)])
        skipped_count += int(np.count_nonzero(sorted_ids[sorted_ids.searchsorted(ids)] != ids))
    mismatches = {
        "trained_twice": int(np.count_nonzero(sorted_ids[1:] == sorted_ids[:-1])),
        "done_record_trained": int(np.ptp(sorted_ids.searchsorted([first_done_id, end_done_id]))),
        "record_skipped": skipped_count,
        "accepted_update_missing": len(confirmed_ids.difference(update.update_id for update in updates)),
        "record_never_submitted": abs(sum(update.record_count for update in updates) - record_count),
        "healthy_session_expired": sum(log.lost_lease_count for log in logs),
    }
    return {kind: count for kind, count in mismatches.items() if count}
