"""Entries of release 0.3.0 are replayed under its rules, or replicas would diverge."""

import hashlib
import random

import msgspec

from bodega.ledger import commands
from bodega.protocol.topology import Topology

RELEASED_DIGEST = "967e8f903229"  # What this test computes with the source of release 0.3.0.


def test_entries_of_format_3_get_the_released_verdicts_and_weights(ledger):
    generator, verdicts = random.Random(0), []
    ledger.apply_command(commands.TimelineCommand(2, 3))
    ledger.apply_command(commands.TopologyCommand(Topology(1, {}, {})))
    for step in range(400):
        members = range(1, 3 + step // 50)
        ledger.start_tasks([generator.choice(members)], generator.choice([100, 100_000]))
        verdict = ledger.submit_update(
            generator.choice(members),
            generator.choice([10, 100]),
            norm=9000.0 if step % 41 == 5 else generator.random(),
            base_version=ledger.live.model.version,
            work=generator.choice([0, 1000, 10**6, 10**8]),
        )
        verdicts.append((verdict.accepted, verdict.outlier))
        if step % 3 == 0:
            ledger.publish_model()
        if step == 300:
            ledger.apply_command(commands.RevokeCommand(1))
    results = msgspec.msgpack.encode([verdicts, ledger.list_released_weight_fields()])
    assert hashlib.sha256(results).hexdigest()[:12] == RELEASED_DIGEST
    live = ledger.live
    assert not any((live.weighting.member_sizes, live.weighting.statements, live.outliers.largest_accepted))


def test_upgrade_ends_the_running_tasks_and_an_election_does_not(ledger):
    ledger.apply_command(commands.TimelineCommand(2, 3))
    ledger.start_tasks([1, 2])
    ledger.apply_command(commands.TimelineCommand(3, 4))
    ledger.start_tasks([3, 4])
    ledger.apply_command(commands.TimelineCommand(4, 4))
    assert ledger.submit_update(3).share == 0.5
