"""One ledger replica that commits its own proposals at once."""

import asyncio
import contextlib
import errno
import functools
import random
import resource
import sqlite3
import types

import msgspec
import numpy as np
import pytest

from bodega.ledger import commands
from bodega.ledger.service import LedgerService
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol import errors
from bodega.protocol import ledger_messages as messages
from bodega.protocol.blobs import UploadedBlob, format_model_blob_name, format_update_blob_name
from bodega.protocol.config import NodeConfig
from bodega.protocol.history import START_MARK
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.model.aggregator_messages import FoldedSlice
from bodega.protocol.receipts import sign_blob, sign_claims
from bodega.protocol.run.manifest import Aggregation, RunManifest, TagManifest, TagScheme
from bodega.protocol.shard_messages import ClaimReceipt
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.raft.errors import is_resource_error
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.transport.service import ServiceContext
from bodega.transport.tensors import create_publication

KEY = b"k" * 32
DIGEST = b"d" * 32
INCARNATION = b"first start"
STORES = ["store-1", "store-2", "store-3"]
OWNER, OTHER = Peer(Role.MEMBER, "owner", 1), Peer(Role.MEMBER, "other", 2)
NODE = Peer(Role.NODE, "server-1")
LEASE_MS = 3_600_000  # Long enough that only `advance_time` expires a session.
CONFIG = NodeConfig(
    format_version=1,
    name="server-1",
    manifest=RunManifest(
        run_id="run",
        shard_count=2,
        tags=TagManifest(TagScheme.SHARED_KEY, b"", "", b"", b"test tag"),
        aggregation=Aggregation.SUM,
        lease_seconds=LEASE_MS / 1000,
        progress_timeout_seconds=LEASE_MS / 1000,
        initial_cluster_version=LATEST_CLUSTER_VERSION,
    ),
    topology=Topology(1, {name: ProcessInfo(name, name, ProcessRole.STORE, "") for name in STORES}, {}),
    tls=TlsIdentity("", "", ""),
    receipt_key=KEY,
    settings={"ledger": {"tick_seconds": 0.002, "cached_update_count": 2}},
)


class FakeStores:
    """A router to stores that hold every blob."""

    topology = CONFIG.topology

    def start_call(self, store, request, timeout_seconds):
        future = asyncio.get_running_loop().create_future()
        future.set_result((True, INCARNATION))
        return future


class LocalLedger:
    def __init__(self, service):
        self.service = service

    @property
    def next_index(self):
        return self.service.applied_index + 1

    def propose_command(self, command):
        future = asyncio.get_running_loop().create_future()
        future.set_result(self.service.apply_command(self.next_index, command))
        return future

    async def confirm_leadership(self):
        pass

    def advance_time(self, elapsed_ms):
        self.propose_command(commands.encode_command(commands.TickCommand(int(elapsed_ms), [], {})))

    async def call(self, request, peer=OWNER):
        """Return the response without its mark, which tests/simulation/test_restore.py covers."""
        response = await self.service.handle_request(peer, request)
        return msgspec.structs.replace(response, mark=START_MARK) if hasattr(response, "mark") else response

    async def open_session(self):
        return (await self.call(messages.OpenSession(b"test tag"))).session_id


async def open_service(directory, config=CONFIG, network=None):
    network = network or types.SimpleNamespace(check_certificate=lambda *_: None)
    runtime = Runtime(network, Disk(), random.Random(0))
    return await LedgerService.open(
        ServiceContext("p", config, runtime, FakeStores(), directory, directory), directory
    )


@contextlib.asynccontextmanager
async def run_ledger(directory, **service_options):
    service = await open_service(directory, **service_options)
    ledger = LocalLedger(service)
    leader = asyncio.create_task(service.run_leader(ledger))
    await asyncio.sleep(0)
    try:
        yield ledger
    finally:
        leader.cancel()
        await asyncio.wait([leader])
        await service.close()


@pytest.fixture
def with_ledger(tmp_path):
    async def run_scenario(scenario):
        async with run_ledger(tmp_path) as ledger:
            await scenario(ledger, await ledger.open_session())

    return lambda scenario: asyncio.run(run_scenario(scenario))


