# Checks of release 0.5.0

## Installed packages

I ran `bodega demo` and the whole job outside the checkout: from the wheel on Python 3.11, and from a Git URL on conda-forge's Python 3.14.

The second failed. Every registry exited at its start, because that build of Python targets an old C library and so lacks `os.memfd_create`, which the index's gathered reads use. Release 0.4.0 did not call it, and CI has only one interpreter.
A scan of the source for other attributes that this interpreter lacks found none.

| Option | Verdict |
|---|---|
| An unlinked file in `/dev/shm` | A registry runs without that directory today, and a full one would raise SIGBUS. |
| `pread` where the function is missing | A second path, and the slower one for every conda user |
| The C library's function, through `ctypes` | Chosen. The module already calls `mincore` and `pwritev` from it. |

Both jobs were then exact. Of 3,924 tests on that interpreter, one failed: it expected every process to have a revoked name's ids at the instant when `up` returned. It now waits for them, and still requires the refusals at once.

## Timeouts and settings

Over 30 constants repeated the same few values. They now come from `protocol/timeouts.py`, which derives them from the election timeout and the call timeout. No value changed.
The others, such as poll intervals and backoffs, were tuned one by one, and a common factor would suggest a relation that does not exist.

I removed no setting. Of 110, nine are set by no test, benchmark or page, but 0.4.0's guides offer every field to users. Removing one would break a file or a program, and gain its user nothing.
