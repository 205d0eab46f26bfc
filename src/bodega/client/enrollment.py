"""Creates a member's credentials file from a token, points one at the current run, or replaces its key."""

import asyncio
import contextlib
import hashlib
import logging
import os
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric import ec

from bodega.client.connection.saved_topology import add_saved_addresses
from bodega.client.opening import load_credentials
from bodega.client.recipe import describe_recipe_changes
from bodega.client.state_directory import get_default_state_directory
from bodega.protocol.access.access_messages import CertifyNewKey, RevokeOldKeys
from bodega.protocol.access.enrollment_messages import (
    EARLIER_RUN_MESSAGE,
    DescribeRun,
    EnrollMember,
    RunDescription,
)
from bodega.protocol.access.enrollment_token import EnrollmentToken
from bodega.protocol.config import CONFIG_FORMAT_VERSION, Credentials
from bodega.protocol.errors import (
    AccessDeniedError,
    InputError,
    OutcomeUnknownError,
    RetryableError,
    TagKeyMismatchError,
)
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.run.manifest import compute_tag_key_fingerprint
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.config_file import create_config_file, create_private_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.transport.certificate_renewal import renew_if_due
from bodega.transport.certificates import (
    check_identity,
    encode_private_key,
    encode_public_key,
    generate_key,
    has_replaced_key,
    load_private_key,
)
from bodega.transport.key_bindings import sign_binding
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

logger = logging.getLogger(__name__)


async def enroll_member(token: EnrollmentToken, output_path: Path) -> Credentials:
    """The key is saved before it is sent, so that a call that was interrupted can be repeated."""
    # The token's hash in the name ensures that only a key created for this token is used and deleted.
    token_hash = hashlib.sha256((token.issuer_certificate or token.tls.certificate).encode()).hexdigest()[:16]
    key_path = output_path.with_name(f"{output_path.name}.{token_hash}.key")
    if path_exists(output_path) and path_exists(key_path):  # A call may have ended before it deleted the key.
        credentials = load_credentials(output_path)
        if credentials.tls.private_key == key_path.read_text(errors="replace"):
            Disk().sync_directory(output_path.parent)
            key_path.unlink()
            return credentials
    if os.path.lexists(output_path):
        raise InputError(f"{output_path} already exists; it was not overwritten, and the token was not used")
    run = await fetch_run(token.tls, token.gateways + token.key_services, token.tag_public_key)
    key = _load_or_create_key(key_path)
    binding = None if token.issuer_certificate else sign_binding(token.tls, key)
    request = EnrollMember(token.secret, encode_public_key(key), token.tls.certificate, binding)
    certificate = await _call_any_gateway(token.tls, run.topology.list_member_gateways(), request)
    tls = TlsIdentity(
        token.tls.ca_certificate, certificate + token.issuer_certificate, encode_private_key(key)
    )
    try:
        check_identity(tls)
    except AccessDeniedError as error:
        raise AccessDeniedError(EARLIER_RUN_MESSAGE) from error
    credentials = Credentials(
        CONFIG_FORMAT_VERSION,
        token.name,
        run.manifest,
        run.topology,
        tls,
        token.fake_trainer_seed,
        token.shared_tag_key,
    )
    create_config_file(output_path, credentials)
    key_path.unlink()
    return credentials


async def refresh_credentials(
    path: Path,
    state_directory: Path | None = None,
    address: str | None = None,
    confirm_recipe: Callable[[str], bool] = lambda changes: False,
    tag_key_fingerprint: str | None = None,
) -> Credentials:
    """Replace the file's manifest and addresses. Its certificate authority and tag public key stay pinned.

    With `address`, only the gateway there is asked, since a replaced cluster may still serve. If the
    run's recipe differs from the file's, `confirm_recipe` gets the differences and must return True.
    With `tag_key_fingerprint`, the run must have that tag key, which then replaces the pinned one.
    """
    credentials = load_credentials(path)
    state_root = state_directory or get_default_state_directory(credentials)
    topology = add_saved_addresses(credentials, state_root).topology
    processes = topology.list_member_gateways()
    processes += [topology.processes[name] for name in topology.get_process_names(ProcessRole.KEY_SERVICE)]
    if address is not None:
        processes = [describe_gateway(address)]
    run = await fetch_run(
        credentials.tls, processes, credentials.manifest.tags.public_key, tag_key_fingerprint
    )
    lines = describe_recipe_changes(credentials.manifest.model_metadata, run.manifest.model_metadata)
    changes = "The run's recipe differs from the one that you have accepted:\n  " + "\n  ".join(lines)
    if lines and not confirm_recipe(changes):
        raise InputError(
            f"{changes}\n{path} was not changed; to accept this recipe, run `bodega refresh --accept-recipe`"
        )
    credentials = msgspec.structs.replace(credentials, manifest=run.manifest, topology=run.topology)
    write_config_file(path, credentials)
    async with _connect_as_member(credentials) as router:
        if has_replaced_key(credentials.tls):  # A restored ledger may lack the replacement.
            await router.call_leader(RevokeOldKeys(credentials.tls.certificate), COMMAND_TIMEOUT_SECONDS)
        try:
            tls = await renew_if_due(router, credentials.tls)
        except InputError as error:  # An earlier release created the nodes or the authority.
            logger.warning("cannot renew the certificate in %s: %s", path, error)
            return credentials
        if tls is not None:
            write_config_file(path, credentials := msgspec.structs.replace(credentials, tls=tls))
    return credentials


