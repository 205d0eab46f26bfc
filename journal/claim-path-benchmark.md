# The steady benchmark

## Choices that decide the figure

- **Settled, not claimed.** A record counts when its client has a done answer, or has seen the shard save the update. The
  clock runs until the last record is settled.
- **Deferred work is charged.** A shard flushes every 32 MiB, so a 12 s run would leave up to a quarter of its tags
  unflushed and unpaid. The benchmark sets the idle checkpoint to 1 s, and reads the CPU time once no flush or merge is pending.
  A default run is still too short for a merge, so the results also list a long run.
- **Shared records.** A third of each claim is drawn from 10 million records with weight 1 / (rank + 100). Plain Zipf would put
  the top record into one claim about 20 times, which no client does. About three quarters of all records end up newly done.
  A smaller pool would flatter the result, because a done answer writes nothing.
- **One member, session and set of connections per client**, 96 in all, each with one claim in flight.
- **Open loop.** Poisson arrivals go to whichever session of a process is free, and latency counts from the arrival. With a schedule per
  session, a claim would queue behind its own session's previous one.
- **The check.** A unique record must win its only claim, which needs no memory. Answers about shared records are kept with their
  times and compared across processes. Each update carries the count and the sum of its record ids, so the exported model checks the
  ledger, the stores and the aggregator as well.

## A bug in the load

The first run failed with "ranges must be non-empty, ascending and disjoint". A session drew a popular record that it still
held, got the same offset again, as it should, and put it into one update twice. It now waits for that record like a contested one.

## Measuring on a shared machine

The same commit cost between 0.99 and 1.22 CPU-s per million within minutes on the development machine, and between 1.45 and 2.24 on a
dedicated virtual machine whose host was busy. A sweep of nine variants, two runs each, showed nothing: the spread within a variant
reached 50%. What worked was to run both versions *at the same time*, each on three server and three client cores, and to swap
the sides between rounds. Their ratio then repeats within about 7 points, usually within 3.

## An unexplained stall

Two of about 90 runs on the shared machine stalled for 5 to 6 s at the start of the open loop, with no wrong answer; none of 31 on dedicated machines did.
That moment follows the idle checkpoints of all 18 replicas, and other experiments were writing to the same disk, so a throttled disk is my guess. It is not
confirmed: the servers' logs were not kept, and over 20 further runs, beside a probe of fsync latency, did not reproduce it. The benchmark now prints the servers' warnings.

## The peers were faster than the first probe

The goal of 1.5 CPU-s per million was set as four times Valkey's 6.7 from an early probe. Our own best Valkey registry does a whole
claim with three multi-key commands inside one script, and costs 3.2 to 4.1. So the absolute goal is met, and the ratio is 3.3, not 4.
PostgreSQL improved from 21 to 13 to 17 with binary arrays. Four times Valkey now means about 1.0.
