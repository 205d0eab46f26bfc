"""The files of a backup, in a directory or a bucket. Every method blocks, and raises OSError on a failure."""

import contextlib
import datetime
import errno
import functools
import io
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import IO, Any, Concatenate, ParamSpec, TypeVar

from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory
from bodega.runtime.temporary_files import open_output_file

_VARIABLE_PREFIXES = {"s3://": "AWS", "gs://": "GOOGLE", "az://": "AZURE"}
_URL_PREFIXES = tuple(_VARIABLE_PREFIXES)
_PART_BYTES = 16 * 2**20  # A smaller object is written in one piece.
_RETRY_TIMEOUT = datetime.timedelta(seconds=45)  # A silent bucket gets two of obstore's timeouts of 30 s.
_CLIENT_OPTION_NAMES = (
    *("allow_http", "allow_invalid_certificates", "connect_timeout", "http1_only", "http2_only", "timeout"),
    *("proxy_ca_certificate", "proxy_excludes", "proxy_url", "read_timeout", "user_agent"),
)
_CONFLICT_RETRY_SECONDS = (0.1, 0.5, 2.0, 8.0)
_PROBE_NAME = "conditional-write-probe"
# A URL parser drops or resolves these, so two locations would share one prefix.
_find_url_syntax = re.compile(r"[#?\x00-\x1f]|/\.\.?(?=/|$)| $").search
_VOLUME_TIMEOUT_SECONDS = 60.0
_SYNC_INTERVAL_BYTES = 4 * 2**20  # A volume must write at least this much within that timeout.

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")


def is_volume_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def _create_download_options(url: str) -> Any:
    """Limit the time without progress, instead of the whole request. That would not suit an upload.

    Any `client_options` replace those of the environment, so this repeats them.
    """
    prefix = _VARIABLE_PREFIXES[url[: len("s3://")]]
    variables = {name: f"{prefix}_{name.upper()}" for name in _CLIENT_OPTION_NAMES}
    options = {name: os.environ[variable] for name, variable in variables.items() if variable in os.environ}
    return {"read_timeout": options.get("timeout", "30s"), **options, "timeout": "7d"}


def _fail_on_hung_volume(
    method: Callable[Concatenate["BackupStorage", Parameters], ResultT],
) -> Callable[Concatenate["BackupStorage", Parameters], ResultT]:
    """Run a directory's method in a daemon thread, and abandon it after a timeout without progress.

    No timeout ends a system call. If the thread continues later, it acts like a concurrent command.
    """

    @functools.wraps(method)
    def call_method(
        storage: "BackupStorage", /, *arguments: Parameters.args, **options: Parameters.kwargs
    ) -> ResultT:
        if storage._directory is None:
            return method(storage, *arguments, **options)
        future: Future[ResultT] = Future()

        def run_method() -> None:
            try:
                future.set_result(method(storage, *arguments, **options))
            except BaseException as error:
                future.set_exception(error)

        storage._progress_time = time.monotonic()
        (thread := threading.Thread(target=run_method, name="bodega-volume", daemon=True)).start()
        while not future.done():
            deadline = storage._progress_time + _VOLUME_TIMEOUT_SECONDS
            if (seconds := deadline - time.monotonic()) > 0:
                thread.join(seconds)
                continue
            thread.join(_VOLUME_TIMEOUT_SECONDS / 6)  # If the process was paused, the thread has not run yet.
            if not future.done() and storage._progress_time + _VOLUME_TIMEOUT_SECONDS == deadline:
                raise ConnectionError(
                    f"the volume of {storage.location} has not responded for {_VOLUME_TIMEOUT_SECONDS:g} s"
                )
        return future.result()

    return call_method


