"""The unlinked files of downloaded models. Overwriting one costs a fraction of allocating and freeing one."""

import collections
import mmap
import os
import weakref
from pathlib import Path

from bodega.client.state_directory import open_unlinked_file


class _Mapping(mmap.mmap):
    model_file: "ModelFile"


class _PooledFile:
    def __init__(self, directory: Path | None) -> None:
        self.file = open_unlinked_file(directory)
        weakref.finalize(self, self.file.close)
        _unshared_files.add(self)


# A forked child, such as a DataLoader's worker, inherits mappings whose lifetime this process cannot observe.
_unshared_files = weakref.WeakSet[_PooledFile]()
os.register_at_fork(before=_unshared_files.clear)


class ModelFile:
    """It is not overwritten while this object or any of its mappings exists."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    def create_mapping(self, access: int) -> mmap.mmap:
        mapping = _Mapping(self.descriptor, 0, access=access)
        mapping.model_file = self
        return mapping


class ModelFilePool:
    """Keeps at most one unused file."""

    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        self._free_files: collections.deque[_PooledFile] = collections.deque(maxlen=1)

    def acquire_file(self) -> ModelFile:
        """Return a file that is empty, or has an earlier version of the same size."""
        pooled = self._free_files.pop() if self._free_files else None
        if pooled is None or pooled not in _unshared_files:
            pooled = _PooledFile(self._directory)
        model_file = ModelFile(pooled.file.fileno())
        weakref.finalize(model_file, self._free_files.append, pooled)
        return model_file
