"""This release's name, and the cluster versions that it can run. See docs/upgrades.md.

The cluster version is part of the ledger's replicated state, and never decreases. No server writes a log
entry, file or message of a version before the cluster has reached it.
"""

from bodega.protocol.errors import FormatVersionError, UpgradeNotFinalizedError

RELEASE = "0.7.0.dev0"
UNREPORTED_RELEASE = "unknown"  # Of a client or process that does not state its release.

CLUSTER_VERSION_4 = 4  # Only in stored data: `bodega migrate` raises it before a ledger serves.
CLUSTER_VERSION_5 = 5  # The behavior and the formats of release 0.6.0.
CLUSTER_VERSION_6 = 6
LATEST_CLUSTER_VERSION = CLUSTER_VERSION_6

_ALPN_VERSION_SEPARATOR = "/cluster-"


def list_alpn_protocols(run_id: str, is_server: bool) -> list[str]:
    """Two servers select the latest cluster version that both support. A client offers only the last."""
    protocol = f"bodega-run-{run_id}"
    versions = range(LATEST_CLUSTER_VERSION, CLUSTER_VERSION_4, -1) if is_server else ()
    return [*(f"{protocol}{_ALPN_VERSION_SEPARATOR}{version}" for version in versions), protocol]


def read_peer_version(alpn_protocol: str) -> int:
    return int(alpn_protocol.partition(_ALPN_VERSION_SEPARATOR)[2] or CLUSTER_VERSION_4)


def check_cluster_version(cluster_version: int, required_version: int, operation: str) -> None:
    """Raise UpgradeNotFinalizedError, which names `operation`, below `required_version`."""
    if cluster_version < required_version:
        raise UpgradeNotFinalizedError(
            f"{operation} needs cluster version {required_version}, but the cluster is at version "
            f"{cluster_version}; finalize the upgrade first, with `bodega upgrade DIR --finalize`"
        )


def create_unfinalized_error() -> FormatVersionError:
    return FormatVersionError(
        "the run is at cluster version 4, which this release does not serve. Nothing is lost. Either stop "
        "all servers and run `bodega migrate DIR`, or start release 0.6.0 on every server and run its "
        "`bodega upgrade DIR --finalize` (docs/upgrades.md)."
    )
