# Serving no run below cluster version 5

## Problem

Release 0.6.0 could serve beside 0.4.0 and 0.5.0. In its source, 186 lines in 58 files mentioned the cluster version, and 156 named an earlier release. Each feature of version 5 had a second
path for version 4, in the ledger, the stores and most commands. Because 0.4.0 could not report its [run parameters](run-parameters.md), an upgraded server inferred them from gateways and from
the leader's summaries, and Raft demoted the old voters. Cluster version 6 would have added a third path to all of that.

The stored data of every release must still open. So the question was how a ledger at version 4 reaches version 6 without serving at 4.

## Options

None was measured; the choice concerns code and failure cases, not speed.

| Option | Result |
|---|---|
| `migrate` starts the servers, finalizes and stops them | It needs the code that serves version 4, which was to be deleted. |
| `migrate` appends the entry to each stopped log | It must choose the log that would win an election and truncate the others. That is a second implementation of Raft's recovery, for uncommitted tails that a killed cluster always has. |
| Every leader finalizes by itself at version 4 | One upgraded server would end the option of going back, without a command. It also lacks the buffer names and the model's norms, which only the operator's directory has. |
| **`migrate` leaves the entry's values on each server, and the next leader commits it** | Chosen. Raft orders the entry as usual. A new run's first leader already did the same with its initial version. |

A leader at version 4 without that file exits, and so does any process that learns version 4 from a leader of an earlier release.

The first design refused the start of any registry or store whose own control file was at version 4. That was wrong for a disk that returns from before a finalization: its run is at version 5, and it must catch up.
Only the ledger knows the run's version, so only the leader refuses. `bodega up` checks all local control files first, to give the message before any process starts.

The leader logs its timeline entry at version 4 before the finalization, as 0.6.0 did. The rules of 0.2.0 and 0.3.0 therefore end at the same kind of entry as before, and the fixtures of 0.1.0 to 0.4.0 give
the same models as they did with an online finalization.

## Result

The change removed 1,036 source lines and added 528, of which the offline finalization is a part. What old data needs moved to `bodega.migrations`.

`WeightRule` and `OutlierRule` still inherit from the frozen rules of format 4, so today's ledger imports that package for more than a replay.

A server of 0.5.0 offers the same cluster version as 0.6.0, so nothing refuses it in a rolling upgrade. That combination is untested.
