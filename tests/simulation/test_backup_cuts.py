"""The cut of a backup under load and elections, in the deterministic simulator."""

import asyncio
from pathlib import Path

import numpy as np
import pytest

from bodega.client.fake_trainer import compute_fake_delta
from bodega.cluster.backup.cut import fetch_cut
from bodega.cluster.backup.download import HistoryDownload, download_model_blobs
from bodega.cluster.backup.repository import BackupRepository
from bodega.ledger.leader import cuts
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.tensors import decode_tensors
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.simulation.scripting import create_texts, fail_over, start_client, wait_for_leaders
from tests.simulation.test_store_scenarios import check_scenario

SHAPE = ClusterShape(shard_count=1, lease_seconds=30.0)


def test_a_model_version_ends_exactly_at_a_cut_although_later_updates_are_waiting():
    async def scenario(cluster, member):
        [aggregator] = cluster.get_node_servers("aggregator-1")
        aggregator.kill()
        await member.train_texts(["first"])
        pending_cut = asyncio.create_task(fetch_cut(cluster.router))
        await asyncio.sleep(1)
        await member.train_texts(["second"])
        aggregator.start()
        cut = await pending_cut
        assert (cut.state.update_count, cut.model.last_update_number, cut.state.sessions) == (1, 1, {})
        assert (await cluster.router.call_leader(GetModelVersion(2, 10.0))).last_update_number == 2

    check_scenario(scenario, SHAPE)


def test_a_backup_fails_without_an_aggregator_and_its_cut_delays_nothing():
    async def scenario(cluster, member):
        [aggregator] = cluster.get_node_servers("aggregator-1")
        aggregator.kill()
        async with member.keep_renewing():
            await member.train_texts(["first"])
            with pytest.raises(OutcomeUnknownError, match="aggregation has stalled at update 0"):
                await fetch_cut(cluster.router)
            await member.train_texts(["second"])
        aggregator.start()
        assert (await cluster.router.call_leader(GetModelVersion(2, 10.0))).last_update_number == 2

    check_scenario(scenario, SHAPE)


def test_the_tags_and_the_model_of_a_backup_agree_despite_elections(tmp_path, monkeypatch):
    monkeypatch.setattr(cuts, "_PAGE_BYTES", 256)
    repository = BackupRepository(tmp_path)
    repository.start_point()
    texts = create_texts("record", 900)
    texts_by_tag = dict(zip(map(bytes, compute_simulated_tags(texts)), texts, strict=True))

    async def check_backup(cluster):
        cut = await fetch_cut(cluster.router)
        [model_blob] = await download_model_blobs(cluster.router, repository, cut.model, [])
        history = await HistoryDownload(cluster.router, repository, cut, None).download_objects()
        data = b"".join(
            Path(repository.get_object_location(item)).read_bytes()
            for [item] in filter(None, history.done_tags)
        )
        done_texts = [texts_by_tag[data[start : start + 16]] for start in range(0, len(data), 24)]
        np.testing.assert_equal(
            dict(decode_tensors(Path(repository.get_object_location(model_blob)).read_bytes())),
            compute_fake_delta(cluster.credentials.fake_trainer_seed, done_texts),
        )
        return len(done_texts)

    async def replace_leaders(cluster):
        for group in 2 * list(cluster.router.topology.replicas):
            await asyncio.sleep(2)
            await wait_for_leaders(cluster)
            await fail_over(cluster, group)

    async def scenario(cluster, _):
        for start in (0, 300):
            start_client(
                cluster, texts[start : start + 600], records_per_update=8, delay_seconds_per_record=0.04
            )
        elections, tag_counts = asyncio.create_task(replace_leaders(cluster)), set()
        while not elections.done():
            tag_counts.add(await check_backup(cluster))
        await elections
        assert len(tag_counts) > 5

    check_scenario(scenario, ClusterShape())