async def replace_key(path: Path, state_directory: Path | None = None) -> None:
    """The old key is revoked only once the file has the new one, so an interrupted call can be repeated."""
    credentials = await refresh_credentials(path, state_directory)
    old_key = load_private_key(credentials.tls.private_key, f"private_key in {path}")
    key_path = path.with_name(f"{path.name}.{encode_public_key(old_key).hex()[:16]}.key")
    key = _load_or_create_key(key_path)
    async with _connect_as_member(credentials) as router:
        request = CertifyNewKey(credentials.tls.certificate, sign_binding(credentials.tls, key))
        certificate = await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
    tls = msgspec.structs.replace(
        credentials.tls, certificate=certificate, private_key=encode_private_key(key)
    )
    check_identity(tls)
    credentials = msgspec.structs.replace(credentials, tls=tls)
    async with _connect_as_member(credentials) as router:  # Fails unless the certificate fits the key.
        write_config_file(path, credentials)
        key_path.unlink()
        try:
            await router.call_leader(RevokeOldKeys(certificate), COMMAND_TIMEOUT_SECONDS)
        except RetryableError as error:
            raise OutcomeUnknownError(
                f"the old key may still be valid, so repeat this command: {error}"
            ) from error


def describe_gateway(address: str) -> ProcessInfo:
    host, _, port = address.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 2**16:
        raise InputError(f"{address=} must have the form HOST:PORT")
    return ProcessInfo(address, address, ProcessRole.GATEWAY, address)


def _load_or_create_key(key_path: Path) -> ec.EllipticCurvePrivateKey:
    if not path_exists(key_path):
        create_private_file(key_path, encode_private_key(generate_key()).encode())
    return load_private_key(key_path.read_text(errors="replace"), str(key_path))


@contextlib.asynccontextmanager
async def _connect_as_member(credentials: Credentials) -> AsyncIterator[MemberRouter]:
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    try:
        yield router
    finally:
        await router.close()


async def fetch_run(
    tls: TlsIdentity,
    processes: Iterable[ProcessInfo],
    tag_public_key: bytes,
    tag_key_fingerprint: str | None = None,
) -> RunDescription:
    run = await _call_any_gateway(tls, processes, DescribeRun())
    tags = run.manifest.tags
    # No message states the run's fingerprint, since a member who copied it would trust the gateway's word.
    if tag_key_fingerprint is not None:
        if compute_tag_key_fingerprint(tags.scheme, tags.public_key) != tag_key_fingerprint.strip().lower():
            cause = "still has the pinned tag key" if tags.public_key == tag_public_key else "has another key"
            raise TagKeyMismatchError(f"run {run.manifest.run_id} {cause}, not {tag_key_fingerprint=}")
    elif tags.public_key != tag_public_key:
        raise TagKeyMismatchError(
            f"run {run.manifest.run_id} has another tag public key than the one that this member was given. "
            "If the key service's operator has replaced the key, get its fingerprint directly from that "
            "operator, and pass it to `refresh --tag-key-fingerprint`"
        )
    return run


async def _call_any_gateway(
    tls: TlsIdentity, processes: Iterable[ProcessInfo], request: Request[ResponseT]
) -> ResponseT:
    """If the gateways among `processes` have been replaced, a key service names their successors."""
    runtime = create_runtime(tls)
    check_identity(tls)
    topology = Topology(0, {process.name: process for process in processes}, {})
    if not topology.list_member_gateways():
        raise OutcomeUnknownError(
            "no gateway answered, so repeat this command later: the credentials name no gateway"
        )
    router = MemberRouter(runtime, topology)
    try:
        async with asyncio.timeout(COMMAND_TIMEOUT_SECONDS):
            return await router.call_gateway(request)
    except TimeoutError:
        cause = router.last_error or "no connection was made"
        raise OutcomeUnknownError(
            f"no gateway answered, so repeat this command later: {cause}; if the cluster has moved to other "
            "addresses, ask its operator for one and pass it to `bodega refresh --address`, or for "
            "credentials from `bodega member renew`"
        ) from None
    finally:
        await router.close()
