"""Requests to the key service."""

from typing import Annotated

import msgspec

from bodega.protocol.limits import MAX_BLINDED_ELEMENTS
from bodega.protocol.request import MEMBERS, Request

ELEMENT_BYTES = 32


class EvaluateElements(Request[bytes]):
    """Multiply each blinded group element by the tag key. The response has the products, in order.

    Each element counts against the member's quota, in a repeated request too.
    """

    roles = MEMBERS
    is_bulk = True
    elements: Annotated[bytes, msgspec.Meta(max_length=MAX_BLINDED_ELEMENTS * ELEMENT_BYTES)]
    # The elements are Montgomery u coordinates. A service that cannot take them answers with no bytes.
    has_coordinates: bool = False


class GetRemainingQuota(Request[int]):
    """Return the evaluations that the member has left in this process."""

    roles = MEMBERS
