"""Entries without a decision get the results of release 0.4.0, or replicas would diverge."""

import contextlib
import hashlib
import random

import msgspec

from bodega.ledger import commands
from bodega.ledger.state import LedgerState
from bodega.protocol.topology import Topology
from tests.ledger.mean_ledger import Ledger
from tests.ledger.released_ledgers import ELEMENT_COUNT, MANIFEST

RELEASED_DIGEST = "78751a43af7a"  # What this test computes with the source of release 0.4.0.


def iter_results(ledger, generator):
    ledger.apply_command(commands.TimelineCommand(1, 4))
    ledger.advance_time(0, [commands.Opening(number, "") for number in range(1, 41)])
    ledger.publish_model()
    ledger.apply_command(commands.TopologyCommand(Topology(1, {}, {})))
    max_member_count = generator.choice([2, 3, 6, 40])
    for step in range(200):
        members = range(1, 1 + min(max_member_count, 2 + step // 3))
        ledger.start_tasks(generator.choices(members, k=2), generator.choice([100, 100, 100_000]))
        command = ledger.create_acceptance(
            generator.choice(members),
            generator.choice([10, 100]),
            norm=generator.choice([0, 1, 1, 1, 1, 1, 1, 60]) * generator.random(),
            base_version=max(0, ledger.live.model.version - generator.choice([0, 0, 1, 9])),
            work=generator.choice([0, 1000, 3000, 10**6, 10**8]),
            buffer_norm=generator.lognormvariate(0, 2),
            integer_norm=generator.choice([0, 4, 4, 4, 4, 10 ** generator.randint(0, 8)]),
        )
        if generator.random() < 0.2:  # The next task overlaps the upload.
            ledger.start_tasks([command.member_number])
        verdict = ledger.apply_command(command)
        # Decoding shortens the header of a struct that omits some fields, which release 0.4.0 lacked.
        weighting = msgspec.msgpack.decode(msgspec.msgpack.encode(ledger.live.weighting))
        yield getattr(verdict, "outlier", None), weighting, ledger.live.outliers
        if step % 3 == 0:
            ledger.publish_model()
        if step == 150:
            ledger.apply_command(commands.RevokeCommand(1))
    yield ledger.list_released_weight_fields()


def test_entries_of_format_4_get_the_released_verdicts_weights_and_state(tmp_path):
    digest = hashlib.sha256()
    for seed in range(20):
        (directory := tmp_path / str(seed)).mkdir()
        with contextlib.closing(Ledger(directory)) as ledger:
            manifest = msgspec.structs.replace(MANIFEST, initial_model_norm=[0.0, 0.2, 100.0][seed % 3])
            ledger.state = LedgerState(manifest, ELEMENT_COUNT, ledger.live, ledger.database)
            for result in iter_results(ledger, random.Random(seed)):
                digest.update(msgspec.msgpack.encode(result))
    assert digest.hexdigest()[:12] == RELEASED_DIGEST
