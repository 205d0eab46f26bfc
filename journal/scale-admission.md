# Protecting bystanders from races and join storms

The full figures are in docs/performance/scale.md at commit 4c48f5f. Each is one run on virtual machines
whose quiet p99 alone varies between 50 and 430 ms, so only factors of two or more mean anything.

## Priority was not enough

The first design had lanes, fair queuing and staged wake-ups. In the first hot-tags run the bystanders' median rose from
16 ms to 60 ms in the race, 132 ms in the takeover and 149 ms beside the mirrors. Lanes order work only after a request
has been read and decrypted, and a claim needs several iterations of three event loops, each as long as everything else
in it. The only way to shorten them is to leave the process idle part of the time.

**Claims that win nothing.** I considered three ways to slow 2,000 losers, and built the third:

1. Queue them in a paced lane. After 0.5 s a client asks the other replicas too, so each queued claim makes more requests.
2. Refuse them with a retry delay. A refusal costs a large part of an answer, and the claim comes again.
3. Answer at once, with a `backoff_seconds` from a virtual queue that drains at 500 claims/s per process. The client
   postpones only the queue whose claim lost. An idle server asks for no backoff.

It helps where the pressure lasts (mirrors: p99 69 ms against 198 ms, for 7.3 s instead of 3.5 s) and little in the
race itself (181 against 228 ms), whose first wave of 2,000 claims arrives before anyone has lost.

**Registration** runs at 200,000 tags/s per process while claims win, plus as much as those claims cost, so that a client
that registers what it claims is not starved. Without lanes and pacing the bystanders' p99 was 1.7 s in the storm, and 33 s
beside the aggressive joiner, and leases expired. Pacing still leaves the median three times the quiet one, so the
rate is too generous for a process that is already two thirds busy. A rate that follows the loop's delay is the next step.

**A member that ignores retry delays** gets its refusals late, if it already has requests queued. That holds it to
about 500 refusals a second. With fair queuing it got 0.5 to 0.9 of a polite joiner's rate; without, 10 times.

**Wake-ups** were spread over 1 s, which for 2,000 watchers is no spreading. They now take up to 5 s, and the first
watcher of each released claim goes to the front, so the takeover itself is as fast as before.

## Measuring

- With racers and bystanders on one 8-core load machine, the bystanders' p99 in the race was over 1 s in both runs, and that
  machine was saturated. They now run on different machines.
- With two registry processes per machine, half of the peak rate already keeps each process fully busy, because small
  batches cost more per tag. Three of five hot-tags variants never finished there, partly through the next bug.
- Stranded hung because the benchmark's clients took a shard that was slow for 1 s as having no more records.
- "Losers write nothing" failed once, with 48 entries. The shards also log the ledger's events, which the count now
  subtracts; I did not confirm that they were the cause. Every later run counted 0.

The quiet p99 itself is the subject of [scale-latency.md](scale-latency.md).
