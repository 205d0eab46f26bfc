# A cache of kernels that cannot go stale

**Problem.** Numba validates a cached kernel against that kernel's own source file. The machine code also contains every function and constant
that it takes from other files. After an upgrade that changed the filter's hash in `filter_line.py` and a comment in `run_format.py`, the writer was
compiled again and the reader was not, and the index reported done tags as absent. Numba also never syncs its files and unpickles them unchecked, so
one file left empty by a power loss stopped every start.

| Option | Why not |
|---|---|
| Delete the cache when the version changes | A checkout changes without a new version, and damage remains. |
| One cache directory per digest of the package | Any edit costs a compilation of 6 s, old directories pile up, and damage remains. |
| Hash each kernel's bytecode and the globals that it reaches | Exact, but it must understand intrinsics, LLVM types and arrays. A type that it misses is a silent wrong answer. |
| No cache | 6 s per start of each process, instead of 0.8 s. |
| **One file per kernel, whose checksum also covers the source of every module that the kernel's module imports, directly or not** | Chosen. It recompiles a little too often, which is harmless. |

A stale and a damaged file fail the same comparison, so there is one code path, and no sync is needed. The digest is taken at import: taken at the first
call, it could describe an upgrade that was installed after the process started. The class replaces a private attribute of Numba's dispatcher. If a later
Numba ignores that, nothing is cached, and a test that expects a hit fails.

# A write stall

Memtables grew without limit while a checkpoint was slow. Refusing work on the leader does not protect a follower with a slow disk, so the limit is in the
Raft driver: a replica stops applying once 256 MiB of commands have been applied during a running checkpoint. Its entries wait in the log, on disk. On a leader
the existing limit on unapplied bytes then refuses proposals. The limit is eight usual checkpoints, because a stalled leader also delays takeovers.
