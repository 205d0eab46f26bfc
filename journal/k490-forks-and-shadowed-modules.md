# K490: a fork during the start, and a project's `types.py`

A model testing the client found both.

- A client in a forked process never tagged, because a thread of the parent held the lock of `load_suite` at the fork. A fork now waits for that load, which takes up to a second.
- The renewal process did not start if the program had put a directory with a `types.py` first in `sys.path`. `start_module` passed that path ahead of the standard library, which now comes first.

A model testing the connectors then got the same hang from other lazy imports, such as PyArrow's and the bulk transport's. A list of such imports would go out of date.
`runtime/forks.py` now delays a fork, by at most 30 s, while another thread is in an import or a Numba compilation that the library has started.
The first version also counted indirect imports, so a trainer's module whose `Pool` replaced its workers on import waited 30 s per fork. Now only direct calls count.
The check misses a dependency's own lazy import, a load that begins between this check and the fork itself, and the first import of `bodega.Client`, which installs the check.
Holding the interpreter's import lock would close that gap, but can deadlock with other libraries' fork hooks.

`tests/client/test_child_processes.py` shows all three.
