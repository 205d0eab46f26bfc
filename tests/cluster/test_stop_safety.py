"""A store that is being removed is safe to stop only once the others have its blobs."""

from types import SimpleNamespace

import pytest

from bodega.cluster.health.stop_safety import list_stop_blockers
from bodega.node.status_poll import StatusPoll
from bodega.protocol.topology import ProcessRole, Topology
from tests.transport.loopback import describe_process


@pytest.mark.parametrize("has_caught_up", [False, True])
def test_retiring_stores_may_stop_once_the_active_ones_have_caught_up(has_caught_up):
    processes = {f"store-{n}": describe_process(f"store-{n}", ProcessRole.STORE) for n in range(5)}
    retiring_stores = ["store-3", "store-4"]
    topology = Topology(1, processes, {}, retiring_stores=retiring_stores, retiring_processes=retiring_stores)
    poll = StatusPoll()
    for name in processes:
        poll.statuses[name] = SimpleNamespace(is_drained=False, metrics={"has_caught_up": has_caught_up})
    blockers = list_stop_blockers(topology, poll, [processes[name].node for name in retiring_stores])
    assert bool(blockers) != has_caught_up
