from bodega.ledger.clock import LedgerClock
from bodega.ledger.settings import LedgerSettings


def test_endless_reconnection_holds_time_only_within_the_budget():
    clock = LedgerClock(LedgerSettings(max_hold_seconds=20.0, hold_fraction=0.1), 30.0, 0.0)
    advances = []
    for second in range(1, 1021):
        clock.hold_time(1.0)
        advances.append(clock.take_elapsed_ms(float(second)))
    assert advances[:20] == [0] * 20
    assert min(advances[20:]) >= 900
    assert sum(advances) < 920_000
