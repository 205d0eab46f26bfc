"""The ledger's refusals, and the answers that need a confirmed term."""

import asyncio
import contextlib
import sqlite3
from unittest import mock

import msgspec
import pytest

from bodega.cluster.planning.plan import OPERATOR
from bodega.ledger import commands, state
from bodega.ledger.leader import validation
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol import errors
from bodega.protocol import ledger_messages as messages
from bodega.protocol.history import HistoryMark
from bodega.protocol.limits import MAX_SERVER_FRAME_BYTES
from tests.ledger.mean_ledger import open_database
from tests.ledger.test_database import SESSION_ID
from tests.ledger.test_database_errors import save_updates
from tests.ledger.test_ledger import (
    CONFIG,
    DIGEST,
    LEASE_MS,
    NODE,
    OTHER,
    OWNER,
    FakeStores,
    build_update,
    open_service,
    run_ledger,
)

LOST_MARK = HistoryMark(timeline_id=7, log_index=10**6)


@pytest.fixture
def check_ledger(tmp_path):
    """Runs a scenario with one open session of OWNER, whose id is 1."""

    async def run_scenario(scenario):
        async with run_ledger(tmp_path) as ledger:
            assert await ledger.open_session() == 1
            await scenario(ledger)

    return lambda scenario: asyncio.run(run_scenario(scenario))


async def refuse_confirmation():
    raise errors.NotLeaderError("deposed")


def apply_command(ledger, command):
    return ledger.propose_command(commands.encode_command(command)).result()


@pytest.mark.parametrize(
    "request_message",
    [
        messages.GetSessionOwner(2),
        messages.ListUpdates(0),
        messages.CountAcceptedUpdates(),
        messages.GetModelVersion(),
        messages.ListModelVersions(0),
        messages.GetBlobRetention([]),
        messages.ReadEvents([messages.FeedCursor(0, 2, 2)], 0.0),
        messages.WatchControlState(0),
        messages.GetLedgerSummary(),
        messages.GetAggregationState(),
        messages.VerifyHistory([LOST_MARK]),
        build_update(1, "without receipts", 0, 10, stores=[]),
    ],
    ids=lambda request: type(request).__name__,
)
def test_deposed_leader_gives_no_answer_that_its_successor_could_have_changed(check_ledger, request_message):
    async def run_scenario(ledger):
        ledger.confirm_leadership = refuse_confirmation
        peer = OWNER if isinstance(request_message, messages.AcceptUpdate) else NODE
        with pytest.raises(errors.NotLeaderError, match="deposed"):
            await ledger.call(request_message, peer)

    check_ledger(run_scenario)


@pytest.mark.parametrize(
    ("request_message", "expected_error", "expected_message"),
    [
        (messages.ReadEvents([messages.FeedCursor(2, 0, 0)], 0.0), errors.InputError, "out of range"),
        (messages.VerifyHistory([LOST_MARK]), errors.HistoryLostError, "lost entries"),
        (
            msgspec.structs.replace(build_update(1, "a", 0, 1), marks=[LOST_MARK]),
            errors.HistoryLostError,
            "lost",
        ),
        (msgspec.structs.replace(build_update(1, "a", 0, 1), claims=[]), errors.InputError, "0 records"),
        (
            msgspec.structs.replace(build_update(1, "a", 0, 1), claims=build_update(1, "a", 0, 1).claims * 2),
            errors.InputError,
            "twice",
        ),
        (messages.ListUpdates(0, mark=LOST_MARK), errors.HistoryLostError, "lost"),
        (messages.GetBlobRetention([], mark=LOST_MARK), errors.HistoryLostError, "lost"),
        (
            messages.PublishModelVersion(messages.ModelVersion(0, DIGEST, 0), [], LOST_MARK),
            errors.HistoryLostError,
            "lost",
        ),
        (messages.GetBlobRetention([], topology_version=2), errors.RequestRefusedError, "lacks topology"),
        (messages.ReadEvents([], 0.0, topology_version=2), errors.RequestRefusedError, "lacks topology"),
        (messages.ForgetModelVersion(0), errors.InputError, "not older"),
        (build_update(2, "a", 0, 1), errors.InputError, "never opened"),
        (messages.DiscardUpdate(1), errors.InputError, "not waiting"),
    ],
)
def test_invalid_request_is_refused(check_ledger, request_message, expected_error, expected_message):
    async def run_scenario(ledger):
        with pytest.raises(expected_error, match=expected_message):
            await ledger.call(request_message)
        assert ledger.service._state.live.update_count == 0

    check_ledger(run_scenario)


