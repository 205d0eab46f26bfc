"""Has the ledger renew a certificate once half of its validity has passed."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable

import msgspec

from bodega.protocol.access.access_messages import RenewCertificate
from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.certificates import check_identity, get_validity_seconds, is_renewal, read_expiry_time
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 600.0


async def renew_if_due(router: Router, identity: TlsIdentity) -> TlsIdentity | None:
    """Return None unless it was renewed."""
    expiry_time = read_expiry_time(identity).timestamp()
    if expiry_time - time.time() > get_validity_seconds() / 2:
        return None
    sealed = next((item for item in identity.renewals if item.expiry_unix_time > expiry_time), None)
    request = RenewCertificate(identity.certificate, sealed)
    certificate = await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
    if not is_renewal(certificate, identity.certificate):
        raise RequestRefusedError(
            "the ledger's certificate does not extend this one; check the leader's clock"
        )
    check_identity(renewed := msgspec.structs.replace(identity, certificate=certificate))
    return renewed


async def run_renewals(
    router: Router,
    get_identity: Callable[[], TlsIdentity],
    save_identity: Callable[[TlsIdentity], Awaitable[None]],
    identity_changed: asyncio.Event | None = None,
) -> None:
    """Run until cancelled. A failed renewal is logged and repeated."""
    identity_changed = identity_changed or asyncio.Event()
    while True:
        identity = get_identity()
        try:
            if renewed := await renew_if_due(router, identity):
                await save_identity(renewed)
                logger.info("renewed the certificate until %s", read_expiry_time(renewed))
        except (BodegaError, OSError) as error:
            logger.warning(
                "cannot renew the certificate, which expires at %s: %s", read_expiry_time(identity), error
            )
        identity_changed.clear()
        if get_identity().private_key == identity.private_key:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CHECK_INTERVAL_SECONDS):
                    await identity_changed.wait()
