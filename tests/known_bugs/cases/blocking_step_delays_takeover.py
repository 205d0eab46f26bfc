"""A live client whose step blocks its event loop takes nothing over until the step ends.

Trigger: an AsyncClient has found 300 records contested. Its steps take 60 s and block the loop. The
holder is killed.

Result: the renewal process keeps the client live, but only the event loop claims, so the records stay
unclaimed. `--control` has steps of the same length that await instead.
"""

import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, add_member, get_status, run_bodega, run_case, wait_until, write_corpus

SHARED_TEXTS = [f"shared {index}" for index in range(300)]
CLIENT_PROGRAM = """
import asyncio, sys, time
from pathlib import Path
import bodega

async def train_records(name, is_blocking):
    async with bodega.AsyncClient(f"{name}.toml", [f"{name}.jsonl"], f"{name}-state") as client:
        async for task in client.iter_tasks(4096):
            async for batch in task.iter_batches(10):
                await asyncio.sleep(4)
                Path(f"{name}.ready").write_text(str(client.get_statistics().contested_record_count))
                time.sleep(60) if is_blocking else await asyncio.sleep(60)

asyncio.run(train_records(sys.argv[1], sys.argv[2] == "True"))
"""


def count_unclaimed_records():
    result = run_bodega("lookup", "--credentials", "waiter.toml", *SHARED_TEXTS)
    return result.stdout.count("unclaimed")


def start_client(name, texts, is_blocking):
    add_member(name)
    write_corpus(f"{name}.jsonl", texts)
    client = subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, name, str(is_blocking)])
    assert wait_until(Path(f"{name}.ready").exists)
    return client


def check_promise():
    run_bodega("init", "cluster", "--lease-seconds", 5)
    run_bodega("up", "cluster", "--detach")
    holder = start_client("holder", SHARED_TEXTS, is_blocking=False)
    start_client(
        "waiter", [*SHARED_TEXTS, *(f"own {index}" for index in range(100))], is_blocking=not IS_CONTROL
    )
    assert count_unclaimed_records() == 0
    assert Path("waiter.ready").read_text() == str(len(SHARED_TEXTS))
    holder.kill()
    assert wait_until(lambda: get_status()["timed_out_session_count"])
    wait_until(lambda: not count_unclaimed_records(), 35)
    assert get_status()["timed_out_session_count"] == 1, "the waiter has lost its lease"
    return (
        f"{count} records are unclaimed 35 s after the expiry"
        if (count := count_unclaimed_records())
        else None
    )


run_case(check_promise)
