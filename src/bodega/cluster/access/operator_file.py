"""A named operator's credentials: one file that stands in for the cluster directory in online commands."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import pull_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import ClusterPlan
from bodega.protocol.access.access_messages import IssueCertificate
from bodega.protocol.errors import AccessDeniedError, InputError, RetryableError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import is_regular_file
from bodega.runtime.tasks import cancel_tasks
from bodega.transport import certificates
from bodega.transport.certificate_renewal import renew_if_due
from bodega.transport.key_bindings import sign_binding
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_SYNC_INTERVAL_SECONDS = 300.0
_SYNC_TIMEOUT_SECONDS = 3.0  # `status` must also answer while the ledger is down.


class OperatorCredentials(msgspec.Struct, frozen=True):
    format_version: int
    tls: TlsIdentity
    plan: ClusterPlan  # Without `receipt_key`. A read-only operator's has no secret at all.
    machines: dict[str, Machine]

    def __repr__(self) -> str:
        return "OperatorCredentials(...)"


class OperatorFile(ClusterDirectory):
    """It has no node directory and no key of the authority. Its roster is a cache of the ledger's."""

    is_directory = False

    def __init__(self, path: str | os.PathLike[str]) -> None:
        super().__init__(path)
        self.config_path = self.path
        self._roster = Roster(members=[])
        self._sync_time = -math.inf

    def _read_stored_config(self) -> ClusterConfig:
        try:
            file = read_config_file(self.path, OperatorCredentials)
        except InputError as error:
            raise InputError(
                f"expected a cluster directory or a file of `bodega operator add`: {error}"
            ) from error
        authority = certificates.CertificateAuthority(file.tls.ca_certificate, "", file.tls.node_name_suffix)
        return ClusterConfig(file.format_version, file.plan, authority, file.tls, file.machines)

    def write_config(self, config: ClusterConfig) -> None:
        file = OperatorCredentials(config.format_version, config.operator_tls, config.plan, config.machines)
        try:
            write_config_file(self.path, file)
        except InputError as error:  # The command's own change is in the ledger, and must not fail.
            logger.warning("%s; run `bodega operator refresh` on a writable copy, and use that", error)

    def read_roster(self) -> Roster:
        return self._roster

    def write_roster(self, roster: Roster) -> None:
        self._roster = roster

    def is_local(self, process: ProcessInfo) -> bool:
        return False

    @contextlib.contextmanager
    def lock_files(self) -> Iterator[None]:
        """The file caches only what the ledger returns again, so a lost update needs no lock."""
        yield

    @contextlib.asynccontextmanager
    async def connect_as_operator(self) -> AsyncIterator[Router]:
        """Also load the roster and renew the certificate. Raises AccessDeniedError for a revoked operator."""
        try:
            certificates.check_identity(self.read_config().operator_tls)
        except AccessDeniedError as error:  # Otherwise every server would appear to be down.
            raise AccessDeniedError(
                f"{self.path}: {error}. (Replace the file with `bodega operator revoke` and `operator add`.)"
            ) from error
        async with super().connect_as_operator() as router:
            if time.monotonic() - self._sync_time > _SYNC_INTERVAL_SECONDS:
                try:
                    async with asyncio.timeout(_SYNC_TIMEOUT_SECONDS):
                        if (
                            certificates.read_peer(self.read_config().operator_tls).role
                            != Role.METRICS_OPERATOR
                        ):
                            await pull_roster(self, router)
                        await self._renew_certificate(router)
                except AccessDeniedError as error:
                    raise AccessDeniedError(
                        f"{error}. (After a restore or in the next run, use `bodega operator refresh` first.)"
                    ) from error
                except (RetryableError, TimeoutError):
                    pass  # The command's own calls report the outage.
                self._sync_time = time.monotonic()
            renewal = asyncio.create_task(self._renew_periodically(router))
            try:
                yield router
            finally:
                await cancel_tasks([renewal])

    def issue_member_identity(self, member: Peer) -> TlsIdentity:
        asyncio.run(self.request_identities([member], results := list[TlsIdentity]()))
        return results[0]

    async def request_identities(self, subjects: list[Peer], results: list[TlsIdentity]) -> None:
        """Append to `results`. The ledger records each subject, so a failure must keep the earlier ones."""
        config = self.read_config()
        own_tls = config.operator_tls
        async with self.connect_as_operator() as router:
            for subject in subjects:
                key = certificates.generate_key()
                binding = sign_binding(own_tls, key, subject, config.plan.manifest.run_id)
                request = IssueCertificate(subject, own_tls.certificate, binding)
                certificate = await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
                results.append(build_identity(own_tls, certificate, key))

    async def _renew_periodically(self, router: Router) -> None:
        """The dashboard keeps one router for as long as it runs."""
        while True:
            await asyncio.sleep(_SYNC_INTERVAL_SECONDS)
            with contextlib.suppress(RetryableError):
                await self._renew_certificate(router)

    async def _renew_certificate(self, router: Router) -> None:
        config = self.read_config()
        try:
            tls = await renew_if_due(router, config.operator_tls)
        except InputError as error:
            logger.warning("cannot renew the certificate in %s: %s", self.path, error)
            return
        if tls is not None:
            router.runtime.network.load_certificate(tls.certificate)
            if (current := self.read_config()).operator_tls == config.operator_tls:  # No `refresh` since.
                self.write_config(replace(current, operator_tls=tls))


def build_identity(own_tls: TlsIdentity, certificate: str, key: ec.EllipticCurvePrivateKey) -> TlsIdentity:
    private_key = certificates.encode_private_key(key)
    return replace(own_tls, certificate=certificate, private_key=private_key)


def open_cluster(path: str | os.PathLike[str]) -> ClusterDirectory:
    return OperatorFile(path) if is_regular_file(Path(path)) else ClusterDirectory(path)
