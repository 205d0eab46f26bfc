"""Fills the file system of some nodes under load, frees it again, and checks that nothing was lost.

    python -m benchmarks.size_full_disk /mnt/small --node server-2

MOUNT_POINT must be an otherwise unused file system of 2 to 4 GiB, such as a loop mount.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
from pathlib import Path

import click

from bodega.bench import steady
from bodega.bench.load import SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import start_testbed
from bodega.cluster import launcher
from bodega.cluster.status import fetch_status, poll_cluster
from bodega.node import supervisor
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.config_file import write_config_file

MAX_FILE_SYSTEM_BYTES = 4 * 2**30
STAGE_SECONDS = 12
CLAIMS_PER_SECOND = 50


def set_free_bytes(filler_path, free_bytes):
    """Resize the filler so that `free_bytes` remain. With 0, take the blocks reserved for root too."""
    with filler_path.open("ab", buffering=0) as file:
        size = max(0, filler_path.stat().st_size + shutil.disk_usage(filler_path).free - free_bytes)
        file.truncate(min(size, filler_path.stat().st_size))
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, size + 1)
            while not free_bytes:
                file.write(bytes(4096))


async def move_nodes(testbed, nodes, directory):
    paths = [testbed.cluster.get_node_directory(node) for node in nodes]
    supervisor.stop_nodes(paths)
    for path in paths:
        path.symlink_to(shutil.move(path, directory))
    testbed.pids |= launcher.start_cluster(testbed.cluster)
    await launcher.wait_until_serving(testbed.cluster, process_names=list(testbed.pids))


async def print_trainer_output(testbed):
    """Show what a member sees. The trainer delays each batch, so it submits nothing before it is killed."""
    directory = Path(tempfile.mkdtemp(dir=testbed.cluster.path))
    write_config_file(directory / "credentials.toml", testbed.create_members(1)[0])
    (directory / "records.txt").write_text("\n".join(f"{directory.name} {index}" for index in range(100)))
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "bodega", "train", "records.txt", "--credentials=credentials.toml"),
        *("--state-directory=state", "--tagging-workers=0", "--delay-seconds-per-record=60"),
        cwd=directory,
        stderr=asyncio.subprocess.PIPE,
    )
    await asyncio.sleep(STAGE_SECONDS)
    process.kill()
    for line in (await process.communicate())[1].decode().splitlines():
        print("  member:", line)


async def report_stage(testbed):
    async def count_accepted_records():
        poll = await poll_cluster(testbed.router)
        return poll.get_highest_metric(LEDGER_GROUP, "accepted_records_total")

    start_count = await count_accepted_records()
    await print_trainer_output(testbed)
    print(f"  accepted records: {start_count} to {await count_accepted_records()}")
    for problem in (await fetch_status(testbed.cluster)).problems:
        print("  operator:", problem.description, flush=True)


async def run_check(directory, nodes):
    options = BenchOptions(update_size=2000, register=True)
    async with start_testbed(options) as testbed:
        await move_nodes(testbed, nodes, directory)
        async with steady.start_steady_load(testbed, options, 16) as workers:
            stages = {"low": 100 * 2**20, "full": 0, "freed": MAX_FILE_SYSTEM_BYTES}
            load = asyncio.create_task(
                steady.run_phase(workers, 2 + len(stages) * STAGE_SECONDS, CLAIMS_PER_SECOND)
            )
            await asyncio.sleep(2)
            for name, free_bytes in stages.items():
                set_free_bytes(directory / "filler", free_bytes)
                print(f"{name}: {shutil.disk_usage(directory).free} bytes are free")
                await report_stage(testbed)
            await load
            await launcher.wait_until_serving(testbed.cluster, process_names=list(testbed.pids))
            await testbed.wait_until_quiescent()
            logs = [await worker.call_method(SteadyLoad.get_answer_log) for worker in workers]
        if violations := await steady.find_violations(testbed, logs):
            raise click.ClickException(f"the check found {violations}")
        print("every process is serving, the replicas agree, and the model is exact")


@click.command(help=__doc__)
@click.argument("mount_point", type=click.Path(exists=True, file_okay=False))
@click.option("--node", "nodes", multiple=True, default=["server-1", "server-2", "server-3"])
def main(mount_point, nodes):
    if (total_bytes := shutil.disk_usage(mount_point).total) > MAX_FILE_SYSTEM_BYTES:
        raise click.UsageError(f"{mount_point} has {total_bytes} bytes; the limit is {MAX_FILE_SYSTEM_BYTES}")
    with tempfile.TemporaryDirectory(dir=mount_point) as directory:
        asyncio.run(run_check(Path(directory).resolve(), nodes))


if __name__ == "__main__":
    main()
