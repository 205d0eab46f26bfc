"""Strict expected failures that only the check of the bug itself can satisfy."""

import pytest


class KnownGapError(AssertionError):
    pass


expect_gap = pytest.mark.xfail(strict=True, raises=KnownGapError, reason="known gap of the connectors")


def check_gap(is_fixed, message):
    if not is_fixed:
        raise KnownGapError(message)
