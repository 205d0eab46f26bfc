# The third target, and where the time went in 0.6.0

**Target.** 4,000 members and 80 billion tags train all 8 billion parameters of a model, in tasks of an hour, on nine servers in three sites. That is 100,000 records/s, and 8.9 billion parameters/s each way.
The run keeps its speed past a slow server, and its promises when a site is lost or half of the members vanish. The number to optimize stays server CPU-seconds per million trained records.

## The starting point

This is one run of 0.6.0 (ba731284) at the second target's load: 168 million parameters, and 6.67 updates/s. It had nine servers and eleven load machines of 8 cores, 30 to 80 ms apart, on shared hosts.
100 production clients made the tasks of 4,000 sessions, with pre-tagged records and an empty index. The aggregators' times came from temporary tracing. All checks passed, on 21,467 updates and 322 million records.

| | Measured |
|---|---|
| A round of 4,000 updates | 600 s as paced; 378 s at the closed-loop rate |
| The limit | 311 s: the 1,292 GB that servers sent, over their 4,158 MB/s of plain TCP. Without relays and remote reads, 204 s. |
| Download of 110 MB: median, 90%, 99%, last | 2.1, 4.1, 8.8, 21 s. A new member's 401 MB: median 17 s, last 81 s. |
| Upload and acceptance of 45 MB: the same | 2.6, 4.2, 9.3, 20 s |
| Fold of 250 updates: half, 90% and all of the machines | 7.6, 8.7, 9.3 s; at a round's end 16.0, 17.6, 18.7 s |
| Per server | 2.0-2.5 of 8 cores; half of its link; its disk busy 12-18% of the time |
| A slice's time | 62% waiting for updates, 28% encoding and storing, 8% adding |
| Bytes between servers, per byte that members send | 4.56: replicas 2.0, relayed downloads 1.67, reads for folds 0.67 |
| Server CPU-s per million records, without tagging | 87 |
| Why the last were last | Slower machines. 92% of the slowest uploads overlapped a fold. |

The servers mostly wait for their links, so the first steps send each byte once, and then fewer bytes.
