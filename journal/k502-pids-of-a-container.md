# K502: `down` killed unrelated processes

**Found by** a model testing the operator's tools. With the servers in another pid namespace, it killed seven other processes and reported success.

**Cause.** A locked pid file was trusted, but its number has a meaning only in its namespace.

**Fix.** A process records its boot id and pid namespace beside its pid file. `down` refuses a pid from elsewhere, and a reload skips it with a warning. The pid file keeps its format, since scripts read it.

`node remove` met that refusal only after it had archived the directory, so a repeat found no pid file and succeeded while the processes ran. It now checks first.

**Tests.** `tests/node/test_foreign_pids.py`.

**Cost.** Servers in a container must be stopped there. The first start needs a disk block for the new file, so it fails on a full disk (K513); a model testing the fix found that. Servers of 0.5.0 write no such record, and are trusted as before.
