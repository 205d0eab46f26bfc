# Revoking a name, and the ledger's list of members

**Problem.** Only `members.toml` knew the members' names. A second copy of the operator's directory admitted a second `alice` under another random number, and then printed
"Revoked 'alice'" while the first kept its access. After an old `members.toml` was put back, an enrolled member that had opened no session was not listed at all.

The difficulty is that `member add` works while the cluster is down. A valid certificate can therefore exist that no server, and no other copy, has ever seen.

| Option | Verdict |
|---|---|
| Servers admit only the members on the ledger's list | Exact, but a member that is added during an outage, or just before it connects, is refused. Every process would also follow a list of 4,000 that changes with each admission. |
| Derive the number from the name | Two copies then add the same member. But the 16-bit registrant values collide, which needs the list again, and existing runs have random numbers. |
| The ledger revokes an unknown number when it first sees a revoked name | Leaves the key service and lookups open to that certificate. |
| Servers follow the revoked names, and the numbers that were admitted again | The new member races the news of its admission to a gateway, and a refusal is fatal to a client. |
| **Revoke a name and a generation** | Chosen. |

A member's number is `generation * 10^12` plus a random part. A revocation adds a hash of the name and each generation so far to the existing set of revoked numbers. The next member
of that name takes the next generation. No server needs to hear of it first, the set still only grows, and the hash travels wherever revoked numbers already did: the log, the saved control
states, `node.toml` and the next run.

My first version revoked only the generation of the listed member. That misses a name that another copy has added again, so the first unrevoked generation is always included.
A model testing it found two more faults. A stale copy cannot know the current generation during an outage, so the name now stays pending in `members.toml` until the ledger answers. And I had
written the hashes at cluster version 4, since they need no new format. But servers of 0.4.0 ignore them, and after a rollback its `member add` used the revoked generation, which locked that
member out at the next upgrade. A new meaning needs the cluster version as much as a new format does.
The pending name then had a fault of its own: a backup of the file finished it again, and revoked the member that had taken the name since. Each now carries a random id that joins the revoked set with it.

From cluster version 5 the ledger also keeps each member's name, from the operator's commands, an enrolment or a session. The member commands merge it with `members.toml`. Both only grow,
so there is no conflict to resolve. Two copies that add one name during an outage get two members, which are both listed, and revoked together.

The limit of 16-bit numbers for runs of 0.1.0 is gone: it protected servers that can no longer join a cluster.
