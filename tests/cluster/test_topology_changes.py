"""The topology changes while clients train. The model must come out exact, and no lease lost."""

import asyncio
import contextlib
import shutil
import signal

from bodega.client.fake_trainer import compute_fake_delta
from bodega.cluster.launcher import launch_cluster, start_cluster
from bodega.cluster.operations.recovery import plan_forced_recovery
from bodega.node import layout
from bodega.node.supervisor import list_started_processes, terminate_node_processes
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.stores.store_messages import ReadBlobs
from bodega.runtime.config_file import read_config_file
from bodega.runtime.volatile_memory import PAGE_BYTES, open_page
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime
from tests.cluster.commands import (
    check_model,
    create_client,
    get_pids,
    get_status,
    run_command,
    train_texts,
    wait_until,
)

FAST_SETTINGS = {
    "healing": {"activation_delay_seconds": 0.5, "poll_seconds": 0.25, "idle_poll_seconds": 0.5},
    # Small enough that new replicas need a snapshot, not only the log.
    "raft": {"segment_bytes": 16_384, "min_retained_log_bytes": 16_384, "preferred_leader_ticks": 5},
    "shard": {"checkpoint_log_bytes": 16_384},
    "ledger": {"checkpoint_log_bytes": 4096},
}
CORPORA = [[f"record {number}" for number in range(start, start + 60_000)] for start in (0, 40_000)]
UPDATE_INTERVAL_SECONDS = 0.2


def run_under_load(cluster, change_cluster):
    """Call `change_cluster` while two clients train slowly, then let them finish and check the result."""

    async def train_task(client, task):
        await task.load_model()
        texts = [text async for batch in task.iter_batches(1000) for text in batch.texts]
        assert (await task.submit(compute_fake_delta(client.credentials.fake_trainer_seed, texts))).accepted

    async def train_records(client, has_changed):
        async for task in client.iter_tasks(max_records=40):
            await train_task(client, task)
            await asyncio.wait([has_changed], timeout=UPDATE_INTERVAL_SECONDS)
            if has_changed.done():
                break
        assert has_changed.done(), "the client ran out of records before the last change"
        async for task in client.iter_tasks(max_records=10_000):
            await train_task(client, task)
        assert client.get_statistics().session_count == 1

    async def run_clients():
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(create_client(cluster, f"member-{index}", texts))
                for index, texts in enumerate(CORPORA)
            ]
            has_changed = asyncio.ensure_future(asyncio.to_thread(change_cluster))
            await asyncio.gather(has_changed, *(train_records(client, has_changed) for client in clients))

    asyncio.run(run_clients())
    texts = {text for corpus in CORPORA for text in corpus}
    check_model(cluster, texts)
    status = get_status(cluster)
    assert (status.done_tag_count, status.timed_out_session_count) == (len(texts), 0)
    run_command("audit", cluster.path)


def kill_node(cluster, node):
    processes = list_started_processes(cluster.get_node_directory(node))
    for process in processes:
        process.send_signal(signal.SIGKILL)
    wait_until(lambda: not any(process.read_pid() for process in processes))


def count_replicas_by_node(cluster):
    """Use the first poll that every process answers. On a busy host a handshake can outlast one."""

    def get_complete_status():
        status = get_status(cluster)
        return status if all(process.is_responding for process in status.processes) else None

    status = wait_until(get_complete_status)
    return {
        process.node: sum(process.name in group.applied_indexes for group in status.groups[1:])
        for process in status.processes
        if process.role == "registry"
    }


def test_grow_shrink_replace_and_restart_under_load(start_new_cluster, tmp_path):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=4, settings=FAST_SETTINGS)
    cluster.add_member("early", tmp_path / "early.toml")

    def change_cluster():
        wait_until(lambda: get_status(cluster).accepted_update_count)
        run_command("node", "add", cluster.path, "--count", 3)
        wait_until(lambda: list(count_replicas_by_node(cluster).values()) == [2] * 6)
        run_command("audit", cluster.path)

        # The clients' credentials name only these three.
        run_command("node", "remove", cluster.path, "server-1", "server-2", "server-3")
        assert count_replicas_by_node(cluster) == {"server-4": 4, "server-5": 4, "server-6": 4}
        result = run_command("node", "remove", cluster.path, "server-4", expected_exit_code=2)
        assert "add a node first" in result.stderr

        result = run_command("node", "replace", cluster.path, "server-5", expected_exit_code=2)
        assert "still running" in result.stderr
        kill_node(cluster, "server-5")
        shutil.rmtree(cluster.get_node_directory("server-5"))
        run_command("node", "replace", cluster.path, "server-5")

        for node in ("server-4", "server-5", "server-6"):
            terminate_node_processes([cluster.get_node_directory(node)])
            asyncio.run(launch_cluster(cluster))

    run_under_load(cluster, change_cluster)
    assert len(get_pids(cluster)) == 10
    train_texts(cluster, "late", ["another record"], tmp_path / "early.toml")
    assert get_status(cluster).done_tag_count == 100_001


