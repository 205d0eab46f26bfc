"""Limits on the size of an update, and on the memory of unfinished uploads."""

import sys

import numpy as np
import pytest

from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.tensors import UpdateValidator, encode_tensors, encode_update, read_schema
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, create_chunk, run_scenario, send_chunks


def test_oversized_update_is_refused_for_its_shape_although_the_store_lacks_space(tmp_path):
    async def scenario(cluster):
        data = encode_update({"weights": np.zeros(LARGE_ELEMENT_COUNT, np.int64)}, b"salt")
        with pytest.raises(InputError, match=rf"'weights'.*\({LARGE_ELEMENT_COUNT},\)"):
            await upload_blob(cluster.member, "update.1.a", data)
        assert cluster.list_files("store-0") == []

    run_scenario(tmp_path, scenario, store_count=1, min_free_bytes=2**60)


def test_unfinished_uploads_are_limited_per_member_and_in_total(tmp_path):
    async def scenario(cluster):
        _, data = cluster.create_update()

        async def start_upload(member_number, update_id):
            cluster.ledger.owners[member_number] = member_number
            router = cluster.create_router(Peer(Role.MEMBER, f"member-{member_number}", member_number))
            await router.call_process("store-0", create_chunk(f"update.{member_number}.{update_id}", data))

        await start_upload(1, "a")
        with pytest.raises(RequestRefusedError, match="too many unfinished uploads"):
            await start_upload(1, "b")
        for member_number in (2, 3, 4):
            await start_upload(member_number, "a")
        with pytest.raises(RequestRefusedError, match="too many unfinished uploads"):
            await start_upload(5, "a")
        assert cluster.get_metric("store-0", "partial_upload_count") == 4  # None of the refused uploads.
        assert await send_chunks(cluster, "update.1.a", data)
        await start_upload(5, "a")

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1, upload_memory_bytes=90_000)


def test_validators_keep_few_bytes_per_tensor():
    data = encode_tensors({f"layers.{index}.weight": np.zeros(4, np.float32) for index in range(1000)})
    schema, header = read_schema(data), data[: -1000 * 16]
    validators = [UpdateValidator(schema, len(data)) for _ in range(21)]
    validators[0].check_bytes(header)
    block_count = sys.getallocatedblocks()
    for validator in validators[1:]:
        validator.check_bytes(header)
    assert sys.getallocatedblocks() - block_count < 10 * len(schema)  # One object per tensor would be 20.
    assert validators[0].retained_byte_count <= 40 * len(schema)


@pytest.mark.parametrize("estimated_byte_count", [100, 32_000], ids=["exact tensors", "samples"])
def test_backlog_limit_counts_the_stored_size_of_updates(tmp_path, estimated_byte_count):
    async def scenario(cluster):
        cluster.services["store-0"]._admission._update_byte_count = estimated_byte_count
        for update_id in ("a", "b", "c"):  # Each has over 1,024 bytes.
            await cluster.submit_update(update_id)
            await cluster.wait_for_collection()
        with pytest.raises(RequestRefusedError, match="3 updates behind"):
            await send_chunks(cluster, "update.1.d", cluster.create_update()[1])

    run_scenario(tmp_path, scenario, store_count=1, max_pending_bytes=3000)


def test_a_store_without_a_pending_update_estimates_the_backlog_from_the_offered_one(tmp_path):
    async def scenario(cluster):
        admission = cluster.services["store-0"]._admission
        admission._update_byte_count = admission._limits.max_update_bytes = 32_000  # Without sampling.
        admission._limits.update_byte_count = 32_000
        for update_id in ("a", "b"):
            cluster.ledger.accept_update(update_id, bytes(32))
        await cluster.wait_for_collection()
        assert cluster.get_metric("store-0", "pending_update_count") == 2
        assert await send_chunks(cluster, "update.1.c", cluster.create_update()[1])

    run_scenario(tmp_path, scenario, store_count=1, max_pending_bytes=32_000)
