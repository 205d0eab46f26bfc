"""Measure how long a checkpoint of the ledger delays the event loop.

    python benchmarks/ledger_checkpoint.py --shards 18

Each round accepts one checkpoint's worth of updates and saves them, while another task times each iteration.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import struct
import tempfile
import time
from pathlib import Path

import uvloop

from bodega.ledger import commands
from bodega.ledger.database import LedgerDatabase
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.state import LedgerState
from bodega.protocol.manifest import Aggregation, RunManifest, TagManifest, TagScheme

UPDATES_PER_CHECKPOINT = 24_000


async def measure_checkpoints(arguments, database):
    await database.load_live_state()
    tags = TagManifest(TagScheme.SHARED_KEY, b"", "", b"", b"")
    manifest = RunManifest("run", arguments.shards, tags, Aggregation.SUM, 30.0, 3600.0)
    state = LedgerState(manifest, 0, LiveState([Feed() for _ in range(arguments.shards)]), database)
    openings = [commands.Opening(1, "member")] * arguments.sessions
    state.apply_command(0, commands.TickCommand(0, openings, {}))
    for session in state.live.sessions.values():
        session.accepted_ranges = {shard: struct.pack("<II", 0, 1) for shard in range(arguments.shards)}
    gc.collect()
    gc.set_threshold(50_000)  # As in a server process.
    for _ in range(arguments.rounds):
        for _ in range(UPDATES_PER_CHECKPOINT):
            count, index = divmod(state.live.update_count, arguments.sessions)
            ranges = {index % arguments.shards: struct.pack("<II", count + 1, count + 2)}
            state.apply_command(0, commands.AcceptCommand(index + 1, 1, f"{count}", 0, 1, bytes(32), ranges))
        cursors = dict.fromkeys(range(arguments.shards), state.live.position)
        state.apply_command(0, commands.TickCommand(0, [], cursors))
        start_time, delays = time.perf_counter(), []
        checkpoint = asyncio.create_task(database.save_state(state.live))
        while not checkpoint.done():
            step_time = time.perf_counter()
            await asyncio.sleep(0)
            delays.append(time.perf_counter() - step_time)
        checkpoint.result()
        result = {
            "checkpoint_ms": round(1000 * (time.perf_counter() - start_time)),
            "longest_steps_ms": [round(1000 * delay, 1) for delay in sorted(delays)[:-5:-1]],
        }
        print(json.dumps(result))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shards", type=int, default=18)
    parser.add_argument("--sessions", type=int, default=4000)
    parser.add_argument("--rounds", type=int, default=5)
    with tempfile.TemporaryDirectory() as path, contextlib.closing(LedgerDatabase(Path(path))) as database:
        uvloop.run(measure_checkpoints(parser.parse_args(), database))


if __name__ == "__main__":
    main()
