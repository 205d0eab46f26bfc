"""The cluster version and the required member features in the ledger."""

import asyncio
import contextlib
import sqlite3

import msgspec
import pytest
from msgspec.structs import replace

from bodega.ledger import commands
from bodega.ledger.database import DATABASE_FILE_NAME
from bodega.protocol import features
from bodega.protocol import ledger_messages as messages
from bodega.protocol.errors import ConflictError, FormatVersionError, InputError, UpgradeNotFinalizedError
from bodega.protocol.member_messages import RecordMemberNames
from bodega.protocol.topology import ControlState, Topology
from bodega.runtime.checked_file import decode_checked_value
from tests.ledger.test_ledger import CONFIG, OTHER, build_update, run_ledger

PROCESSES = list(CONFIG.topology.processes.values())
FINALIZATION = messages.RaiseClusterVersion(6, PROCESSES)


def run_term(directory, scenario):
    """Run `scenario` with a new leader, on the checkpoint of the previous one."""

    async def run_scenario():
        async with run_ledger(directory) as ledger:
            result = await scenario(ledger)
            await ledger.service.save_checkpoint()
            return result

    return asyncio.run(run_scenario())


def call_ledger(directory, request):
    return run_term(directory, lambda ledger: ledger.call(request))


def read_format_4_state(directory):
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection:
        [value] = connection.execute("SELECT value FROM live_state").fetchone()
    return decode_checked_value(value, dict, 4, "the live state")


@pytest.fixture
def feature(monkeypatch):
    monkeypatch.setattr(features, "SUPPORTED_FEATURES", ("example",))
    return "example"


def test_version_4_has_the_checkpoint_of_release_0_4_0_until_finalization(tmp_path):
    assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 4
    state = read_format_4_state(tmp_path)
    assert (state["rule_version"], len(state), list(state)[-1]) == (4, 24, "closed_opening_ids")
    assert list(state["control"]) == ["topology", "revoked_members"]
    for _ in range(2):
        call_ledger(tmp_path, FINALIZATION)
        assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 6
    with pytest.raises(FormatVersionError):
        read_format_4_state(tmp_path)


@pytest.mark.parametrize(
    ("command", "expected_values"),
    [
        (
            commands.TickCommand(1, [commands.Opening(2, "a"), commands.Renewal(3, 2, 4)], {}),
            [0, 1, [[0, 2, "a", 0], [1, 3, 2, 4, None]], {}, 0],
        ),
        (
            commands.AcceptCommand(1, 2, "a", 3, 4, b"", {}),
            [2, 1, 2, "a", 3, 4, b"", {}, 0.0, 0.0, [], 0, 0.0],
        ),
        (commands.TaskCommand(1, 2, "a", 3), [6, 1, 2, "a", 3, 0, 0]),
        (
            commands.TopologyCommand(Topology(1, {}, {})),
            [
                4,
                {
                    "version": 1,
                    "processes": {},
                    "replicas": {},
                    "retiring_replicas": {},
                    "retiring_stores": [],
                    "inactive_processes": [],
                    "retiring_processes": [],
                    "removed_nodes": [],
                },
            ],
        ),
    ],
)
def test_entries_without_later_fields_have_the_bytes_of_release_0_4_0(command, expected_values):
    assert commands.encode_command(command) == b"\x04" + msgspec.msgpack.encode(expected_values)


def test_control_digest_at_version_4_is_that_of_release_0_4_0():
    """A process of that release would otherwise repeat its long poll without a pause."""
    control = ControlState(Topology(1, {}, {}), [7])
    assert control.digest == 7059288029776223
    assert replace(control, cluster_version=6).digest != control.digest


def test_new_entries_are_refused_until_finalization(tmp_path, feature):
    requests = [RecordMemberNames({1: "owner"}), messages.EnableFeature(feature)]
    for request in requests:
        with pytest.raises(UpgradeNotFinalizedError, match="finalize the upgrade first"):
            call_ledger(tmp_path, request)
    for request in [FINALIZATION, *requests]:
        call_ledger(tmp_path, request)
    assert call_ledger(tmp_path, messages.WatchControlState(-1)).enabled_features == (feature,)


def test_finalization_is_refused_if_a_process_has_joined_since_the_others_were_pinned(tmp_path):
    with pytest.raises(ConflictError, match="store-3 joined"):
        call_ledger(tmp_path, messages.RaiseClusterVersion(5, PROCESSES[:2]))
    assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 4


def test_unknown_feature_is_refused(tmp_path, feature):
    call_ledger(tmp_path, FINALIZATION)
    with pytest.raises(InputError, match="no feature 'other'; it has: example"):
        call_ledger(tmp_path, messages.EnableFeature("other"))
    assert call_ledger(tmp_path, messages.OpenSession(b"test tag")).required_features == ()


def test_enabled_feature_is_required_at_opening_and_acceptance_but_keeps_earlier_verdicts(tmp_path, feature):
    async def enable_feature(ledger):
        await ledger.call(FINALIZATION)
        assert await ledger.open_session() == 1
        assert (await ledger.call(build_update(1, "a", 0, 10))).accepted
        await ledger.call(messages.EnableFeature(feature))
        await check_refusals(ledger)

    async def check_refusals(ledger):
        assert (await ledger.call(build_update(1, "a", 0, 10))).update_number == 1
        for request in (messages.OpenSession(b"test tag", features=("other",)), build_update(1, "b", 10, 20)):
            with pytest.raises(InputError, match="lacks: example") as error:
                await ledger.call(request)
            assert error.value.code == "invalid_input"

    run_term(tmp_path, enable_feature)
    run_term(tmp_path, check_refusals)
    lease = call_ledger(tmp_path, messages.OpenSession(b"test tag", features=("other", feature)))
    assert lease.required_features == (feature,)
    assert (
        call_ledger(tmp_path, replace(build_update(1, "b", 10, 20), features=(feature,))).update_number == 2
    )


def test_new_leader_learns_releases_from_renewals(tmp_path):
    async def list_releases(ledger):
        return [session.release for session in (await ledger.call(messages.GetLedgerSummary())).sessions]

    async def open_sessions(ledger):
        await ledger.call(messages.OpenSession(b"test tag", release="9.0"))
        await ledger.call(messages.OpenSession(b"test tag"), OTHER)
        return await list_releases(ledger)

    async def renew_session(ledger):
        await ledger.call(messages.RenewSession(1, 0, release="9.0"))
        return await list_releases(ledger)

    assert run_term(tmp_path, open_sessions) == ["9.0", "0.4.0"]
    assert run_term(tmp_path, renew_session) == ["9.0", None]


def test_a_poll_of_release_0_4_0_ends_only_for_a_change_that_it_can_see(tmp_path):
    poll = messages.WatchControlState(call_ledger(tmp_path, messages.WatchControlState(-1)).digest)
    call_ledger(tmp_path, FINALIZATION)
    assert call_ledger(tmp_path, poll) is None
    assert call_ledger(tmp_path, replace(poll, has_full_digest=True)).cluster_version == 6
    call_ledger(tmp_path, messages.RevokeMember(7))
    assert call_ledger(tmp_path, poll).revoked_members == [7]
