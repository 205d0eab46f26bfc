"""Once a revocation has been answered, no request of the revoked key changes the ledger (K462)."""

import asyncio
import collections

import pytest
from msgspec.structs import replace

from bodega.ledger import commands
from bodega.ledger.service import REQUEST_TYPES
from bodega.protocol.access.access_messages import GetAccessRecords, MergeRevocationIds, RevokeOldKeys
from bodega.protocol.errors import AccessDeniedError, ConflictError
from bodega.protocol.identity import DIRECTORY_OPERATOR_NAME, Peer, Role
from bodega.protocol.ledger_messages import AcceptMemberUpdate, RevokeMember, SetTopology
from bodega.protocol.records.exclusion_messages import SuspendExclusions
from bodega.protocol.revocations import compute_key_id
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, NODE, OWNER, FakeStores, build_update, run_ledger
from tests.ledger.test_ledger_guards import apply_command
from tests.waiting import wait_until

OPERATOR = Peer(Role.OPERATOR, DIRECTORY_OPERATOR_NAME)
OWNER_WITH_NEW_KEY = replace(OWNER, key_version=1)


class CommitQueue:
    """Holds the proposals of `ledger`. As in Raft, a confirmation waits for the earlier proposals."""

    def __init__(self, ledger):
        self.entries = collections.deque()
        self._apply_command = ledger.propose_command
        ledger.propose_command, ledger.confirm_leadership = self._propose_command, self._confirm_leadership

    def _propose_command(self, command):
        self.entries.append((command, future := asyncio.Future()))
        return future

    async def _confirm_leadership(self):
        if self.entries:
            await asyncio.shield(self.entries[-1][1])

    def has_command(self, command_type):
        return any(isinstance(commands.decode_command(command), command_type) for command, _ in self.entries)

    async def commit_entries(self):
        """After each commit, run the event loop until a handler that awaits only that entry has returned."""
        while self.entries:
            command, future = self.entries.popleft()
            future.set_result(self._apply_command(command).result())
            for _ in range(10):
                await asyncio.sleep(0)


@pytest.fixture
def run_scenario(tmp_path):
    async def run_with_session(scenario):
        async with run_ledger(tmp_path) as ledger:
            for request in (FINALIZATION, SetTopology(replace(CONFIG.topology, version=2))):
                await ledger.call(request, OPERATOR)
            await scenario(ledger, build_update(await ledger.open_session(), "update", 0, 10))

    return lambda scenario: asyncio.run(run_with_session(scenario))


async def revoke_key(ledger, peer):
    await ledger.call(MergeRevocationIds([compute_key_id(peer)]), OPERATOR)


def test_store_cannot_submit_the_upload_of_a_revoked_key(run_scenario):
    async def scenario(ledger, update):
        await revoke_key(ledger, OWNER)
        with pytest.raises(AccessDeniedError):
            await ledger.call(AcceptMemberUpdate(OWNER.member_number, update, 0), NODE)
        assert (await ledger.call(AcceptMemberUpdate(OWNER.member_number, update, 1), NODE)).accepted

    run_scenario(scenario)


def test_update_that_awaits_the_stores_during_a_revocation_is_refused(run_scenario, monkeypatch):
    async def scenario(ledger, update):
        store_reply, has_called = asyncio.Future(), asyncio.Event()
        monkeypatch.setattr(FakeStores, "start_call", lambda *_: has_called.set() or store_reply)
        submission = asyncio.create_task(ledger.call(update))
        await has_called.wait()
        await revoke_key(ledger, OWNER)
        store_reply.set_result((True, update.blob_receipts[0].incarnation))
        with pytest.raises(AccessDeniedError):
            await submission

    run_scenario(scenario)


@pytest.mark.parametrize("role", [Role.MEMBER, Role.APPLICANT, Role.OPERATOR, Role.READ_ONLY_OPERATOR])
def test_every_request_type_refuses_a_revoked_key_before_it_reads_a_field(run_scenario, role):
    async def scenario(ledger, _):
        await revoke_key(ledger, peer := Peer(role, "leaked", 5))
        for request_type in REQUEST_TYPES:
            with pytest.raises(AccessDeniedError, match="revoked"):
                await ledger.call(request_type(**dict.fromkeys(request_type.__struct_fields__)), peer)

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("revocation", "peer"),
    [
        (RevokeMember(compute_key_id(OWNER)), OPERATOR),
        (MergeRevocationIds([compute_key_id(OWNER)]), OPERATOR),
        (RevokeOldKeys(""), OWNER_WITH_NEW_KEY),
    ],
    ids=lambda value: type(value).__name__,
)
def test_revocation_is_answered_after_a_command_that_was_proposed_before_its_commit(
    run_scenario, revocation, peer
):
    async def scenario(ledger, update):
        async def count_updates_after_revocation():
            await ledger.call(revocation, peer)
            return live.update_count

        live, queue = ledger.service._state.live, CommitQueue(ledger)
        revocation_task = asyncio.create_task(count_updates_after_revocation())
        await wait_until(lambda: queue.has_command(commands.LoggedCommand))  # It wraps the revocation.
        submission = asyncio.create_task(ledger.call(update))
        await wait_until(lambda: queue.has_command(commands.AcceptCommand))
        await queue.commit_entries()
        assert (await submission).accepted
        assert await revocation_task == live.update_count == 1

    run_scenario(scenario)


def test_read_is_refused_if_its_key_is_revoked_while_the_leader_confirms_its_term(run_scenario):
    async def scenario(ledger, _):
        async def apply_revocation():
            apply_command(ledger, commands.RevokeIdsCommand([compute_key_id(peer)]))

        await ledger.call(GetAccessRecords(), peer := Peer(Role.OPERATOR, "leaked"))
        ledger.confirm_leadership = apply_revocation
        with pytest.raises(AccessDeniedError, match="revoked"):
            await ledger.call(GetAccessRecords(), peer)

    run_scenario(scenario)


def test_key_replacement_reports_that_a_successor_run_accepts_the_old_key(run_scenario):
    async def scenario(ledger, update):
        await ledger.call(SuspendExclusions(), OPERATOR)
        with pytest.raises(ConflictError, match="bodega refresh"):
            await ledger.call(RevokeOldKeys(""), OWNER_WITH_NEW_KEY)
        with pytest.raises(AccessDeniedError):
            await ledger.call(update)
        await ledger.call(RevokeOldKeys(""), OWNER_WITH_NEW_KEY)  # A repeat revokes no further key.

    run_scenario(scenario)
