"""Uploads far beyond the stores' capacity cost only time."""

import asyncio
import threading
import time

from bodega.protocol.identity import Peer, Role
from bodega.runtime.disk import Disk
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import run_scenario

MEMBER_COUNT = 12
BYTES_PER_SECOND = 2.5e6  # Together the uploads take longer than a call's timeout.


class SlowDisk(Disk):
    def __init__(self):
        self.byte_count = 0
        self._lock = threading.Lock()

    def write_at(self, descriptor, data, offset):
        with self._lock:
            self.byte_count += len(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
        super().write_at(descriptor, data, offset)


def test_each_upload_is_written_twice_on_saturated_disks(tmp_path):
    async def scenario(cluster):
        disks = {store: SlowDisk() for store in cluster.stores}
        for store, disk in disks.items():
            await cluster.stop_process(store)
            await cluster.start_store(store, disk)
        numbers = range(1, MEMBER_COUNT + 1)
        cluster.ledger.owners |= {number: number for number in numbers}
        routers = {
            number: cluster.create_router(Peer(Role.MEMBER, f"m{number}", number)) for number in numbers
        }
        _, data = cluster.create_update()
        await asyncio.gather(
            *(upload_blob(routers[number], f"update.{number}.a", data) for number in numbers)
        )
        assert sum(disk.byte_count for disk in disks.values()) < 2.01 * MEMBER_COUNT * len(data)

    run_scenario(tmp_path, scenario, element_count=125_000)
