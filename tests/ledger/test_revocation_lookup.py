"""A renewal does not search the list of revocation ids."""

from bodega.ledger import commands
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.ledger_messages import Lease
from bodega.protocol.topology import Membership, Topology
from tests.ledger.mean_ledger import Ledger


class UnsearchableList(list):
    def __contains__(self, item):
        raise AssertionError(f"linear search for revocation id {item}")


def test_renewals_look_up_revocations_in_a_set(tmp_path):
    ledger = Ledger(tmp_path)
    ledger.open_sessions(2)
    ledger.live.control = Membership(Topology(1, {}, {}), UnsearchableList([2]))
    renewals = [commands.Renewal(number, number, 0) for number in (1, 2)]
    results = ledger.apply_command(commands.TickCommand(0, renewals, {}, 1_000_000))
    assert list(map(type, results)) == [Lease, AccessDeniedError]
