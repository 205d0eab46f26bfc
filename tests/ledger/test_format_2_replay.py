"""Ledgers of release 0.2.0 continue alike on every replica, wherever each one saved its state."""

import asyncio
import collections
import contextlib
import lzma

import msgspec

from bodega.ledger import commands
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from tests.ledger.mean_ledger import Ledger
from tests.ledger.released_ledgers import FIXTURE_PATH


def continue_replica(directory, entries, database):
    """Return its state and weights after the old entries, and its weights and digest after some new ones."""
    directory.mkdir()
    (directory / DATABASE_FILE_NAME).write_bytes(database)
    with contextlib.closing(Ledger(directory)) as ledger:
        for entry in entries[ledger.live.applied_index :]:
            ledger.apply_command(commands.decode_command(entry))
        old_state, old_weights = msgspec.msgpack.encode(ledger.live), ledger.list_weights()
        ledger.apply_command(commands.TimelineCommand(2, commands.COMMAND_FORMAT_VERSION))
        for member in (1, 2, 1):
            ledger.submit_update(member, norm=1e-3)
        assert ledger.publish_model().last_update_number == ledger.live.update_count
        updates = ledger.list_updates()
        assert all(update.weight.clip_factor * update.norm <= 1e4 for update in updates[len(old_weights) :])
        for update in updates:
            verdict = ledger.state.find_verdict(update.session_id, update.member_number, update.update_id)
            assert verdict.update_number == update.update_number
        return (
            old_state,
            old_weights,
            ledger.list_weights(),
            asyncio.run(ledger.database.compute_digest(ledger.live)),
        )


def test_replicas_agree_wherever_format_2_saved_its_state(tmp_path):
    counts = collections.Counter()
    for seed, (entries, databases) in enumerate(
        msgspec.msgpack.decode(lzma.decompress(FIXTURE_PATH.read_bytes()))
    ):
        *results, expected = (  # The last replica replays nothing, so its old results are those of 0.2.0.
            continue_replica(tmp_path / f"{seed}-{index}", entries, database)
            for index, database in enumerate(databases)
        )
        assert all(result == expected for result in results), seed
        _, old_weights, weights, _ = expected
        counts["clipped"] += any(weight.is_clipped for weight in old_weights)
        counts["deferred"] += len(weights) > len(old_weights) + 3
    assert min(counts["clipped"], counts["deferred"]) >= 3, counts
