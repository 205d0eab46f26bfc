"""Repair and deletion, as the ledger's state decides them."""

import asyncio
import shutil

import msgspec
import pytest

from bodega.ledger.leader.downloads import ModelDownloads
from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import NotFoundError
from bodega.protocol.model.aggregator_messages import FoldedSlice
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.stores.upload_messages import ReplicateChunks
from bodega.transport.blobs import download_blob
from bodega.transport.tensors import create_publication
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import (
    LARGE_ELEMENT_COUNT,
    SESSION_ID,
    both_sizes,
    create_chunk,
    run_scenario,
    send_chunks,
)
from tests.waiting import wait_until


async def upload_model(cluster, version):
    _, data = cluster.create_update()
    digest = hash_blob(data)
    blob = await upload_blob(cluster.node, format_model_blob_name(version, digest), data)
    return create_publication(version, 0, [FoldedSlice(blob, None, None)]).model


def flip_last_bit(path):
    with path.open("r+b") as file:
        file.seek(-1, 2)
        last_byte = file.read(1)[0]
        file.seek(-1, 2)
        file.write(bytes([last_byte ^ 1]))


@both_sizes
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_store_with_a_lost_disk_is_repaired(tmp_path, element_count, disk):
    async def scenario(cluster):
        keys = [(await cluster.submit_update("first"))[1]]
        await cluster.wait_for_stores(keys[0], cluster.stores)
        shutil.copytree(tmp_path / "store-0", tmp_path / "backup")
        cluster.ledger.versions.append(await upload_model(cluster, 0))
        keys.append(cluster.ledger.model.weight_locations[0].key)
        keys += [(await cluster.submit_update(update_id))[1] for update_id in "abc"]
        del cluster.ledger.owners[SESSION_ID]
        await cluster.stop_process("store-0", wipe=True)
        if disk == "old":
            (tmp_path / "backup").rename(tmp_path / "store-0")
        await cluster.start_store("store-0")
        for key in keys:
            await cluster.wait_for_stores(key, cluster.stores)
        await wait_until(lambda: cluster.get_metric("store-0", "missing_blob_count") == 0)
        await cluster.stop_process("store-1")
        await cluster.stop_process("store-2")
        for key in keys:
            assert hash_blob(await download_blob(cluster.node, *key)) == key[1]

    run_scenario(tmp_path, scenario, element_count)


@both_sizes
@pytest.mark.parametrize(
    "damage", [flip_last_bit, lambda path: path.write_bytes(b""), lambda path: path.unlink()]
)
def test_scrub_replaces_a_damaged_copy(tmp_path, element_count, damage):
    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        await cluster.wait_for_stores(key, cluster.stores)
        await cluster.wait_for_collection()  # Until then, the copy in memory would replace it.
        damage(cluster.list_files("store-0")[-1])
        await wait_until(lambda: cluster.get_metric("store-0", "corrupt_blobs_total"))
        await cluster.wait_for_stores(key, cluster.stores)
        for store in cluster.stores:
            await cluster.stop_process(store)
        await cluster.start_store("store-0")
        assert hash_blob(await download_blob(cluster.node, *key)) == key[1]

    run_scenario(tmp_path, scenario, element_count, scrub_interval_seconds=0.05)


def test_scrub_rewrites_the_records_behind_a_damaged_header(tmp_path):
    async def scenario(cluster):
        keys = [(await cluster.submit_update(update_id))[1] for update_id in "abc"]
        with cluster.list_files("store-0")[0].open("r+b") as file:
            file.write(b"\xff" * 12)
        await wait_until(lambda: cluster.get_metric("store-0", "log_commits_total") > 3)
        await cluster.stop_process("store-0")
        await cluster.start_store("store-0")
        for key in keys:
            assert hash_blob(await download_blob(cluster.node, *key)) == key[1]

    run_scenario(tmp_path, scenario, store_count=1, scrub_interval_seconds=0.05)


