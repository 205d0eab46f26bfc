# Aggregation

The `mean` rule below diverged and was replaced ([aggregation-rule.md](aggregation-rule.md)). Takeover and the rate of publication
changed with slices ([aggregation-slices.md](aggregation-slices.md)). The rest still holds.

## Exactly once without state

A version is computed from the published version before it and the updates after that version's
`last_update_number`. It counts only if the ledger's compare-and-swap takes it. The aggregator keeps no disk state,
so a crash costs one version's work. If no store has the next update, it waits and reports `is_blocked`.

Two aggregators need no lease. Both start active, the loser of a compare-and-swap stands by, and it takes over when
pending updates have waited 2 s plus their bytes at 50 MB/s. A premature takeover wastes work and nothing else. A
restarted aggregator starts active, so the common case of a single one has no takeover delay.

## Arithmetic

`mean` is buffered asynchronous averaging: each delta counts with its share of the version's records, times
1/sqrt(1 + staleness in versions). Dividing by the sum of the staleness factors was rejected, because a version
with one stale update would then apply it in full.

- The list of updates is fixed before any is fetched, so the weights are normalized in advance and the running total
  of `mean` stays within the largest delta. Multiplying by 500,000 records and dividing later can overflow.
- Totals are float32 for F16 and BF16, and float64 otherwise. Results saturate at the largest finite value. Every term
  is finite, so an overflowed total stays at one infinity and never becomes NaN. Rejecting the update was not an
  option: it is already accepted.
- Integer tensors in real models are counters. Under `mean` they get the rounded weighted mean without the staleness
  factor, which would round a step of 1 to 0. Under `sum` they add in their own type and wrap around.
- Known limit: staleness counts versions, and up to four are published per second. The size of a step under `mean`
  therefore depends on timing. The ledger's list of versions records the grouping that was used.

## Master weights for F16 and BF16

The first design rounded each version to the model's dtype and listed that as a limit, because carrying the remainder
seemed to need a stateful aggregator. It was a loss of accepted work: a step below half a unit in the last place left
no trace, and `mean` makes steps small. With 100,000 BF16 weights of deviation 0.02 and 1,000 versions of one constant
step of deviation 2e-5, 78% of the weights never moved, and the error was 87% of the true change (L2 norm).

| Option | Verdict |
|---|---|
| Remainder in the aggregator's memory | Lost at every takeover, and two aggregators would compute different versions. |
| Stochastic rounding | Stateless and unbiased, but it adds noise that grows with the number of versions. |
| F32 tensors inside the model's blob | Every member downloads three times the bytes, and every client must strip them. |
| **F32 master weights in a second blob of the version** | Chosen. |

`ModelVersion.master_digest` names the blob, so one compare-and-swap publishes both, and the stores repair, audit and
collect it like the model. The aggregator still has no state, and members download what they did before. In the run
above the error falls to 0.2%, which is the last rounding. Computing a version of 16 million weights takes the same CPU
time as before (BF16 49 ms against 50, F32 143 against 142; best of seven). The cost is that a 16-bit model's
publication uploads three times the bytes. Other models have no second blob, and their ledger entries are unchanged.

## Rate of publication

The first update after a quiet period is published at once; later ones at most every 0.25 s. At 3,000 updates/s an
update is in a version after 183 ms (p99 310 ms), for 16 µs of aggregator CPU, with one batched read per version.
A large model costs three uploads, so its round is three times as long as its last publication.

Draining a backlog of 64 MiB F32 updates under `mean`, one change at a time. These are single runs on shared cores:

| Change | MB/s |
|---|---|
| First version | 330 |
| Download into a NumPy buffer with huge pages instead of a growing `BytesIO` | 345, 374 |
| End the wait between versions once a version is full; 4 GiB per version instead of 2 | 412 |
| Hash and copy each chunk in a worker thread as it arrives | 497, 507, 565 |

I expected most of the gain from the first change, because `BytesIO.write` was 18% of the samples. CPU per update did
not move (238 to 237 ms): the cost was zeroing new pages, which huge pages need too. What helped was moving that work
off the event loop. The runs of the third row were also longer and needed one version instead of two, so part of that
gain is amortized publication. Not tried: reusing buffers (page zeroing is 11% of the CPU), and overlapping
publication with the next version's downloads.

## Backpressure

Stores refuse new updates while 200,000 updates or 16 GiB are accepted and not aggregated, which they learn from
the pass that drives deletion. Updates leave free disk space for two models, because only a publication frees space.
