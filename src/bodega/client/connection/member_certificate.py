"""Renews a running member's certificate, and saves it in the credentials file."""

import logging
from pathlib import Path

import msgspec

from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.identity import TlsIdentity
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.executors import run_in_thread
from bodega.transport.certificate_renewal import run_renewals
from bodega.transport.certificates import is_renewal
from bodega.transport.router import Router

logger = logging.getLogger(__name__)


async def renew_member_certificate(router: Router, identity: TlsIdentity, path: Path | None) -> None:
    """Run until cancelled. `path` is None if the program did not name a credentials file."""

    async def save_identity(renewed: TlsIdentity) -> None:
        nonlocal identity
        router.runtime.network.load_certificate(renewed.certificate)
        identity = renewed
        try:
            await run_in_thread(_save_certificate, path, renewed)
        except InputError as error:
            logger.warning(
                "the renewed certificate is not saved (%s); run `bodega refresh` on a writable copy of the "
                "credentials before they expire, and use that copy",
                error,
            )

    await run_renewals(router, lambda: identity, save_identity)


def _save_certificate(path: Path | None, renewed: TlsIdentity) -> None:
    """The file is read again, because another command may have replaced its key or its run."""
    if path is None:
        raise InputError("`credentials` is not a path")
    credentials = read_config_file(path, Credentials)
    if is_renewal(renewed.certificate, credentials.tls.certificate):
        tls = msgspec.structs.replace(credentials.tls, certificate=renewed.certificate)
        write_config_file(path, msgspec.structs.replace(credentials, tls=tls))
