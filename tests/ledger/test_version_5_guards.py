"""The ledger's guards for run settings, steering, features and backups."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from bodega.ledger import commands
from bodega.protocol import errors
from bodega.protocol import ledger_messages as messages
from bodega.protocol.access.access_messages import GetAccessRecords
from bodega.protocol.access.member_messages import ListMemberNames, RecordMemberNames
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.records.exclusion_messages import CountAwaitedMembers
from bodega.protocol.run import features
from bodega.protocol.run.backup_messages import ReadLedgerCut
from bodega.protocol.run.curves import GetCurves, ReportEvaluation
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.run.run_settings import ChangeRunSettings
from bodega.protocol.run.steering import Schedule
from bodega.protocol.run.steering_messages import GetSteering, SetPaused, SetSchedule
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, LEASE_MS, run_ledger
from tests.ledger.test_ledger_guards import apply_command, refuse_confirmation


@pytest.fixture
def check_ledger(tmp_path):
    """Runs a scenario with `manifest_changes`."""

    async def run_scenario(scenario, **manifest_changes):
        config = replace(CONFIG, manifest=replace(CONFIG.manifest, **manifest_changes))
        async with run_ledger(tmp_path, config=config) as ledger:
            await scenario(ledger)

    return lambda scenario, **manifest_changes: asyncio.run(run_scenario(scenario, **manifest_changes))


@pytest.mark.parametrize(
    "request_message",
    [
        GetAccessRecords(),
        ReadLedgerCut(1),
        CountAwaitedMembers(),
        GetCurves(),
        GetSteering(),
        ChangeRunSettings({}),
        ListMemberNames(),
        FINALIZATION,
        messages.OpenSession(b"test tag"),  # It lacks the feature, whose proposal may not be committed.
    ],
    ids=lambda request: type(request).__name__,
)
def test_deposed_leader_does_not_answer(check_ledger, request_message):
    async def run_scenario(ledger):
        await ledger.call(messages.EnableFeature(features.ROTATED_UPLOADS))
        ledger.confirm_leadership = refuse_confirmation
        with pytest.raises(errors.NotLeaderError, match="deposed"):
            await ledger.call(request_message)

    check_ledger(run_scenario, aggregation=Aggregation.MEAN)


@pytest.mark.parametrize(
    ("request_message", "manifest_changes", "expected_message"),
    [
        (ReportEvaluation(0, math.nan), {}, "must be finite"),
        (SetSchedule(Schedule(())), {}, "0 points"),
        (ChangeRunSettings({"lease_seconds": 0}), {}, "must be from"),
        (messages.EnableFeature(features.ROTATED_UPLOADS), {}, "sum aggregation"),
        (messages.EnableFeature(features.DIFFERENCE_DOWNLOADS), {}, "encoding is exact"),
        (
            messages.EnableFeature(features.DIFFERENCE_DOWNLOADS),
            {"download_encoding": Encoding.INT8},
            "buffers",
        ),
    ],
)
def test_invalid_value_is_refused(check_ledger, request_message, manifest_changes, expected_message):
    with pytest.raises(errors.InputError, match=expected_message):
        check_ledger(lambda ledger: ledger.call(request_message), **manifest_changes)


def test_member_quota_must_hold_two_updates(check_ledger, monkeypatch):
    monkeypatch.setattr("bodega.protocol.run.run_settings.estimate_update_bytes", lambda *_: 2**30)
    with pytest.raises(errors.InputError, match="two updates"):
        check_ledger(lambda ledger: ledger.call(ChangeRunSettings({"member_quota_bytes": 2**30})))


def test_shorter_lease_applies_only_to_later_sessions(check_ledger):
    async def run_scenario(ledger):
        initial_settings = await ledger.call(ChangeRunSettings({}))
        session_ids = [await ledger.open_session()]
        await ledger.call(ChangeRunSettings({"lease_seconds": 600}))
        # A repeated finalization that was proposed before that change had been applied.
        apply_command(ledger, commands.ClusterVersionCommand(5, None, settings=initial_settings))
        session_ids.append(await ledger.open_session())
        leases = [await ledger.call(messages.RenewSession(session_id, 1)) for session_id in session_ids]
        assert [lease.lease_seconds for lease in leases] == [LEASE_MS / 1000, 600]

    check_ledger(run_scenario)


def test_pause_suspends_the_progress_timeout(check_ledger):
    async def run_scenario(ledger):
        await ledger.call(renewal := messages.RenewSession(await ledger.open_session(), 1))
        ledger.advance_time(61_000)
        with pytest.raises(errors.NoProgressError):
            await ledger.call(renewal)
        await ledger.call(SetPaused(True))
        await ledger.call(renewal)

    check_ledger(run_scenario, progress_timeout_seconds=60)


def test_session_does_not_replace_a_recorded_name(check_ledger):
    async def run_scenario(ledger):
        await ledger.call(RecordMemberNames({1: "recorded"}))
        await ledger.open_session()
        assert await ledger.call(ListMemberNames()) == {1: "recorded"}

    check_ledger(run_scenario)


def test_session_keeps_its_first_slot_id(check_ledger):
    async def run_scenario(ledger):
        session_id = await ledger.open_session()
        for slot_id in (7, 8):
            apply_command(ledger, commands.TaskCommand(session_id, 1, "a", 0, slot_id=slot_id))
        assert ledger.service._state.live.sessions[session_id].slot_id == 7

    check_ledger(run_scenario)


def test_finalization_replaces_the_model_norms_only_if_it_has_some(check_ledger):
    async def run_scenario(ledger):
        for norms in (ModelNorms(5.0, 3.0), ModelNorms(5.0, 4.0)):
            await ledger.call(replace(FINALIZATION, model_norms=norms))
            assert ledger.service._state.live.model_norms == norms
            await ledger.call(replace(FINALIZATION, optional_buffer_names=()))
            assert ledger.service._state.live.model_norms == norms

    check_ledger(run_scenario)