def sign_blob_receipts(blob_name, stores=STORES[:2], digest=DIGEST):
    return [sign_blob(KEY, (blob_name, digest), store, INCARNATION) for store in stores]


def upload_slice(version, digest=DIGEST, stores=STORES[:2]):
    return UploadedBlob(
        digest, 8, sign_blob_receipts(format_model_blob_name(version, digest), stores, digest)
    )


def build_update(session_id, update_id, start, stop, shard=0, stores=STORES[:2]):
    receipt = ClaimReceipt(100, sign_claims(KEY, session_id, shard, 100))
    claims = messages.ShardClaims(shard, np.array([start, stop], "<u4").tobytes(), receipt)
    receipts = sign_blob_receipts(format_update_blob_name(session_id, update_id), stores)
    return messages.AcceptUpdate(session_id, update_id, 0, [claims], DIGEST, receipts)


def test_retry_gets_first_verdict_after_expiry_and_restart(tmp_path):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            session_id = await ledger.open_session()
            verdict = await ledger.call(build_update(session_id, "a", 0, 10))
            assert (verdict.accepted, verdict.update_number) == (True, 1)
            ledger.advance_time(2 * LEASE_MS)
            digest = await ledger.service.compute_state_digest()
            await ledger.service.save_checkpoint()
        service = await open_service(tmp_path)
        assert await service.compute_state_digest() == digest
        await service.close()
        async with run_ledger(tmp_path) as ledger:
            assert await ledger.call(build_update(session_id, "a", 0, 10)) == verdict
            assert await ledger.call(build_update(session_id, "a", 0, 10, stores=[])) == verdict
            late_verdict = await ledger.call(build_update(session_id, "b", 10, 20))
            assert late_verdict == messages.Verdict(False, rejection=messages.Rejection.SESSION_EXPIRED)

    asyncio.run(run_scenario())


def test_overlapping_update_is_rejected_whole(with_ledger):
    async def run_scenario(ledger, session_id):
        await ledger.call(build_update(session_id, "a", 0, 10, shard=1))
        overlapping = build_update(session_id, "b", 0, 5, shard=0)
        overlapping.claims += build_update(session_id, "b", 9, 12, shard=1).claims
        assert (await ledger.call(overlapping)).rejection == messages.Rejection.OFFSETS_ALREADY_ACCEPTED
        assert (await ledger.call(build_update(session_id, "c", 0, 5, shard=0))).accepted

    with_ledger(run_scenario)


@pytest.mark.parametrize("change", [{"incarnation": b""}, {"norm": 1e-9}, {"buffer_norm": 1e-9}])
def test_every_field_of_a_receipt_is_signed(with_ledger, change):
    async def run_scenario(ledger, session_id):
        request = build_update(session_id, "a", 0, 10)
        request.blob_receipts = [msgspec.structs.replace(r, **change) for r in request.blob_receipts]
        with pytest.raises(errors.AccessDeniedError, match="receipt is not valid"):
            await ledger.call(request)

    with_ledger(run_scenario)


def test_update_needs_valid_receipts(with_ledger):
    async def run_scenario(ledger, session_id):
        with pytest.raises(errors.ConflictError):
            await ledger.call(build_update(session_id, "a", 0, 10, stores=["store-1", "store-1"]))
        with pytest.raises(errors.InputError, match="granted_count=100"):
            await ledger.call(build_update(session_id, "a", 0, 101))
        inflated = build_update(session_id, "a", 0, 101)
        inflated.claims[0].receipt = ClaimReceipt(101, inflated.claims[0].receipt.mac)
        other_blob = msgspec.structs.replace(build_update(session_id, "a", 0, 10), digest=b"x" * 32)
        for request in (inflated, other_blob):
            with pytest.raises(errors.AccessDeniedError, match="receipt"):
                await ledger.call(request)
        assert await ledger.call(messages.ListUpdates(0), NODE) == []

    with_ledger(run_scenario)


