# K424: after a short task, one member got nearly a whole round

**Found by** a model testing the weights. After a stop or a task of duplicates, eight equal tasks got shares from 0.94 down to 0.014.

**Cause.** Two estimates carried a short task over to later ones. The rule scaled all running tasks by the fraction that other members had last trained. And the ledger limits the report of a member that stopped early to its largest update.

**Fix.** Both are corrected in `weight_rule.py`, so no replayed result changes. The other tasks count as at least their reports, up to the size of the update itself. The limit is ignored in a session's first two tasks, since one short task does not show a time limit. It is also ignored if the update has exceeded its own limit by a quarter.

**Attempts that failed.** Ignoring the limits only when the update had exceeded its own left shares of 0.5 and 0.99 for two equal tasks, if only the other member had stopped. Counting all work since the base version as concurrent gave a long task 0.07 instead of 0.5, so it is divided by the rounds. Remembering the new estimate for a member's first long records made its later shares too small.

Ignoring the limit only in a session's first task still gave a joiner 0.95 beside seven members that had stopped once and kept their sessions; a model testing the fix found that.

Raising the estimate in a session's second update too counted some work twice, which `test_truncated_and_empty_texts_are_weighted_by_their_trained_tokens` showed.

**What remains.** Two stops in one session pass for a time limit, and a fast member beside real time limits is underweighted ([K514](k514-shares-beside-time-limits.md)). The short task itself can still get too large a share (K446).

**Tests.** `tests/ledger/test_shares_after_short_tasks.py`, with 2 to 49 members.

**Cost.** A fast member's first updates get too little weight beside members that will stop at a time limit. A session's first update may take one pass over the running tasks. The held-out loss of a real model was not measured again.
