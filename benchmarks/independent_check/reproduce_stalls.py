"""Liveness scenarios on loopback, with the command line only: `reproduce_stalls.py SCENARIO NEW_DIRECTORY`.

Each prints how a healthy member fared, and exits 1 if that misses the scenario's limit.
"""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from bodega.simulation.processes.startup import build_hook_environment

FAULT_VARIABLE = "CHECK_FAULT"
SLOW_SYNC_SECONDS = 0.8  # Below the 1 s after which a leader hands over.
TAKEOVER_SECONDS = 30
COMMAND = [sys.executable, "-m", "bodega"]


def install_fault(runtime) -> None:
    """The runtime hook. A server's faults start once its cluster directory has a file named `fault`."""
    fault, connect, sync_file = os.environ[FAULT_VARIABLE], runtime.network.connect, runtime.disk.sync_file
    node_directory = Path(sys.argv[1]) if len(sys.argv) > 1 else Path()

    def is_active() -> bool:
        return (node_directory / "../../fault").exists()

    async def connect_unless_blocked(process, protocol_factory) -> None:
        if fault in (f"block-{process.role}", f"block-{process.node}"):
            raise ConnectionRefusedError(f"{fault=} blocks {process.name}")
        await connect(process, protocol_factory)

    def sync_slowly(descriptor: int) -> None:
        time.sleep(SLOW_SYNC_SECONDS * is_active())
        sync_file(descriptor)

    runtime.network.connect = connect_unless_blocked
    if fault == "slow-sync":
        runtime.disk.sync_file = sync_slowly
    if fault == "low-disk" and node_directory.name == "server-1":
        runtime.disk.get_free_bytes = lambda _: 2**28 if is_active() else 2**40


class Testbed(contextlib.ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory, self.cluster = directory, directory / "cluster"

    def start_cluster(self, *options: str, fault: str = "none") -> None:
        common_options = ["--registry-processes", "1", "--tag-scheme", "shared-key"]
        self.run_command("init", self.cluster, *common_options, *options)
        self.callback(self.run_command, "down", self.cluster)
        self.run_command("up", self.cluster, "--detach", fault=fault)

    def activate_fault(self) -> None:
        (self.cluster / "fault").touch()

    def run_command(self, *arguments, fault: str = "none") -> str:
        environment = create_environment(self.directory, fault)
        return subprocess.run([*COMMAND, *arguments], env=environment, capture_output=True, text=True).stdout

    def start_member(self, name: str, record_ids, delay_seconds: float = 0, fault: str = "none"):
        path = self.directory / name
        path.with_suffix(".jsonl").write_text(
            "".join(json.dumps({"text": str(i)}) + "\n" for i in record_ids)
        )
        self.run_command("member", "add", self.cluster, name, "--output", f"{path}.toml")
        arguments = ["train", "--credentials", f"{path}.toml", f"{path}.jsonl", "--state-directory", path]
        process = subprocess.Popen(
            [*COMMAND, *arguments, "--delay-seconds-per-record", str(delay_seconds)],
            env=create_environment(self.directory, fault),
            stderr=self.enter_context(path.with_suffix(".log").open("w")),
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def get_state(self, name: str, record_id: int) -> str:
        credentials_path = self.directory / f"{name}.toml"
        return self.run_command("lookup", "--credentials", credentials_path, str(record_id)).split()[0]

    def wait_until_claimed(self, name: str, record_id: int) -> None:
        deadline = time.monotonic() + 60
        while self.get_state(name, record_id) != "claimed":
            if time.monotonic() > deadline:
                raise TimeoutError(f"member {name} did not claim record {record_id} within 60 s")

    def time_member(
        self, process: subprocess.Popen, limit_seconds: float, timeout_seconds: float = 120
    ) -> bool:
        start_time = time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout_seconds)
        seconds = time.monotonic() - start_time
        print(f"exit code {process.returncode} after {seconds:.1f} s; the limit is {limit_seconds} s")
        print(self.run_command("status", self.cluster))
        return process.returncode == 0 and seconds <= limit_seconds


def create_environment(directory: Path, fault: str) -> dict[str, str]:
    return os.environ | {
        **build_hook_environment(directory, f"{Path(__file__).stem}:{install_fault.__name__}"),
        FAULT_VARIABLE: fault,
    }


def run_holder_without_stores(testbed: Testbed) -> bool:
    """P3: a member whose firewall blocks the stores holds records that a healthy member has too."""
    testbed.start_cluster("--lease-seconds", "5", "--progress-timeout-seconds", "10")
    testbed.start_member("holder", range(100), fault="block-store")
    testbed.wait_until_claimed("holder", 0)
    return testbed.time_member(testbed.start_member("healthy", range(100)), 5 + 10 + TAKEOVER_SECONDS)


def run_unreachable_leader(testbed: Testbed) -> bool:
    """P3: a member reaches two servers of three, and every server reaches every other."""
    testbed.start_cluster()
    return testbed.time_member(testbed.start_member("healthy", range(3000), fault="block-server-1"), 45)


def run_low_disk(testbed: Testbed) -> bool:
    """P3: one server of three has 256 MiB free."""
    testbed.start_cluster(fault="low-disk")
    testbed.activate_fault()
    return testbed.time_member(testbed.start_member("healthy", range(3000)), 45)


def run_slow_sync(testbed: Testbed) -> bool:
    """P4: the holder is killed while every fsync is slow. The limit allows 10 s for the update itself."""
    testbed.start_cluster(fault="slow-sync")
    holder = testbed.start_member("holder", range(100), delay_seconds=10)
    testbed.wait_until_claimed("holder", 0)
    waiter = testbed.start_member("healthy", range(100))
    time.sleep(5)
    holder.kill()
    testbed.activate_fault()
    return testbed.time_member(waiter, 30 + TAKEOVER_SECONDS + 10)


def run_cold_queue(testbed: Testbed) -> bool:
    """P4: the survivor has 200 s of unique records before the shared ones."""
    testbed.start_cluster("--lease-seconds", "5")
    holder = testbed.start_member("holder", range(100), delay_seconds=10)
    testbed.wait_until_claimed("holder", 0)
    testbed.start_member("healthy", range(20_100), delay_seconds=0.01)
    time.sleep(10)
    holder.kill()
    time.sleep(5 + TAKEOVER_SECONDS + 5)
    state = testbed.get_state("healthy", 0)
    print(f"35 s after the holder's lease expired, its record is {state}")
    return state != "unclaimed"


SCENARIOS = {
    "cold-queue": run_cold_queue,
    "holder-without-stores": run_holder_without_stores,
    "unreachable-leader": run_unreachable_leader,
    "low-disk": run_low_disk,
    "slow-sync": run_slow_sync,
}

if __name__ == "__main__":
    Path(sys.argv[2]).mkdir(parents=True)
    with Testbed(Path(sys.argv[2]).resolve()) as testbed:
        has_passed = SCENARIOS[sys.argv[1]](testbed)
    sys.exit(not has_passed)
