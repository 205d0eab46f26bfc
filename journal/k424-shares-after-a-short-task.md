# K424: after a short task, one member got nearly a whole round

**Found by** a model testing the weights. After a stop or a task of duplicates, eight equal tasks got shares from 0.94 down to 0.014.

**Cause.** Two estimates carried a short task over to later ones. The rule scaled all running tasks by the fraction that other members had last trained. And the ledger limits the report of a member that stopped early to its largest update.

**Fix.** Both are corrected in `weight_rule.py`, so no replayed result changes. The other tasks count as at least their reports, up to the size of the update itself, unless their limit is *confirmed*: their session has had two updates, and the task has not outgrown them.

No history tells two stops from a recurring limit; only the third task does. So a client repeats its report with `has_grown` once a task has trained twice the larger of its last two updates. The leader logs that as a count above the largest valid one, which replicas of 0.5.0 store like any other. No cluster version is needed, and a server of 0.5.0 ignores the field.

**Attempts that failed.** Ignoring the limits only when the update had exceeded its own left shares of 0.5 and 0.99 for two equal tasks, if only the other member had stopped. Ignoring them only in a session's first task gave a joiner 0.95 beside seven members that had stopped once; a model testing the fix found that. Remembering the raised estimate caused [K514](k514-shares-beside-time-limits.md).

Adding all running tasks to the work since the base version counted restarted members twice. Adding them only if one had an unconfirmed limit left errors of up to 49%. The sum now has exactly as many tasks as the peak.

A client that states why its task ended was considered, and not built. `task.stop()` and a shortage of records may each happen once or in every task, and storing the statement needs a cluster version.

A client of 0.5.0 reports no growth, but its renewals have the records trained so far, and [a task now counts for at least those](k446-small-first-update.md). The renewals cannot replace `has_grown`: they are 6 s apart by default. With a poll of 1 s, three equal tasks that ended sooner got 2.7, 0.2 and 0.1 times their share.

**What remains, and why.** After two short tasks, the third counts as short until a message says otherwise: the next renewal of a 0.5.0 client, or this release's report within 0.1 s of doubling. Before that message, the run is the same as one with a recurring limit, in which the other share is right.

**Tests.** `tests/ledger/test_shares_after_short_tasks.py` has the property, for 2 to 64 members: after any short tasks and restarts, equal tasks get equal shares within 1%. `tests/client/test_mean_runs.py` has the client's report.

**Held-out loss.** Four members trained distilgpt2's last block in synchronous rounds of 16 records, with the real rule and aggregator. With stops, three of them first ended two tasks after 2 records. Each cell has three seeds.

| | This rule | 0.5.0 |
|---|---|---|
| No stops, 2 rounds | 4.809, 4.895, 4.889 | The same |
| Stops, 2 rounds | 4.734, 4.832, 4.822 | 4.710, 4.808, 4.794 |
| Stops, 4 rounds, another kind of text per member | 4.100, 4.352, 4.281 | 4.092, 4.322, 4.265 |

So with stops the loss is 0.01 to 0.03 *higher*. The shares of 0.5.0 were 0.73, 0.44, 0.16 and 0.38, whose sum of 1.7 is a larger step for a model that is far from converged. Longer runs were not measured. In `simulate.py --problem batch-norm --scenario mixed`, with 16 members and no stops, six seeds were within 0.005 of 0.5.0.

**Cost.** An update that is larger than the mean of the others takes one pass over the running tasks. A task that outgrows its predecessors adds one log entry.
