"""Random `mean` ledgers, as release 0.2.0 (commit 12c6ecb) logs and saves them.

    OLD_PYTHON released_ledgers.py

writes released_ledgers.msgpack.xz: for each seed, the log entries and the database at several indexes.
"""

import asyncio
import lzma
import random
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from bodega.ledger import commands
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.state import LedgerState
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.run.manifest import Aggregation, RunManifest, TagManifest, TagScheme

FIXTURE_PATH = Path(__file__).with_suffix(".msgpack.xz")
MANIFEST = RunManifest(
    "run", 1, TagManifest(TagScheme.SHARED_KEY, b"", "", b"", b""), Aggregation.MEAN, 600.0
)
ELEMENT_COUNT = 100
_STEP_COUNT = 150


def iter_commands(generator, live):
    """Few members with differing norms, so that many updates are deferred or clipped."""
    member_count = generator.randint(2, 4)
    scales = [generator.choice([1e-3, 1.0, 1.0, 50.0, 1e9]) for _ in range(member_count)]
    yield commands.TimelineCommand(1)
    yield commands.TickCommand(0, [commands.Opening(number + 1, "") for number in range(member_count)], {})
    yield commands.PublishCommand(ModelVersion(0, bytes(32), 0))
    update_ids = {}
    for step in range(generator.randint(10, _STEP_COUNT)):
        [member] = generator.choices(range(1, member_count + 1), [30, 3, 1, 1][:member_count])
        action = generator.choice(["tick", "task", "accept", "accept", "publish"])
        if action == "tick":
            yield commands.TickCommand(generator.choice([100, 4000]), [], {})
        elif action == "task":
            member = generator.randint(1, member_count)
            update_ids[member] = str(step)
            yield commands.TaskCommand(member, member, str(step), generator.choice([0, 100, 300, 4096]))
        elif action == "accept":
            norm = scales[member - 1] * generator.choice([0, 1, 1, 2, 10]) * generator.random()
            yield commands.AcceptCommand(
                session_id=member,
                member_number=member,
                update_id=update_ids.pop(member, str(step)),
                base_version=max(0, live.model.version - generator.randint(0, 2)),
                record_count=generator.randint(1, 300),
                digest=bytes(32),
                shard_ranges={0: np.array([step, step + 1], "<u4").tobytes()},
                norm=norm,
                buffer_norm=generator.choice([1.0, 1.0, 1.0, 9.0]),
            )
        else:
            yield commands.PublishCommand(
                ModelVersion(live.model.version + 1, bytes(32), live.final_update_count)
            )


async def write_ledger(seed, directory):
    from bodega.ledger.storage.database import (  # With the interface of 0.2.0.
        DATABASE_FILE_NAME,
        LedgerDatabase,
    )

    async def save_database():
        await database.save_state(live)
        with tempfile.TemporaryDirectory() as copy_directory:
            await database.copy_to(Path(copy_directory))
            databases.append(Path(copy_directory, DATABASE_FILE_NAME).read_bytes())

    generator, database, live = random.Random(seed), LedgerDatabase(directory), LiveState([Feed()])
    await database.load_live_state()
    state, entries, databases = LedgerState(MANIFEST, ELEMENT_COUNT, live, database), [], []
    for index, command in enumerate(iter_commands(generator, live), 1):
        if index in (1, 9, 50):
            await save_database()
        entries.append(commands.encode_command(command))
        state.apply_command(index, command)
    await save_database()
    return entries, databases


def write_fixture():
    ledgers = []
    for seed in range(24):
        with tempfile.TemporaryDirectory() as directory:
            ledgers.append(asyncio.run(write_ledger(seed, Path(directory))))
    FIXTURE_PATH.write_bytes(lzma.compress(msgspec.msgpack.encode(ledgers)))


if __name__ == "__main__":
    write_fixture()
