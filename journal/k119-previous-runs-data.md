# K119: the previous run's data replaced the next run

**Found by** a model testing the operator's tools. One server of three started with `data/` from before `init --previous-run`. Its logs replaced the next
run's, and `model export` wrote the previous run's model.

**Cause.** Nothing under `data/` or `run/` named its run, and both runs have the same process names.

**Fix.** Each registry and store has an empty file `run-id-ID` in its directory, and exits if it finds another run's. A run that this release
creates also refuses data without such a file; an earlier run adopts it. The saved control state names its run too, and another run's topology is ignored.
Key services are left out, because their usage is meant to carry over.

**Limit.** Data that only 0.3.0 has opened is still accepted by another run that 0.3.0 created.

**Test.** `tests/node/test_run_marker.py`.

**Cost.** A new field in `cluster.toml` and `node.toml`. A model reviewing the fix showed that losing that one file stopped the next start. So there are two now,
and a running process restores them every second. A directory that loses both while stopped is refused until the operator creates one or moves it away.
