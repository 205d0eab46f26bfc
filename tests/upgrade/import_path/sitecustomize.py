"""Gives the current release a member feature that the previous release lacks."""

from bodega.protocol import versions

if hasattr(versions, "CLUSTER_VERSION_6"):
    from bodega.protocol.run import features

    features.SUPPORTED_FEATURES += ("test-feature",)
