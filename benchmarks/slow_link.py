"""One member trains through a slow, lossy link; prints its time and the bytes that it sent.

Needs root and `bodega` on the PATH. The cluster and the member each run in a private network namespace. This
process carries their IP packets, with a rate limit, a delay, a bounded queue and random loss.
"""

import argparse
import asyncio
import contextlib
import fcntl
import json
import os
import random
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SERVER_HOST, MEMBER_HOST = "192.0.2.1", "192.0.2.2"
TUNSETIFF, IFF_TUN_WITHOUT_INFO = 0x400454CA, 0x1001
MAX_QUEUED_PACKETS = 100
MACHINES = [
    *(f'name = "server-{number}"\nbase_port = {7400 + 100 * number}' for number in (1, 2, 3)),
    'name = "key"\nbase_port = 7800\nroles = ["key-service"]\nprocess_count = 1',
    'name = "aggregator"\nbase_port = 7900\nroles = ["aggregator"]',
]


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def open_tunnel(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_INFO))
    return descriptor


class Link:
    """One direction."""

    def __init__(self, source, destination, options):
        self.byte_count = 0  # Of IP packets, lost ones included.
        self._source, self._destination, self._options = source, destination, options
        self._free_time = 0.0
        self._random = random.Random(source)
        asyncio.get_running_loop().add_reader(source, self._carry_packet)

    def _carry_packet(self):
        loop, options, packet = asyncio.get_running_loop(), self._options, os.read(self._source, 2**16)
        self.byte_count += len(packet)
        seconds_per_byte = 8 / (options.kbit_per_second * 1000)
        if self._free_time - loop.time() > MAX_QUEUED_PACKETS * 1500 * seconds_per_byte:
            return
        self._free_time = max(self._free_time, loop.time()) + len(packet) * seconds_per_byte
        if self._random.random() >= options.loss:
            loop.call_at(
                self._free_time + options.round_trip_seconds / 2, os.write, self._destination, packet
            )


async def measure_training(options, cleanup):
    def start_process(*arguments):
        process = subprocess.Popen(list(map(str, arguments)), stderr=subprocess.DEVNULL)
        cleanup.callback(process.wait)
        cleanup.callback(process.terminate)
        return process

    server_tunnel, member_tunnel = open_tunnel("server"), open_tunnel("member")
    namespace_pid = start_process("unshare", "--net", "sleep", "infinity").pid
    await asyncio.sleep(0.5)
    in_namespace = ("nsenter", "--net", "--target", str(namespace_pid))
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "link", "set", "member", "netns", namespace_pid)
    for prefix, name, host in (((), "server", SERVER_HOST), (in_namespace, "member", MEMBER_HOST)):
        run_command(*prefix, "ip", "address", "add", f"{host}/24", "dev", name)
        run_command(*prefix, "ip", "link", "set", name, "up")
    uplink, downlink = (
        Link(member_tunnel, server_tunnel, options),
        Link(server_tunnel, member_tunnel, options),
    )

    machines = "".join(f'[[machines]]\nhost = "{SERVER_HOST}"\n{lines}\n' for lines in MACHINES)
    Path("machines.toml").write_text(machines)
    run_command("bodega", "init", "cluster", "--machines", "machines.toml", "--shards", options.shards)
    run_command("bodega", "member", "add", "cluster", "library", "--output", "member.toml")
    for directory in Path("cluster/nodes").iterdir():
        start_process("bodega", "serve", directory)
    Path("corpus.jsonl").write_text("".join(f'{{"text": "record {n}"}}\n' for n in range(options.records)))
    await asyncio.sleep(10)

    start_time = time.monotonic()
    member = await asyncio.create_subprocess_exec(
        *(*in_namespace, "timeout", str(options.timeout_seconds), "bodega", "train", "--json"),
        *("--credentials", "member.toml", "--state-directory", "state", "corpus.jsonl"),
        stdout=subprocess.PIPE,
    )
    output, _ = await member.communicate()
    useful_bytes = options.records * (32 + 16 + 16)  # A blinded element, a registration and a claim.
    return {
        "exit_code": member.returncode,
        "seconds": round(time.monotonic() - start_time),
        "sent_bytes": uplink.byte_count,
        "received_bytes": downlink.byte_count,
        "sent_per_useful_byte": round(uplink.byte_count / useful_bytes, 3),
        "member": json.loads(output or "{}"),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=100_000)
    parser.add_argument("--shards", type=int, default=18)
    parser.add_argument("--kbit-per-second", type=float, default=1000)
    parser.add_argument("--round-trip-seconds", type=float, default=0.3)
    parser.add_argument("--loss", type=float, default=0.02, help="of the packets in each direction")
    parser.add_argument("--timeout-seconds", type=int, default=600)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    with contextlib.ExitStack() as cleanup:
        os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
        print(json.dumps(asyncio.run(measure_training(options, cleanup))))


if __name__ == "__main__":
    main()
