"""The member features that the leader demands when a session opens and when an update is accepted."""

from collections.abc import Iterable

from bodega.ledger.commands import FeatureCommand, encode_command
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import InputError
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.model.model_metadata import has_declared_buffers
from bodega.protocol.run import features
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest
from bodega.protocol.versions import CLUSTER_VERSION_6, RELEASE, check_cluster_version
from bodega.raft.interface import Leadership


class RequiredFeatures:
    """For one term. A feature counts from its proposal, so no later entry is from a client without it."""

    def __init__(self, manifest: RunManifest, live: LiveState, leadership: Leadership) -> None:
        self._initial_features = manifest.required_features
        self._manifest = manifest
        self._live = live
        self._leadership = leadership
        self._proposed_features = set(self.list_committed())

    def list_committed(self) -> tuple[str, ...]:
        return self._initial_features + self._live.enabled_features

    def find_error(self, client_features: Iterable[str]) -> InputError | None:
        """The caller confirms its leadership before it returns the error, which commits the proposals."""
        return features.find_feature_error(self._proposed_features, client_features)

    async def enable_feature(self, name: str) -> None:
        if name not in features.SUPPORTED_FEATURES:
            supported_names = ", ".join(features.SUPPORTED_FEATURES) or "none"
            raise InputError(f"release {RELEASE} has no feature {name!r}; it has: {supported_names}")
        if name == features.ROTATED_UPLOADS and self._manifest.aggregation == Aggregation.SUM:
            raise InputError(f"a run with sum aggregation is exact, so it cannot use {name}")
        if name == features.SAMPLED_UPLOADS:
            check_cluster_version(self._live.cluster_version, CLUSTER_VERSION_6, f"the feature {name}")
            if get_upload_encoding(self._manifest, self._proposed_features) != Encoding.ROTATED2:
                raise InputError(
                    f"cannot enable {name}: it needs {features.ROTATED_UPLOADS} with {Encoding.ROTATED2}"
                )
        if name == features.PASSAGES and name not in self._initial_features:
            raise InputError(f"{name} would change every tag; start a run with `init --granularity passage`")
        if name == features.DIFFERENCE_DOWNLOADS:
            _check_difference_downloads(self._manifest)
        if name == features.LOGGED_VERSIONS:
            check_cluster_version(self._live.cluster_version, CLUSTER_VERSION_6, f"the feature {name}")
            if features.DIFFERENCE_DOWNLOADS not in self._proposed_features:
                raise InputError(f"cannot enable {name}: it needs {features.DIFFERENCE_DOWNLOADS}")
        if name not in self._initial_features:
            applied = self._leadership.propose_command(encode_command(FeatureCommand(name)))
            self._proposed_features.add(name)
            await applied


def _check_difference_downloads(manifest: RunManifest) -> None:
    refusal = f"cannot enable {features.DIFFERENCE_DOWNLOADS}"
    if manifest.download_encoding == Encoding.EXACT:
        raise InputError(f"{refusal}: differences are approximate, and this run's download encoding is exact")
    if not has_declared_buffers(manifest):
        raise InputError(f"{refusal}: buffers must stay exact, and this run's model does not declare them")
