"""Replica hosts on real files, connected in memory, with a state machine that lists its commands."""

import asyncio
import contextlib
import random
import shutil
import threading

import msgspec

from bodega.protocol.errors import RetryableError
from bodega.raft.host import ReplicaHost
from bodega.raft.settings import MAX_PAYLOAD_BYTES, RaftSettings
from bodega.raft.storage import bootstrap_replica
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.volatile_memory import PAGE_BYTES
from tests.waiting import wait_until

GROUP = "group"
SMALL_SETTINGS = RaftSettings(
    tick_seconds=0.02,
    election_ticks=20,
    disk_stall_ticks=20,
    preferred_leader_ticks=10,
    max_append_bytes=2048,
    entry_cache_bytes=2048,
    segment_bytes=2048,
    min_retained_log_bytes=2048,
    snapshot_chunk_bytes=1024,
    snapshot_retry_seconds=0.1,
    retry_seconds=0.05,
)


class FaultyDisk(Disk):
    def __init__(self, volatile_page):
        self.volatile_page = volatile_page
        self.free_bytes = 1 << 40
        self.write_error = None
        self.next_sync_error = None
        self.is_running = threading.Event()
        self.is_running.set()

    def open_volatile_page(self, directory):
        return memoryview(self.volatile_page)

    def get_free_bytes(self, directory):
        return self.free_bytes

    def write_at(self, descriptor, data, offset):
        if self.write_error is not None:
            super().write_at(descriptor, data[: len(data) // 2], offset)
            raise OSError(self.write_error, "injected write error")
        super().write_at(descriptor, data, offset)

    def sync_file(self, descriptor):
        self.is_running.wait(timeout=60)
        error, self.next_sync_error = self.next_sync_error, None
        if error is not None:
            raise OSError(error, "injected sync error")
        super().sync_file(descriptor)


class ListStateMachine:
    def __init__(self, disk, directory, checkpoint_bytes):
        self.disk, self.directory, self.checkpoint_bytes = disk, directory, checkpoint_bytes
        self.applied_index, self.commands, self.leadership = 0, [], None
        if (directory / "data" / "list").exists():
            self.applied_index, self.commands = read_checked_file(
                directory / "data" / "list", tuple[int, list[bytes]], 1
            )

    def apply_command(self, index, command):
        assert index > self.applied_index
        self.applied_index = index
        self.commands.append(command)
        return len(self.commands)

    def is_checkpoint_due(self, log_byte_count):
        return log_byte_count >= self.checkpoint_bytes

    async def save_checkpoint(self):
        return await self.export_snapshot(self.directory)

    async def export_snapshot(self, directory):
        value = (self.applied_index, list(self.commands))
        (directory / "data").mkdir(exist_ok=True)
        write_checked_file(self.disk, directory / "data" / "list", value, 1)
        return value[0]

    async def verify_snapshot(self, directory):
        read_checked_file(directory / "data" / "list", tuple[int, list[bytes]], 1)

    async def run_maintenance(self):
        await asyncio.Event().wait()

    def prepare_leader(self):
        return contextlib.nullcontext()

    async def run_leader(self, leadership):
        self.leadership = leadership
        try:
            await asyncio.Event().wait()
        finally:
            self.leadership = None

    async def close(self):
        assert self.leadership is None


class HostCluster:
    def __init__(self, directory, voters="abc", checkpoint_bytes=1 << 30, **settings):
        self.directory, self.voters, self.checkpoint_bytes = directory, list(voters), checkpoint_bytes
        self.settings = msgspec.structs.replace(SMALL_SETTINGS, **settings)
        self.hosts, self.tasks, self.disks = {}, {}, {}
        self.isolated, self.acknowledged = set(), []
        self.loss_probability = 0.0
        self.random = random.Random(1)
        for name in voters:
            bootstrap_replica(Disk(), directory / name / GROUP, self.voters)

    async def __aenter__(self):
        for name in self.voters:
            self.start_host(name)
        return self

    async def __aexit__(self, *_):
        for name in list(self.hosts):
            await self.stop_host(name)

    def start_host(self, name, is_reboot=True):
        page = bytearray(PAGE_BYTES) if is_reboot else self.disks[name].volatile_page
        disk = self.disks[name] = FaultyDisk(page)

        def send_payload(peer, payload):
            assert len(payload) <= MAX_PAYLOAD_BYTES
            if not {name, peer} & self.isolated and self.random.random() >= self.loss_probability:
                asyncio.get_running_loop().call_soon(self.deliver_payload, peer, payload)

        host_random = random.Random(self.random.random())
        self.hosts[name] = ReplicaHost(
            name, self.directory / name, disk, host_random, self.settings, send_payload, min_free_disk_bytes=1
        )
        self.configure_host(name)
        self.tasks[name] = asyncio.create_task(self.hosts[name].run())

    def configure_host(self, name):
        async def open_state_machine(directory):
            return ListStateMachine(self.disks[name], directory, self.checkpoint_bytes)

        self.hosts[name].set_group(GROUP, self.voters, open_state_machine)

    def set_voters(self, voters):
        self.voters = list(voters)
        for name in self.hosts:
            self.configure_host(name)

    def deliver_payload(self, peer, payload):
        if peer in self.hosts:
            self.hosts[peer].receive_payload(payload)

    async def stop_host(self, name):
        del self.hosts[name]
        self.disks[name].is_running.set()
        task = self.tasks.pop(name)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def wipe_disk(self, name):
        shutil.rmtree(self.directory / name)

    def get_status(self, name):
        return self.hosts[name].get_status()[GROUP]

    def get_leadership(self, name):
        state_machine = self.hosts[name].get_state_machine(GROUP)
        return state_machine and state_machine.leadership

    async def wait_for_leader(self, names=None):
        def find_leader():
            return next(
                (n for n in names or self.hosts if n not in self.isolated and self.get_leadership(n)), None
            )

        return await wait_until(find_leader)

    async def commit_command(self, command):
        while True:
            leadership = self.get_leadership(await self.wait_for_leader())
            try:
                await leadership.propose_command(command)
            except RetryableError:
                await asyncio.sleep(0.005)
            else:
                self.acknowledged.append(command)
                return

    async def commit_commands(self, count, byte_count=100):
        for start in range(0, count, 10):
            commands = [self.random.randbytes(byte_count) for _ in range(min(10, count - start))]
            await asyncio.gather(*map(self.commit_command, commands))

    async def check_convergence(self, names=None):
        """Wait until the replicas hold one list, and check that it has every acknowledged command."""
        await self.commit_commands(1)

        def get_common_list():
            machines = [self.hosts[name].get_state_machine(GROUP) for name in names or self.hosts]
            if all(machines) and all(machine.commands == machines[0].commands for machine in machines):
                return machines[0].commands
            return None

        assert set(self.acknowledged) <= set(await wait_until(get_common_list))
