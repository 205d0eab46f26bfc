"""Helper processes that run one of this package's modules."""

import os
import subprocess
import sys


def start_module(
    module: str, *arguments: str, stdin: int, start_new_session: bool = False
) -> subprocess.Popen[bytes]:
    """The child gets this process's import path, whatever modules the working directory has.

    The standard library comes first, since this process may have imported it before a module shadowed it.
    """
    standard_directory = os.path.dirname(os.__file__)
    paths = [standard_directory, os.path.join(standard_directory, "lib-dynload"), *sys.path]
    return subprocess.Popen(
        [sys.executable, "-P", "-m", module, *arguments],
        stdin=stdin,
        stdout=subprocess.DEVNULL,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, paths))},
        start_new_session=start_new_session,
    )
