from bodega.ledger.clock import LedgerClock
from bodega.ledger.settings import LedgerSettings


def test_endless_reconnection_holds_time_only_within_the_budget():
    clock = LedgerClock(LedgerSettings(max_hold_seconds=20.0, hold_fraction=0.1), 30.0, 0.0)
    advances = []
    for second in range(1, 1021):
        clock.excuse_reconnection(1.0, 0, 4000)
        advances.append(clock.take_elapsed_ms(float(second)))
    assert advances[:20] == [0] * 20
    assert min(advances[20:]) >= 900
    assert sum(advances) < 920_000


def test_hold_starts_only_while_most_sessions_have_no_connection():
    clock = LedgerClock(LedgerSettings(), 30.0, 0.0)
    advances = []
    for second, connection_count in enumerate([3600, 3700, 1000, 3700, 4000], 1):
        clock.excuse_reconnection(1.0, connection_count, 4000)
        advances.append(clock.take_elapsed_ms(float(second)))
    assert advances == [1000, 1000, 0, 0, 1000]
