"""An aggregator that keeps running while the servers are restored from a copy."""

import asyncio
import shutil

from bodega.ledger.leader.submissions import Submissions
from bodega.protocol.ledger_messages import GetModelVersion
from tests.client.simulated import create_texts, simulate
from tests.simulation.test_restore import copy_servers


async def train_texts(harness, texts):
    async with harness.create_client(texts) as client:
        await harness.train_all(client, max_records=4)


def restore_all_but_aggregator(cluster):
    cluster._applied_commands.clear()  # The restored logs reuse their indexes.
    for name, server in cluster.servers.items():
        if "aggregator" not in name:
            server.kill(loses_power=True)
            shutil.rmtree(server.directory)
            shutil.copytree(server.directory.with_name(f"copy-{name}"), server.directory)
            server.start()


@simulate(node_count=1)
async def test_aggregator_continues_from_the_restored_version(harness):
    copy_servers(harness.cluster)
    await train_texts(harness, create_texts(20, "lost"))
    await harness.cluster.router.call_leader(GetModelVersion(5, 30.0))
    restore_all_but_aggregator(harness.cluster)
    await train_texts(harness, texts := create_texts(4))
    await harness.check_model(texts)


@simulate(node_count=1)
async def test_version_of_the_lost_history_is_not_published(harness, monkeypatch):
    cluster = harness.cluster
    monkeypatch.setattr(Submissions, "_has_quorum", lambda *_: True)  # As if the stores had kept running.
    copy_servers(cluster)
    cluster.network.filter_frame = lambda source, destination, frame: b"PublishModel" not in frame
    await train_texts(harness, create_texts(4, "lost"))
    await asyncio.sleep(0.5)
    restore_all_but_aggregator(cluster)
    await train_texts(harness, texts := create_texts(4))
    cluster.clear_faults()
    await harness.check_model(texts)
