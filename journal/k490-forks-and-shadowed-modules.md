# K490: a fork during the start, and a project's `types.py`

A model testing the client found both.

- A client in a forked process never tagged, because a thread of the parent held the lock of `load_suite` at the fork. A fork now waits for that load, which takes up to a second.
- The renewal process did not start if the program had put a directory with a `types.py` first in `sys.path`. `start_module` passed that path ahead of the standard library, which now comes first.

A model testing the connectors then got the same hang from other lazy imports, such as PyArrow's and the bulk transport's. A list of such imports would go out of date.
`runtime/forks.py` now delays a fork, by at most 30 s, while another thread is in an import or a Numba compilation that the library has started.
The first version also counted indirect imports, so a trainer's module whose `Pool` replaced its workers on import waited 30 s per fork. Now only direct calls count.

That check missed a dependency's own lazy import, a load that began between the check and the fork, and the first access to `bodega.Client`, which installed it.
Holding the interpreter's import lock would close the second gap, but can deadlock with other libraries' fork hooks. Instead:

- The child discards the module locks and the unfinished modules of the threads that it lacks, so it imports them again. This includes the member's own imports, which would hang too.
- The fork holds Numba's compiler lock, so it also waits, for at most 30 s, for a compilation of the member's.
- The hooks are installed before the rest of `bodega.client` is imported.

**Still open.** No hook exists before `bodega.runtime.forks` has been imported, so a fork in the first milliseconds of another thread's import of `bodega` or `bodega.client` can still hang the child.
An extension module that refuses a second initialization would raise `ImportError` in the child; that was not tested.

**Tests.** `tests/client/test_child_processes.py`, with an expected failure for the missing hooks.
