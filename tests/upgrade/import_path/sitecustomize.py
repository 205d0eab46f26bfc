"""Gives the current release a member feature that the previous release lacks."""

import importlib.util

if importlib.util.find_spec("bodega.protocol.features"):
    from bodega.protocol import features

    features.SUPPORTED_FEATURES += ("test-feature",)
