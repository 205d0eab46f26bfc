"""A member with 15 million records misses the takeover deadline while its trainer runs Python code.

Trigger: one member is killed while it holds 2,000 records that the survivor has registered. The survivor
uses the synchronous client with default settings, and its steps spend 0.2 s splitting a document with
`re.findall`.

Result: the survivor searches its whole queue for the freed tags. Beyond 5.6 million records that queue is
in a file, which the search reads with one seek and one read per 128 records. Each system call releases
the GIL, and getting it back from the trainer takes at least the switch interval of 5 ms. The takeover
needs 44 s to over a minute. That varies from run to run.

The control's steps sleep instead. The shared-key scheme and the short lease only shorten the case.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, add_member, run_bodega, run_case, start_cluster, wait_until, write_corpus

import bodega

UNIQUE_RECORD_COUNT = 15_000_000
SHARED_TEXTS = [f"shared {index}" for index in range(2000)]
DOCUMENT = "some words of a long document " * 20_000
LEASE_SECONDS = 10
TIMEOUT_SECONDS = 60
HOLDER_SOURCE = """
import time
from pathlib import Path

import bodega

with bodega.Client("holder.toml", ["shared.jsonl"], "state-holder") as client:
    for task in client.iter_tasks():
        Path("held_count").write_text(str(sum(map(len, task.iter_batches(auto_mark=False)))))
        time.sleep(600)
"""


def run_step():
    end_time = time.monotonic() + 0.2
    while time.monotonic() < end_time:
        time.sleep(0.01) if IS_CONTROL else re.findall(r"\w+", DOCUMENT)


def check_promise():
    start_cluster("--tag-scheme", "shared-key", "--lease-seconds", LEASE_SECONDS)
    write_corpus("shared.jsonl", SHARED_TEXTS)
    with open("unique.jsonl", "w") as file:
        file.writelines(f'{{"text": "unique {index}"}}\n' for index in range(UNIQUE_RECORD_COUNT))
    add_member("holder")
    holder = subprocess.Popen([sys.executable, "-c", HOLDER_SOURCE])
    assert wait_until(
        lambda: Path("held_count").exists() and Path("held_count").read_text() == str(len(SHARED_TEXTS))
    )

    with bodega.Client(add_member("survivor"), ["shared.jsonl", "unique.jsonl"], "state") as client:
        record_count = UNIQUE_RECORD_COUNT + len(SHARED_TEXTS)
        assert wait_until(lambda: client.get_statistics().registered_record_count == record_count, 150)
        holder.kill()
        expiry_time = time.monotonic() + LEASE_SECONDS  # At the latest.
        for task in client.iter_tasks():
            delta = {name: 0 * tensor for name, tensor in task.load_model().items()}
            for _ in task.iter_batches():
                run_step()
                delay_seconds = time.monotonic() - expiry_time
                count = client.get_statistics().taken_over_record_count
                if count >= len(SHARED_TEXTS) or delay_seconds > TIMEOUT_SECONDS:
                    states = run_bodega("lookup", "--credentials", "holder.toml", *SHARED_TEXTS).stdout
                    summary = (
                        f"{delay_seconds:.1f} s after the lease's end, "
                        f"{count} of {len(SHARED_TEXTS)} records were "
                        f"taken over; lookup then finds {states.count('unclaimed')} unclaimed"
                    )
                    print(summary)
                    return summary if delay_seconds > 30 else None
            task.submit(delta)
    return None


run_case(check_promise)
