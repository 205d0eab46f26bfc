"""Kills, pauses, wipes and fills a store in turn during uploads, under `bodega bench --scenario model`.

    python benchmarks/store_faults.py --duration 60 --sessions 256

The options are those of `bodega bench`, whose check finds every accepted update in the final model.
A file size limit stands in for the full disk, so that the script needs no privileges.
"""

import asyncio
import contextlib
import resource
import runpy
import shutil
import sys
import time
from unittest import mock

import psutil

from bodega.bench import model
from bodega.bench.testbed import start_testbed
from bodega.cluster import launcher
from bodega.protocol.ledger_messages import CountAcceptedUpdates

FAULT_SECONDS = 8.0
POLL_SECONDS = 0.01


async def wait_until(predicate):
    while not (result := predicate()):
        await asyncio.sleep(POLL_SECONDS)
    return result


async def inject_fault(testbed, store, fault):
    [directory] = testbed.cluster.path.glob(f"nodes/*/data/{store}")
    process = psutil.Process(testbed.pids[store])
    await wait_until(lambda: any(directory.glob("blobs/*.partial")))
    if fault == "fill":
        limits = process.rlimit(resource.RLIMIT_FSIZE)
        process.rlimit(resource.RLIMIT_FSIZE, (2**21, limits[1]))
        await asyncio.sleep(FAULT_SECONDS)
        process.rlimit(resource.RLIMIT_FSIZE, limits)
        return
    process.suspend()
    if fault == "pause":
        try:
            await asyncio.sleep(FAULT_SECONDS)
        finally:
            process.resume()
        return
    if fault == "wipe":
        await asyncio.to_thread(shutil.rmtree, directory / "blobs")
    process.kill()
    await asyncio.sleep(FAULT_SECONDS)
    testbed.pids.update(await launcher.launch_cluster(testbed.cluster))


async def inject_faults(testbed):
    """Print the acceptances during each fault. The wipe is last, so no fault overlaps its repair."""
    stores = testbed.router.topology.active_stores
    for index, fault in enumerate(["kill", "pause", "fill", "wipe"]):
        await asyncio.sleep(FAULT_SECONDS / 2)
        first_count = update_count = await testbed.router.call_leader(CountAcceptedUpdates())
        injection = asyncio.create_task(inject_fault(testbed, stores[index % len(stores)], fault))
        acceptance_time, max_gap_seconds = time.monotonic(), 0.0
        while not (await asyncio.wait([injection], timeout=0.1))[0]:
            max_gap_seconds = max(max_gap_seconds, time.monotonic() - acceptance_time)
            if (new_count := await testbed.router.call_leader(CountAcceptedUpdates())) > update_count:
                update_count, acceptance_time = new_count, time.monotonic()
        injection.result()
        print(f"{fault}: {update_count - first_count} updates, {max_gap_seconds=:.1f}", file=sys.stderr)


@contextlib.asynccontextmanager
async def start_faulty_testbed(*arguments, **options):
    async with start_testbed(*arguments, **options) as testbed:
        testbed.read_cpu_seconds = mock.Mock(wraps=testbed.read_cpu_seconds)

        async def inject_after_warm_up():
            await wait_until(lambda: testbed.read_cpu_seconds.called)
            await inject_faults(testbed)

        faults = asyncio.create_task(inject_after_warm_up())
        yield testbed
        if faults.cancel():
            raise RuntimeError("the load ended before the last fault; raise --duration")
        faults.result()


if __name__ == "__main__":
    sys.argv[1:1] = ["bench", "--scenario", "model"]
    with mock.patch.object(model, "start_testbed", start_faulty_testbed):
        runpy.run_module("bodega", run_name="__main__")
