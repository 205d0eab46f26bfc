"""Issues enrolment tokens. The members' private keys never exist at the operator."""

import csv
import datetime
import io
import secrets
from pathlib import Path

from bodega.cluster.access.roster import Member
from bodega.cluster.directory import ClusterConfig, ClusterDirectory
from bodega.protocol.enrollment_token import EnrollmentToken, encode_token
from bodega.protocol.identity import Peer, Role
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.config_file import create_private_file
from bodega.transport.certificates import issue_identity
from bodega.transport.member_issuer import certify_issuer

TOKEN_VALIDITY = datetime.timedelta(days=30)
_MAX_PROCESS_COUNT = 4  # Per role. Enough to find a running one, and the token stays short.


def invite_members(cluster: ClusterDirectory, names: list[str], output_path: Path) -> None:
    """Add the members, and write a CSV file with the columns name and token."""
    with cluster.record_new_members(names) as members:
        config, text = cluster.read_config(), io.StringIO()
        csv.writer(text).writerows([("name", "token"), *((m.name, _issue_token(config, m)) for m in members)])
        create_private_file(output_path, text.getvalue().encode())


def _sample_processes(topology: Topology, role: ProcessRole) -> list[ProcessInfo]:
    names = topology.get_process_names(role)
    names = secrets.SystemRandom().sample(names, min(len(names), _MAX_PROCESS_COUNT))
    return [topology.processes[name].describe_for_members() for name in names]


def _issue_token(config: ClusterConfig, member: Member) -> str:
    plan, applicant, secret = (
        config.plan,
        Peer(Role.APPLICANT, member.name, member.number),
        secrets.token_bytes(32),
    )
    token = EnrollmentToken(
        name=member.name,
        gateways=_sample_processes(plan.topology, ProcessRole.GATEWAY),
        tls=issue_identity(config.authority, applicant, TOKEN_VALIDITY),
        tag_public_key=plan.manifest.tags.public_key,
        issuer_certificate=certify_issuer(config.authority, applicant, plan.receipt_key, secret),
        secret=secret,
        fake_trainer_seed=plan.fake_trainer_seed,
        shared_tag_key=plan.shared_tag_key,
        key_services=_sample_processes(plan.topology, ProcessRole.KEY_SERVICE),
    )
    return encode_token(token)
