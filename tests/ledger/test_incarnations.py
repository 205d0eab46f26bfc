"""A store confirms its incarnation by echoing the leader's challenge."""

import random

from bodega.ledger.leader.incarnations import StoreIncarnations
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology

TOPOLOGY = Topology(1, {"store": ProcessInfo("store", "node", ProcessRole.STORE, "")}, {})


def test_delayed_reports_do_not_confirm_an_earlier_incarnation():
    incarnations = StoreIncarnations(None, random.Random(0))
    challenge = incarnations.record_report("store", b"old", b"")
    assert not incarnations.has_quorum(TOPOLOGY, {"store": b"old"})
    incarnations.record_report("store", b"old", challenge)
    assert incarnations.has_quorum(TOPOLOGY, {"store": b"old"})
    incarnations.record_report("store", b"new", challenge)
    for _ in range(2):
        incarnations.record_report("store", b"old", challenge)
        assert not incarnations.has_quorum(TOPOLOGY, {"store": b"old"})