def test_corrupt_copy_is_not_served_and_a_retry_rewrites_it(tmp_path):
    async def scenario(cluster):
        _, data = cluster.create_update()
        key = ("update.1.a", hash_blob(data))
        await send_chunks(cluster, key[0], data)
        flip_last_bit(cluster.list_files("store-0")[-1])
        await cluster.wait_for_collection()  # Until then, reads are served from memory.
        with pytest.raises(NotFoundError):
            await cluster.node.call_process("store-0", ReadChunk(*key, 0))
        await send_chunks(cluster, key[0], data)
        flip_last_bit(cluster.list_files("store-0")[-1])
        await send_chunks(cluster, key[0], data)
        await cluster.wait_for_collection()
        assert await download_blob(cluster.node, *key) == data

    run_scenario(tmp_path, scenario, store_count=1)


def test_retiring_store_is_drained_to_its_successor(tmp_path):
    async def scenario(cluster):
        cluster.change_topology(retiring_stores=["store-3"])
        keys = [(await cluster.submit_update(f"u{index}"))[1] for index in range(20)]
        await cluster.wait_for_stores(keys[-1], cluster.stores[:3])
        await cluster.stop_process("store-3")
        cluster.change_topology(retiring_stores=["store-0"])
        await cluster.start_store("store-3")
        for key in keys:
            await cluster.wait_for_stores(key, cluster.stores)

    run_scenario(tmp_path, scenario, store_count=4)


@both_sizes
def test_expiry_deletes_only_what_was_not_accepted(tmp_path, element_count):
    async def scenario(cluster):
        cluster.ledger.owners[2] = 1
        _, accepted_key = await cluster.submit_update("a")
        keys = []
        for name in ("update.1.a", "update.1.b", "update.2.a"):
            keys.append((name, (await upload_blob(cluster.member, name, cluster.create_update()[1])).digest))
        await cluster.wait_for_collection()
        assert cluster.get_metric("store-0", "blob_count") == 4
        del cluster.ledger.owners[SESSION_ID]
        await cluster.wait_for_stores(keys[0], [])
        await cluster.wait_for_stores(keys[1], [])
        await cluster.wait_for_collection()
        assert await cluster.find_stores(accepted_key) == await cluster.find_stores(keys[2]) == ["store-0"]

    run_scenario(tmp_path, scenario, element_count, store_count=1)


def test_old_models_and_losers_are_deleted_but_not_candidates(tmp_path):
    async def scenario(cluster):
        old, published, loser, candidate = [await upload_model(cluster, version) for version in (0, 1, 1, 2)]
        cluster.ledger.versions += [old, published]
        for model in (old, loser):
            await cluster.wait_for_stores(model.weight_locations[0].key, [])
        await cluster.wait_for_collection()
        for model in (published, candidate):
            assert await cluster.find_stores(model.weight_locations[0].key) == ["store-0"]

    run_scenario(tmp_path, scenario, store_count=1, model_retention_seconds=0.0)


def test_retained_version_is_kept_until_the_ledger_evicts_it(tmp_path):
    async def scenario(cluster):
        retained, loser, newest = [await upload_model(cluster, version) for version in (0, 0, 1)]
        cluster.ledger.versions += [retained, newest]
        cluster.ledger.retained_models = [retained, newest]
        await cluster.wait_for_stores(loser.weight_locations[0].key, [])
        assert await cluster.find_stores(retained.weight_locations[0].key) == ["store-0"]
        cluster.ledger.retained_models = [newest]
        await cluster.wait_for_stores(retained.weight_locations[0].key, [])

    run_scenario(tmp_path, scenario, store_count=1, model_retention_seconds=0.0)


def test_superseded_model_is_kept_for_downloads_in_progress(tmp_path):
    async def scenario(cluster):
        cluster.ledger.versions += [await upload_model(cluster, version) for version in (0, 1)]
        await cluster.wait_for_collection()
        assert await cluster.find_stores(cluster.ledger.versions[0].weight_locations[0].key) == ["store-0"]

    run_scenario(tmp_path, scenario, store_count=1, model_retention_seconds=3600.0)


