"""Uploads a sample of an update where the ledger assigns one (journal/sampled-uploads.md)."""

import logging
from collections.abc import Awaitable, Callable
from typing import TypeAlias

import msgspec

from bodega.client.connection.submission import request_verdict
from bodega.protocol.errors import SampleRefusedError
from bodega.protocol.ledger_messages import AcceptUpdate, Verdict
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.stores.buffers import BlobData
from bodega.transport.blobs import compute_digest
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

UpdateEncoder: TypeAlias = Callable[[Sampling], Awaitable[BlobData]]


async def submit_update(
    router: Router,
    request: AcceptUpdate,
    update: BlobData | UpdateEncoder,
    sampling: Sampling,
    slack_seconds: float,
) -> Verdict:
    """Retry until there is a verdict. `request` has no digest yet."""
    if callable(update) and sampling != UNSAMPLED:
        sample = await update(sampling)
        digest = await compute_digest(sample)
        sample_request = msgspec.structs.replace(request, digest=digest, sample_divisor=sampling.divisor)
        try:
            return await request_verdict(router, sample_request, sample, slack_seconds)
        except SampleRefusedError as error:
            logger.info("%s", error)
        request, slack_seconds = msgspec.structs.replace(request, sample_digest=digest), 0.0
    whole = await update(UNSAMPLED) if callable(update) else update
    request = msgspec.structs.replace(request, digest=await compute_digest(whole))
    return await request_verdict(router, request, whole, slack_seconds)
