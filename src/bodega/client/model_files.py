"""Model files that users give and get: plain safetensors, and PEFT's adapter directories."""

import mmap
from collections.abc import Mapping
from pathlib import Path

from bodega.client.adapter_export import convert_to_adapter
from bodega.protocol.buffers import BufferList
from bodega.protocol.errors import InputError
from bodega.protocol.model_metadata import ADAPTER_CONFIG_KEY
from bodega.protocol.tensors import Tensors, read_header_length, view_file
from bodega.runtime.disk import Disk
from bodega.runtime.temporary_files import open_output_file

ADAPTER_FILE_NAME = "adapter_model.safetensors"
ADAPTER_CONFIG_FILE_NAME = "adapter_config.json"
_FRAMEWORK_METADATA = {"format": "pt"}  # Transformers refuses a file that has metadata without this.


def map_file(path: Path) -> memoryview:
    with path.open("rb") as file:
        if not file.peek(1):
            raise InputError(f"{path.name} is empty")
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def write_model_file(path: Path, data: BufferList) -> None:
    disk = Disk()
    with open_output_file(path) as descriptor:
        offset = 0
        for part in data.iter_parts():
            disk.write_at(descriptor, part, offset)
            offset += len(part)


def choose_output_file(path: Path, metadata: Mapping[str, str]) -> Path:
    """In a run that trains a PEFT adapter, a directory stands for the adapter's file in it.

    Only a model may be replaced, since another file may be the only copy of a private key or of records.
    """
    path = path.resolve()
    if ADAPTER_CONFIG_KEY in metadata and path.is_dir():
        path /= ADAPTER_FILE_NAME
    if not path.parent.is_dir() or (path.exists() and not path.is_file()):
        raise InputError(f"--output {path} must name a regular file in an existing directory")
    if path.exists() and (byte_count := path.stat().st_size):
        try:
            read_header_length(map_file(path), byte_count)
        except (OSError, InputError) as error:
            raise InputError(
                f"--output {path} exists and is not a readable safetensors file; it was not overwritten"
            ) from error
    return path


def write_exported_model(path: Path, tensors: Tensors, metadata: Mapping[str, str]) -> None:
    """Write the run's metadata too, so that a run that starts from this file has the same fingerprint.

    Under PEFT's file name, the tensors get the names that PEFT expects, and its configuration is added.
    """
    if ADAPTER_CONFIG_KEY in metadata and path.name == ADAPTER_FILE_NAME:
        tensors, config = convert_to_adapter(tensors, metadata), metadata[ADAPTER_CONFIG_KEY].encode()
        write_model_file(path.with_name(ADAPTER_CONFIG_FILE_NAME), BufferList([config]))
        metadata = {}
    write_model_file(path, view_file(tensors, {**_FRAMEWORK_METADATA, **metadata}))
