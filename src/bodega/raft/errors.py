"""Which errors a replica waits out, and after which it repairs from its peers."""

import errno

from bodega.protocol.errors import CorruptionError

_RESOURCE_ERRNOS = frozenset(
    {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EMFILE, errno.ENFILE, errno.ENOMEM}
)
# A failed read, write or sync of the device, and what ext4 and XFS return for their own failed checks.
_DAMAGE_ERRNOS = frozenset({errno.EIO, errno.EBADMSG, errno.EUCLEAN})


class SupersededLogError(Exception):
    """This replica's log continues an old disk, and a peer serves the group's later history."""


class RepairImpossibleError(Exception):
    """The peers may lack entries of the log that was moved aside after an I/O error."""


class SnapshotSpaceError(Exception):
    """The snapshot that this replica needs fits on the disk only instead of its own data."""


def is_resource_error(error: BaseException) -> bool:
    """Tell whether the machine ran out of something, which leaves the stored data intact."""
    return isinstance(error, OSError) and error.errno in _RESOURCE_ERRNOS


def is_damage_error(error: BaseException) -> bool:
    """Tell whether the error is evidence that stored data is damaged.

    Any other cause, such as a read-only mount or an unsupported call, may hit every replica at once.
    It only restarts the replica, and the restart finds a file that is really missing.
    """
    return isinstance(error, CorruptionError) or (
        isinstance(error, OSError) and error.errno in _DAMAGE_ERRNOS
    )
