"""Restores the backup to three new nodes on the operator's machine, with another shard count."""

import asyncio

import numpy as np

from benchmarks.full_size.checks import audit_cluster, check_cluster
from benchmarks.full_size.context import Context
from benchmarks.full_size.load import FIRST_JOINER_NUMBER
from benchmarks.full_size.member import Member, MemberEnvironment, plan_corpus
from benchmarks.full_size.pacing import CycleClock, TaskSchedule
from benchmarks.full_size.results import RestoreResult
from bodega.bench.crowd_corpus import CorpusSpec, draw_record_ids
from bodega.bench.testbed import create_member
from bodega.bench.workload import compute_tags
from bodega.client.session import Session
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.protocol.config import Credentials
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import TagState
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_SHARD_COUNT = 4
_SAMPLED_CORPUS_COUNT = 32
_MEMBER_NUMBER = 300_000
_CYCLE_SECONDS = 0.01


async def restore_backup(context: Context) -> None:
    path, result = context.run.path, context.result
    await context.run_command("key", "export", context.cluster.path, "--output", path / "key.toml")
    await context.run_command(
        "key", "export-authority", context.cluster.path, "--output", path / "authority.toml"
    )
    keys = "--tag-key", path / "key.toml", "--authority", path / "authority.toml"
    restored = ClusterDirectory(path / "restored")
    await context.run_command(
        "restore",
        path / "backup",
        restored.path,
        *keys,
        "--trust-backup-members",
        "--nodes=3",
        f"--shards={_SHARD_COUNT}",
    )
    update_count = BackupRepository(path / "backup").read_point(1).model.last_update_number
    try:
        await context.run_command("up", restored.path, "--detach")
        credentials = create_member(restored.read_config(), _MEMBER_NUMBER)
        done_ids, won_ids = await _claim_sample(context, credentials)
        expected_ids = [update.update_id for update in result.ledger.updates[:update_count]]
        expected_ids += await _train_new_records(context, credentials)
        ledger = await check_cluster(context, restored, "restored_")
        await audit_cluster(context, restored)
    finally:
        await asyncio.to_thread(stop_cluster, restored)
    result.violations["restored_updates_differ"] = int(
        [update.update_id for update in ledger.updates] != expected_ids
    )
    result.restore = RestoreResult(update_count, done_ids, won_ids)


async def _claim_sample(context: Context, credentials: Credentials) -> tuple[bytes, bytes]:
    """Claim the corpora of trainers from before and after the backup. Return the done and the won ids."""
    ledger = context.result.ledger
    numbers = sorted({update.member_number for update in ledger.updates})
    corpora = [
        draw_record_ids(number, plan_corpus(context.plan, number), ledger.shard_count)
        for number in numbers[:: max(1, len(numbers) // _SAMPLED_CORPUS_COUNT)]
        if number < FIRST_JOINER_NUMBER
    ]
    record_ids = np.unique(np.concatenate(corpora))
    tags, states = compute_tags(record_ids, ledger.shard_count), np.empty(len(record_ids), np.uint8)
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    async with Session(router, credentials.manifest.tags.test_tag) as session:
        for shard in range(_SHARD_COUNT):
            indexes = np.flatnonzero(compute_shards(tags, _SHARD_COUNT) == shard)
            for part in np.array_split(indexes, len(indexes) // MAX_CLAIM_TAGS + 1):
                states[part] = (await session.claim(shard, tags[part])).states
    await router.close()
    is_done, is_won = states == TagState.DONE, states == TagState.WON
    context.result.violations["restored_record_unavailable"] = int(np.count_nonzero(~is_done & ~is_won))
    return record_ids[is_done].tobytes(), record_ids[is_won].tobytes()


async def _train_new_records(context: Context, credentials: Credentials) -> list[str]:
    """Return the ids of the accepted updates."""
    plan = context.plan
    environment = MemberEnvironment(plan, plan.create_model(), context.run.path)
    corpus, log = CorpusSpec(2 * plan.model_options.records_per_task, 1, 0.0, seed=0), environment.log
    member = Member(environment, credentials, _MEMBER_NUMBER, corpus)
    member.create_tagged_client()
    await member.run(TaskSchedule(CycleClock(_CYCLE_SECONDS), speed=1.0))
    context.result.errors += log.errors
    context.result.violations["restored_record_untrained"] = abs(
        corpus.record_count - sum(task.record_count for task in log.tasks)
    )
    return log.members[0].accepted_update_ids
