"""Gives the current release a member feature that the previous release lacks."""

from bodega.protocol import features, versions

if hasattr(versions, "CLUSTER_VERSION_6"):
    features.SUPPORTED_FEATURES += ("test-feature",)
