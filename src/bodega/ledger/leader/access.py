"""The leader's handlers for operators, enrolment, renewal and the replacement of keys."""

import asyncio
import bisect
import itertools
import operator
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

import msgspec

from bodega.ledger import commands
from bodega.ledger.change_log import attribute_change
from bodega.ledger.leader.revocation_gate import authorize_requester, check_revocation
from bodega.ledger.state import LedgerState
from bodega.protocol import revocations
from bodega.protocol.access import access_messages as messages
from bodega.protocol.access.access_messages import AccessRecords, OperatorRecord
from bodega.protocol.access.enrollment_messages import EARLIER_RUN_MESSAGE, CertifyMember, EnrollMember
from bodega.protocol.errors import AccessDeniedError, BodegaError, ConflictError, InputError
from bodega.protocol.identity import DIRECTORY_OPERATOR_NAME, SERVER_ROLES, KeyBinding, LedgerKeys, Peer, Role
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.request import GroupRequest
from bodega.protocol.versions import CLUSTER_VERSION_6, check_cluster_version
from bodega.raft.interface import Leadership
from bodega.transport import key_bindings, ledger_keys
from bodega.transport.member_issuer import certify_member
from bodega.transport.service import ServiceContext

_MAX_LISTED_CHANGE_COUNT = 1024