def test_member_cannot_use_another_members_session(with_ledger):
    async def run_scenario(ledger, session_id):
        update = build_update(session_id, "a", 0, 10)
        for request in (messages.RenewSession(session_id, 1), messages.CloseSession(session_id), update):
            with pytest.raises(errors.AccessDeniedError, match="another member"):
                await ledger.call(request, OTHER)
        assert (await ledger.call(update)).accepted

    with_ledger(run_scenario)


def test_session_with_wrong_test_tag_is_refused(with_ledger):
    async def run_scenario(ledger, _):
        with pytest.raises(errors.TagKeyMismatchError):
            await ledger.call(messages.OpenSession(b"another tag"))

    with_ledger(run_scenario)


def test_stalled_session_keeps_its_confirmed_lease_and_then_stays_expired(with_ledger):
    async def run_scenario(ledger, session_id):
        ledger.advance_time(0.6 * LEASE_MS)
        await ledger.call(messages.RenewSession(session_id, progress=0))
        ledger.advance_time(0.6 * LEASE_MS)
        with pytest.raises(errors.NoProgressError):
            await ledger.call(messages.RenewSession(session_id, progress=0))
        assert await ledger.call(messages.GetSessionOwner(session_id), NODE) == OWNER.member_number
        for after_session_id, owners in ((0, {session_id: OWNER.member_number}), (session_id, {})):
            retention = await ledger.call(messages.GetBlobRetention([], after_session_id), NODE)
            assert retention.session_owners == owners
        ledger.advance_time(0.6 * LEASE_MS)
        with pytest.raises(errors.SessionExpiredError):
            await ledger.call(messages.RenewSession(session_id, progress=1))

    with_ledger(run_scenario)


def test_feed_keeps_each_shards_events_until_it_has_asked_past_them(with_ledger):
    async def run_scenario(ledger, session_id):
        update = build_update(session_id, "a", 0, 10, shard=1)
        await ledger.call(update)
        await ledger.call(messages.CloseSession(session_id))
        opened, expired = messages.SessionOpened(session_id, 1), messages.SessionExpired(session_id)

        async def read_events(*cursors):
            return await ledger.call(messages.ReadEvents([messages.FeedCursor(*c) for c in cursors], 0), NODE)

        assert (await read_events((0, 0, 0))).batches[0].events == [opened, expired]
        reply = await read_events((0, 3, 3), (1, 0, 3))  # Shard 1 has read its events, but not saved them.
        assert (reply.ledger_position, reply.batches) == (3, {})
        while ledger.service.get_metrics()["retained_event_count"] != 3:
            await asyncio.sleep(0.002)
        accepted = messages.UpdateAccepted(session_id, 1, update.claims[0].ranges)
        reply = await read_events((0, 0, 0), (1, 0, 0))
        assert reply.batches[1].events == [opened, accepted, expired]
        assert isinstance(errors.decode_error(reply.refusals[0]), errors.ConflictError)

    with_ledger(run_scenario)


def test_second_publication_of_a_version_loses(with_ledger):
    async def run_scenario(ledger, session_id):
        async def publish_version(version, last_update_number):
            request = create_publication(
                version, last_update_number, [FoldedSlice(upload_slice(version), None, None)]
            )
            return await ledger.call(request, NODE)

        await ledger.call(build_update(session_id, "a", 0, 1))
        await ledger.call(build_update(session_id, "b", 1, 2))
        await publish_version(0, 0)
        winner = await publish_version(1, 1)
        assert await publish_version(1, 2) == winner
        with pytest.raises(errors.InputError):
            await publish_version(2, 3)

    with_ledger(run_scenario)


@pytest.mark.parametrize(
    "limit", [resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE], ids=["descriptors", "size"]
)
def test_an_exhausted_resource_is_not_reported_as_damage(with_ledger, limit):
    async def run_scenario(ledger, session_id):
        await ledger.call(build_update(session_id, "a", 0, 1))
        limits = resource.getrlimit(limit)
        resource.setrlimit(limit, (0, limits[1]))
        try:
            with pytest.raises(OSError, check=is_resource_error):
                await ledger.service.save_checkpoint()
        finally:
            resource.setrlimit(limit, limits)
        await ledger.service.save_checkpoint()
        assert len(await ledger.call(messages.ListUpdates(0), NODE)) == 1

    with_ledger(run_scenario)


