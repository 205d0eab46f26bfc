# Accounting for a run, and ending it

## The problem

In a run in which 400 members offered 1,200,000 records and 820,000 were trained, nothing showed the 380,000 that were saved. And a run could not end: members waited for ever after `pause`, and retried after `down`.

## Who counts what was offered

| Option | Result |
|---|---|
| The shards count registrations per member | Rejected. A restart registers again, a tag keeps only 256 holders, a done tag needs none, and a member's own duplicates never differ from a repeat. |
| Each renewal carries the counts, in the leader's memory, as the backlog reports do | Rejected. Members that have left would vanish from the report at the next election. |
| A log entry per statement | Chosen. With a fixed minute, 4,000 members would log 67 entries a second beside 6.7 updates. So the interval doubles up to 30 minutes, and unchanged counts are not sent. |

A statement never says what its member trained, because after a restart the client cannot tell its own earlier records from the others'. It says what is done. The ledger subtracts its own count at that moment.
Records that are accepted later then move from open to trained without any statement, so a crash leaves the row consistent.

## What a source is

A restart must replace a statement, and a second process with other files must add one.

| Identity | Fails when |
|---|---|
| The paths | Files move, or the source is a Dataset in memory |
| The state directory | It is lost, as in every container |
| The first tag | Files are reordered, or two sources start with the same record |
| The lowest tag | An append lowers it, with the probability of its share |
| The 64 lowest values of the tags (a bottom-k sketch), compared by containment | Chosen. A source that grows over 16-fold has fewer than 4 comparable values and is counted twice, but that error is small for the same reason. |

Containment treats a trial on a subset as the same source, so its smaller statement stands until the next full run. We preferred that to double counting after a source is divided among several processes.

## The end

Finishing is a pause with two additions, so the shards needed no change, and the members' minimum applies as in a pause. A stop of the client would have counted as the member's own, and let it submit below its minimum.
The ledger refuses new sessions, and a second entry expires the remaining ones. Since every update needs a session, the model is then final without any further check.
Members close their sessions after their last verdict and statement, which tells the command when to go on.

### Records that a member has not asked about (K870)

A model testing the command finished a run of three members at 42%. The report and the model card showed 725 saved records, and its own count 12,471. A client claims its unique records first, so it had
asked about few of its shared ones, and stated them as open. The tests had compared only complete runs, in which every record has been asked about.

The last statement now follows a sweep of all queued and contested records, with the requests of the done sweep. The same load then showed 11,132 of 11,533; the rest were in tasks that others submitted later. After a pause, the counts were exact.
The sweep is limited to 5 s, because at full size it would repeat the whole registration. It goes shard by shard, so its answers are a sample, from which the remainder is estimated.
Sweeping before each periodic statement would correct the report during a run too, but adds a registration per member and interval, so it was not built.
