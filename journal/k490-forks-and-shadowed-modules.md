# K490: a fork during the start, and a project's `types.py`

A model testing the client found both.

- A client in a forked process never tagged, because a thread of the parent held the lock of `load_suite` at the fork. A fork now waits for that load, which takes up to a second.
- The renewal process did not start if the program had put a directory with a `types.py` first in `sys.path`. `start_module` passed that path ahead of the standard library, which now comes first.

`tests/client/test_child_processes.py` shows both.