@pytest.mark.parametrize("request_message", [messages.OpenSession(b"test tag"), build_update(1, "a", 0, 1)])
def test_ledger_that_lacks_its_routers_topology_accepts_no_work(check_ledger, monkeypatch, request_message):
    async def run_scenario(ledger):
        monkeypatch.setattr(FakeStores, "topology", msgspec.structs.replace(CONFIG.topology, version=2))
        with pytest.raises(errors.RequestRefusedError, match="lacks topology version 2"):
            await ledger.call(request_message)

    check_ledger(run_scenario)


def test_follower_refuses_requests(tmp_path):
    async def run_scenario():
        service = await open_service(tmp_path)
        with pytest.raises(errors.NotLeaderError):
            await service.handle_request(NODE, messages.GetLedgerSummary())
        await service.close()

    asyncio.run(run_scenario())


def test_tick_is_due_long_before_a_lease_ends(check_ledger):
    async def run_scenario(ledger):
        ledger.advance_time(1)
        assert not ledger.service._state.is_tick_due(LEASE_MS // 64)
        assert ledger.service._state.is_tick_due(LEASE_MS // 16)

    check_ledger(run_scenario)


def test_update_of_too_many_records_is_refused(monkeypatch):
    monkeypatch.setattr(validation, "MAX_UPDATE_RECORDS", 9)
    with pytest.raises(errors.InputError, match="10 records"):
        validation.build_accept_command(CONFIG, 1, build_update(1, "a", 0, 10))


def test_member_gets_no_verdict_of_another_member(check_ledger):
    async def run_scenario(ledger):
        await ledger.call(build_update(1, "a", 0, 10))
        with pytest.raises(errors.AccessDeniedError):
            await ledger.call(build_update(1, "a", 0, 10), OTHER)

    check_ledger(run_scenario)


def test_member_has_a_quota_of_sessions(check_ledger):
    async def run_scenario(ledger):
        ledger.service._state.member_session_counts[1] = ledger.service._settings.max_sessions_per_member
        with pytest.raises(errors.RequestRefusedError, match="quota"):
            await ledger.open_session()

    check_ledger(run_scenario)


def test_revoked_member_cannot_renew_and_is_listed_once(check_ledger):
    async def run_scenario(ledger):
        for _ in range(2):
            await ledger.call(messages.RevokeMember(1), OPERATOR)
        assert ledger.service._state.live.control.revoked_members == [1]
        queued_renewal = commands.TickCommand(0, [commands.Renewal(1, 1, 1)], {})
        assert isinstance(apply_command(ledger, queued_renewal)[0], errors.AccessDeniedError)
        with pytest.raises(errors.AccessDeniedError, match="revoked"):
            await ledger.call(messages.RenewSession(1, 1))

    check_ledger(run_scenario)


def test_commands_for_a_closed_session_change_nothing(check_ledger):
    async def run_scenario(ledger):
        live = ledger.service._state.live
        for _ in range(2):
            await ledger.call(messages.CloseSession(1))
        for session_id in (1, 9):
            assert apply_command(ledger, commands.TaskCommand(session_id, 1, "a", 10)) is None
        assert live.position == 2
        assert msgspec.msgpack.encode(live.weighting) == msgspec.msgpack.encode(type(live.weighting)())

    check_ledger(run_scenario)


def test_conflicting_control_commands_are_refused(check_ledger):
    async def run_scenario(ledger):
        topology = msgspec.structs.replace(CONFIG.topology, replicas={"other": []})
        assert isinstance(apply_command(ledger, commands.TopologyCommand(topology)), errors.ConflictError)
        results = [apply_command(ledger, commands.EnrollCommand(1, key)) for key in (b"a", b"b", b"a")]
        assert list(map(type, results)) == [type(None), errors.AccessDeniedError, type(None)]

    check_ledger(run_scenario)


@pytest.mark.parametrize(("version", "last_update_number"), [(1, 0), (0, 1)])
def test_first_model_version_must_be_the_initial_one(check_ledger, version, last_update_number):
    async def run_scenario(ledger):
        command = commands.PublishCommand(messages.ModelVersion(version, DIGEST, last_update_number))
        assert isinstance(apply_command(ledger, command), errors.InputError)

    check_ledger(run_scenario)


@pytest.mark.parametrize("limit_name", ["_MAX_BATCH_EVENTS", "_MAX_BATCH_RANGE_BYTES"])
def test_batch_that_reaches_a_limit_ends_at_its_last_event(check_ledger, monkeypatch, limit_name):
    monkeypatch.setattr(state, limit_name, 1)

    async def run_scenario(ledger):
        for number in range(3):
            await ledger.call(build_update(1, str(number), number, number + 1))
        batch = (await ledger.call(messages.ReadEvents([messages.FeedCursor(0, 1, 1)], 0.0))).batches[0]
        assert (len(batch.events), batch.ledger_position) == (1, 2)
        assert state.may_be_truncated(batch)
        assert not ledger.service._state.has_events(0, 4)

    check_ledger(run_scenario)


@pytest.mark.parametrize(
    ("cursor", "expected_message"),
    [
        (messages.FeedCursor(0, 2, 2), "past the ledger's position"),
        (messages.FeedCursor(0, 1, 1, LOST_MARK), "lost entries"),
    ],
)
def test_cursor_from_a_lost_history_is_refused_and_drops_no_event(check_ledger, cursor, expected_message):
    async def run_scenario(ledger):
        reply = await ledger.call(messages.ReadEvents([cursor, messages.FeedCursor(1, 0, 0)], 0.0))
        with pytest.raises(errors.HistoryLostError, match=expected_message):
            raise errors.decode_error(reply.refusals[0])
        assert list(reply.batches) == [1]
        assert not ledger.service._leader._term.feed.saved_positions

    check_ledger(run_scenario)


def test_full_reply_does_not_advance_the_remaining_shards(check_ledger, monkeypatch):
    monkeypatch.setattr("bodega.ledger.leader.feed._MAX_REPLY_BYTES", 1)

    async def run_scenario(ledger):
        reply = await ledger.call(messages.ReadEvents([messages.FeedCursor(s, 0, 0) for s in (0, 1)], 0.0))
        assert [batch.ledger_position for batch in reply.batches.values()] == [1, 0]

    check_ledger(run_scenario)


def test_only_an_expiry_ends_a_poll_of_the_feed(check_ledger):
    async def run_scenario(ledger):
        poll = asyncio.create_task(ledger.call(messages.ReadEvents([messages.FeedCursor(0, 1, 1)], 3600.0)))
        await ledger.call(build_update(1, "a", 0, 1))
        await asyncio.sleep(0.01)
        assert not poll.done()
        await ledger.call(messages.CloseSession(1))
        assert len((await poll).batches[0].events) == 2

    check_ledger(run_scenario)


@pytest.mark.parametrize(
    "request_message", [messages.ListUpdates(0, wait_seconds=30.0), messages.ReadEvents([], 30.0)]
)
def test_long_poll_fails_when_the_term_ends(tmp_path, request_message):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            poll = asyncio.create_task(ledger.call(request_message))
            await asyncio.sleep(0)
        with pytest.raises(errors.NotLeaderError):
            await poll

    asyncio.run(run_scenario())


def test_log_entry_of_a_newer_format_is_refused():
    with pytest.raises(errors.FormatVersionError):
        commands.decode_command(b"\x7f" + commands.encode_command(commands.RevokeCommand(1))[1:])


def run_script(directory, script):
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection:
        connection.executescript(script)


# The row is changed while SQLite does not know of the second index, which therefore keeps the old entry.
_DESYNCHRONIZE_INDEX = """
PRAGMA writable_schema = ON;
CREATE TABLE saved AS SELECT * FROM sqlite_master WHERE name = 'updates_second_index';
DELETE FROM sqlite_master WHERE name = 'updates_second_index';
PRAGMA writable_schema = RESET;
UPDATE updates SET update_id = 'other' WHERE number = 2;
PRAGMA writable_schema = ON;
INSERT INTO sqlite_master SELECT * FROM saved;
PRAGMA writable_schema = RESET;
DROP TABLE saved;
"""


@pytest.mark.parametrize(
    ("script", "read_rows"),
    [
        ("DELETE FROM updates WHERE number = 2", lambda database: database.read_updates(range(1, 4))),
        (
            "UPDATE updates SET update_id = 'other' WHERE number = 2",
            lambda database: database.find_update(SESSION_ID, "other"),
        ),
        (_DESYNCHRONIZE_INDEX, lambda database: database.find_update(SESSION_ID, "update-2")),
    ],
    ids=["missing_row", "wrong_key", "indexes_differ"],
)
def test_row_that_is_missing_or_misplaced_is_corruption(tmp_path, script, read_rows):
    asyncio.run(save_updates(tmp_path, 3))
    run_script(tmp_path, script)
    with contextlib.closing(open_database(tmp_path)) as database, pytest.raises(errors.CorruptionError):
        read_rows(database)


@pytest.mark.parametrize("operation", ["scrub", "export"])
def test_damaged_index_is_found_before_any_lookup(tmp_path, operation):
    asyncio.run(save_updates(tmp_path, 3))
    run_script(tmp_path, _DESYNCHRONIZE_INDEX)
    (tmp_path / "export").mkdir()

    async def run_scenario():
        service = await open_service(tmp_path)
        call = (
            service.run_maintenance()
            if operation == "scrub"
            else service.export_snapshot(tmp_path / "export")
        )
        with pytest.raises(errors.CorruptionError, match="is damaged"):
            await asyncio.wait_for(call, 30)
        await service.close()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("method_name", ["run_maintenance", "compute_state_digest"])
def test_scrub_and_digest_verify_the_sealed_files(tmp_path, method_name):
    async def run_scenario():
        service = await open_service(tmp_path)
        service._database.segments.verify_files = mock.AsyncMock(side_effect=errors.CorruptionError("sealed"))
        with pytest.raises(errors.CorruptionError, match="sealed"):
            await asyncio.wait_for(getattr(service, method_name)(), 30)
        await service.close()

    asyncio.run(run_scenario())


def test_deposed_leader_gives_a_member_no_version_to_export(check_ledger):
    async def run_scenario(ledger):
        ledger.confirm_leadership = refuse_confirmation
        with pytest.raises(errors.NotLeaderError, match="deposed"):
            await ledger.call(messages.GetModelVersion(), OWNER)

    check_ledger(run_scenario)


def test_concurrent_openings_count_toward_the_quota(check_ledger):
    async def run_scenario(ledger):
        quota = ledger.service._settings.max_sessions_per_member
        ledger.service._state.member_session_counts[1] = quota - 2
        await asyncio.gather(*(ledger.open_session() for _ in range(10)), return_exceptions=True)
        assert ledger.service._state.member_session_counts[1] == quota

    check_ledger(run_scenario)


def test_a_page_of_a_large_models_versions_fits_a_frame(check_ledger):
    async def list_versions(ledger):
        stores = ("server-1-store", "server-2-store")
        slices = 256 * (messages.ModelSlice(DIGEST, 2**26, stores, DIGEST, stores),)
        for version in range(600):
            ledger.service._database.add_model(
                model := messages.ModelVersion(version, DIGEST, version, None, slices)
            )
        ledger.service._state.live.model = model
        page = await ledger.call(messages.ListModelVersions(0), NODE)
        assert page
        assert len(msgspec.msgpack.encode(page)) < MAX_SERVER_FRAME_BYTES

    check_ledger(list_versions)
