"""A ledger leader that cannot open files, while its open log and its connections work."""

import asyncio
import errno
from unittest import mock

from bodega.ledger.storage.block_file import BlockFile
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.cluster import SMALL_SETTINGS, ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import ScriptedMember, create_texts, start_servers

UPDATE_COUNT = 20
ERROR_MESSAGE = "Too many open files"
# As with the default interval, no scrub runs during the fault.
SETTINGS = SMALL_SETTINGS | {"ledger": SMALL_SETTINGS["ledger"] | {"scrub_interval_seconds": 86400.0}}


def test_sealed_updates_are_listed_while_one_replica_lacks_descriptors():
    async def scenario(cluster):
        def open_block_file(file, path):
            if path.is_relative_to(leader.directory):
                raise OSError(errno.EMFILE, ERROR_MESSAGE)
            original_init(file, path)

        await start_servers(cluster)
        member = await ScriptedMember(cluster).open_session()
        for text in create_texts("text", UPDATE_COUNT):
            await member.train_texts([text])
        await asyncio.sleep(5)
        for server in cluster.servers.values():  # A restart empties the cache of recent updates.
            server.kill()
        await start_servers(cluster)
        await asyncio.sleep(8)  # The preferred leaders take over.
        leader, original_init = cluster.find_leader(LEDGER_GROUP), BlockFile.__init__
        with (
            mock.patch.object(BlockFile, "__init__", open_block_file),
            mock.patch.object(
                leader.disk, "measure_sync_seconds", side_effect=OSError(errno.EMFILE, ERROR_MESSAGE)
            ),
        ):
            assert len(await cluster.router.call_leader(ListUpdates(0), 30.0)) == UPDATE_COUNT

    shape = ClusterShape(shard_count=1, lease_seconds=30.0, settings=SETTINGS)
    failures = [text for text in run_scenario(scenario, 0, shape).failures if ERROR_MESSAGE not in text]
    assert not failures, failures[0]
