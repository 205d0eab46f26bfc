"""Member features: additions to the wire protocol that a run may require of every client.

A run requires the features in its manifest, and those that its operator has enabled through the ledger.
"""

from collections.abc import Iterable
from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.errors import InputError

ROTATED_UPLOADS = "rotated-uploads"
SAMPLED_UPLOADS = "sampled-uploads"
DIFFERENCE_DOWNLOADS = "difference-downloads"
LOGGED_VERSIONS = "logged-versions"
LEARNING_RATE_SCHEDULE = "learning-rate-schedule"
PASSAGES = "passages"  # Fixed at `init`, together with the normalization of that name.
# The features that this release's servers and its Python client implement. docs/protocol.md defines each.
SUPPORTED_FEATURES: tuple[str, ...] = (
    ROTATED_UPLOADS,
    SAMPLED_UPLOADS,
    DIFFERENCE_DOWNLOADS,
    LOGGED_VERSIONS,
    LEARNING_RATE_SCHEDULE,
    PASSAGES,
)

ReleaseName: TypeAlias = Annotated[str, msgspec.Meta(max_length=64)]
FeatureName: TypeAlias = Annotated[str, msgspec.Meta(max_length=64)]
FeatureNames: TypeAlias = Annotated[tuple[FeatureName, ...], msgspec.Meta(max_length=256)]


def find_feature_error(required_features: Iterable[str], client_features: Iterable[str]) -> InputError | None:
    """The error has the code `invalid_input`, on which a client of any release stops instead of retrying."""
    if missing_features := sorted(set(required_features).difference(client_features)):
        return InputError(
            f"this run requires features that this client lacks: {', '.join(missing_features)}; "
            "upgrade the client"
        )
    return None
