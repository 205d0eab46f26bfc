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

**Data without a checkpoint.** A shard saves one when it stops, and after 60 idle seconds. Two consecutive runs of each of 0.1.0, 0.2.0 and 0.3.0, with three servers and one update, showed what else `data/` offers:

| Candidate | Result |
|---|---|
| Run id, receipt key | In no file. The ledger's entries hold no receipts. |
| Ledger's database | No saved state before 2 MiB of log. |
| Topology | Equal after `init --previous-run`. |
| Digest of version 0 | Equal with the same initial model, and a registry's configuration has no digest. |
| First timeline id | Differs, but 0.1.0 has none, and one may be uncommitted. |
| Commands with the same index and term | Differ at index 3 in all 81 pairs of logs from different runs, and in none of the 54 pairs from one run. |

The last is Raft's log matching property, which also holds for uncommitted entries. So a poll's answer now has the terms and command hashes of an adopted log's first 64 entries.
A recovering replica ignores the answers and entries of a peer that conflicts. It cannot tell which log is foreign, so it waits, and `status` names both.
With one server's data from the previous run of 0.3.0 and its checkpoints deleted, `model export` wrote the previous run's model. Now no group elects a leader, with the data of each release. Once that `data/` is moved away, the model is the run's own and the audit passes.

**What remains.** Both runs are from 0.3.0 or earlier, no shard of the foreign registry has a checkpoint, the data appears before this release has run on all voters or on a learner, and a group has nothing to compare:
all its replicas are foreign, one side has compacted its log (beyond 64 MiB), or no early command has the same index and term in both. In the last case, the logs look like those of one run whose first leader committed nothing.

**Cost.** A new field in `cluster.toml`, `node.toml` and `metadata`, and one entry per group at the upgrade. A server that is restored from its own run's image
of before the upgrade also moves its logs aside, copies them from its peers, and is reported until they are deleted. A poll's answer has a new field of under 1 KiB. One foreign log stops its group at the upgrade until the operator removes it.

**Closed** by the [explicit migration](migration-of-released-data.md), which replaced the adoption at the start and the comparison of the first entries. Its tests are in `tests/cluster/test_migration.py` and `tests/node/test_run_identity.py`.
