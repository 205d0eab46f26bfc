# K250: the operator's commands trusted a forked ledger

**Found by** a model testing the operator's tools. One server had grown to three, and then ran from its old image, cut off from the others ([K3](k3-old-disks-form-second-cluster.md)). The operator reached all three, and `status` reported two histories.
In three tries of three, `model export` wrote version 1 instead of 2, and `member list` showed a member with 200 records as never connected. `member revoke` reported success, and the later ledger lacked the revocation.

**Cause.** These commands took the answer of the first leader that they found.

**Fix.** The operator's `model` commands and `member list` first poll the processes (`cluster/history_check.py`). They fail if a ledger replica that is not recovering conflicts with another, unless it has the later or the forced history.
They also fail if the leader lacks the newest topology and waits for its voters, which needs no contact with them. `member revoke` delivers first, because the old side serves members too, and then fails with the advice to use `--resend`.

**What remains** belongs to K3: a member's `model download`, a fork that starts to serve after the poll, and an operator who has an old `cluster.toml` and reaches no newer process.

**Tests.** `test_commands_do_not_trust_a_ledger_that_may_continue_an_old_image`, and `tests/simulation/test_forked_ledger_commands.py`.

**Cost.** One poll of every process per command, which takes 1.5 s or more if one is silent. After a deliberate restore whose later servers are gone, these commands need `force-recovery` first, as `node add` does.
