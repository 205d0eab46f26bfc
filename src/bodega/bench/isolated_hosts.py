"""Gives each server of a local cluster its own network namespace, block device and cgroup. It needs root."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from bodega.bench.delay_lines import open_tap_device, run_delay_line
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.machines import Machine
from bodega.node.supervisor import LocalProcess
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.topology import ProcessRole
from bodega.runtime.paths import path_exists

_PROGRAMS = ("ip", "tc", "nft", "mkfs.ext4", "mount")
_SUBNET = "198.18.0"  # Reserved for benchmarks. It exists only inside the namespaces.
_HUB = "hub"  # The namespace of the bridge, the members, the operator and the key service.
_HUB_ADDRESS = f"{_SUBNET}.254"
_CGROUP_ROOT = Path("/sys/fs/cgroup")
_DISK_BYTES = 64 * 2**30  # Sparse.
_CPU_PERIOD_MICROSECONDS = 100_000
_LINK_QUEUE = ("burst", "128kb", "latency", "50ms")
# One way, between a zone and the hub. The round trips between the zones then take 30, 55 and 80 ms.
_ZONE_DELAY_SECONDS = (0.00125, 0.01375, 0.02625)


def check_requirements() -> None:
    if os.geteuid():
        raise InputError(
            "--scenario slow-server needs root, because it creates network namespaces, loop devices and "
            "cgroups; without root, `bodega simulate-seeds` has slow disks and links"
        )
    if missing_names := [name for name in _PROGRAMS if shutil.which(name) is None]:
        raise InputError(f"--scenario slow-server needs these programs on PATH: {', '.join(missing_names)}")


def _run_command(*arguments: object) -> None:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=False)
    if result.returncode:
        raise BodegaError(f"`{' '.join(result.args)}` failed: {result.stderr.strip()}")


def _enter_network_namespace(descriptor: int) -> None:
    """It applies to the calling thread, and to the threads and processes that it starts."""
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0):
        raise OSError(ctypes.get_errno(), "setns failed")


class IsolatedHosts:
    def __init__(self, name_prefix: str, cleanup: contextlib.ExitStack) -> None:
        """The calling thread stays in the hub's namespace until `cleanup` removes all resources."""
        self.addresses: dict[str, str] = {}  # By node.
        self._prefix = f"{name_prefix}-{os.getpid()}"
        self._cleanup = cleanup
        self._devices: dict[str, str] = {}  # The major and minor number of each node's disk.
        self._bridges: dict[str, str] = {}  # By node. Each zone has one, in the hub's namespace.
        self._pids: dict[tuple[str, ProcessRole], list[int]] = {}  # By node and role.
        self._is_cgroup_v2 = path_exists(_CGROUP_ROOT / "cgroup.controllers")
        self._create_namespace(_HUB)
        self._run_in(_HUB, "ip", "link", "add", "bridge0", "up", "type", "bridge")
        self._run_in(_HUB, "ip", "address", "add", f"{_HUB_ADDRESS}/24", "dev", "bridge0")
        cleanup.enter_context(self._enter_namespace(_HUB))

    def assign_hosts(self, machines: list[Machine]) -> list[Machine]:
        servers = [machine for machine in machines if ProcessRole.STORE in machine.roles]
        for index, zone in enumerate(sorted({machine.zone for machine in servers})):
            bridge = self._create_zone(index)
            for machine in servers:
                if machine.zone == zone:
                    self._create_host(machine.name, bridge)
        return [msgspec.structs.replace(m, host=self.addresses.get(m.name, _HUB_ADDRESS)) for m in machines]

    @contextlib.contextmanager
    def mount_disks(self, cluster: ClusterDirectory) -> Iterator[None]:
        """On a shared file system, a throttled process would delay the journal commits of all others."""
        with contextlib.ExitStack() as mounts:
            for node in self.addresses:
                directory, image_path = (
                    cluster.get_node_directory(node) / "data",
                    cluster.path / f"{node}.img",
                )
                directory.mkdir(exist_ok=True)
                with image_path.open("wb") as image:
                    image.truncate(_DISK_BYTES)
                features = "lazy_itable_init=1,lazy_journal_init=1"
                _run_command("mkfs.ext4", "-q", "-J", "size=16", "-E", features, "-d", directory, image_path)
                _run_command("mount", "-o", "loop,discard,noinit_itable", image_path, directory)
                mounts.callback(_run_command, "umount", "--lazy", directory)
                device = directory.stat().st_dev
                self._devices[node] = f"{os.major(device)}:{os.minor(device)}"
            yield

    async def launch_cluster(self, cluster: ClusterDirectory, cpus: list[int] | None) -> dict[str, int]:
        def spawn_process(process: LocalProcess) -> int:
            if (node := process.node_directory.name) not in self.addresses:
                return process.spawn(cpus=cpus)
            with self._enter_namespace(node):
                pid = process.spawn(cpus=cpus)
            self._pids.setdefault((node, processes[process.name].role), []).append(pid)
            for controller in ("blkio", "cpu"):
                (self._get_cgroup(node, controller) / "cgroup.procs").write_text(str(pid))
            return pid

        processes = cluster.read_topology().processes
        return await launcher.launch_processes(
            cluster,
            processes.values(),
            lambda names: launcher.wait_until_serving(cluster, process_names=names),
            spawn_process,
        )

    @contextlib.contextmanager
    def limit_disk(self, node: str, unit: str, count_per_second: int) -> Iterator[None]:
        """Limit the reads, and separately the writes. `unit` is "bps" or "iops"."""

        def set_limit(count: int | None) -> None:
            cgroup, device = self._get_cgroup(node, "blkio"), self._devices[node]
            for direction in ("read", "write"):
                if self._is_cgroup_v2:
                    (cgroup / "io.max").write_text(f"{device} {direction[0]}{unit}={count or 'max'}")
                else:
                    (cgroup / f"blkio.throttle.{direction}_{unit}_device").write_text(
                        f"{device} {count or 0}"
                    )

        set_limit(count_per_second)
        try:
            yield
        finally:
            set_limit(None)

    @contextlib.contextmanager
    def limit_cpu(self, node: str, core_count: float) -> Iterator[None]:
        path = self._get_cgroup(node, "cpu") / ("cpu.max" if self._is_cgroup_v2 else "cpu.cfs_quota_us")
        path.write_text(str(round(core_count * _CPU_PERIOD_MICROSECONDS)))
        try:
            yield
        finally:
            path.write_text("max" if self._is_cgroup_v2 else "-1")

    @contextlib.contextmanager
    def pause_repeatedly(
        self, node: str, role: ProcessRole | None, pause_seconds: float, run_seconds: float
    ) -> Iterator[None]:
        """Stop and continue the processes of `node` that have `role`, or all of them."""
        pids = [
            p for key, pids in self._pids.items() if key[0] == node and role in (None, key[1]) for p in pids
        ]
        has_ended = threading.Event()

        def send_signals() -> None:
            while not has_ended.is_set():
                for number, seconds in ((signal.SIGSTOP, pause_seconds), (signal.SIGCONT, run_seconds)):
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(seconds)

        thread = threading.Thread(target=send_signals)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    @contextlib.contextmanager
    def limit_link(self, node: str, bits_per_second: int) -> Iterator[None]:
        """Limit each direction."""
        with contextlib.ExitStack() as limits:
            for namespace, device in ((node, "eth0"), (_HUB, node)):
                root = ("dev", device, "root")
                self._run_in(
                    namespace, "tc", "qdisc", "add", *root, "tbf", "rate", bits_per_second, *_LINK_QUEUE
                )
                limits.callback(self._run_in, namespace, "tc", "qdisc", "del", *root)
            yield

    def drop_packets(
        self, node: str, percent: int, peer: str | None = None
    ) -> contextlib.AbstractContextManager[None]:
        """Drop packets that reach `node` from `peer`, or from anywhere."""
        return self._drop_input(node, f"ip saddr {self.addresses[peer]}" if peer else "iif eth0", percent)

    @contextlib.contextmanager
    def drop_sent_packets(self, node: str, percent: int) -> Iterator[None]:
        """The receivers drop them, because TCP would repeat a packet that its own host drops at once."""
        with contextlib.ExitStack() as rules:
            for receiver in {_HUB, *self.addresses} - {node}:
                rules.enter_context(self._drop_input(receiver, f"ip saddr {self.addresses[node]}", percent))
            yield

    @contextlib.contextmanager
    def _drop_input(self, node: str, source: str, percent: int) -> Iterator[None]:
        self._run_in(
            node,
            "nft",
            "add table inet loss; add chain inet loss input { type filter hook input priority 0; }; "
            f"add rule inet loss input {source} numgen random mod 100 < {percent} drop",
        )
        try:
            yield
        finally:
            self._run_in(node, "nft", "delete table inet loss")

    @contextlib.contextmanager
    def disconnect_host(self, node: str) -> Iterator[None]:
        self._run_in(_HUB, "ip", "link", "set", node, "nomaster")
        try:
            yield
        finally:
            self._run_in(_HUB, "ip", "link", "set", node, "master", self._bridges[node])

    def _create_zone(self, index: int) -> str:
        """Return the zone's bridge, which a delay line joins to that of the hub."""
        bridge, descriptors = f"bridge{index + 1}", []
        self._run_in(_HUB, "ip", "link", "add", bridge, "up", "type", "bridge")
        for device, master in ((f"zone{index}", bridge), (f"hub{index}", "bridge0")):
            descriptors.append(open_tap_device(device))
            self._cleanup.callback(os.close, descriptors[-1])
            self._run_in(_HUB, "ip", "link", "set", device, "up", "master", master, "txqueuelen", 10_000)
        delay_seconds = _ZONE_DELAY_SECONDS[index % len(_ZONE_DELAY_SECONDS)]
        self._cleanup.enter_context(run_delay_line((descriptors[0], descriptors[1]), delay_seconds))
        return bridge

    def _create_host(self, node: str, bridge: str) -> None:
        self._bridges[node] = bridge
        self.addresses[node] = address = f"{_SUBNET}.{len(self.addresses) + 1}"
        self._create_namespace(node)
        peer = ("peer", "name", "eth0", "netns", self._get_name(node))
        self._run_in(_HUB, "ip", "link", "add", node, "up", "master", bridge, "type", "veth", *peer)
        self._run_in(node, "ip", "address", "add", f"{address}/24", "dev", "eth0")
        self._run_in(node, "ip", "link", "set", "eth0", "up")
        for cgroup in {self._get_cgroup(node, controller) for controller in ("blkio", "cpu")}:
            try:
                cgroup.mkdir()
            except OSError as error:
                raise InputError(f"cannot create the cgroup {cgroup}: {error.strerror}") from None
            self._cleanup.callback(cgroup.rmdir)

    def _create_namespace(self, node: str) -> None:
        _run_command("ip", "netns", "add", self._get_name(node))
        self._cleanup.callback(_run_command, "ip", "netns", "delete", self._get_name(node))
        self._run_in(node, "ip", "link", "set", "lo", "up")

    @contextlib.contextmanager
    def _enter_namespace(self, node: str) -> Iterator[None]:
        with (
            Path("/proc/thread-self/ns/net").open("rb") as previous,
            Path("/run/netns", self._get_name(node)).open("rb") as target,
        ):
            _enter_network_namespace(target.fileno())
            try:
                yield
            finally:
                _enter_network_namespace(previous.fileno())

    def _run_in(self, node: str, *arguments: object) -> None:
        with self._enter_namespace(node):
            _run_command(*arguments)

    def _get_name(self, node: str) -> str:
        return f"{self._prefix}-{node}"

    def _get_cgroup(self, node: str, controller: str) -> Path:
        return _CGROUP_ROOT / ("" if self._is_cgroup_v2 else controller) / self._get_name(node)