def test_a_write_error_without_a_shortage_is_damage(with_ledger, monkeypatch):
    class FailingConnection(sqlite3.Connection):
        def execute(self, query, *parameters):
            if query.startswith("REPLACE"):
                error = sqlite3.OperationalError("disk I/O error")
                error.sqlite_errorcode = sqlite3.SQLITE_IOERR_WRITE
                raise error
            return super().execute(query, *parameters)

    async def run_scenario(ledger, _):
        monkeypatch.setattr(sqlite3, "connect", functools.partial(sqlite3.connect, factory=FailingConnection))
        with pytest.raises(OSError, match="disk I/O error") as raised:
            await ledger.service.save_checkpoint()
        assert raised.value.errno == errno.EIO

    with_ledger(run_scenario)


def test_checkpoint_holds_the_state_at_its_start(tmp_path):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            session_id = await ledger.open_session()
            await ledger.call(build_update(session_id, "a", 0, 1))
            checkpoint = asyncio.create_task(ledger.service.save_checkpoint())
            await asyncio.sleep(0)
            await ledger.call(build_update(session_id, "b", 1, 2))
            await checkpoint
        async with run_ledger(tmp_path) as ledger:
            assert ledger.service.get_metrics()["retained_event_count"] == 3
            assert (await ledger.call(build_update(session_id, "c", 1, 2))).update_number == 2
            assert (await ledger.call(build_update(session_id, "a", 0, 1))).update_number == 1

    asyncio.run(run_scenario())


def test_repeated_update_id_gets_the_first_verdict_in_any_order(with_ledger):
    async def run_scenario(ledger, session_id):
        update_ids = ["9", "10", "2", "b", "11"]
        for _ in range(2):
            for index, update_id in enumerate(update_ids):
                verdict = await ledger.call(build_update(session_id, update_id, index, index + 1))
                assert verdict.update_number == index + 1
                with pytest.raises(errors.InputError, match="its own update_id"):
                    await ledger.call(build_update(session_id, update_id, 50 + index, 51 + index))
            await ledger.service.save_checkpoint()

    with_ledger(run_scenario)


def test_master_weights_need_a_majority_of_stores(with_ledger):
    async def run_scenario(ledger, session_id):
        weights = [upload_slice(0), upload_slice(0, b"e" * 32)]
        request = create_publication(
            0,
            0,
            [
                FoldedSlice(weights[0], None, None),
                FoldedSlice(weights[1], upload_slice(0, b"m" * 32, STORES[:1]), None),
            ],
        )
        with pytest.raises(errors.ConflictError, match="no quorum"):
            await ledger.call(request, NODE)
        request.blob_receipts[-1] = upload_slice(0, b"m" * 32).receipts
        with pytest.raises(errors.InputError, match="not those of its stores"):
            await ledger.call(request, NODE)
        request = create_publication(
            0,
            0,
            [FoldedSlice(weights[0], None, None), FoldedSlice(weights[1], upload_slice(0, b"m" * 32), None)],
        )
        assert await ledger.call(request, NODE) == request.model

    with_ledger(run_scenario)


def test_updates_are_listed_across_a_checkpoint_and_damage_is_detected(with_ledger, tmp_path):
    async def run_scenario(ledger, session_id):
        for number in range(6):
            await ledger.call(build_update(session_id, f"u{number}", number, number + 1))
            if number == 2:
                await ledger.service.save_checkpoint()
        for after_number in range(8):
            updates = await ledger.call(messages.ListUpdates(after_number, max_count=2), NODE)
            assert [update.update_number for update in updates] == list(range(after_number + 1, 7))[:2]
        with contextlib.closing(sqlite3.connect(tmp_path / DATABASE_FILE_NAME)) as connection, connection:
            connection.execute("UPDATE updates SET value = substr(value, 2) WHERE number = 2")
        with pytest.raises(errors.CorruptionError):
            await ledger.service.compute_state_digest()

    with_ledger(run_scenario)
