# Unique records first

**Problem.** A record that only one member holds is lost if that member leaves for good; a shared one is not. So unique records should be
trained first. How much does that gain?

`benchmarks/client_unique_first.py` at commit 4c48f5f runs production clients and servers in virtual time: 30 clients of 1,200 records join at once, a
third of each one's records come from a Zipf pool of 3,600, and each leaves at an exponential time. The figure is the share of all distinct
records in the final model, as the mean of three seeds. The variants share each seed's corpora and lifetimes.

| Mean lifetime / time to train alone | Plain order | Unique first | Unique first, refreshed |
|---|---|---|---|
| 0.25 | 24.5% | 24.3% | 24.5% |
| 0.5 | 46.3% | 46.7% | 47.7% |
| 1 | 68.6% | 69.1% | 70.5% |
| 2 | 83.1% | 83.3% | 84.3% |
| 5 | 91.0% | 91.2% | 91.4% |

**The first version gained almost nothing**: 0.5 points at best, and a loss on some seeds. A rough estimate had said 2 to 3. The cause is
that the first member to register a tag is told "unique", and never hears of the others. So every shared record had exactly one
holder that trained it early, and as much early work went to shared records as in plain order.

Two fixes were considered. Registering the whole unique queue again now and then costs a full join each time. Registering each claim's
tags again just before the claim costs one more lookup per unique record in total, and is as fresh as possible. That was built.
It raises the gain to 1.9 points at a ratio of 1 (1.6, 2.0 and 1.9 per seed), which is 6% of the records that plain order loses.

The gain stays small because shared records are a third of the occurrences but only about an eighth of the distinct records, and so of the
work. When clients leave very early, order does not matter, since any record trained is one more. When they stay, everything is trained.

The refresh adds a round trip per claim, in the servers' lowest-priority lane. So it is skipped for a session's first claim and for trainers above 3,000
records per second, and after a timeout of 0.5 s it pauses for 30 s. Its cost in server CPU was not measured.
`ClientSettings(max_refresh_records_per_second=0)` turns it off, and `unique_first=False` gives plain order.

Shared records also wait up to 1 s after the first registration. Otherwise the first shard to answer would have its shared records claimed
before the other shards' unique ones were known. Waiting for all registration would keep a mirror without unique records idle for a minute.

## Hints replace the refresh

Beyond memory the refresh was the largest cost of a unique record: its own registration is a hit in `holders`, so a disk read. But the shard knows the first holder at the moment
when a second one registers. It now keeps 8 bytes for 3 s, each gateway reads them with its next poll, and sorts them to the members that it serves. The client searches a shard's
unique queue once the hints name 2% of it, and saves the result with its record states. A member that is offline misses its hints.

| At a lifetime ratio of 1, three seeds | Distinct records trained |
|---|---|
| Plain order | 68.5% |
| Refresh | 70.5% |
| Hints | 69.9% |
| Hints, and registrations see those that are proposed but not applied | 70.5% |

The first version lost a third of the gain because members that join together race: both were told "unique", and nobody was told otherwise. The last row also has the bound on
claims in flight (journal/registry-cost.md). I rejected keeping hints on the shard until the member's next claim there: a slow member visits a shard every six hours, so in a
sustained storm the leaders would hold gigabytes.

## Records trained under churn

The share of all distinct records that is trained when 30 clients leave for good at exponential times, in virtual time, mean of three seeds
(`python benchmarks/client_unique_first.py` at commit 4c48f5f). A third of each client's records are shared.

| Mean lifetime / time to train alone | 0.25 | 0.5 | 1 | 2 | 5 |
|---|---|---|---|---|---|
| `unique_first=False` | 24.5% | 46.3% | 68.6% | 83.1% | 91.0% |
| Default | 24.5% | 47.7% | 70.5% | 84.3% | 91.4% |
