"""The ledger's list of members, which every copy of the operator's directory merges with its own."""

from typing import Annotated

import msgspec

from bodega.protocol.ledger_messages import LedgerRequest
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.request import OPERATORS, Count

MAX_NAMES_PER_MESSAGE = 512


class RecordMemberNames(LedgerRequest[None]):
    """Enrolling or opening a session also records the member's name."""

    roles = OPERATORS
    names: Annotated[
        dict[Count, Annotated[str, msgspec.Meta(max_length=MAX_MEMBER_NAME_LENGTH)]],
        msgspec.Meta(max_length=MAX_NAMES_PER_MESSAGE),
    ]


class ListMemberNames(LedgerRequest[dict[int, str]]):
    """Return the names of the next MAX_NAMES_PER_MESSAGE members, by number."""

    roles = OPERATORS
    after_member_number: Count = 0
