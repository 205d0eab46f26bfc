# Command latency and first-use failures

`benchmarks/commands.py` times each command as a user runs it; docs/performance/client.md has the current figures.

| Finding | Change | Its own gain |
|---|---|---|
| `bodega --help` imported every command for its summary. | The summaries are in the command table. | 0.91 to 0.09 CPU-s |
| OpenBLAS starts a thread per core when NumPy is imported, and they spin. | One thread, unless `--trainer` is given. | Importing `lookup` on 8 cores: 0.45-0.47 to 0.22-0.33 CPU-s |
| The tagging pool was sized by `os.cpu_count()`, which ignores the affinity mask. | `sched_getaffinity`. | Not measured |

Left alone:

- `up` starts an interpreter to check the kernel cache, about 1 CPU-s. Without it, every registry compiles at once after an upgrade.
- `init` makes 239 sync calls, 0.46 s on a busy disk. One `syncfs` would wait for every other writer of the file system.

Bugs that only another environment showed:

- A test's ID held a gzip header, and so the time. Workers of pytest-xdist that started in different seconds collected different
  tests, and the suite aborted. It took a loaded machine to see it.
- `unicodedata.ucd_3_2_0` uses the interpreter's current combining classes, so it was an old table only on Python 3.11.
- `contextlib.redirect_stdout` does not cover native code, whose output corrupted `train --json`.
- Numba raises at import if neither site-packages nor the home directory is writable. Its cache is unpickled, so a shared temporary
  directory is not a safe fallback; the error now names `NUMBA_CACHE_DIR`.

## Inputs that nothing was tuned to

Two runs each, alternating, on a machine with a load average of about 25 and with `PYTHONUNBUFFERED=1`.

| Command | Before | After | Cause |
|---|---|---|---|
| `overlap --list done --json`, 1 million cached records | 16.1, 15.8 s | 3.5, 6.5 s | One `json.dumps` and `print` per record; now one write per 65,536. |
| `init --nodes 48 --shards 1024` | Both stopped at 40 s; 23 s at another time | 18.8, 20.1 s | 28,000 syncs in sequence; now 16 threads. The guess was placement, which takes under a second. |

Not fixed: with a model of 20,000 tensors, `member add` takes 2.4 s and `status` 3.4 s. `cluster.toml` holds the schema and is parsed several times.