class AccessControl:
    """Lives for one term of leadership."""

    def __init__(self, context: ServiceContext, state: LedgerState, leadership: Leadership) -> None:
        self._config = context.config
        self._network = context.runtime.network
        self._get_unix_time = context.runtime.get_unix_time
        self._state = state
        self._live = state.live
        self._leadership = leadership
        self._version_lock = asyncio.Lock()  # Two requests must not get the same key version.

    async def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        await self._leadership.confirm_leadership()  # Every committed revocation has then been applied.
        check_revocation(peer, self._live)
        return await HANDLERS[type(request)](self, peer, request)

    # Operators

    async def add_operator(self, peer: Peer, request: messages.AddOperator) -> str:
        _check_named_operator(request.name)
        if request.is_metrics_only:
            check_cluster_version(self._live.cluster_version, CLUSTER_VERSION_6, "a metrics operator")
        role = messages.select_operator_role(request.is_read_only, request.is_metrics_only)
        async with self._version_lock:
            subject = Peer(role, request.name, key_version=request.key_version)
            record = OperatorRecord.from_peer(subject, request.public_key)
            if record.peer != revocations.find_current_key(record.peer, self._revocation_ids):
                raise InputError(
                    f"{request.key_version=} of {request.name!r} is not current; repeat the command"
                )
            listed = self._live.access_records.find_operator(request.name)
            if listed and listed != record and listed.key_version >= record.key_version:
                raise InputError(f"operator {request.name!r} already exists; revoke it first")
            result = ""
            if request.binding is not None:
                result = self._certify_key(peer, request.certificate, record.peer, request.binding)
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
            current = revocations.find_current_key(Peer(Role.OPERATOR, request.name), self._revocation_ids)
            if listed and listed.key_version > current.key_version:
                current = listed.peer
            await self._add_revocation_ids(revocations.list_past_key_ids(current, self._get_unix_time()))

    async def get_time(self, peer: Peer, request: messages.GetLedgerTime) -> float:
        return self._get_unix_time()

    async def get_records(self, peer: Peer, request: messages.GetAccessRecords) -> AccessRecords:
        return self._live.access_records

    async def merge_records(self, peer: Peer, request: messages.MergeAccessRecords) -> None:
        if any(record.peer.role == Role.METRICS_OPERATOR for record in request.records.operators):
            check_cluster_version(self._live.cluster_version, CLUSTER_VERSION_6, "a metrics operator")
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
            record = OperatorRecord.from_peer(peer)
            with attribute_change(peer, "RecordUnlistedOperator", f"key_version={peer.key_version}"):
                await self._revoke_earlier_keys(peer)
                await self._commit_command(commands.AccessRecordsCommand(AccessRecords((record,))))
        config = self._config
        return messages.ClusterDescription(
            config.model_schema,
            config.settings,
            self._state.settings,
            self._live.enabled_features,
            config.requires_run_id,
            ledger_keys.seal_secret(
                self._keys.sealing_key, config.receipt_key, ledger_keys.RECEIPT_KEY_PURPOSE
            ),
            config.machines,
        )

    # Certificates

    async def issue_certificate(self, peer: Peer, request: messages.IssueCertificate) -> str:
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
        check_revocation(subject, self._live)
        result = self._certify_key(peer, request.certificate, subject, request.binding)
        await self._commit_command(commands.MemberNamesCommand({number: subject.name}))
        return result

    async def enroll_member(self, peer: Peer, request: CertifyMember) -> str:
        self._network.check_certificate(request.enrollment.certificate, request.applicant)
        with authorize_requester(request.applicant, self._live):
            return await self._enroll_applicant(request.applicant, request.enrollment)

    async def _enroll_applicant(self, applicant: Peer, enrollment: EnrollMember) -> str:
        if (binding := enrollment.binding) is not None:
            token_bindings = key_bindings.read_proof(enrollment.certificate).bindings
            # Another run does not know whether the token has been used.
            if not token_bindings or token_bindings[-1].run_id != self._config.manifest.run_id:
                raise AccessDeniedError(EARLIER_RUN_MESSAGE)
            if binding.public_key != enrollment.public_key:
                raise InputError("binding.public_key differs from public_key")
            member = msgspec.structs.replace(applicant, role=Role.MEMBER)
            certificate = self._certify_key(applicant, enrollment.certificate, member, binding)
        elif not any(enrollment.secret):
            raise InputError("a named operator's token needs a `binding` in the request; it was not used")
        elif any(
            (token.member_number, token.key_version) == (applicant.member_number, applicant.key_version)
            and token.run_id not in ("", self._config.manifest.run_id)
            for token in self._live.access_records.tokens
        ):
            raise AccessDeniedError(EARLIER_RUN_MESSAGE)
        else:
            certificate = certify_member(
                applicant, self._config.receipt_key, enrollment.secret, enrollment.public_key
            )
        await self._commit_command(commands.MemberNamesCommand({applicant.member_number: applicant.name}))
        enrollment_id = revocations.compute_enrollment_id(applicant)
        await self._commit_command(commands.EnrollCommand(enrollment_id, enrollment.public_key))
        token = messages.TokenRecord(applicant.member_number, applicant.key_version, is_used=True)
        await self._commit_command(commands.AccessRecordsCommand(AccessRecords(tokens=(token,))))
        return certificate

    async def renew_certificate(self, peer: Peer, request: messages.RenewCertificate) -> str:
        if peer.role not in SERVER_ROLES:
            return self._certify_key(peer, request.certificate, peer, None)
        if request.sealed is None:
            raise InputError(f"node {peer.name} has no sealed certificate; run `bodega node renew DIR`")
        processes = self._live.get_topology(self._config.topology).processes.values()
        if all(process.node != peer.name for process in processes):
            raise AccessDeniedError(f"node {peer.name} is not in the topology")
        return ledger_keys.open_server_certificate(self._keys, peer, request.sealed)

    async def certify_new_key(self, peer: Peer, request: messages.CertifyNewKey) -> str:
        public_key = request.binding.public_key
        async with self._version_lock:
            subject = self._find_next_key(peer, public_key)
            certificate = self._certify_key(peer, request.certificate, subject, request.binding)
            # A repeated request commits nothing, so a member cannot displace the change log's entries.
            if (reservation_id := revocations.compute_reservation_id(subject)) not in self._revocation_ids:
                enrollment_id = revocations.compute_enrollment_id(subject)
                with attribute_change(peer, type(request).__name__, f"key_version={subject.key_version}"):
                    await self._commit_command(commands.EnrollCommand(enrollment_id, public_key))
                    await self._commit_command(commands.RevokeCommand(reservation_id))
        return certificate

    async def revoke_old_keys(self, peer: Peer, request: messages.RevokeOldKeys) -> None:
        self._network.check_certificate(request.certificate, peer)
        # `bodega refresh` repeats an earlier replacement, which usually changes nothing.
        is_change = revocations.find_current_key(peer, self._revocation_ids).key_version < peer.key_version
        with attribute_change(peer, type(request).__name__, f"key_version={peer.key_version}"):
            await self._revoke_earlier_keys(peer)
        if is_change and self._live.exclusions.is_suspended:
            raise ConflictError(
                "the credentials file has a new key, and this run refuses the old one. A restored or next "
                "run has copied this run's members, and accepts the old key until you run `bodega refresh` "
                "with this file; do so as soon as that run serves"
            )

    async def revoke_member_keys(self, peer: Peer, request: messages.RevokeMemberKeys) -> None:
        if peer.name != DIRECTORY_OPERATOR_NAME:  # It needs the ledger's signature for the new key.
            ledger_keys.check_issuer(self._keys)
        await self._add_revocation_ids([revocations.compute_epoch_id(request.member), *request.range_ids])

    async def merge_revocation_ids(self, peer: Peer, request: messages.MergeRevocationIds) -> None:
        await self._add_revocation_ids(request.revocation_ids)

    @property
    def _revocation_ids(self) -> list[int]:
        return self._live.control.revoked_members if self._live.control else []

    @property
    def _keys(self) -> LedgerKeys:
        if (keys := self._network.get_ledger_keys()) is None:
            raise InputError(
                f"node {self._config.name} cannot issue certificates, because an earlier release wrote its "
                "node.toml; run `bodega node renew DIR` once"
            )
        return keys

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

    def _certify_key(self, signer: Peer, certificate: str, subject: Peer, binding: KeyBinding | None) -> str:
        """`certificate` is that of `signer`. The second check verifies `binding`, as every server will."""
        self._network.check_certificate(certificate, signer)
        result = ledger_keys.sign_delegated_certificate(self._keys, subject, certificate, binding)
        self._network.check_certificate(result, subject)
        return result

    async def _revoke_earlier_keys(self, holder: Peer) -> None:
        stop_version = holder.key_version
        epoch_start_version = stop_version - stop_version % revocations.KEY_VERSIONS_PER_EPOCH
        if revocations.find_current_key(holder, self._revocation_ids).key_version < epoch_start_version:
            await self._add_revocation_ids(revocations.list_predecessor_ids(holder))
        while (key := revocations.find_current_key(holder, self._revocation_ids)).key_version < stop_version:
            await self._commit_command(commands.RevokeCommand(revocations.compute_key_id(key)))
        await self._leadership.confirm_leadership()  # See revocation_gate.py.

    async def _add_revocation_ids(self, revocation_ids: Iterable[int]) -> None:
        if new_ids := sorted(set(revocation_ids).difference(self._revocation_ids)):
            await self._commit_command(commands.RevokeIdsCommand(new_ids))
        await self._leadership.confirm_leadership()  # See revocation_gate.py.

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
    messages.GetLedgerTime: AccessControl.get_time,
    messages.MergeAccessRecords: AccessControl.merge_records,
    messages.ListChanges: AccessControl.list_changes,
    messages.DescribeCluster: AccessControl.describe_cluster,
    messages.IssueCertificate: AccessControl.issue_certificate,
    CertifyMember: AccessControl.enroll_member,
    messages.RenewCertificate: AccessControl.renew_certificate,
    messages.CertifyNewKey: AccessControl.certify_new_key,
    messages.RevokeOldKeys: AccessControl.revoke_old_keys,
    messages.RevokeMemberKeys: AccessControl.revoke_member_keys,
    messages.MergeRevocationIds: AccessControl.merge_revocation_ids,
}
