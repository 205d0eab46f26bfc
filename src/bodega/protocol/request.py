"""Base classes of messages. A request's type names its response type and the roles that may send it."""

import functools
from typing import Annotated, Any, ClassVar, Generic, TypeAlias, TypeVar, get_args, get_origin

import msgspec

from bodega.protocol.identity import Role
from bodega.protocol.limits import MAX_WAIT_SECONDS, UPDATE_ID_PATTERN

ResponseT = TypeVar("ResponseT")

Count: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]
WaitSeconds: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]
UpdateId: TypeAlias = Annotated[str, msgspec.Meta(pattern=UPDATE_ID_PATTERN)]
Digest: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=32, max_length=33)]  # See digests.py.

MEMBERS = frozenset({Role.MEMBER})
NODES = frozenset({Role.NODE})
GATEWAYS = frozenset({Role.GATEWAY})
OPERATORS = frozenset({Role.OPERATOR})
# The two excluded roles get each of their few requests explicitly.
EVERYONE = frozenset(Role) - {Role.APPLICANT, Role.METRICS_OPERATOR}


class Request(msgspec.Struct, Generic[ResponseT], tag=True):
    """Every request is idempotent. A long poll has a `wait_seconds` field."""

    roles: ClassVar[frozenset[Role]] = frozenset()
    # Sent under flow control (transport/credits.py), on a connection of its own.
    is_bulk: ClassVar[bool] = False


class GroupRequest(Request[ResponseT]):
    """A request for the leader of a Raft group."""

    @property
    def group(self) -> str:
        raise NotImplementedError


@functools.cache
def get_response_type(request_type: type[Request[Any]]) -> Any:
    for base in vars(request_type)["__orig_bases__"]:
        if issubclass(get_origin(base), Request):
            return get_args(base)[0]
    raise TypeError(f"{request_type.__name__} does not name its response type")
