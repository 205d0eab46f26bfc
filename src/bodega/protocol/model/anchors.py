"""How a model version names its anchor, and the steps that lead to it. See codec/differences.py."""

from collections.abc import Iterable

import msgspec

from bodega.protocol.blobs import BlobKind, BlobLocation, format_model_blob_name
from bodega.protocol.request import Count, Digest

MAX_STEP_COUNT = 4  # Together about half the size of a whole anchor.


class StoredSlice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    digest: Digest
    byte_count: Count
    receipt_stores: tuple[str, ...]

    def locate_blob(self, version: int, kind: BlobKind) -> BlobLocation:
        name = format_model_blob_name(version, self.digest, kind)
        return BlobLocation(name, self.digest, self.receipt_stores)


class AnchorStep(msgspec.Struct, frozen=True):
    """The difference between two consecutive anchors."""

    version: Count  # That of the later anchor.
    base_digests: tuple[Digest, ...]  # Of the earlier anchor's slices.
    slices: tuple[StoredSlice, ...]


class Anchor(msgspec.Struct, frozen=True):
    version: Count  # The model version that it was published with.
    slices: tuple[StoredSlice, ...]
    steps: tuple[AnchorStep, ...] = ()  # The last MAX_STEP_COUNT, oldest first.
    # No store has the slices of a *logged* anchor. They follow from this earlier one and the steps since.
    base: "Anchor | msgspec.UnsetType" = msgspec.UNSET

    @property
    def stored(self) -> "Anchor":
        """The last anchor, up to this one, whose slices the stores have."""
        return self.base or self

    @property
    def logged_steps(self) -> tuple[AnchorStep, ...]:
        return tuple(step for step in self.steps if step.version > self.stored.version)

    def list_slice_blobs(self, index: int) -> list[tuple[BlobLocation, int]]:
        """Return the stored slice and the steps from it to this anchor's, each with its size."""
        parts = [(self.stored.slices[index], self.stored.version, BlobKind.ANCHOR)]
        parts += [(step.slices[index], step.version, BlobKind.STEP) for step in self.logged_steps]
        return [(part.locate_blob(version, kind), part.byte_count) for part, version, kind in parts]

    def list_location_groups(self) -> list[list[BlobLocation]]:
        """Return the slices of the stored anchor, then those of each step."""
        steps = (locate_slices(step.slices, step.version, BlobKind.STEP) for step in self.steps)
        return [locate_slices(self.stored.slices, self.stored.version, BlobKind.ANCHOR), *steps]


def locate_slices(slices: Iterable[StoredSlice], version: int, kind: BlobKind) -> list[BlobLocation]:
    return [part.locate_blob(version, kind) for part in slices]
