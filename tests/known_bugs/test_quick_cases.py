"""Open bugs that need no namespaces. README.md lists them all."""

import asyncio
import contextlib

import pytest

from bodega import InputError
from bodega.client.sources.source import iter_texts
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import stop_cluster
from bodega.cluster.revocation import collect_revocations, revoke_member
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.tags import decode_tags
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_seed
from tests.client.simulated import create_texts, simulate


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("K72: without shuffling, claims reveal the source's order")
@simulate()
async def test_claims_hide_the_order_of_the_source(harness):
    texts = create_texts(200)
    source_indexes = {tag.tobytes(): index for index, tag in enumerate(compute_simulated_tags(texts))}
    async with harness.create_client(texts, shuffle=False) as client:
        await harness.train_all(client)
    claim = max(harness.list_requests(client, ClaimTags), key=lambda request: len(request.tags))
    indexes = [source_indexes[tag.tobytes()] for tag in decode_tags(claim.tags)]
    assert indexes != sorted(indexes)


@expect_failure("K50: an unquoted file that is also valid quoted CSV is read as quoted")
def test_unquoted_rows_of_one_column_are_not_merged(tmp_path):
    texts = ['"It begins here', 'and ends here"']
    (tmp_path / "records.csv").write_text("\n".join(["text", *texts, ""]))
    with contextlib.suppress(InputError):
        assert list(iter_texts([tmp_path / "records.csv"])) == texts


@expect_failure("K63: nothing that init can read has a revocation that an old members.toml lacks")
def test_next_run_keeps_a_revocation_without_the_nodes_files(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    cluster.add_member("library", tmp_path / "library.toml")
    backup = cluster.list_members()
    asyncio.run(revoke_member(cluster, "library"))
    stop_cluster(cluster)
    cluster.write_members(backup)
    cluster.nodes_path.rename(tmp_path / "other-machines")
    asyncio.run(collect_revocations(cluster))
    next_run = initialize_cluster(tmp_path / "next", ClusterOptions(previous_run_path=cluster.path))
    assert next_run.list_revoked_numbers()


@expect_failure("K143: each distinct row of a declined text takes a task")
@simulate()
async def test_rows_of_a_declined_text_share_a_task(harness):
    task_count, declined_indexes = 0, []
    async with harness.create_client(50 * ["boilerplate"]) as client:
        async for task in client.iter_tasks():
            task_count += 1
            async for batch in task.iter_batches():
                declined_indexes += batch.record_indexes
                batch.mark_declined()
    assert task_count <= 2


# Not strict, since any change of the source may change a seed's schedule.
@pytest.mark.xfail(raises=AssertionError, reason="K147: an image without run markers")
@pytest.mark.parametrize(("seed", "symptom"), [(71000357, "no file run-id")])
def test_seed_passes(seed, symptom):
    failures = run_seed(seed).failures
    if failures and symptom not in failures[0]:
        pytest.fail(failures[0])
    assert not failures