def test_aggregated_updates_of_a_live_session_are_deleted_even_if_late_or_after_a_restart(tmp_path):
    async def scenario(cluster):
        cluster.start_aggregator()
        _, data = cluster.create_update()
        late_chunk = create_chunk("update.1.late", data)
        for store in ("store-1", "store-2"):
            await cluster.node.call_process(store, ReplicateChunks([(1, late_chunk)]))
        late_key = cluster.ledger.accept_update("late", late_chunk.digest)
        _, key = await cluster.submit_update("a")
        await cluster.fetch_final_weights()
        await cluster.wait_for_stores(key, [])
        await cluster.node.call_process("store-0", ReplicateChunks([(1, late_chunk)]))
        await cluster.wait_for_stores(late_key, [])
        await cluster.stop_process("store-1")
        await cluster.start_store("store-1")  # Its segment still has both records.
        await cluster.wait_for_stores(key, [])
        await cluster.wait_for_stores(late_key, [])

    run_scenario(tmp_path, scenario)


def test_compaction_frees_segments_and_keeps_the_live_blobs(tmp_path):
    async def scenario(cluster):
        cluster.ledger.owners[2] = 1
        kept_keys = []
        for round_index in range(12):
            kept_keys.append((await cluster.submit_update(f"kept{round_index}"))[1])
            names = [f"update.2.{round_index}-{index}" for index in range(16)]
            await asyncio.gather(*(send_chunks(cluster, name, cluster.create_update()[1]) for name in names))
        assert len(cluster.list_files("store-0")) >= 8
        del cluster.ledger.owners[2]
        await wait_until(lambda: len(cluster.list_files("store-0")) <= 4)
        await cluster.stop_process("store-0")
        await cluster.start_store("store-0")
        for key in kept_keys:
            assert hash_blob(await download_blob(cluster.node, *key)) == key[1]

    run_scenario(tmp_path, scenario, store_count=1, segment_bytes=16_384)


def test_version_is_kept_on_every_store_while_a_member_downloads_it_unless_space_is_short(tmp_path):
    async def scenario(cluster):
        cluster.ledger.versions.append(model := await upload_model(cluster, 0))
        [location] = model.weight_locations
        await cluster.wait_for_stores(location.key, cluster.stores)
        await cluster.member.call_process("store-0", ReadChunk(*location.key, 0))
        await cluster.wait_for_collection()
        cluster.ledger.versions.append(await upload_model(cluster, 1))
        await cluster.wait_for_collection()
        assert await cluster.find_stores(location.key) == cluster.stores
        cluster.services["store-1"]._storage._disk.get_free_bytes = lambda directory: 0
        await cluster.wait_for_stores(location.key, ["store-0", "store-2"])

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, model_retention_seconds=0.0)


@pytest.mark.parametrize("has_timed_out", [False, True])
def test_downloaded_version_outlasts_elections_until_its_timeout(tmp_path, monkeypatch, has_timed_out):
    async def scenario(cluster):
        cluster.ledger.versions.append(model := await upload_model(cluster, 0))
        [location] = model.weight_locations
        await cluster.wait_for_stores(location.key, cluster.stores)
        await cluster.member.call_process("store-0", ReadChunk(*location.key, 0))
        await cluster.wait_for_collection()
        cluster.ledger.versions.append(await upload_model(cluster, 1))
        for challenge in (b"second leader", b"third leader"):
            await cluster.wait_for_collection()
            cluster.ledger.downloads, cluster.ledger.challenge = ModelDownloads(), challenge
        await cluster.wait_for_collection()
        await cluster.wait_for_stores(location.key, [] if has_timed_out else cluster.stores)

    if has_timed_out:
        monkeypatch.setattr("bodega.store.collector.DOWNLOAD_TIMEOUT_SECONDS", 0.1)
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, model_retention_seconds=0.0)


def test_third_copy_waits_but_a_receipt_store_restores_its_copy_at_once(tmp_path):
    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        receipt_stores = cluster.ledger.updates[0].receipt_stores
        await cluster.stop_process(receipt_stores[0], wipe=True)
        await cluster.start_store(receipt_stores[0])
        await cluster.wait_for_collection()
        await cluster.wait_for_stores(key, receipt_stores)
        cluster.change_topology(retiring_stores=[receipt_stores[1]])
        await cluster.wait_for_stores(key, cluster.stores)

    run_scenario(tmp_path, scenario, third_copy_delay_seconds=3600.0)


