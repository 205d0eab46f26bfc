# The model benchmark

**Problem.** At the target, model bytes cost the servers over ten times as much as tags, but no benchmark ran the whole cycle. `update_throughput.py` leaves the downloads out, and its members
all send one delta, so its check passes if an update is missing from every tensor, or is counted for another.

## 4,000 members on one machine

A version's cost is spread over the updates that it contains, so the benchmark needs the target's 4,000 updates per round. 4,000 real copies of a model of 12 million parameters take
96 GB in BF16. With a model small enough to fit, the fixed cost of an update would hide that of its bytes. So 64 production clients move the data, and the other 3,936 sessions
only keep a task open, which gives each update the target's share. After each task a client discards what another member, one round behind, would not have.

## Checking a lossy sum

| Option | Verdict |
|---|---|
| Keep every uploaded blob, and fold them again | Needs the product's decoder, and hundreds of gigabytes. |
| A few fixed deltas, and a tolerance | Two-bit noise is a third of a delta and does not average out over equal deltas, so one update among thousands vanishes in it. |
| **A window of one random sequence per update** | Chosen. A delta is a view, so it costs nothing. One FFT per block of 2 million values gives every update's coefficient. |

The expected coefficients come from the history checker's replay, which shares no code with the aggregator. The noise of a coefficient is the encoding's relative error times
`sqrt(updates / values)`: about 2% for 4,000 updates of two bits, against 100% for a missing one. Correlating the model itself would add the other updates' windows to that noise,
so the expected sum is subtracted first.

A [sample](sampled-uploads.md) of 1/32 raises that noise to about 26%, so one missing update no longer stands out. The benchmark then also records each upload's seed and offset, encodes a window of each slice again,
and compares the weighted sum value by value, up to F32 rounding. The windows have at least four groups of blocks, so every update is in each. They cover 2³¹ values over all updates, and the correlation still covers the rest.

## Bytes and links

Bytes are the kernel's TCP counters of each member's sockets, so they include TLS, claims and renewals. A limited link is a relay in the load process, which needs no root.

## The failover benchmark

It had two faults that made failures look different from real ones. All sessions visited the shards in one order, and all nodes shared their cores, so a dead server's CPU time
went to the others. Its "peak" also came from the first five seconds, while the indexes were empty. It now has nine servers with a core each, and takes the peak after a minute.
None of this is a gain of the product, so comparisons apply the same changes to the earlier release.
