# Tests that can fail: safety scenarios, power-loss sweeps and the mutation run

## Problem

With four of Raft's safety guards removed together, among them the commit rule of section 5.4.2, all 1,044 tests passed. With every
directory sync removed, none failed for that reason. Random fault schedules almost never produce Figure 8, and the simulated disk
treated every create and rename as durable.

## What was built

- **A scripted group** (`tests/raft/scripted_group.py`): no message, write or tick happens unless the test asks for it. Each rule of the paper, the
  thesis and the restart protocol is a scenario of a few lines; all of them take under a second.
- **A disk that loses directory changes.** The servers create and rename through `os`, so the disk cannot intercept that. Instead it records a
  directory's entries at each sync, and holds an `O_PATH` descriptor of each, which keeps a replaced or deleted file readable. A power loss picks the
  synced or the current entry per inode, so a rename is atomic and everything else is reordered. That is weaker than ext4, which is the point.
- **Power-loss sweeps** (`tests/durability/`): a workload runs once, and the disk is copied, as a power loss would leave it, before every write and sync.
- **The mutation run** (`make mutation`). Mutants come from the syntax tree, and are named by function and text, not by line.

Starting pytest per mutant and running a package's tests would have taken hours. So all mutants are compiled in behind a switch. One pass records
which tests each mutant would change; then a fork runs only those, fastest first. A mutant that no test reaches is reported at no cost.

## What it found

| Run | Mutants | Survived |
|---|---|---|
| `raft/`, with the safety scenarios but before any other new test | 618 | 228 |
| The ledger, the shards, the index and the store | 212 | 106 |
| All, after the new tests | 869 | 153 |
| All, after the fixes below; 697 killed, 36 timed out | 872 | 139, each explained |
| Before release 0.5.0, after a long time without a run | 1,281 | 332, of which 128 explained |
| The same with new tests; 49 timed out | 1,284 | 191, of which 185 explained; the other 6 then got a test or a reason |

Half of the mutants outside Raft survived. Among them were nearly all of the ledger's `confirm_leadership` calls, and nine syncs.
The sweeps and the survivors also showed three bugs, none of which 60 random seeds on the new disk had hit:

1. Quarantine renamed the log into `damaged/` before that directory's own entry was synced, so a power loss could lose both.
2. After a kill between the rename of the log's metadata and its sync, the restart retired the obsolete segments first and synced afterwards.
   A power loss then brought back the old metadata without its segments. The surviving mutant was that late sync: it protected nothing.
3. The same in the index: a restart deleted the runs that an unsynced checkpoint had made obsolete.

The rule behind the last two: **a restart must sync what it finds before it acts on it.**

The 204 unexplained survivors before release 0.5.0 showed no bug. Among them were the ledger's access checks, which no test reached in its own
process, many rules about forked logs, and the rule that a leader commits an entry of its term before it changes the membership.

## Limits

- In `raft/consensus/` every branch, operand, `min`, `max` and assignment is mutated, so most survivors are timeouts, flow control and
  shortcuts. `harmless.toml` gives a reason for each. The reasons are arguments, backed by 60 random schedules with safety checks, not proofs.
  Those schedules killed five that had first been listed as harmless.
- Elsewhere only syncs, `if ...: raise` and calls of checks are mutated, and early exits in the two state machines. Numba's kernels are not.
- A mutant that makes a test time out counts as killed. Each mutant gets 15 s of tests, so on a busy machine one that only a slow test kills can survive.
