"""Attestations in the deterministic simulator: consistency with a version, failovers and invalid receipts."""

import asyncio
from unittest import mock

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from bodega.client.attestation import fetch_statement
from bodega.client.attestation_file import AttestationFile, TagBatch, VerificationError, decode_attestation
from bodega.ledger.leader.attestations import ATTESTATION_TIMEOUT_SECONDS
from bodega.protocol.errors import AccessDeniedError, ConflictError, HistoryLostError, InputError
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import LedgerKeys, Peer, Role
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.records import attestations as messages
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.exclusions import start_excluder
from bodega.simulation.deterministic.network import Endpoint
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_scenario
from bodega.transport import certificates
from bodega.transport.ledger_keys import create_ledger_keys
from tests.simulation.scripting import ScriptedMember, create_texts, fail_over, start_client, start_servers

AUTHORITY = certificates.create_authority("run")
FINGERPRINT = x509.load_pem_x509_certificate(AUTHORITY.certificate.encode()).fingerprint(hashes.SHA256())


@pytest.fixture(autouse=True)
def install_ledger_keys(monkeypatch):
    keys = create_ledger_keys(AUTHORITY)
    monkeypatch.setattr(Endpoint, "get_ledger_keys", lambda _: keys)


def encode_tags(texts):
    return compute_simulated_tags(texts).tobytes()


def verify_statement(signed, batches):
    file = AttestationFile(1, signed, AUTHORITY.certificate, batches)
    return decode_attestation(msgspec.json.encode(file), FINGERPRINT.hex())


async def attest_texts(member, texts, *arguments, shard_count=1):
    tags = compute_simulated_tags(texts)
    return verify_statement(*await fetch_statement(member.router, shard_count, tags, *arguments))


async def train_texts(cluster, texts):
    member = await ScriptedMember(cluster).open_session()
    await member.train_texts(texts)
    return member


@pytest.mark.parametrize("seed", range(2))
def test_statement_matches_its_version_during_training_and_failovers(seed):
    async def attest_repeatedly(cluster):
        await start_servers(cluster)
        texts, member, contained_counts = create_texts("record", 200), ScriptedMember(cluster), set()
        excluder = await start_excluder(cluster, texts[:10])
        await cluster.wait_until(lambda: excluder.has_settled)
        for _ in range(2):
            start_client(cluster, texts, records_per_update=4, delay_seconds_per_record=0.1)
        for group in ("ledger", "shard-0", "shard-1") * 2:
            failover = asyncio.create_task(fail_over(cluster, group))
            while not failover.done():
                attestation = await attest_texts(member, texts, shard_count=2)
                updates = await cluster.router.call_leader(ListUpdates(0))
                del updates[attestation.statement.model.last_update_number :]
                trained = {text for u in updates for text in cluster.recording.trained_texts[u.update_id]}
                expected_states = ["contained" if text in trained else "absent" for text in texts]
                assert attestation.get_states(encode_tags(texts)) == expected_states
                contained_counts.add(len(trained))
            await failover
            await asyncio.sleep(1.0)
            await start_servers(cluster)
        assert len(contained_counts) > 2

    assert run_scenario(attest_repeatedly, seed, ClusterShape(shard_count=2)).failures == []


def test_older_version_needs_the_operators_permit():
    async def attest_older_version(cluster):
        await start_servers(cluster)
        member = await train_texts(cluster, ["a"])
        assert (await attest_texts(member, ["a"])).statement.model.version == 1
        await train_texts(cluster, ["b"])
        assert (await attest_texts(member, ["a"])).statement.model.version == 2
        assert (await attest_texts(member, ["b"], 1)).get_states(encode_tags(["b"])) == ["absent"]
        await asyncio.sleep(ATTESTATION_TIMEOUT_SECONDS / 100)
        with pytest.raises(ConflictError, match="needs a permit"):
            await attest_texts(member, ["a"], 1)
        with pytest.raises(AccessDeniedError):
            await member.router.call_leader(messages.PermitAttestation(1))
        permit = await cluster.router.call_leader(messages.PermitAttestation(1))
        attestation = await attest_texts(member, ["a", "b"], 1, permit)
        assert attestation.get_states(encode_tags(["a", "b", "c"])) == ["contained", "absent", "unlisted"]
        with pytest.raises(AccessDeniedError, match="version=0"):
            await attest_texts(member, ["a"], 0, permit)
        with pytest.raises(InputError, match="does not exist"):
            await attest_texts(member, ["a"], 3)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            "bodega.ledger.leader.attestations.ATTESTATION_TIMEOUT_SECONDS", ATTESTATION_TIMEOUT_SECONDS / 100
        )
        assert run_scenario(attest_older_version, 0, ClusterShape(shard_count=1)).failures == []