class BackupStorage:
    """A bucket's credentials and endpoint come from the environment variables that obstore documents."""

    def __init__(self, location: str | os.PathLike[str]) -> None:
        location = os.fspath(location)
        if "://" in location and not location.startswith(_URL_PREFIXES):
            raise InputError(f"{location} must be a directory, or start with one of {_URL_PREFIXES}")
        if "://" in location and (syntax := _find_url_syntax(location)):
            raise InputError(
                f"{location!r} has {syntax[0]!r}, which is not part of a URL's prefix, so another location "
                "would share it; remove it. Releases up to 0.6.0 ignored `#` or `?` and the text after it"
            )
        if "://" in location and ":" in (bucket := location.split("/")[2].rpartition("@")[2]):
            raise InputError(
                f"the bucket's name {bucket!r} cannot have a port; "
                "give a server's address in a variable such as AWS_ENDPOINT_URL"
            )
        self._directory = None if "://" in location else Path(location)
        self.location = location.rstrip("/")
        self._stores: dict[bool, Any] = {}  # By whether it serves downloads.
        self._has_conditional_writes = False  # Set once the bucket has shown that.
        self._progress_time = 0.0
        self.may_create_directories = True
        self.link_paths: list[str] = []
        self._resolve_directory()

    @_fail_on_hung_volume
    def _resolve_directory(self) -> None:
        if self._directory is not None:
            path = self._directory.absolute()
            self.link_paths = [
                os.path.normpath(link.parent.resolve() / path.relative_to(link.parent))
                for link in (path, *path.parents)
                if os.path.islink(link)
            ]
            self._directory = path.resolve()
            self.location = str(self._directory)

    @_fail_on_hung_volume
    def create_directories(self, *names: str) -> None:
        """A bucket has no directories, and must exist.

        Later calls only check them, or a schedule would write below the mount point of an unmounted volume.
        """
        for path in [self._directory / name for name in ("", *names)] if self._directory else ():
            try:
                if (path == self._directory or not self.may_create_directories) and is_directory(path):
                    continue  # Syncing its parent would need the permission to list that.
                if not self.may_create_directories:
                    raise FileNotFoundError(
                        errno.ENOENT,
                        "it has disappeared since an earlier backup. Mount its volume, or start the command "
                        "with --new-backup to begin a new backup there",
                    )
                path.mkdir(mode=0o700, parents=True, exist_ok=True)
            except OSError as error:
                raise InputError(f"cannot create {path}: {error.strerror}") from error
            Disk().sync_directory(path.parent)
        self.may_create_directories = False

    @_fail_on_hung_volume
    def list_sizes(self, directory: str) -> dict[str, int]:
        """Return the byte count of each file directly in `directory`, by its name there."""
        with self._open_store() as store:
            files = store.list_with_delimiter(directory)["objects"]
        return {file["path"].rpartition("/")[2]: file["size"] for file in files}

    def iter_chunks(self, name: str, min_chunk_bytes: int = 2**20) -> Iterator[bytes]:
        chunks = self._iter_chunks(name, min_chunk_bytes)
        while (chunk := self._read_next_chunk(chunks)) is not None:
            yield chunk

    @_fail_on_hung_volume
    def _read_next_chunk(self, chunks: Iterator[bytes]) -> bytes | None:
        return next(chunks, None)

    def _iter_chunks(self, name: str, min_chunk_bytes: int) -> Iterator[bytes]:
        with self._open_store(is_download=True) as store:
            if self._directory is None:
                yield from map(bytes, store.get(name).stream(min_chunk_bytes))
                return
            # obstore streams a local file several times slower, and its threads keep 0.5 GiB afterwards.
            with (self._directory / name).open("rb") as file:
                yield from iter(functools.partial(file.read, min_chunk_bytes), b"")

    def read_file(self, name: str) -> bytes:
        return b"".join(self.iter_chunks(name))

    @_fail_on_hung_volume
    def write_file(self, name: str, content: IO[bytes], *, may_replace: bool = True) -> None:
        """Write atomically and durably. Without `may_replace`, an existing file raises FileExistsError."""
        if self._directory is None:
            self._check_conditional_writes()
            (self._put_object if may_replace else self._create_object)(name, content)
            return
        # obstore's LocalStore never calls fsync.
        with (
            open_output_file(self._directory / name, may_replace=may_replace) as descriptor,
            open(descriptor, "wb", closefd=False) as file,
        ):
            while data := content.read(_SYNC_INTERVAL_BYTES):
                if file.tell():  # One sync of a large file on a slow volume would look like a hang.
                    file.flush()
                    Disk().sync_file(descriptor)
                    self._progress_time = time.monotonic()
                file.write(data)

    def _put_object(self, name: str, content: IO[bytes], mode: str = "overwrite") -> None:
        with self._open_store() as store:
            store.put(name, content, mode=mode, chunk_size=_PART_BYTES, max_concurrency=4)

    def _create_object(self, name: str, content: IO[bytes]) -> None:
        """obstore also reports S3's status 409 as an existing object. It means that no write has won yet."""
        data = content.read()
        for delay_seconds in (0.0, *_CONFLICT_RETRY_SECONDS):
            time.sleep(delay_seconds)
            try:
                return self._put_object(name, io.BytesIO(data), "create")
            except FileExistsError:
                with contextlib.suppress(FileNotFoundError), self._open_store() as store:
                    store.get(name)
                    raise
        raise ConnectionError(
            f"{self.location}: each attempt to create {name} conflicted with another request"
        )

    def _check_conditional_writes(self) -> None:
        """A server that ignores `If-None-Match` would let concurrent backups replace each other's points."""
        if self._has_conditional_writes:
            return
        try:
            for _ in range(2):
                self._create_object(_PROBE_NAME, io.BytesIO(b"Creating this object again must fail.\n"))
        except FileExistsError:
            self._has_conditional_writes = True
        else:
            raise InputError(
                f"the server of {self.location} ignores conditional writes (If-None-Match), so one backup "
                "could overwrite another; upgrade the server, or write to a directory"
            )

    @_fail_on_hung_volume
    def write_marker(self, name: str, content: bytes, *, may_replace: bool = True) -> None:
        """Like `write_file`. On a full volume, only truncate the file to the size of `content`."""
        try:
            self.write_file(name, io.BytesIO(content), may_replace=may_replace)
        except OSError as error:
            if self._directory is None or not is_volume_full(error):
                raise
            path = self._directory / name
            if not may_replace:  # After a kill, an empty file would be a damaged restore point.
                with open_output_file(path, may_replace=False) as descriptor:
                    os.ftruncate(descriptor, len(content))
                return
            with io.FileIO(os.open(path, os.O_WRONLY), "w") as file:
                if os.fstat(file.fileno()).st_nlink > 1:
                    message = f"the volume is full, and truncating {path} would damage its other hard links"
                    raise OSError(error.errno, f"{message}; free some space first") from error
                file.truncate(len(content))
                Disk().sync_file(file.fileno())
            Disk().sync_directory(path.parent)

    @_fail_on_hung_volume
    def delete_files(self, directory: str, names: list[str]) -> None:
        """Delete durably. A concurrent command may have deleted some of them."""
        for name in names:
            with contextlib.suppress(FileNotFoundError), self._open_store() as store:
                store.delete(f"{directory}/{name}")
            self._progress_time = time.monotonic()
        if self._directory is not None:
            Disk().sync_directory(self._directory / directory)

    @contextlib.contextmanager
    def _open_store(self, is_download: bool = False) -> Iterator[Any]:
        import obstore  # Only the commands that use a backup load the library.

        if self._directory is not None and not is_directory(self._directory):
            message = f"{self.location} is not a backup: there is no such directory"
            raise InputError(message) from FileNotFoundError(self.location)
        try:
            if is_download not in self._stores and self._directory is not None:
                self._stores[is_download] = obstore.store.LocalStore(self._directory)
            elif is_download not in self._stores:
                self._stores[is_download] = obstore.store.from_url(
                    self.location,
                    client_options=_create_download_options(self.location) if is_download else None,
                    retry_config={"retry_timeout": _RETRY_TIMEOUT},
                )
            yield self._stores[is_download]
        except obstore.exceptions.AlreadyExistsError as error:
            raise FileExistsError(self.location) from error
        except obstore.exceptions.BaseError as error:
            errors = obstore.exceptions  # Refused credentials, like an outage, say nothing about the objects.
            outage_types = errors.GenericError, errors.PermissionDeniedError, errors.UnauthenticatedError
            is_outage = self._directory is None and isinstance(error, outage_types)
            error_type = ConnectionError if is_outage else OSError
            raise error_type(f"{self.location}: {str(error).splitlines()[0]}") from error