def test_a_dead_node_is_replaced_by_the_spare_and_returns(start_new_cluster):
    healing = FAST_SETTINGS["healing"] | {"failure_timeout_seconds": 3.0}
    cluster = start_new_cluster(
        tag_scheme="shared-key", node_count=4, settings=FAST_SETTINGS | {"healing": healing}
    )
    texts = CORPORA[0][:5000]
    train_texts(cluster, "first", texts[:3000], records_per_update=1000)
    status = get_status(cluster)
    dead_node = next(process.node for process in status.processes if "ledger" in process.leader_of)
    kill_node(cluster, dead_node)

    def is_replaced():
        groups = get_status(cluster).groups
        return not any(dead_node in name for g in groups for name in g.replicas + g.retiring_replicas)

    wait_until(is_replaced)
    train_texts(cluster, "second", texts, records_per_update=1000)
    run_command("audit", cluster.path)
    run_command("up", cluster.path, "--detach")
    wait_until(
        lambda: get_status(cluster).is_healthy and set(count_replicas_by_node(cluster).values()) == {3}
    )
    check_model(cluster, texts)


def test_the_certificate_of_a_removed_node_is_refused(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", node_count=4, shard_count=1, settings=FAST_SETTINGS)
    config = read_config_file(layout.get_config_path(cluster.get_node_directory("server-4")), NodeConfig)

    async def call_store():
        router = Router(create_runtime(config.tls), config.topology)
        try:
            return await router.call_process("server-1-store", ReadBlobs([]), 60.0)
        except RequestRefusedError as error:
            return str(error)
        finally:
            await router.close()

    wait_until(lambda: asyncio.run(call_store()) == [])
    run_command("node", "remove", cluster.path, "server-4")
    wait_until(lambda: asyncio.run(call_store()) == "node server-4 has been removed")
    train_texts(cluster, "library", CORPORA[0][:100])
    check_model(cluster, CORPORA[0][:100])


def test_forced_recovery_needs_consent(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1)
    texts = CORPORA[0][:200]
    train_texts(cluster, "first", texts[:100])
    run_command("node", "force-recovery", cluster.path, "--accept-data-loss", expected_exit_code=1)

    kill_node(cluster, "server-1")
    kill_node(cluster, "server-2")
    for directory in cluster.get_node_directory("server-2").glob("data/*/groups/*"):
        open_page(directory)[:] = bytes(PAGE_BYTES)  # A reboot erases the high-water marks.
    start_cluster(cluster, nodes=["server-2"])
    wait_until(lambda: len(asyncio.run(plan_forced_recovery(cluster, ()))) == 2)
    assert (
        "waiting for server-1-registry-1" in run_command("status", cluster.path, expected_exit_code=1).stdout
    )
    assert "trained twice" in run_command("node", "force-recovery", cluster.path, expected_exit_code=2).stderr
    assert not get_status(cluster).is_serving

    run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    train_texts(cluster, "second", texts)
    check_model(cluster, texts)


def test_a_single_node_grows_to_three(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", node_count=1, settings=FAST_SETTINGS)
    train_texts(cluster, "library", CORPORA[0][:100])
    run_command("node", "add", cluster.path, "--count", 2)
    assert "Checked 6 replicas" in run_command("audit", cluster.path).stdout
    kill_node(cluster, "server-1")
    check_model(cluster, CORPORA[0][:100])


def test_node_add_returns_while_a_server_is_dead(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=4)
    terminate_node_processes([cluster.get_node_directory("server-3")])
    run_command("node", "add", cluster.path, "--timeout-seconds", 60)
    run_command("node", "remove", cluster.path, "server-3", "--timeout-seconds", 60)
    wait_until(lambda: get_status(cluster).is_healthy)