def test_lost_data_gives_the_unknown_state():
    async def attest_after_loss(cluster):
        await start_servers(cluster)
        member, tags = await train_texts(cluster, ["a"]), encode_tags(["a", "b"])
        assert (await attest_texts(member, ["a", "b"])).get_states(tags) == ["contained", "absent"]
        ledger, shard = (
            cluster.find_leader(group).server.registry.host.get_state_machine(group)
            for group in ("ledger", "shard-0")
        )
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(ledger._state.live, "lost_update_numbers", (1,))
            assert (await attest_texts(member, ["a", "b"])).get_states(tags) == ["unknown", "absent"]
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(shard._storage.state.progress, "lost_tag_count", 1)
            assert (await attest_texts(member, ["a", "b"])).get_states(tags) == ["contained", "unknown"]

    assert run_scenario(attest_after_loss, 0, ClusterShape(shard_count=1)).failures == []


def test_modified_receipts_and_statements_are_refused():
    async def submit_modified_receipts(cluster):
        await start_servers(cluster)
        member, tags = await train_texts(cluster, ["a"]), encode_tags(["a"])
        statement = (await attest_texts(member, ["a"])).statement
        call_leader = member.router.call_leader
        result = await call_leader(messages.AttestTags(0, tags, 1))
        receipt, batch = result.receipt, TagBatch(tags, result.states)
        for version, receipts in [
            (0, [receipt]),
            (1, [replace(receipt, digest=messages.hash_batch(tags, b"\0"))]),
            (1, [replace(receipt, has_lost_tags=True)]),
            (1, []),
        ]:
            with pytest.raises(InputError, match="receipts"):
                await call_leader(messages.SignAttestation(version, receipts))
        with pytest.raises(InputError, match="invalid for this member"):
            await ScriptedMember(cluster).router.call_leader(messages.SignAttestation(1, [receipt]))
        lost_receipt = replace(receipt, marks=(receipt.marks[0], HistoryMark(7, 1)))
        receipt_key = cluster.find_leader("ledger").config.receipt_key
        lost_receipt.mac = lost_receipt.compute_mac(receipt_key, statement.member_number, statement.model)
        with pytest.raises(HistoryLostError):
            await call_leader(messages.SignAttestation(1, [lost_receipt]))
        for keys, expected_message in [(None, "node renew"), (LedgerKeys(b"", ""), "version 0.1.0")]:
            with (
                mock.patch.object(Endpoint, "get_ledger_keys", return_value=keys),
                pytest.raises(InputError, match=expected_message),
            ):
                await call_leader(messages.SignAttestation(1, [receipt]))

        signed = await call_leader(messages.SignAttestation(1, [receipt]))
        assert verify_statement(signed, [batch]).get_states(tags) == ["contained"]
        key = certificates.generate_key()
        identity = certificates.issue_identity(AUTHORITY, Peer(Role.MEMBER, "Bodega ledger", 1), key=key)
        signature = key.sign(messages.SIGNATURE_PREFIX + signed.statement.encode(), ec.ECDSA(hashes.SHA256()))
        foreign_issuer = create_ledger_keys(certificates.create_authority("run")).issuer_certificate
        for modified, batches, expected_message in [
            (signed, [TagBatch(tags, b"\0")], "batch_digests"),
            (signed, [], "batch_digests"),
            (replace(signed, statement=signed.statement + " "), [batch], "signature"),
            (replace(signed, issuer_certificate=foreign_issuer), [batch], "signature"),
            (replace(signed, issuer_certificate="text"), [batch], "malformed"),
            (messages.SignedStatement(signed.statement, signature, identity.certificate), [batch], "signer"),
            (await call_leader(messages.SignAttestation(1, [receipt] * 2)), [batch] * 2, "repeats a tag"),
        ]:
            with pytest.raises(VerificationError, match=expected_message):
                verify_statement(modified, batches)

    assert run_scenario(submit_modified_receipts, 0, ClusterShape(shard_count=1)).failures == []
