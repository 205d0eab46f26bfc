"""The lock that keeps `bodega up` apart from a command that runs a stopped cluster's processes briefly."""

import contextlib
import fcntl
import os
from collections.abc import Iterator

from bodega.cluster.audit.temporary_copy import delete_audit_copies
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import InputError


class StartLockError(InputError):
    pass


@contextlib.contextmanager
def hold_start_lock(cluster: ClusterDirectory, is_exclusive: bool = False) -> Iterator[int]:
    """Commands that start processes share this lock. One that stops them again holds it alone.

    Yield the lock's descriptor.
    """
    cluster.read_config()  # It explains a directory that is no cluster's.
    cluster.nodes_path.mkdir(mode=0o700, exist_ok=True)
    with contextlib.ExitStack() as cleanup:
        descriptor = os.open(cluster.nodes_path, os.O_RDONLY | os.O_DIRECTORY)
        cleanup.callback(os.close, descriptor)
        try:
            fcntl.flock(descriptor, (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        except BlockingIOError:
            holder = "another command is starting" if is_exclusive else "another command is reading"
            if cluster.is_audit_running():
                holder = "`bodega audit` is checking"
            raise StartLockError(
                f"{holder} the stopped cluster in {cluster.path}; wait until it ends"
            ) from None
        delete_audit_copies(cluster)  # A killed audit leaves them.
        yield descriptor
