"""The leader's handlers for operators, enrolment, renewal and the replacement of keys."""

import asyncio
import bisect
import itertools
import operator
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from bodega.ledger import commands
from bodega.ledger.change_log import attribute_change
from bodega.ledger.state import LedgerState
from bodega.protocol import access_messages as messages
from bodega.protocol import revocations
from bodega.protocol.access_messages import AccessRecords, IssuedCertificate, OperatorRecord
from bodega.protocol.enrollment_messages import CertifyMember
from bodega.protocol.errors import AccessDeniedError, BodegaError, InputError
from bodega.protocol.identity import DIRECTORY_OPERATOR_NAME, SERVER_ROLES, Peer, Role, SealedIssuer
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.request import GroupRequest
from bodega.protocol.versions import CLUSTER_VERSION_5, check_cluster_version
from bodega.raft.interface import Leadership
from bodega.transport import sealed_issuer
from bodega.transport.member_issuer import TOKEN_VALIDITY, certify_member
from bodega.transport.service import ServiceContext

_MAX_LISTED_CHANGE_COUNT = 1024


class AccessControl:
    """Lives for one term of leadership."""

    def __init__(self, context: ServiceContext, state: LedgerState, leadership: Leadership) -> None:
        self._config = context.config
        self._network = context.runtime.network
        self._state = state
        self._live = state.live
        self._leadership = leadership
        self._version_lock = asyncio.Lock()  # Two requests must not get the same key version.

    async def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        await self._leadership.confirm_leadership()  # Every committed revocation has then been applied.
        if not isinstance(request, CertifyMember):
            check_cluster_version(self._live.cluster_version, CLUSTER_VERSION_5, type(request).__name__)
        self._check_revocation(peer)
        return await HANDLERS[type(request)](self, peer, request)

    # Operators

    async def add_operator(self, peer: Peer, request: messages.AddOperator) -> IssuedCertificate:
        _check_named_operator(request.name)
        async with self._version_lock:
            record = OperatorRecord(request.name, request.is_read_only, 0, request.public_key)
            subject = revocations.find_current_key(record.peer, self._revocation_ids)
            record = msgspec.structs.replace(record, key_version=subject.key_version)
            listed = self._live.access_records.find_operator(request.name)
            if listed and listed != record and listed.key_version >= record.key_version:
                raise InputError(f"operator {request.name!r} already exists; revoke it first")
            result = IssuedCertificate(subject)
            if request.issuer is not None:
                result = self._certify_client(
                    self._open_issuer(request.issuer, peer), subject, request.public_key
                )
            await self._commit_command(commands.AccessRecordsCommand(AccessRecords((record,))))
            return result

    async def revoke_operator(self, peer: Peer, request: messages.RevokeOperator) -> None:
        _check_named_operator(request.name)
        if request.name == peer.name:
            raise InputError(f"operator {peer.name!r} cannot revoke itself; use other credentials")
        async with self._version_lock:
            listed = self._live.access_records.find_operator(request.name)
            if not listed and not request.is_unlisted:
                raise InputError(
                    f"the ledger has no operator {request.name!r}; "
                    "pass --unlisted for one that was added after a restored backup"
                )
            if listed:
                await self._revoke_key_versions(listed.peer, listed.key_version + 1)
            if request.is_unlisted:
                subject = revocations.find_current_key(
                    Peer(Role.OPERATOR, request.name), self._revocation_ids
                )
                await self._revoke_key_versions(
                    subject, subject.key_version + revocations.KEY_VERSIONS_PER_EPOCH
                )

    async def get_records(self, peer: Peer, request: messages.GetAccessRecords) -> AccessRecords:
        return self._live.access_records

    async def merge_records(self, peer: Peer, request: messages.MergeAccessRecords) -> None:
        await self._commit_command(commands.AccessRecordsCommand(request.records))

    async def list_changes(self, peer: Peer, request: messages.ListChanges) -> list[messages.Change]:
        changes = self._live.changes
        start = bisect.bisect_right(changes, request.after_number, key=operator.attrgetter("number"))
        return list(changes[start : start + _MAX_LISTED_CHANGE_COUNT])

    async def describe_cluster(
        self, peer: Peer, request: messages.DescribeCluster
    ) -> messages.ClusterDescription:
        listed = self._live.access_records.find_operator(peer.name)
        if peer.name != DIRECTORY_OPERATOR_NAME and (not listed or listed.key_version < peer.key_version):
            record = OperatorRecord(peer.name, peer.role == Role.READ_ONLY_OPERATOR, peer.key_version)
            with attribute_change(peer, "RecordUnlistedOperator", f"key_version={peer.key_version}"):
                await self._revoke_key_versions(peer, peer.key_version)
                await self._commit_command(commands.AccessRecordsCommand(AccessRecords((record,))))
        config = self._config
        return messages.ClusterDescription(
            config.model_schema,
            config.settings,
            self._state.settings,
            self._live.enabled_features,
            config.requires_run_id,
            sealed_issuer.seal_secret(
                self._sealing_key, config.receipt_key, sealed_issuer.RECEIPT_KEY_PURPOSE
            ),
        )

    # Certificates

    async def issue_certificate(self, peer: Peer, request: messages.IssueCertificate) -> IssuedCertificate:
        subject, number = request.subject, request.subject.member_number
        if (
            subject.role not in (Role.MEMBER, Role.APPLICANT)
            or not 0 < number < revocations.MIN_NAME_ID
            or not 0 < len(subject.name) <= MAX_MEMBER_NAME_LENGTH
            or subject.name != self._live.member_names.get(number, subject.name)
            # A later key version would outlast a reissue.
            or subject != revocations.find_current_key(subject, self._revocation_ids)
        ):
            raise InputError(f"{subject=} is not a member with its recorded name and current key version")
        self._check_revocation(subject)
        result = self._certify_client(self._open_issuer(request.issuer, peer), subject, request.public_key)
        await self._commit_command(commands.MemberNamesCommand({number: subject.name}))
        return result

    async def enroll_member(self, peer: Peer, request: CertifyMember) -> str:
        applicant, enrollment = request.applicant, request.enrollment
        self._network.check_certificate(enrollment.certificate, applicant)
        self._check_revocation(applicant)
        if enrollment.issuer is not None:
            issuer = self._open_issuer(enrollment.issuer, applicant, self._config.manifest.run_id)
            member = msgspec.structs.replace(applicant, role=Role.MEMBER)
            certificate = issuer.certify_client(member, enrollment.public_key).removesuffix(
                issuer.certificate
            )
        elif not any(enrollment.secret):
            raise InputError("a named operator's token needs a later release than 0.4.0; it was not used")
        else:
            certificate = certify_member(
                applicant, self._config.receipt_key, enrollment.secret, enrollment.public_key
            )
        if self._live.cluster_version >= CLUSTER_VERSION_5:
            await self._commit_command(commands.MemberNamesCommand({applicant.member_number: applicant.name}))
        enrollment_id = revocations.compute_enrollment_id(applicant)
        await self._commit_command(commands.EnrollCommand(enrollment_id, enrollment.public_key))
        if self._live.cluster_version >= CLUSTER_VERSION_5:
            token = messages.TokenRecord(applicant.member_number, applicant.key_version, is_used=True)
            await self._commit_command(commands.AccessRecordsCommand(AccessRecords(tokens=(token,))))
        return certificate

    async def renew_certificate(self, peer: Peer, request: messages.RenewCertificate) -> str:
        self._network.check_certificate(request.certificate, peer)
        processes = self._live.get_topology(self._config.topology).processes.values()
        if peer.role in SERVER_ROLES and all(process.node != peer.name for process in processes):
            raise AccessDeniedError(f"node {peer.name} is not in the topology")
        return self._open_issuer(request.issuer, peer).renew_certificate(request.certificate)

    async def certify_new_key(self, peer: Peer, request: messages.CertifyNewKey) -> str:
        self._network.check_certificate(request.certificate, peer)
        sealed_issuer.check_new_key(request.certificate, request.public_key, request.signature)
        issuer = self._open_issuer(request.issuer, peer)
        async with self._version_lock:
            subject = self._find_next_key(peer, request.public_key)
            certificate = issuer.certify_client(subject, request.public_key)
            # A repeated request commits nothing, so a member cannot displace the change log's entries.
            if (reservation_id := revocations.compute_reservation_id(subject)) not in self._revocation_ids:
                enrollment_id = revocations.compute_enrollment_id(subject)
                with attribute_change(peer, type(request).__name__, f"key_version={subject.key_version}"):
                    await self._commit_command(commands.EnrollCommand(enrollment_id, request.public_key))
                    await self._commit_command(commands.RevokeCommand(reservation_id))
        return certificate

    async def revoke_old_keys(self, peer: Peer, request: messages.RevokeOldKeys) -> None:
        self._network.check_certificate(request.certificate, peer)
        with attribute_change(peer, type(request).__name__, f"key_version={peer.key_version}"):
            await self._revoke_key_versions(peer, peer.key_version)

    async def revoke_member_keys(self, peer: Peer, request: messages.RevokeMemberKeys) -> None:
        await self._commit_command(commands.RevokeCommand(revocations.compute_epoch_id(request.member)))

    @property
    def _revocation_ids(self) -> list[int]:
        return self._live.control.revoked_members if self._live.control else []

    @property
    def _sealing_key(self) -> bytes:
        if not (sealing_key := self._network.get_sealing_key()):
            raise InputError(
                f"node {self._config.name} cannot issue certificates, because an earlier release wrote its "
                "node.toml; run `bodega node renew DIR` once"
            )
        return sealing_key

    def _find_next_key(self, member: Peer, public_key: bytes) -> Peer:
        """Skip the key versions that this run or an earlier one has given to other keys."""
        for version in itertools.count(member.key_version + 1):
            if version % revocations.KEY_VERSIONS_PER_EPOCH == 0:
                break
            subject = msgspec.structs.replace(member, key_version=version)
            certified_key = self._live.enrolled_keys.get(revocations.compute_enrollment_id(subject))
            is_reserved = revocations.compute_reservation_id(subject) in self._revocation_ids
            if certified_key == public_key or not (certified_key or is_reserved):
                return subject
        raise InputError(
            f"the key has been replaced {revocations.KEY_VERSIONS_PER_EPOCH - 1} times; "
            "ask the operator for `bodega member reissue`"
        )

    def _check_revocation(self, peer: Peer) -> None:
        if message := revocations.describe_revocation(peer, self._revocation_ids):
            raise AccessDeniedError(message)

    def _open_issuer(self, sealed: SealedIssuer, holder: Peer, run_id: str = "") -> sealed_issuer.Issuer:
        return sealed_issuer.open_issuer(self._sealing_key, sealed, holder, run_id)

    def _certify_client(
        self, issuer: sealed_issuer.Issuer, subject: Peer, public_key: bytes
    ) -> IssuedCertificate:
        if subject.role != Role.APPLICANT:
            certificate = issuer.certify_client(subject, public_key)
            return IssuedCertificate(subject, certificate, issuer.seal_key(self._sealing_key, subject))
        return IssuedCertificate(
            subject,
            issuer.certify_client(subject, public_key, int(TOKEN_VALIDITY.total_seconds())),
            issuer.seal_key(self._sealing_key, msgspec.structs.replace(subject, role=Role.MEMBER)),
            # Another run does not know whether the token has been used.
            issuer.seal_key(self._sealing_key, subject, self._config.manifest.run_id).sealed_key,
        )

    async def _revoke_key_versions(self, holder: Peer, stop_version: int) -> None:
        while (key := revocations.find_current_key(holder, self._revocation_ids)).key_version < stop_version:
            await self._commit_command(commands.RevokeCommand(revocations.compute_key_id(key)))

    async def _commit_command(self, command: commands.Command) -> None:
        result = await self._leadership.propose_command(commands.encode_command(command))
        if isinstance(result, BodegaError):
            raise result


def _check_named_operator(name: str) -> None:
    if name == DIRECTORY_OPERATOR_NAME:
        raise InputError(
            f"the name {name!r} is that of the cluster directory, which holds the authority's key"
        )


HANDLERS: dict[type[GroupRequest[Any]], Callable[[AccessControl, Peer, Any], Awaitable[Any]]] = {
    messages.AddOperator: AccessControl.add_operator,
    messages.RevokeOperator: AccessControl.revoke_operator,
    messages.GetAccessRecords: AccessControl.get_records,
    messages.MergeAccessRecords: AccessControl.merge_records,
    messages.ListChanges: AccessControl.list_changes,
    messages.DescribeCluster: AccessControl.describe_cluster,
    messages.IssueCertificate: AccessControl.issue_certificate,
    CertifyMember: AccessControl.enroll_member,
    messages.RenewCertificate: AccessControl.renew_certificate,
    messages.CertifyNewKey: AccessControl.certify_new_key,
    messages.RevokeOldKeys: AccessControl.revoke_old_keys,
    messages.RevokeMemberKeys: AccessControl.revoke_member_keys,
}
