"""The limits on the size of an update in a `mean` run, and what the ledger reports about them."""

import enum
from typing import Annotated, TypeAlias

import msgspec

Limit: TypeAlias = Annotated[float, msgspec.Meta(gt=0)]  # Infinity lifts it.

REPORTED_NORM_RATIO = 4.0  # The operator is told of members from this multiple of the others' median.


class NormLimits(msgspec.Struct, frozen=True):
    max_ratio: Limit = 30.0  # Of an update's norm to the median of the other members' largest norms.
    max_rms: Limit = 1e3  # Of the deltas: their root mean square over the model's elements.
    max_buffer_rms: Limit = 1e12  # Buffers are values, and a variance is a square.


class ModelNorms(msgspec.Struct, frozen=True):
    """Of the initial model's floating-point tensors, without the buffers."""

    total: Annotated[float, msgspec.Meta(ge=0)]
    trimmed: Annotated[float, msgspec.Meta(ge=0)]  # Without huge values and masks; at most `total`.


class LimitKind(enum.StrEnum):
    RATIO = "max_ratio"
    RMS = "max_rms"
    BUFFER_RMS = "max_buffer_rms"

    @property
    def option_name(self) -> str:
        """Of `bodega model limit`."""
        return "--" + self.replace("_", "-")


class Outlier(msgspec.Struct, frozen=True):
    """Why an update was refused."""

    is_buffer: bool  # The norms are those of its buffers or its integers, not of its floats' deltas.
    norm: float
    max_norm: float
    limit_kind: LimitKind
