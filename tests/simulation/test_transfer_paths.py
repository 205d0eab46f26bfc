"""Which servers the bytes of updates and downloads pass, on nine nodes in three zones."""

import msgspec
import pytest

from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import UpdateValidator, decode_tensors, encode_update
from bodega.protocol.upload_messages import ReplicateChunks, UploadChunk
from bodega.transport.uploads import upload_blob
from tests.simulation.test_store_scenarios import (
    ZONED_SHAPE,
    check_scenario,
    create_update,
    import_servers,  # noqa: F401 - An autouse fixture that `use_small_chunks` needs.
    use_small_chunks,
)

SHAPE = msgspec.structs.replace(ZONED_SHAPE, node_count=9)
CHUNK_BYTES = 256


def list_zones(cluster, stores):
    return sorted(cluster.router.topology.processes[store].zone for store in stores)


@pytest.mark.parametrize("chunk_bytes", [2**20, CHUNK_BYTES])
@pytest.mark.parametrize(("cluster_version", "validation_count"), [(5, 3), (6, 1)])
def test_an_update_has_one_copy_per_zone_and_is_validated_once(
    monkeypatch, chunk_bytes, cluster_version, validation_count
):
    check_bytes, validated_sizes = UpdateValidator.check_bytes, []

    def record_validation(validator, piece):
        validated_sizes.append(len(piece))
        check_bytes(validator, piece)

    async def scenario(cluster, member):
        for index in range(12):
            data = create_update(cluster, [f"text {index}"])
            validated_sizes.clear()
            blob = await upload_blob(member.router, f"update.{member.session_id}.{index}", data)
            assert list_zones(cluster, blob.receipt_stores) == ["zone-1", "zone-2", "zone-3"]
            assert sum(validated_sizes) == validation_count * len(data)
            (norms,) = {(receipt.norm, receipt.integer_norm) for receipt in blob.receipts}
            assert any(norms)

    use_small_chunks(monkeypatch, chunk_bytes)
    monkeypatch.setattr(UpdateValidator, "check_bytes", record_validation)
    check_scenario(scenario, msgspec.structs.replace(SHAPE, cluster_version=cluster_version))


@pytest.mark.parametrize("is_valid", [True, False])
def test_a_replica_validates_the_whole_update_if_its_member_continues_there(monkeypatch, is_valid):
    async def scenario(cluster, member):
        data = create_update(cluster, ["text"])
        expected_norm = (await upload_blob(member.router, f"update.{member.session_id}.a", data)).receipts[0]
        if not is_valid:
            data = encode_update({f"{name}x": values for name, values in decode_tensors(data).items()}, b"")

        def create_chunk(offset):
            name = f"update.{member.session_id}.b"
            return UploadChunk(name, hash_blob(data), len(data), offset, data[offset : offset + CHUNK_BYTES])

        *offsets, last_offset = range(0, len(data), CHUNK_BYTES)
        sender = cluster.servers["server-2-store"].server.context.router
        for offset in offsets:
            request = ReplicateChunks([(1, create_chunk(offset))], [(0.0, 0.0, 0.0)])
            assert (await sender.call_process("server-1-store", request))[0].next_offset > offset
        call = member.router.call_process("server-1-store", create_chunk(last_offset))
        if is_valid:
            assert {r.integer_norm for r in (await call).receipts} == {expected_norm.integer_norm} != {0.0}
        else:
            with pytest.raises(InputError, match="tensor names differ"):
                await call

    use_small_chunks(monkeypatch, CHUNK_BYTES)
    check_scenario(scenario, SHAPE)
