# K710: a named operator's backup lacks the added machines

**Found by** a model testing the operator's commands. After `node add`, `bodega restore` refused that operator's backup without `--machines`, even with `--previous-run`.

**Cause.** A restore point has the machines of the operator's file, which date from `operator add`.

**Fix.** A restore takes a missing machine from `--previous-run`, or else derives it from the restore point's topology. It accepts a description only if that yields exactly the node's processes. This also covers existing backups.

**Cost.** The topology lacks `listen_host`, so a derived machine listens on its `host`, and the restore warns of that.

**Test.** `tests/cluster/test_missing_machines.py`.
