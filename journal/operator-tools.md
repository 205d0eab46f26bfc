# Local processes and the audit

## Processes

**Pid files under a lock are the only shared state.** `up --detach`, a foreground `up`, `serve` and `down` all see the
same processes, a supervisor adopts what is already running, and a reused pid is never signalled. The alternative, a
daemon with a control socket, is one more process that can die or be paused.

**Ports.** A cluster's ports are chosen at `init` and bound seconds later, while many test clusters start at once. Ports
from the ephemeral range can be taken by any outgoing connection. Forty independent random ports out of 22,000 collide with
another such cluster 7% of the time, and one aligned block 0.3% (both computed). That is still too often for a test suite,
so `init` leaves the port below its block in TIME_WAIT, where other calls cannot bind it for a minute. It needs no file.

**Start time.** Importing `ml_dtypes` took 0.49 s of a store's 0.64 s of imports. It is now imported only for a bfloat16
tensor. `up` fills Numba's cache in one subprocess, so that six registries do not compile the same kernels at once.

**Revocation while the ledger is down.** Queuing it for the next `up` leaves a window in which the member is served, and
`serve` never reads the operator's directory. So it also goes into each `node.toml`, which a process reads before it listens.

## Audit

**Comparing replicas under load.** Two digests are comparable only at one log index, and each costs a scan of the replica,
so retrying until the indexes happen to match does not work on a busy group. A marker entry in the log would work, but
adds a command to both state machines. Instead the audit names an index slightly ahead, and each replica stops applying
there for one event loop iteration, which is enough to capture its immutable runs. An idle group answers where it is.

**A stopped cluster is started, not read offline.** An offline reader would be a second implementation of log replay.
The catch is that servers repair what they read, so a naive audit passes on a damaged directory. Replicas and stores now
count the damage that they find, and the audit reports any increase, as well as a replica directory that was missing.

Planting five kinds of damage found one gap: a store skipped a record with a bad checksum at its start, as it does a torn
one, and refetched it without counting. A record of full length with a wrong checksum now counts as damage.

Not covered: a Raft log segment of a running replica is verified only when it is read, and the bytes of an update that
awaits aggregation are verified by the store's scrub, not by the audit.

## Naming a slow node

`status` said healthy with one node at 20 IOPS or 20% packet loss. Each process now times a small sync and reads TCP's counters every 4 s, and
`status` compares nodes, so that a host whose nodes are all equally slow names none. On four machines, a disk capped at 20 IOPS was named in 7 of 7
calls, at 0.40 s per sync.

The first version read the machine's counters in `/proc/net/snmp`, and missed the loss in 7 of 7 calls: loopback traffic diluted 20% to 3%. With `TCP_INFO`
of the connections to other servers it was named in 7 of 7, at 19 to 23%. One call also named a peer at 12%, which retransmits because its
acknowledgements are lost. So a node must now also be within a third of the worst one; that rule has not been run on machines.

"Not serving" while claims worked had two causes: a leader that answered `status` late counted as missing, and so did the model if the ledger's summary
took over 0.7 s. A leader now also counts if a majority of its replicas name it.

## "Duplicates avoided"

It counted answers of "done", so `overlap` and a resumed member raised it. A shard cannot tell a duplicate from a repeated question without remembering who
asked, which is a set per tag. The figure was removed.
