"""Issues enrolment tokens. The members' private keys never exist at the operator."""

import asyncio
import csv
import io
import logging
import secrets
import time
from pathlib import Path

from bodega.cluster.access.operator_file import OperatorFile
from bodega.cluster.access.roster import Member
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.planning.plan import ClusterPlan
from bodega.protocol.access.access_messages import AccessRecords, TokenRecord
from bodega.protocol.access.enrollment_token import EnrollmentToken, encode_token
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.config_file import create_private_file
from bodega.transport.certificates import issue_identity
from bodega.transport.member_issuer import TOKEN_VALIDITY, certify_issuer

logger = logging.getLogger(__name__)

_SECRET_BYTES = 32
_MAX_PROCESS_COUNT = 4  # Per role. Enough to find a running one, and the token stays short.


def invite_members(cluster: ClusterDirectory, names: list[str], output_path: Path) -> None:
    """Add the members, and write a CSV file with the columns name and token."""
    with cluster.record_new_members(names) as members:
        write_tokens(cluster, members, output_path)


def write_tokens(cluster: ClusterDirectory, members: list[Member], output_path: Path) -> None:
    """The caller holds `cluster.lock_files`."""
    config, roster = cluster.read_config(), cluster.read_roster()
    applicants = [roster.find_current_key(member, Role.APPLICANT) for member in members]
    if not isinstance(cluster, OperatorFile):
        _save_tokens(cluster, applicants, [_issue_token(config, peer) for peer in applicants], output_path)
        return
    identities: list[TlsIdentity] = []
    try:
        asyncio.run(cluster.request_identities(applicants, identities))
    finally:
        tokens = [
            _build_token(config.plan, applicant, tls, bytes(_SECRET_BYTES), "")
            for applicant, tls in zip(applicants, identities, strict=False)
        ]
        if tokens:
            _save_tokens(cluster, applicants[: len(tokens)], tokens, output_path)
        if 0 < len(tokens) < len(applicants):
            logger.warning(
                "%s has the tokens of the first %d members. Invite the others again; if %r already exists, "
                "use `bodega member reissue --token` for it",
                output_path,
                len(tokens),
                applicants[len(tokens)].name,
            )


def _save_tokens(
    cluster: ClusterDirectory, applicants: list[Peer], tokens: list[EnrollmentToken], output_path: Path
) -> None:
    config, roster, text = cluster.read_config(), cluster.read_roster(), io.StringIO()
    csv.writer(text).writerows([("name", "token"), *((token.name, encode_token(token)) for token in tokens)])
    create_private_file(output_path, text.getvalue().encode())
    expiry_time, run_id = int(time.time() + TOKEN_VALIDITY.total_seconds()), config.plan.manifest.run_id
    records = (
        TokenRecord(peer.member_number, peer.key_version, False, expiry_time, run_id) for peer in applicants
    )
    cluster.write_roster(roster.merge_access(AccessRecords(tokens=tuple(records))))


def _sample_processes(topology: Topology, role: ProcessRole) -> list[ProcessInfo]:
    names = topology.get_process_names(role)
    names = secrets.SystemRandom().sample(names, min(len(names), _MAX_PROCESS_COUNT))
    return [topology.processes[name].describe_for_members() for name in names]


def _issue_token(config: ClusterConfig, applicant: Peer) -> EnrollmentToken:
    secret = secrets.token_bytes(_SECRET_BYTES)
    issuer_certificate = certify_issuer(config.authority, applicant, config.plan.receipt_key, secret)
    tls = issue_identity(config.authority, applicant, TOKEN_VALIDITY)
    return _build_token(config.plan, applicant, tls, secret, issuer_certificate)


def _build_token(
    plan: ClusterPlan, applicant: Peer, tls: TlsIdentity, secret: bytes, issuer_certificate: str
) -> EnrollmentToken:
    return EnrollmentToken(
        name=applicant.name,
        gateways=_sample_processes(plan.topology, ProcessRole.GATEWAY),
        tls=tls,
        tag_public_key=plan.manifest.tags.public_key,
        issuer_certificate=issuer_certificate,
        secret=secret,
        fake_trainer_seed=plan.fake_trainer_seed,
        shared_tag_key=plan.shared_tag_key,
        key_services=_sample_processes(plan.topology, ProcessRole.KEY_SERVICE),
    )
