"""The audit and the scrub read the checkpoint of an idle shard."""

import asyncio

import pytest

from bodega.protocol.errors import CorruptionError
from bodega.shard.storage import CHECKPOINT_FILE_NAME
from tests.raft.test_host import run_async
from tests.shard.test_memory_budget import open_storage


@run_async
async def test_audit_and_scrub_find_a_damaged_checkpoint(tmp_path):
    storage = await open_storage(tmp_path)
    await storage.save_checkpoint()
    await storage.compute_state_digest()
    path = tmp_path / CHECKPOINT_FILE_NAME
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(CorruptionError, match="checksum"):
        await storage.compute_state_digest()
    with pytest.raises(CorruptionError, match="checksum"):
        await asyncio.wait_for(storage.scrub_checkpoint(0), 30)
