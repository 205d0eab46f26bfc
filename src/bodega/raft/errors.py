"""Which errors a replica waits out, and after which it repairs from its peers."""

import errno

from bodega.protocol.errors import CorruptionError

_RESOURCE_ERRNOS = frozenset(
    {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EMFILE, errno.ENFILE, errno.ENOMEM}
)


def is_resource_error(error: BaseException) -> bool:
    """Tell whether the machine ran out of something, which leaves the stored data intact."""
    return isinstance(error, OSError) and error.errno in _RESOURCE_ERRNOS


def is_damage_error(error: BaseException) -> bool:
    """Tell whether stored data can no longer be trusted."""
    if isinstance(error, TimeoutError | ConnectionError | PermissionError):  # Subclasses of OSError.
        return False
    return isinstance(error, CorruptionError | OSError) and not is_resource_error(error)
