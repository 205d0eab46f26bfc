"""An aggregator's part of the initial model, which is needed only until version 0 is published.

A node has either the whole file or, of a large model, a *share* of the slices, each in a file of its own.
"""

import asyncio
import contextlib
import mmap
import shutil
from collections.abc import Sequence
from pathlib import Path

from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.tensors import Tensors, view_tensors
from bodega.runtime.paths import is_regular_file, match_paths
from bodega.transport.accepted_updates import call_ledger
from bodega.transport.blobs import compute_digest
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext

SHARE_DIRECTORY_NAME = "initial-slices"


def list_share_indexes(slice_count: int, nodes: Sequence[str], node: str) -> list[int]:
    """Each slice is on two consecutive `nodes`, so version 0 does not wait for one that is down."""
    position = nodes.index(node)
    return [index for index in range(slice_count) if (position - index) % len(nodes) < 2]


def format_slice_file_name(model_digest: bytes, index: int, slice_digest: bytes) -> str:
    """The name changes with the run's initial model, and with the slice's bytes."""
    return f"{index}.{hash_blob(model_digest + str(index).encode() + slice_digest).hex()}"


class InitialModel:
    def __init__(self, context: ServiceContext, layout: ModelLayout) -> None:
        self._path = context.node_directory / INITIAL_MODEL_FILE_NAME
        self._share_directory = context.node_directory / SHARE_DIRECTORY_NAME
        self._router = context.router
        self._layout = layout
        self._digest = context.config.manifest.initial_model_digest
        self._is_verified = not self._digest
        self._is_deleted = False
        self._lock = asyncio.Lock()  # Concurrent slices would each hash the whole file.

    @property
    def is_share(self) -> bool:
        return not is_regular_file(self._path) and bool(self._list_slice_paths())

    def list_indexes(self) -> list[int]:
        if is_regular_file(self._path):
            return list(range(len(self._layout.slices)))
        return sorted(self._list_slice_paths())

    def delete_files(self) -> None:
        if not self._is_deleted:
            self._is_deleted = True
            with contextlib.suppress(OSError):  # It may be absent, or on a read-only mount.
                self._path.unlink()
            shutil.rmtree(self._share_directory, ignore_errors=True)

    async def read_slice(self, index: int) -> Tensors:
        """Return a copy, so that the mapping ends and its pages do not add up over the slices."""
        path = self._list_slice_paths().get(index, self._path) if self.is_share else self._path
        try:
            with path.open("rb") as file:
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        except (OSError, ValueError) as error:  # The second is for an empty file.
            if await call_ledger(self._router, GetModelVersion()):
                raise NotFoundError("another aggregator has published model version 0") from error
            raise InputError(
                f"cannot read {path}: {error}; copy {INITIAL_MODEL_FILE_NAME} from the cluster directory"
            ) from error
        if not await self._verify_file(path, index, data):
            raise InputError(
                f"{path} does not match the run's initial_model_digest; copy {INITIAL_MODEL_FILE_NAME} from "
                "the cluster directory again"
            )

        def copy_slice() -> Tensors:
            if path == self._path:
                views = self._layout.select_slice(index, view_tensors(data))
            else:
                views = self._layout.view_slice(index, data)
            return {name: values.copy() for name, values in views.items()}

        return await asyncio.to_thread(copy_slice)

    async def _verify_file(self, path: Path, index: int, data: memoryview) -> bool:
        if path != self._path:
            return path.name == format_slice_file_name(self._digest, index, await compute_digest(data))
        async with self._lock:
            self._is_verified = self._is_verified or await compute_digest(data) == self._digest
            return self._is_verified

    def _list_slice_paths(self) -> dict[int, Path]:
        paths = {path.stem: path for path in match_paths(self._share_directory, "*.*")}
        return {int(stem): path for stem, path in paths.items() if stem.isdecimal()}
