"""Uploads a sample of an update where the ledger assigns one (journal/sampled-uploads.md)."""

import logging
import secrets

import msgspec

from bodega.client.connection.submission import request_verdict
from bodega.codec.sampling import sample_update
from bodega.protocol.buffers import BlobData
from bodega.protocol.errors import SampleRefusedError
from bodega.protocol.ledger_messages import AcceptUpdate, Verdict
from bodega.protocol.sampled_blocks import UNSAMPLED, Sampling
from bodega.runtime.tasks import run_blocking
from bodega.transport.blobs import compute_digest
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_SALT_BYTES = 16


async def submit_update(
    router: Router, request: AcceptUpdate, update: BlobData, sampling: Sampling, slack_seconds: float
) -> Verdict:
    """Retry until there is a verdict. `update` has all blocks, and `request` has no digest yet."""
    if sampling != UNSAMPLED:
        sample = await run_blocking(sample_update, update, sampling, secrets.token_bytes(_SALT_BYTES))
        digest = await compute_digest(sample)
        sample_request = msgspec.structs.replace(request, digest=digest, sample_divisor=sampling.divisor)
        try:
            return await request_verdict(router, sample_request, sample, slack_seconds)
        except SampleRefusedError as error:
            logger.info("%s", error)
        request, slack_seconds = msgspec.structs.replace(request, sample_digest=digest), 0.0
    request = msgspec.structs.replace(request, digest=await compute_digest(update))
    return await request_verdict(router, request, update, slack_seconds)
