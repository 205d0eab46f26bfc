"""Times recovery from a loss of all packets: `reproduce_tcp_backoff.py NEW_DIRECTORY SECONDS`.

TCP doubles its retransmission timeout during the partition, which a simulated network does not. The
cluster runs in a new network namespace, so this needs root and touches no other traffic.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from reproduce_stalls import Testbed

RECOVERY_LIMIT_SECONDS = 15
_IN_NAMESPACE_ARGUMENT = "--in-new-namespace"


def run_partition(testbed: Testbed, partition_seconds: float) -> bool:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    testbed.start_cluster("--registry-processes", "2")
    if not testbed.time_member(testbed.start_member("before", range(3000)), RECOVERY_LIMIT_SECONDS):
        raise RuntimeError("the cluster does not serve before the partition")
    subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
    time.sleep(partition_seconds)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    member = testbed.start_member("after", range(3000, 6000))
    return testbed.time_member(member, RECOVERY_LIMIT_SECONDS, timeout_seconds=150)


if __name__ == "__main__":
    if sys.argv[-1] != _IN_NAMESPACE_ARGUMENT:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, _IN_NAMESPACE_ARGUMENT])
    Path(sys.argv[1]).mkdir(parents=True)
    with Testbed(Path(sys.argv[1]).resolve()) as testbed:
        has_passed = run_partition(testbed, float(sys.argv[2]))
    sys.exit(not has_passed)
