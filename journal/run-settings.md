# Changing the lease of a running cluster

The remedy for lost leases under overload is a longer lease, and an edit of the files is [refused](run-parameters.md). A client of 0.4.0 reads the lease's length
once, from the reply that opens its session, and renews after a fifth of it.

| Option | Result |
|---|---|
| Apply the value to all sessions | From 30 to 5 s, a client that renews every 6 s loses its session and its unsubmitted work. |
| Apply it only to new sessions | Safe, but a session may last the whole run, so an increase would not help the members that need it. |
| **The larger of the opening and the current value** | Chosen. No client gets less than it believes, and an increase applies at the next renewal. |

The progress timeout follows the same rule. Sessions have no new field, because their bytes must match those of 0.4.0 until the finalization. Ids ascend, so the
ledger keeps the superseded settings with the last position of each, and at every change drops those that no open session uses.

Two places had assumed a constant lease:

- The lower bound of all deadlines only rose. A session with a shorter lease must lower it, or it expires late.
- The clock pauses for overdue renewals, which it recognized by a large extension. After an increase every first renewal would have counted.

A deadline never moves back, so a mistyped lease would hold a dead member's claims for its whole length. The command therefore allows at most an hour.

The log entry holds only the changed names and values, so two operators who change different settings do not overwrite each other. A quota or limit is one more
field of `RunSettings`; the options and bounds come from the struct.

A client uses the progress timeout to limit how long it waits for the service, and claims a task again. It took the manifest's value at first. Every lease now carries the session's.

## Quotas and limits

Shards, stores and key nodes get them in the control state, which they already follow and save. All of them are checked at admission, before an entry is proposed, so a process that lags cannot diverge.

The evaluation quota is the key operator's protection against the registry's operator, who runs `bodega settings`. So the log can only lower it, unless the key node sets `ledger_may_raise_quota`.
