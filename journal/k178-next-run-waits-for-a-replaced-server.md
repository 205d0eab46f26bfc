# K178: the next run waited for a server that a spare had replaced

A model testing the operator's tools let a spare replace one of four servers, and created the next run. Three of its four shards never served.

**Cause.** `init --previous-run` placed replicas on every process of the previous topology, and a new group starts only with all of its voters.

**Fix.** Inactive processes stay inactive, and get data once they respond. Retiring ones are left out.

**Test.** `tests/cluster/test_next_run_placement.py`. **Cost.** The default number of shards counts only the active processes.

**Limit.** `init` knows the topology that the last command saw. A dead server that was not replaced by then still gets replicas; `--machines` leaves it out.
