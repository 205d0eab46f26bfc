import pytest

from bodega.protocol.errors import NotFoundError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.stores.store_messages import HashBlob
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, run_scenario


def test_a_store_hashes_every_chunk_of_its_copy_and_drops_a_damaged_one(tmp_path):
    async def scenario(cluster):
        operator, (_, data) = cluster.create_router(Peer(Role.OPERATOR, "operator")), cluster.create_update()
        digest = (await upload_blob(cluster.member, "update.1.a", data)).digest
        request = HashBlob(("update.1.a", digest))
        assert await operator.call_process("store-0", request) == digest

        (path,) = cluster.list_files("store-0")
        path.write_bytes(path.read_bytes().replace(data[-16:], bytes(16)))
        with pytest.raises(NotFoundError, match="has lost its copy"):
            await operator.call_process("store-0", request)
        assert cluster.get_metric("store-0", "corrupt_blobs_total") == 1

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)
