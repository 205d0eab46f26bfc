"""Reads the inputs of a model version, until another aggregator has published that version."""

import contextlib
import contextvars
from collections.abc import Mapping

from bodega.protocol.errors import BodegaError, NotFoundError, RetryableError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.transport.blobs import BlobReader, ByteRange

# Of the current task's FoldSlice. Concurrent requests can have different bases.
current_base = contextvars.ContextVar[ModelVersion | None]("current_base")


class BaseVersionReader(BlobReader):
    """The stores delete the inputs of a published version, which a minority of them cannot confirm."""

    async def _handle_failed_round(
        self, byte_range: ByteRange, errors: Mapping[str, BodegaError], has_absent_replica: bool
    ) -> None:
        with contextlib.suppress(RetryableError):
            newest = await self._router.call_leader(GetModelVersion(), QUERY_TIMEOUT_SECONDS)
            if _identify_version(newest) != _identify_version(current_base.get()):
                raise NotFoundError(
                    f"no store delivers blob {byte_range.location.name}, and its base version is superseded"
                )


def _identify_version(model: ModelVersion | None) -> tuple[int, int, bytes] | None:
    """A request's base may lack the fields that only members need."""
    return (model.version, model.last_update_number, model.digest) if model else None
