# Declined records without a session per task

**Problem.** A claim ends only when it is done or its session expires (P5). So the client closed its session after each task that declined a record.
Declining 2% of the records opened 47 sessions for 50 tasks. Each one is two events on every shard, a new renewal process, and a hot queue claimed twice.

| Option | Why not, or why |
|---|---|
| Release single tags | It changes P5. |
| Keep them until the client exits | Two members that wait for each other's declined records never finish. Each partly open claim also stays whole in the shard's memory. |
| Close when another member waits for one | Nothing tells a holder that, and a waiter need not have asked yet. |
| **Close when the client has no other work, or ten leases after the first decline** | Chosen. Only this one was built. |

The same 50 tasks now use 1 session. The first condition prevents the deadlock, and the second bounds both the others' wait and the shards' memory. By
arithmetic, 4,000 members that all decline open at most 13 sessions per second under the default lease, where tasks of 10 s made that 400.

The price: a member that has nothing else left waits for such a record for up to five minutes and the holder's running task, instead of that task alone.

The old rule also had a false alarm. A client that closed its session after its last task had none, and reported that it could not open one.
