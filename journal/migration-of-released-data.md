# An explicit migration for the data of 0.3.0 and earlier

## The problem

Those releases stored no run id and no branch markers. Release 0.4.0 adopted their logs at the first start, and each recovering replica guessed from its peers' answers whether
a log was foreign or forked. Three rounds of guards left [K119](k119-previous-runs-data.md) and [K257](k257-started-backup-at-the-upgrade.md) open, and caused
[K266](k266-upgrade-waits-for-the-third-server.md). A replica has to decide alone and from partial answers. It must also accept every correct state, and some forks look exactly like one.

## Options

| Option | Result |
|---|---|
| More comparisons in the restart protocol | A fork beside a lagging voter equals a correct group with an uncommitted tail. No automatic rule is right for both. |
| Export the model and start a new run | Every done record is trained again. |
| An offline command that exchanges report files | Two copies by hand per machine, and a report can be stale by the time of the conversion. |
| An offline command that calls a listener on each machine | Chosen. The listener uses the node's own port and certificate, and holds the pid locks from the check to the conversion. |

## The rules

1. Every server answers, or the operator names it as lost.
2. Each node's data is identified by a run id or a checkpoint's hash seed, or else by the operator.
3. No two logs have different entries at one term and index. This cannot be overridden.
4. Raft would overwrite no command or membership entry, unless the operator prefers the winning node.
5. A majority can have elected each log's last leader and committed its base. This finds a started copy that only extends the other logs.
6. Version 0 matches the operator's copy of the initial model.

Rule 4 gives up what the guards tried, which was to prove that a tail is uncommitted. It asks one needless question if a leader died with unreplicated commands and never returned.

The conversion replaces one small file per log and store, and a process refuses to start while any of its files lacks the run id. So an interrupted migration needs no
record of its progress. It never moves data: emptying a node is left to the operator, as for any other old disk.

## What was wrong at first

- K119's notes said that a shard saves a checkpoint when it stops. A real cluster of 0.3.0 with 1,200 records had none after `down`, so `--confirm` is the usual case for a short run.
- One option, `--trust`, answered both rule 2 and rule 4. Since rule 2 asks so often, following its advice would have silenced the check for forks. They are two options now.
- Release 0.4.0 stored the run id before it compared the logs. Taking that id as proof would have let a log win that 0.4.0 was still blocking. Such a log counts only once it has a branch marker.

## What stays in Raft

The log summaries, entry digests, foreign peers and forked replicas are gone. One rule stays, because it is no guess: once every voter has held a marker, a voter's log without
one is from before the migration, and is moved aside. It covers a backup that was migrated separately and is put on one server later.

## Version 0 and the buffers

[K17](k17-damaged-initial-model.md) and [K37](k37-weights-listed-as-buffers.md) need facts that only the operator has. A run that 0.4.0 opened never passes the migration, so the finalization asks for both.

- The buffers are a field of the entry that raises the cluster version, so no interruption leaves a finalized run without them. They reach a store in the reply that it needs before it admits any blob. The control state would have left a window after a start with an empty disk.
- The listed tensors *may* be buffers; they need not be. Clients of 0.4.0 leave out a statistic that did not change.
- There is no default. An empty one would stop a correct run, and a full one is the bug.
- A version 0 that differs stops the migration and the finalization, but not a cluster that is serving. The operator's file may be the damaged one.
- A missing file skipped the check without a message at first. Both commands now need `--without-initial-model` for that, and `audit` and `model export` warn.

## A later restore

A server accepts data only under its own run id, and only an operator's command writes that id into existing data. A restore from a backup fits that: it writes new directories under a new id,
which no old disk has. It needs no migration, because backups are taken from a finalized cluster.

## Checks

`tests/cluster/test_migration.py`, `test_migration_checks.py` and `test_released_run.py`.

These ran once each, with the real releases, three servers and 1,200 records. Each then trained only its new records and passed the audit.

| Case | Result |
|---|---|
| One server has a backup that 0.3.0 or 0.2.0 audited | Refused, naming that server; migrated once its `data/` was gone |
| The same with 0.1.0 | Migrated. That audit logged no command, so its logs were exact prefixes of the others. |
| 0.3.0 lost a server, went on, and was idle for 70 s | Migrated with `--without` and no `--confirm`. The two servers served without the third. |
| 0.3.0, then 0.4.0, then this release node by node | No migration was asked for, and a member of 0.4.0 trained after each step. |
