"""A committed data directory, written by the first release of each format, and its public constants.

`python -m tests.cluster.stored_data` writes it again. Do that only before a release: afterwards, a
format change must keep this directory readable. Its keys are constants that protect nothing.
"""

import asyncio
import shutil
import signal
import tempfile
from pathlib import Path

from msgspec.structs import replace

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.node.parameter_record import RECORD_FILE_NAME
from bodega.node.supervisor import update_node_config
from bodega.protocol.run.manifest import Normalization, RunManifest, TagScheme
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.tagging.keys import create_tag_manifest
from tests.cluster.commands import check_model, create_client, train_texts

STORED_DIRECTORY = Path(__file__).with_name("stored_data_v1")
TEXTS = [f"record {number}" for number in range(400)]
AGGREGATED_COUNT = 200  # Of TEXTS. The next 100 are accepted but not aggregated; the last are claimed.
DONE_COUNT = 300
OPTIONS = {
    "node_count": 1,
    "shard_count": 1,
    "registry_process_count": 1,
    "tag_scheme": TagScheme.SHARED_KEY,
    "lease_seconds": 5.0,
}

_PUBLIC_KEY_BYTES = bytes(range(32))
_CHECKPOINT_SETTINGS = {"shard": {"checkpoint_log_bytes": 4096}, "ledger": {"checkpoint_log_bytes": 1024}}


def adopt_run(cluster, manifest, topology_version):
    """Give a new cluster the manifest and the keys of the stored run."""
    config = cluster.read_config()
    for path in list(cluster.path.rglob(RECORD_FILE_NAME)):
        path.unlink()
    shared = {"manifest": manifest, "topology": replace(config.plan.topology, version=topology_version)}
    shared["requires_run_id"] = False  # As in the configuration files of that release.
    keys = dict.fromkeys(("receipt_key", "fake_trainer_seed", "shared_tag_key"), _PUBLIC_KEY_BYTES)
    write_config_file(cluster.config_path, replace(config, plan=replace(config.plan, **shared, **keys)))
    for directory in cluster.list_node_directories():
        update_node_config(directory, lambda node: replace(node, **shared, receipt_key=_PUBLIC_KEY_BYTES))


def restore_stored_data(cluster):
    # The stored ledger names other ports in topology version 1, which a newer one overrides.
    adopt_run(cluster, read_config_file(STORED_DIRECTORY / "manifest.toml", RunManifest), topology_version=2)
    data_directory = cluster.get_node_directory("server-1") / "data"
    shutil.rmtree(data_directory)
    shutil.copytree(STORED_DIRECTORY / "data", data_directory)


async def _copy_while_claims_are_open(cluster):
    async with create_client(cluster, "third", TEXTS) as client:
        async for task in client.iter_tasks():
            await task.load_model()
            assert [batch async for batch in task.iter_batches()]
            await asyncio.to_thread(stop_cluster, cluster)
            shutil.rmtree(STORED_DIRECTORY, ignore_errors=True)
            shutil.copytree(cluster.get_node_directory("server-1") / "data", STORED_DIRECTORY / "data")
            return


def write_stored_data(directory):
    cluster = initialize_cluster(directory / "c", ClusterOptions(**OPTIONS, settings=_CHECKPOINT_SETTINGS))
    tags = create_tag_manifest(TagScheme.SHARED_KEY, _PUBLIC_KEY_BYTES, Normalization.EXACT)
    manifest = replace(cluster.read_config().plan.manifest, tags=tags)
    adopt_run(cluster, manifest, topology_version=1)
    try:
        asyncio.run(launch_cluster(cluster))
        train_texts(cluster, "first", TEXTS[:AGGREGATED_COUNT])
        check_model(cluster, TEXTS[:AGGREGATED_COUNT])
        cluster.get_local_process(cluster.read_topology().processes["aggregator"]).send_signal(signal.SIGKILL)
        train_texts(cluster, "second", TEXTS[:DONE_COUNT])
        asyncio.run(_copy_while_claims_are_open(cluster))
    finally:
        stop_cluster(cluster)
    write_config_file(STORED_DIRECTORY / "manifest.toml", manifest)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_stored_data(Path(temporary_directory))
