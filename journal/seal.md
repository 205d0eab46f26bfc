# One seal replaces the lineage of runs

## The problem

A restore or a next run must take the members, revocations and exclusions of the run in use. In 0.6.0, which run that is was inferred from eleven
places: the ledger's suspension, its backup record and the text of its change log, four files of the directory, markers in the nodes, two kinds of
file in the backup, and two sets in each restore point. `merge_old_runs` ranked the runs by a heuristic. Most facts had three readers: a serving
ledger, its files, and the directory. Twenty open bugs were in this code, and each fix had moved the boundary between a miss and a false refusal.
The simulator ran none of it: it wrote the restored cluster directly from the newest restore point.

## The rule

1. Only a serving ledger is read or changed. For a stopped cluster on this host, the command runs its registries (`cluster/temporary_ledger.py`).
2. The old ledger records its successor with a compare-and-swap, and refuses exclusions from then on. The new run reads it afterwards.
3. A command that cannot do that refuses, and names the run whose changes can be lost. One confirmation overrides it.
4. One run supplies the policies. From anything else, only sets that grow are merged. Files in directories and backups only ever cause a refusal.
5. The backup is copied first, and the seal comes last, so a command that is killed during the copy has changed nothing.
6. Going back is the same handover in the other direction, and so needs no record in any backup. Only `--abandon`, which may seal nothing, leaves one where it can.

## Options

| Question | Option | Outcome |
|---|---|---|
| The compare-and-swap | A new request and log command | Not built. The old run is often the one that still runs 0.6.0, as when the next run is the first of a new release. It would need a second path. |
| | `SuspendExclusions` with `seen_index` | It is no compare-and-swap: two commands that have read the same index send equal bytes, and the ledger takes the second for a retransmission. |
| | Add a claim to the backup record's set, which returns the set | Chosen. Of two claims, at least the later one sees the other, and its command releases it. After a lost reply both may yield, which is safe. 0.6.0 serves it unchanged, and ignores the releases, whose prefix is that of its unfinished commands. |
| A release beside a new claim | End the suspension after the release | A claim between the two steps would lose its suspension. So each claim sends a suspension even if one is in force, and the release carries the index from before it read the set. |
| A stopped cluster | Read its files | Deleted. It needed a second implementation of the ledger's and the shards' replay and of Raft's majority rule, and could not set the seal. |
| | Run the audit's temporary copy | The seal must stay in the real ledger. |
| | Run its registries | Chosen. It costs a start of the registries, needs a writable directory and free addresses, and forks a directory that is a copy. |
| After a confirmation | Record nothing in the old directory | Weaker than 0.6.0, whose markers suspend a run that returns. The markers and `successor-runs` stay as a deferred claim. |
| A repeated command | Keep its run id, and finish | Not built. A failed command releases its claim. A kill between the seal and the last file leaves a claim, which `--abandon` releases. |
| Edited `node.toml` settings | Stop inheriting them | Not done. That would close K474 by reverting every edit, quotas included, where today only those of a node that is down revert. |

## What it costs

- A read-only old cluster, or a stopped one whose addresses another cluster has taken, needs a writable copy, a stop or the confirmation. 0.6.0 read its files.
- The exclusions are read twice: before the copy, so that a refusal comes early and changes nothing, and after the seal.
- Going back after the new run's directory was deleted needs `--abandon`. Nothing else can tell a deleted run from one that serves elsewhere.
- It removes less code than the estimate of 2,000 lines: 2,049 lines of source went, and 1,637 came. The estimate had 250 new lines, and counted
  neither the temporary ledger, the backward handover, the deferred claim, nor the inheritance of `node.toml`, which stays.

## Wrong guesses

- The second decision, after the seal, first saw the command's own claim. It took the source for a replaced run, and refused a correct restore. It now
  gets the seal from just before the claim.
- One unreadable shard first discarded the tags of all the others. They are now read separately.
- Counting a directory without any node as stopped made the new key nodes wait for an import that a lost cluster cannot supply. That was reverted.

## Checks

`tests/simulation/test_handover.py` runs three concurrent handovers, a release, exclusions and revocations per round, under crashes, partitions and
lossy links. It requires at most one successor, and every confirmed change in it. It finds a seal without the suspension, and one without the comparison.
100 seeds of it passed, and so did 40 seeds with `--restore`, from 9100.
`bodega simulate-seeds --restore` no longer takes a last backup after the exclusions, so only the handover carries them into the restored run.
`tests/cluster/test_handover_sequences.py` checks the same property on real processes.

## What an independent test found

Each case was reproduced with the commands, as separate processes.

| Case | Cause | Fix |
|---|---|---|
| `member revoke` in a directory that was copied before the first start succeeded, while the original admitted the key. | Only the copy's files showed that it had never started. | No process of the run may respond either. |
| After `member revoke` in a stopped cluster, a key node that started before the ledger still answered that member. | Only the registries had run. | The command also writes the nodes' files, as 0.6.0 did. |
| In an outage, one damaged or read-only node kept the revocation from the nodes after it. | The loop ended at the first error. | That node is skipped with a warning. |
| After a confirmation, a restore dropped the exclusions of a serving run that 0.6.0 had resumed, and did not seal it. | Its claim made it count as sealed, although it accepted exclusions. | Only the suspension counts there. |
| A run that was released with `--abandon` wrote to the backup, and `--keep` pruned the restore points of the run in use. 0.6.0 did so too. | That run has no seal. | The newest restore point's seal refuses it, and so does a file that `--abandon` writes to the known backups, and, before a run's first write, the ledger of the previous writer if it serves. K891 is what remains. Never pruning another run's last restore point would end it, but would keep a second copy of all tags after every restore. Unlike 0.6.0's file of that name, it follows the release and is not empty, so a failed command of 0.6.0 does not stop the backups of the newest writer. |
| `exclusions allow` with an unknown name failed after it had sealed the successor. | The name was checked last. | It is checked first. |
| A restore that outlasted `failure_timeout_seconds` deactivated two of the stopped cluster's five stores, even with `--trial`. | The temporary registries saw them as failed. | They do not change the topology. |
| If a resumed run was unreadable, a confirmed restore applied its abandoned successor's lift: 0 of 2 exclusions remained. 0.6.0 kept them. | The rewrite no longer read the resumed run's last restore point, and deleted that test. | Its exclusions are merged without the lift, and the test is back. |
| A damaged `members.toml` or `exclusion-quotas.toml` blocked `--previous-run`, and `backup-locations` raised `UnicodeDecodeError`. | The caches were read before the ledger. | They are skipped with a warning. A next run still refuses if it has no ledger either, and a damaged list of runs is an error. |
| In an outage, a gateway on another machine missed a revocation. 0.6.0 did so too. | Only the ledger and a node's own files deliver one. | The command sends it to every process, which saves it with its control state. A named operator's file lists no members then, so it revokes the name's keys unchecked. Forwarding saved revocations to the ledger was rejected: a gateway could then revoke anyone. |
| In an outage, a copy of the directory that lacked the member reported that the processes had saved its revocation, although they still admitted it. | They had confirmed the copy's earlier revocations. | The error says that nothing has recorded it, and names `--unlisted`. A named operator's file keeps no record of what it has sent, which is K955. |
