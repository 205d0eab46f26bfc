# Logging the decisions on weights and outliers

## Problem

Up to release 0.4.0 a log entry held an update's size and norms, and every replica computed its weight and its verdict. So each change of a constant changed the state machine.
It needed a rule version, a switch at a log entry, and the old rule kept for replay; there were three such generations. In a rolling upgrade, two releases would have diverged.
K38, K42, K43 and K164 all needed other rules, and the next measurement will want others again.

## Decision

From cluster version 5 the leader decides, and `DecidedAcceptCommand` carries the result: the exceeded limit, or the counted work, the shares and the look-ahead.

| Module in `ledger/` | Runs on | May change |
|---|---|---|
| `weighting.py`, `outliers.py`: running tasks, recent sizes, norm samples, the position in the round | Every replica | With a cluster version |
| `format_4_weights.py`, `format_4_outliers.py`: the rules for entries without a decision | Every replica | Never |
| `weight_rule.py`, `outlier_rule.py`: subclasses of those | The leader | In any release |

The entry's type selects the path, so an entry that was proposed just before the finalization needs no special case. The state's encoding is unchanged.
The lengths of the sample windows and the aggregator's momentum are still part of the format.

| Option | Result |
|---|---|
| Keep the rule's state only in the leader's memory | Rejected. After an election, 4,000 running tasks would be unknown, and the next update would get a share of 1. |
| Rebuild that state from the history after an election | Rejected. The history has neither running tasks nor refused norms, and the read would lengthen a failover. |
| Decide from the applied state alone | Rejected. A share depends on the round's progress, and after a failover hundreds of updates are proposed before the first is applied. |
| One acceptance in the log at a time | Rejected. It costs one commit latency per update. |
| **Replicate the facts, and decide on a copy that also has the unapplied decisions** | Chosen |

Only the last was built. The copy is rebuilt whenever the applied index has changed. So a proposal that fails affects only the decisions that were made while it was pending,
and the leader has nothing that its successor lacks. The copy omits unapplied task reports and norm samples, which is the same as if those had arrived later.

## Cost

CPU time per update with 4,000 members, on busy cores, three rounds each. Every decision rebuilt the copy, which is the worst case.

| | Leader's decision | Application on each replica |
|---|---|---|
| 0.4.0 | | 143-198 µs |
| Now | 211-346 µs | 41-71 µs |

So the leader pays about twice as much, and a follower a third. The copy is linear in the members; an undo log would remove that if it ever shows in a profile.

## Tests

- `tests/ledger/test_format_4_replay.py` hashes the verdict and the state after each of 4,000 random updates. The expected digest comes from the source of 0.4.0.
- `tests/ledger/test_update_decider.py` replays a leader's log on a replica whose rules are deleted. It also requires the same bytes with a new leader before every decision, and with eight pending proposals.