def test_large_update_gets_its_third_copy_early_only_if_a_receipt_store_fails(tmp_path):
    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        receipt_stores = cluster.ledger.updates[0].receipt_stores
        await cluster.wait_for_collection()
        assert await cluster.find_stores(key) == sorted(receipt_stores)
        await cluster.stop_process(receipt_stores[0])
        await cluster.wait_for_stores(key, set(cluster.stores) - {receipt_stores[0]})

    delays = {"third_copy_delay_seconds": 0.0, "confirmed_third_copy_delay_seconds": 3600.0}
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, **delays)


@both_sizes
def test_retained_version_follows_its_stores_and_its_loss_is_reported(tmp_path, element_count):
    async def scenario(cluster):
        retained, newest = [await upload_model(cluster, version) for version in (0, 1)]
        cluster.ledger.versions += [retained, newest]
        cluster.ledger.retained_models = [retained, newest]
        [location] = retained.weight_locations
        await cluster.stop_process(location.receipt_stores[0], wipe=True)
        await cluster.start_store(location.receipt_stores[0])
        await cluster.wait_for_stores(location.key, location.receipt_stores)
        cluster.change_topology(retiring_stores=list(location.receipt_stores))
        await cluster.wait_for_stores(location.key, cluster.stores)
        for store in cluster.stores:
            cluster.services[store]._index.remove_blob(location.key)
        store = cluster.ledger.topology.active_stores[0]
        await wait_until(lambda: cluster.get_metric(store, "lost_version_count") == 1)
        await wait_until(lambda: cluster.get_metric(store, "missing_blob_count") == 0)
        cluster.ledger.retained_models = [newest]
        await wait_until(lambda: cluster.get_metric(store, "lost_version_count") == 0)

    run_scenario(tmp_path, scenario, element_count, store_count=4, model_retention_seconds=0.0)


def test_a_surplus_copy_is_deleted_once_the_assigned_stores_have_theirs(tmp_path):
    async def scenario(cluster):
        cluster.ledger.versions.append(model := await upload_model(cluster, 0))
        [location] = model.weight_locations
        stores = sorted(cluster.ledger.topology.get_blob_stores(location.name, location.receipt_stores))
        await cluster.wait_for_stores(location.key, stores)
        [other_store] = set(cluster.stores).difference(stores)
        cluster.change_topology(retiring_stores=[location.receipt_stores[0]])
        await cluster.wait_for_stores(location.key, [*stores, other_store])
        cluster.change_topology(retiring_stores=[])
        await wait_until(lambda: not cluster.get_metric(other_store, "blob_count"))
        assert await cluster.find_stores(location.key) == stores

    run_scenario(tmp_path, scenario, store_count=4)


def test_equal_slices_keep_the_copies_on_the_receipt_stores_of_each(tmp_path):
    async def scenario(cluster):
        model = await upload_model(cluster, 0)
        [first] = model.slices
        other_stores = tuple(sorted(set(cluster.stores).difference(first.receipt_stores)))[-2:]
        slices = first, msgspec.structs.replace(first, receipt_stores=other_stores)
        cluster.ledger.versions.append(model := msgspec.structs.replace(model, slices=slices))
        topology, key = cluster.ledger.topology, model.weight_locations[0].key
        expected_stores = sorted(
            {store for part in slices for store in topology.get_blob_stores(key[0], part.receipt_stores)}
        )
        await cluster.wait_for_stores(key, expected_stores)
        for _ in range(25):  # Each store checks for surplus copies in every tenth pass.
            await cluster.wait_for_collection()
        assert await cluster.find_stores(key) == expected_stores
        assert not any(cluster.get_metric(store, "deleted_blobs_total") for store in expected_stores)

    run_scenario(tmp_path, scenario, store_count=6)
