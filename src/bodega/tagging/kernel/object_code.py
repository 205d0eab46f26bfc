"""Compiles the kernel, and caches the object code in the user's cache directory.

The name of a cache file is a hash of everything that determines its code. The file is that code after a
SHA-256 of the name and the code, so a damaged, partial or misnamed file is compiled again.
"""

import contextlib
import fcntl
import hashlib
import logging
import os
from pathlib import Path
from typing import Any

import llvmlite
import llvmlite.binding as llvm

from bodega.runtime.paths import match_paths
from bodega.tagging.kernel.stages import generate_module
from bodega.tagging.kernel.targets import Target

logger = logging.getLogger(__name__)

_CHECKSUM_BYTES = 32


def create_target_machine(target: Target) -> Any:
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    features = ",".join(f"+{feature}" for feature in target.features)
    machine_type = llvm.Target.from_triple(llvm.get_process_triple())
    return machine_type.create_target_machine(features=features, opt=2, reloc="pic", codemodel="small")


def parse_module(text: str, machine: Any) -> Any:
    """Only dead code is removed. No other IR pass runs, so the code keeps the generator's structure."""
    module = llvm.parse_assembly(text, llvm.create_context())
    module.verify()
    passes = llvm.create_new_module_pass_manager()
    passes.add_dead_code_elimination_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return module


def compile_object_code(target: Target) -> bytes:
    machine = create_target_machine(target)
    return bytes(machine.emit_object(parse_module(generate_module(target), machine)))


def load_object_code(target: Target) -> bytes:
    """Of several processes that start together, one compiles and the others wait for it."""
    object_code = None
    try:
        path = get_cache_path(target)
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            directory = os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            stack.callback(os.close, directory)
            _check_private(directory, path.parent)
            descriptor = os.open(path.name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600, dir_fd=directory)
            file = stack.enter_context(open(descriptor, "r+b"))
            _check_private(descriptor, path)
            fcntl.flock(file, fcntl.LOCK_EX)
            stack.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child may share the descriptor.
            checksum, cached_code = file.read(_CHECKSUM_BYTES), file.read()
            if checksum == _compute_checksum(path, cached_code):
                return cached_code
            object_code = compile_object_code(target)
            file.seek(0)
            file.write(_compute_checksum(path, object_code) + object_code)
            file.truncate()
    except (OSError, RuntimeError) as error:  # RuntimeError: the user has no home directory.
        logger.warning(
            "cannot cache the tagging kernel (set XDG_CACHE_HOME to a private directory): %s", error
        )
    return object_code or compile_object_code(target)


def get_cache_path(target: Target) -> Path:
    identity = [target, llvm.get_process_triple(), llvmlite.__version__, llvm.llvm_version_info]
    digest = hashlib.sha256(repr(identity).encode())
    for source_path in sorted(match_paths(Path(__file__).parent, "*.py")):
        digest.update(hashlib.sha256(source_path.read_bytes()).digest())
    directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "bodega" / "kernels"
    return directory / f"{target.name}-{digest.hexdigest()[:32]}"


def _check_private(descriptor: int, path: Path) -> None:
    """The checksum has no key, so only permissions keep another user's code out."""
    status = os.fstat(descriptor)
    if status.st_uid != os.geteuid() or status.st_mode & 0o022:
        raise PermissionError(f"another user can write {path}")


def _compute_checksum(path: Path, object_code: bytes) -> bytes:
    return hashlib.sha256(path.name.encode() + object_code).digest()
