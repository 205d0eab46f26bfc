"""Decides which model versions members may attest, and signs the shards' results. Permits are logged."""

import asyncio
import hmac

import msgspec
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from bodega.ledger.commands import AccessRecordsCommand, encode_command
from bodega.ledger.history import History
from bodega.ledger.live_state import LiveState
from bodega.protocol.access.access_messages import AccessRecords
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    ConflictError,
    HistoryLostError,
    InputError,
    NotFoundError,
)
from bodega.protocol.identity import Peer
from bodega.protocol.receipts import compute_mac
from bodega.protocol.records import attestations as messages
from bodega.raft.interface import Leadership
from bodega.transport.ledger_keys import derive_issuer_key
from bodega.transport.service import ServiceContext

AttestationRequest = (
    messages.PermitAttestation
    | messages.StartAttestation
    | messages.GetAttestationScope
    | messages.SignAttestation
)

# Without this limit, a binary search over old versions would tell a member when a tag was trained.
ATTESTATION_TIMEOUT_SECONDS = 600.0


class AttestationHandler:
    """Lives for one term of leadership."""

    def __init__(
        self, context: ServiceContext, live: LiveState, history: History, leadership: Leadership
    ) -> None:
        self._config = context.config
        self._runtime = context.runtime
        self._live = live
        self._history = history
        self._leadership = leadership
        self._deadlines: dict[int, float] = {}  # By version: the loop time from which it needs a permit.

    async def handle_request(self, peer: Peer, request: AttestationRequest) -> object:
        await self._leadership.confirm_leadership()
        live, now = self._live, asyncio.get_running_loop().time()
        if live.model is None:
            raise NotFoundError("no model version is published yet; is the aggregator running?")
        self._deadlines = {version: time for version, time in self._deadlines.items() if time > now}
        if isinstance(request, messages.StartAttestation):
            self._deadlines[live.model.version] = now + ATTESTATION_TIMEOUT_SECONDS
            return live.model.version
        if (version := request.version) > live.model.version:
            raise InputError(f"model {version=} does not exist; the newest is {live.model.version}")
        (row,) = self._history.read_models(range(version, version + 1))
        model = messages.AttestedModel(version, row.digest, row.last_update_number)
        if isinstance(request, messages.SignAttestation):
            return self._sign_statement(peer, model, request.receipts)
        permit = compute_mac(self._config.receipt_key, ("attestation permit", model)).hex()
        if isinstance(request, messages.PermitAttestation):
            # An empty merge changes nothing, and carries the change log's entry for this request.
            result = await self._leadership.propose_command(
                encode_command(AccessRecordsCommand(AccessRecords()))
            )
            if isinstance(result, BodegaError):
                raise result
            return permit
        if request.permit and not hmac.compare_digest(request.permit.encode(), permit.encode()):
            raise AccessDeniedError(f"the permit is not that of model {version=} of this run")
        if not request.permit and version != live.model.version and version not in self._deadlines:
            raise ConflictError(
                f"model {version=} is not the newest, so it needs a permit; the operator prints one with "
                f"`bodega attestation permit DIR --version {version}`"
            )
        return messages.AttestationScope(model, live.lost_update_numbers, live.position, live.get_mark())

    def _sign_statement(
        self, peer: Peer, model: messages.AttestedModel, receipts: list[messages.BatchReceipt]
    ) -> messages.SignedStatement:
        for index, receipt in enumerate(receipts):
            expected_mac = receipt.compute_mac(self._config.receipt_key, peer.member_number, model)
            if not hmac.compare_digest(receipt.mac, expected_mac):
                raise InputError(f"receipts[{index}] is invalid for this member and version {model.version}")
            if not all(map(self._live.contains_mark, receipt.marks)):
                raise HistoryLostError(f"receipts[{index}] is from a history that the ledger has lost")
        if all(receipt.shard for receipt in receipts):
            raise InputError("receipts must include one of shard 0")
        keys, manifest = self._runtime.network.get_ledger_keys(), self._config.manifest
        if keys is None:
            raise InputError(f"node {self._config.name} has no signing key; run `bodega node renew DIR` once")
        if not keys.issuer_certificate:
            raise InputError("the authority of a version 0.1.0 cluster cannot certify a signing key")
        (initial_model,) = self._history.read_models(range(1))
        statement = msgspec.json.encode(
            messages.Statement(
                run_id=manifest.run_id,
                member_name=peer.name,
                member_number=peer.member_number,
                model=model,
                tag_manifest=manifest.tags,
                unix_time=int(self._runtime.get_unix_time()),
                has_lost_tags=any(receipt.has_lost_tags for receipt in receipts),
                batch_digests=[receipt.digest for receipt in receipts],
                initial_digest=initial_model.digest,
            )
        )
        key = derive_issuer_key(keys.sealing_key)
        signature = key.sign(messages.SIGNATURE_PREFIX + statement, ec.ECDSA(hashes.SHA256()))
        return messages.SignedStatement(statement.decode(), signature, keys.issuer_certificate)
