"""Once a revocation has been answered, no request of the revoked key changes the ledger (K462)."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.ledger.service import REQUEST_TYPES
from bodega.protocol.access_messages import MergeRevocationIds
from bodega.protocol.errors import AccessDeniedError, ConflictError
from bodega.protocol.identity import DIRECTORY_OPERATOR_NAME, Peer, Role
from bodega.protocol.ledger_messages import AcceptMemberUpdate, SetTopology
from bodega.protocol.revocations import compute_key_id
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, NODE, OWNER, FakeStores, build_update, run_ledger

OPERATOR = Peer(Role.OPERATOR, DIRECTORY_OPERATOR_NAME)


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


@pytest.mark.parametrize(("key_version", "error_type"), [(0, AccessDeniedError), (None, ConflictError)])
def test_store_cannot_submit_the_upload_of_a_revoked_key(run_scenario, key_version, error_type):
    async def scenario(ledger, update):
        await revoke_key(ledger, OWNER)
        with pytest.raises(error_type):
            await ledger.call(AcceptMemberUpdate(OWNER.member_number, update, key_version), NODE)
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
