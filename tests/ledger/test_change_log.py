"""The change log, and the requests of a read-only operator."""

import pkgutil

import pytest

from bodega import protocol
from bodega.ledger import change_log
from bodega.protocol.access import operator_access
from bodega.protocol.access.access_messages import Change, ListChanges
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Role
from bodega.protocol.ledger_messages import DiscardUpdate, SetNormLimits
from bodega.protocol.run.run_settings import ChangeRunSettings
from bodega.protocol.topology import LEDGER_GROUP
from tests.simulation.scripting import get_replicas, start_load
from tests.simulation.test_config_edits import check_scenario, restart_servers


def test_the_log_survives_restarts_and_omits_reads_retries_refusals_and_members_work():
    async def send_requests(cluster):
        start_load(cluster, seconds=3)
        for changes in ({"lease_seconds": 9}, {"lease_seconds": 9}, {}, {"max_pending_bytes": 10**9}):
            await cluster.router.call_leader(ChangeRunSettings(changes))
        await cluster.router.call_leader(SetNormLimits({}))
        with pytest.raises(InputError):
            await cluster.router.call_leader(DiscardUpdate(10**6))
        await restart_servers(cluster, get_replicas(cluster, LEDGER_GROUP))
        changes = await cluster.router.call_leader(ListChanges())
        assert [(change.number, change.name, change.details) for change in changes] == [
            (1, "operator", "lease_seconds=9"),
            (2, "operator", "max_pending_bytes=1000000000"),
        ]
        assert await cluster.router.call_leader(ListChanges(1)) == changes[1:]

    check_scenario(send_requests)


def test_a_full_log_drops_its_oldest_entries_and_keeps_their_numbers(monkeypatch):
    monkeypatch.setattr(change_log, "MAX_CHANGE_COUNT", 3)
    changes = ()
    for index in range(5):
        changes = change_log.append_change(changes, Change(0, 0, Role.OPERATOR, "a", "Action", str(index)))
    assert [change.number for change in changes] == [3, 4, 5]


def test_every_request_of_a_read_only_operator_exists_and_is_open_to_other_operators():
    modules = [
        pkgutil.resolve_name(item.name)
        for item in pkgutil.walk_packages(protocol.__path__, "bodega.protocol.")
    ]
    types = {name: value for module in modules for name, value in vars(module).items()}
    for name in operator_access.READ_REQUEST_NAMES | operator_access.SETTING_REQUEST_NAMES:
        assert Role.OPERATOR in types[name].roles
