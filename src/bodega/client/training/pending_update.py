"""An update between its submission and its verdict, which is encoded once its sample is known."""

from pathlib import Path

import numpy as np

from bodega.client.models.model import Model
from bodega.client.training.update_encoding import WeightChange, create_seed, encode_change
from bodega.codec.sampling import sample_update
from bodega.protocol.errors import InputError
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.stores.buffers import BlobData
from bodega.runtime.tasks import run_blocking

_PROBED_TENSOR_COUNT = 64
_PROBED_VALUE_COUNT = 64  # Per tensor.


class PendingUpdate:
    """Create it before the trainer may run again. A sample needs the trainer's arrays until `encode_all`."""

    def __init__(
        self, change: WeightChange, model: Model, manifest: RunManifest, directory: Path | None
    ) -> None:
        self.whole: BlobData | None = None  # With all blocks, once encoded.
        self._change = change
        self._model = model
        self._manifest = manifest
        self._directory = directory

    @property
    def can_encode_later(self) -> bool:
        """Whether the arrays stay unchanged until the verdict, and none of them is encoded already."""
        return not (self._change.may_change or self._change.rotation_seed)

    async def encode_sample(self, sampling: Sampling = UNSAMPLED) -> BlobData:
        """Raise InputError if the change is invalid."""
        if self.whole is None:
            update = await run_blocking(self._encode_change, sampling)
            self.whole = update if sampling == UNSAMPLED else None
            return update
        if sampling == UNSAMPLED:
            return self.whole
        return await run_blocking(sample_update, self.whole, sampling, create_seed())

    def _encode_change(self, sampling: Sampling) -> BlobData:
        update = encode_change(self._change, self._model, self._manifest, sampling, self._directory)
        if self._change.probe and self._change.probe != probe_arrays(self._change):
            raise InputError(
                "the submitted arrays were changed before the update was encoded; leave them unchanged until "
                "the verdict, or use submit_in_background"
            )
        return update


def probe_arrays(change: WeightChange) -> bytes:
    """Return a few values of the change's arrays, which differ if a trainer has gone on with them."""
    arrays = [*change.weights.values(), *change.delta.values()]
    arrays = [array for array in arrays if isinstance(array, np.ndarray) and not array.dtype.hasobject]
    return b"".join(
        array.flat[:: max(1, array.size // _PROBED_VALUE_COUNT) | 1].tobytes()
        for array in arrays[:: max(1, len(arrays) // _PROBED_TENSOR_COUNT) | 1]
    )
