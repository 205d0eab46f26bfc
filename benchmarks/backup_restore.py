"""Times a restore and a backup of many tags, and the latency of claims during the backup.

    python benchmarks/backup_restore.py [TAG_COUNT [SCAN_RATE...]]

It runs one backup per SCAN_RATE, by default three at the default of `--scan-rate` and one without a limit.
The tags come from a synthetic restore point. It needs about 110 bytes of temporary disk space per tag.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from bodega.cluster.access.tag_keys import find_tag_key
from bodega.cluster.backup.authority import create_authority_file
from bodega.cluster.backup.creation import create_backup
from bodega.cluster.backup.download import DEFAULT_SCAN_RATE
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore import RestoreOptions, restore_cluster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.ledger.live_state import LiveState
from bodega.protocol.ledger_messages import AcceptedUpdate, CloseSession, OpenSession
from bodega.protocol.records.tags import TagArray
from bodega.protocol.run.features import SUPPORTED_FEATURES
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.shard_messages import ClaimTags
from bodega.runtime.config_file import create_config_file
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

SHARD_BITS = 2
RECORDS_PER_UPDATE = 4000
UPDATES_PER_OBJECT = 88  # 8 MiB, as in a real backup.
CLAIM_TAG_COUNT = 1000
CLAIM_INTERVAL_SECONDS = 0.01
BASELINE_SECONDS = 10.0
UNLIMITED_SCAN_RATE = 10**12
RANDOM = np.random.default_rng(0)


def generate_tags(shard: int, tag_count: int) -> TagArray:
    tags = RANDOM.integers(2**64, size=(tag_count, 2), dtype=np.uint64)
    tags[:, 1] = tags[:, 1] >> np.uint64(SHARD_BITS) | np.uint64(shard << (64 - SHARD_BITS))
    return tags


def add_synthetic_updates(repository: BackupRepository, update_count: int) -> None:
    """Add restore point 2, with the updates and a model version that has the initial weights."""
    point = repository.read_point(1)
    numbers = range(1, update_count + 1)
    for shard, items in enumerate(point.history.done_tags):
        shard_numbers = numbers[shard :: 2**SHARD_BITS]
        for start in range(0, len(shard_numbers), UPDATES_PER_OBJECT):
            parts = (
                np.insert(generate_tags(shard, RECORDS_PER_UPDATE), 2, number, axis=1).tobytes()
                for number in shard_numbers[start : start + UPDATES_PER_OBJECT]
            )
            items.append(repository.write_parts(parts))
    updates = [AcceptedUpdate(n, 0, str(n), 1, 0, RECORDS_PER_UPDATE, bytes(32)) for n in numbers]
    model = replace(point.model, version=1, last_update_number=update_count)
    point.history.updates.append(repository.write_value(updates))
    point.history.models.append(repository.write_value([model]))
    state = repository.read_value(point.ledger_state, LiveState)
    state.update_count, state.record_count = update_count, update_count * RECORDS_PER_UPDATE
    repository.write_point(
        replace(
            point,
            number=2,
            model=model,
            record_count=state.record_count,
            ledger_state=repository.write_value(state),
        )
    )


@contextlib.contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - start_time:.2f} s")


async def measure_backups(cluster: ClusterDirectory, directory: Path) -> None:
    credentials = cluster.add_member("member", directory / "member.toml")
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    opening = OpenSession(
        credentials.manifest.tags.test_tag,
        certificate=credentials.tls.certificate,
        features=SUPPORTED_FEATURES,
    )

    async def time_claim(session_id: int, shard: int) -> float:
        request = ClaimTags(shard, session_id, generate_tags(shard, CLAIM_TAG_COUNT).tobytes())
        start_time = time.monotonic()
        await router.call_leader(request)
        return 1000 * (time.monotonic() - start_time)

    async def time_claims_during(label: str, *command: str | Path) -> None:
        session_id = (await router.call_leader(opening)).session_id
        claims: list[asyncio.Task[float]] = []
        with print_duration(label):
            process = await asyncio.create_subprocess_exec(*command)
            while process.returncode is None:
                claims.append(asyncio.create_task(time_claim(session_id, len(claims) % 2**SHARD_BITS)))
                await asyncio.sleep(CLAIM_INTERVAL_SECONDS)
        assert process.returncode == 0
        print("  claims' p50 and p99 in ms:", np.percentile(await asyncio.gather(*claims), [50, 99]).round(1))
        await router.call_leader(CloseSession(session_id))  # Every step starts without open claims.
        await asyncio.sleep(1 + len(claims) / 2000)

    output_path = directory / "timed-backup"
    command = sys.executable, "-m", "bodega", "backup", cluster.path, "--output", output_path
    for scan_rate in sys.argv[2:] or [*3 * [DEFAULT_SCAN_RATE], UNLIMITED_SCAN_RATE]:
        await time_claims_during("no backup", "sleep", str(BASELINE_SECONDS))
        await time_claims_during(f"full backup, {scan_rate=}", *command, f"--scan-rate={scan_rate}")
        await time_claims_during("backup without new updates", *command)
        shutil.rmtree(output_path)
    await router.close()


def main() -> None:
    tag_count = int(sys.argv[1]) if sys.argv[1:] else 40_000_000
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        with tempfile.TemporaryFile(buffering=0) as file, print_duration("plain write of a backup's size"):
            file.writelines([os.urandom(2**20)] * (24 * tag_count // 2**20))
            os.fsync(file.fileno())
        cluster_options = ClusterOptions(
            shard_count=2**SHARD_BITS,
            registry_process_count=1,
            tag_scheme=TagScheme.SHARED_KEY,
            lease_seconds=3600,
        )
        cluster = initialize_cluster(directory / "empty", cluster_options)
        cleanup.callback(stop_cluster, cluster)
        options = RestoreOptions(directory / "authority", directory / "key", previous_run_path=cluster.path)
        create_config_file(directory / "authority", create_authority_file(cluster))
        create_config_file(directory / "key", find_tag_key(cluster))
        asyncio.run(launch_cluster(cluster))
        asyncio.run(create_backup(cluster, repository := BackupRepository(directory / "backup")))
        add_synthetic_updates(repository, tag_count // RECORDS_PER_UPDATE)
        with print_duration("verification"):
            assert repository.verify_points() == {1: [], 2: []}
        with print_duration("restore"):
            restored = restore_cluster(repository, directory / "restored", options).cluster
        stop_cluster(cluster)
        shutil.rmtree(repository.location)
        cleanup.callback(stop_cluster, restored)
        asyncio.run(launch_cluster(restored))
        asyncio.run(measure_backups(restored, directory))


if __name__ == "__main__":
    main()
