"""How long a process reports a defect after its last symptom."""

import pytest

from bodega.node.self_check import DefectLatch
from bodega.protocol.health_messages import Defect
from bodega.transport.health import HealthTable


@pytest.mark.parametrize(("is_avoided", "expected_seconds"), [(False, 40), (True, 20)])
def test_relapse_doubles_the_hold_only_if_the_load_had_returned(is_avoided, expected_seconds):
    health = HealthTable(lambda _: None)
    health.report_defect(Defect.PACKET_LOSS, is_avoided, "trial")
    latch = DefectLatch(health, Defect.SLOW_DISK)
    for now, evidence in ((0, "slow"), (25, None), (30, "slow"), (29 + expected_seconds, None)):
        latch.record_sample(now, evidence)
    assert latch.is_present
    latch.record_sample(30 + expected_seconds, None)
    assert not latch.is_present
