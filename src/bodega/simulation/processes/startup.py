"""The entry point of fault injection in real processes. Production code has no hook for it."""

import os
import pkgutil
import sys
from pathlib import Path
from typing import Any

from bodega.runtime.environment import Runtime
from bodega.runtime.paths import path_exists


def build_hook_environment(directory: Path, hook_name: str) -> dict[str, str]:
    """Return variables under which Python calls `module:function` with each new Runtime, in children too.

    They put a `sitecustomize` module, which this writes under `directory`, first on the import path.
    """
    module_directory = directory.resolve() / "startup" / hook_name.replace(":", ".")
    if not path_exists(module_directory):
        module_directory.mkdir(parents=True)
        statements = f"import {__name__}\n{__name__}.{patch_runtime.__name__}({hook_name!r})\n"
        (module_directory / "sitecustomize.py").write_text(statements)
    return {"PYTHONPATH": os.pathsep.join([str(module_directory), *map(os.path.abspath, sys.path)])}


def patch_runtime(hook_name: str) -> None:
    initialize_runtime = Runtime.__init__

    def initialize_with_hook(runtime: Runtime, *arguments: Any, **options: Any) -> None:
        initialize_runtime(runtime, *arguments, **options)
        pkgutil.resolve_name(hook_name)(runtime)

    Runtime.__init__ = initialize_with_hook  # type: ignore[assignment, method-assign]
