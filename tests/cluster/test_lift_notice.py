"""`bodega exclusions lift` names the members whose client may not learn of the lift (K473)."""

import types

import pytest

from bodega.cluster.access.roster import Roster
from bodega.protocol.ledger_messages import SessionSummary
from bodega.transport.router import Router
from tests.cluster.commands import run_command

NAMES = {1: "earlier", 2: "current", 3: "finished", 4: "absent", 5: "revoked"}


@pytest.mark.parametrize("identity_version", [2, 3])
def test_lift_names_the_members_that_may_run_release_0_4(create_cluster, monkeypatch, identity_version):
    async def lift_exclusions(*_):
        return types.SimpleNamespace(record_count=10, awaited_record_count=0)

    async def fetch_roster(*_):
        return Roster(members=[]).merge_members(NAMES, [5])

    async def get_summary(*_):
        releases = {1: "0.4.0", 2: "0.5.0"}
        sessions = [SessionSummary(key, key, NAMES[key], 0, 1.0, value) for key, value in releases.items()]
        return types.SimpleNamespace(sessions=sessions, members=dict.fromkeys([1, 2, 3, 5]))

    monkeypatch.setattr("bodega.cluster.initialize.IDENTITY_VERSION", identity_version)
    monkeypatch.setattr("bodega.cluster.exclusions.policies.lift_member_exclusions", lift_exclusions)
    monkeypatch.setattr("bodega.cluster.exclusions.earlier_clients.fetch_merged_roster", fetch_roster)
    monkeypatch.setattr(Router, "call_leader", get_summary)
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    output = run_command("exclusions", "lift", cluster.path, "archive").stderr
    if identity_version == 2:
        assert "lifted records: earlier, finished. " in output
    else:
        assert "0.4.0" not in output
