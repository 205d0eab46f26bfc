# K119: the previous run's data replaced the next run

**Found by** a model testing the operator's tools. One server of three started with `data/` from before `init --previous-run`. Its logs replaced the next
run's, and `model export` wrote the previous run's model.

**Cause.** Nothing under `data/` or `run/` named its run, and both runs have the same process names.

**A first fix** put empty files `run-id-ID` beside the data. They survived when old data was copied over the directory, and losing them stopped a start ([K147](k147-lost-run-markers.md)).

**Fix.** The run id is in each log's `metadata`, without which no frame of that log is readable, and in a store's `format` file. A process exits before it changes anything if

- one of these files names another run;
- it names none, and this release created the run; or
- it names none, and a shard's checkpoint has another hash seed. Every release has derived that seed from the run's receipt key.

Otherwise a log of 0.3.0 is *adopted*. Once every voter holds a [marker](k2-old-sole-voter-overwrites-majority.md), the leader records that in the membership.
From then on a voter's adopted log without markers is moved aside, since its terms and indexes could match by chance.
The saved control state names its run too, and another run's topology is ignored. Key services are left out, because their usage is meant to carry over.

**What remains.** Both runs are from 0.3.0 or earlier, no shard of the foreign registry has a checkpoint (one is saved after 60 idle seconds), and the data
appears before this release has run on all voters, or on a learner. Such data holds nothing that the configuration could verify. Comparing it with the peers' logs was not tried:
they may have compacted the entries that it has, and its first entries may be uncommitted ones of its own run.

**Tests.** `tests/node/test_run_identity.py`, and the tests of adopted logs in `tests/raft/test_branches.py`.

**Cost.** A new field in `cluster.toml`, `node.toml` and `metadata`, and one entry per group at the upgrade. A server that is restored from its own run's image
of before the upgrade also moves its logs aside, copies them from its peers, and is reported until they are deleted.
