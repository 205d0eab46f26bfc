"""The cluster version and the required member features in the ledger."""

import asyncio
import contextlib
import json
import sqlite3
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from bodega.ledger import commands
from bodega.ledger.leader.version_gate import VersionGate
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.migrations.ledger.finalization import save_finalization
from bodega.migrations.messages import Finalization
from bodega.protocol import ledger_messages as messages
from bodega.protocol.errors import ConflictError, FormatVersionError, InputError, UpgradeNotFinalizedError
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.run import features
from bodega.protocol.topology import ControlState, Topology
from bodega.runtime.checked_file import decode_checked_value
from tests.ledger.test_ledger import CONFIG, OTHER, LocalLedger, build_update, open_service, run_ledger

PROCESSES = list(CONFIG.topology.processes.values())
FINALIZATION = messages.RaiseClusterVersion(6, PROCESSES)
# Release 0.6.0 has encoded one command of each of its types, with a value in every field.
RELEASED_ENTRIES = json.loads(Path(__file__).with_name("entries_of_release_0_6_0.json").read_text())

VERSION_5_CONFIG = replace(CONFIG, manifest=replace(CONFIG.manifest, initial_cluster_version=5))
VERSION_4_CONFIG = replace(CONFIG, manifest=replace(CONFIG.manifest, initial_cluster_version=4))


def run_term(directory, scenario, config=VERSION_5_CONFIG):
    """Run `scenario` with a new leader, on the checkpoint of the previous one."""

    async def run_scenario():
        async with run_ledger(directory, config=config) as ledger:
            result = await scenario(ledger)
            await ledger.service.save_checkpoint()
            return result

    return asyncio.run(run_scenario())


def call_ledger(directory, request, config=VERSION_5_CONFIG):
    return run_term(directory, lambda ledger: ledger.call(request), config)


def read_format_5_state(directory):
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection:
        [value] = connection.execute("SELECT value FROM live_state").fetchone()
    return decode_checked_value(value, dict, 5, "the live state")


@pytest.fixture
def feature(monkeypatch):
    monkeypatch.setattr(features, "SUPPORTED_FEATURES", ("example",))
    return "example"


def test_version_5_has_the_checkpoint_of_release_0_6_0_until_finalization(tmp_path):
    assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 5
    state = read_format_5_state(tmp_path)
    assert (state["rule_version"], len(state), list(state)[-1]) == (5, 37, "model_norms")
    assert list(state["control"]) == ["topology", "revoked_members"]
    for _ in range(2):
        call_ledger(tmp_path, FINALIZATION)
        assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 6
    with pytest.raises(FormatVersionError):
        read_format_5_state(tmp_path)


def test_entry_has_the_earliest_format_that_can_represent_it():
    class FutureCommand(msgspec.Struct, array_like=True, tag=999):
        value: int

    assert commands.encode_command(commands.RevokeCommand(7)) == b"\x05" + msgspec.msgpack.encode([5, 7])
    assert commands.encode_command(FutureCommand(7))[0] == 6
    assert commands.encode_command(commands.ClusterVersionCommand(6))[0] == 6


@pytest.mark.parametrize("name", RELEASED_ENTRIES)
def test_entry_without_later_fields_has_the_payload_of_release_0_6_0(name):
    entry = bytes.fromhex(RELEASED_ENTRIES[name])
    command = commands.decode_command(entry)
    assert type(command).__name__ == name
    assert commands.encode_command(command) == b"\x05" + entry[1:]


def test_control_digest_at_version_5_is_that_of_release_0_6_0():
    """A process of that release would otherwise repeat its long poll without a pause."""
    control = ControlState(Topology(1, {}, {}), [7], cluster_version=5)
    assert control.digest == 6105691669523210
    assert replace(control, cluster_version=6).digest != control.digest


def test_entry_of_a_later_format_is_refused_until_finalization():
    live, leadership = mock.Mock(cluster_version=5), mock.Mock()
    with pytest.raises(UpgradeNotFinalizedError, match="finalize the upgrade first"):
        VersionGate(leadership, live).propose_command(b"\x06")
    live.cluster_version = 6
    VersionGate(leadership, live).propose_command(b"\x06")
    leadership.propose_command.assert_called_once()


def test_ledger_at_version_4_logs_nothing_and_serves_nothing_until_the_migration(tmp_path):
    async def lead_without_migration():
        service = await open_service(tmp_path, VERSION_4_CONFIG)
        with pytest.raises(FormatVersionError, match="bodega migrate"):
            await service.run_leader(LocalLedger(service))
        assert (service.applied_index, service.is_leading) == (0, False)
        await service.close()

    async def get_live_state(ledger):
        return ledger.service._state.live

    asyncio.run(lead_without_migration())
    (tmp_path / "run").mkdir()
    save_finalization(tmp_path, Finalization(6, ("ema",), norms := ModelNorms(2.0, 1.0)))
    live = run_term(tmp_path, get_live_state, VERSION_4_CONFIG)
    assert (live.cluster_version, live.optional_buffer_names, live.model_norms) == (6, ("ema",), norms)
    assert live.settings.lease_seconds == CONFIG.manifest.lease_seconds
    call_ledger(tmp_path, replace(FINALIZATION, optional_buffer_names=()), VERSION_4_CONFIG)
    assert run_term(tmp_path, get_live_state, VERSION_4_CONFIG).optional_buffer_names == ()


def test_finalization_is_refused_if_a_process_has_joined_since_the_others_were_pinned(tmp_path):
    with pytest.raises(ConflictError, match="store-3 joined"):
        call_ledger(tmp_path, messages.RaiseClusterVersion(6, PROCESSES[:2]))
    assert call_ledger(tmp_path, messages.WatchControlState(-1)).cluster_version == 5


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

    assert run_term(tmp_path, open_sessions) == ["9.0", "unknown"]
    assert run_term(tmp_path, renew_session) == ["9.0", None]
