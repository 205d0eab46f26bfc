# K490: a fork during the start, and a project's `types.py`

A model testing the client found both.

- A client in a forked process never tagged, because a thread of the parent held the lock of `load_suite` at the fork. A fork now waits for that load, which takes up to a second.
- The renewal process did not start if the program had put a directory with a `types.py` first in `sys.path`. `start_module` passed that path ahead of the standard library, which now comes first.

A model testing the connectors then got the same hang from other lazy imports, such as PyArrow's and the bulk transport's. A list of such imports would go out of date.
`runtime/forks.py` now delays a fork, by at most 30 s, while another thread is in an import or a Numba compilation that the library has started.
The first version also counted indirect imports, so a trainer's module whose `Pool` replaced its workers on import waited 30 s per fork. Now only direct calls count.

**Still open.** The check misses a dependency's own lazy import, a load that begins between the check and the fork, and the first access to `bodega.Client`, which installs it.
Holding the interpreter's import lock would close the second gap, but can deadlock with other libraries' fork hooks.

**Failed attempt.** The child discarded the module locks and the unfinished modules of the threads that it lacks, and imported them again. The fork also held Numba's compiler lock, and the hooks were installed before the rest of `bodega.client` was imported.
A model testing that change found two faults, and it was reverted:

- `before` hooks run in the reverse order of their registration. With the earlier installation, the fork held the locks of `logging` and `concurrent.futures.thread` while it waited for the tagging kernel's load, which logs. The parent hung for ever, even if its children never used Bodega.
- An unfinished package's extension modules were initialized twice. With PyTorch the child got SIGSEGV or corrupt memory in three of three forks, and with PyArrow an `ImportError` in one of two. A hang is the safer failure.

**Tests.** `tests/client/test_child_processes.py`, with expected failures for the three gaps, and a test of the hooks' order.
