# Checks of release 0.6.0

The final source is that of f8dabe73. [Its cost](cost-of-0-6-0.md) was measured on an earlier commit.

## Seeds

All 10,000 passed, on one busy machine with 32 cores.

| Seeds | Commits | With `--restore` |
|---|---|---|
| 7,000,000 to 7,000,999 | 20a4a25f | The last 500 |
| 7,001,000 to 7,005,999 | Several between those two | None |
| 7,006,000 to 7,009,999 | The final source | The last 1,500 |

## Recorded histories

A model that wrote none of the code checked four histories of real processes on the final source, with a checker that another such model had written. It found no violation.
They had three or five servers, `sum` and `mean`, Python 3.11 and 3.14, 58 rounds of faults, 9,003 updates, 1.09 million answers about tags, 6,979 takeovers and 20 revocations.
The latest takeover came 14.5 s after its lease's expiry. The checker rejected all 21 edited histories. In both `sum` runs, no record's text or unkeyed hash was on a server's disk, in a log or in the metrics.

Nine histories at 20a4a25f, with 19,638 updates, had no violation either. Other faults there showed K700, K720 and K752.
These runs did not cover restores, upgrades, key quotas or the brief's scale.

## Tags

For 53 sources, three runs of 0.5.0 and both directions, one release trained and the other then ran on the same source. In 312 of 318 pairs it found every record done.
The other six are one CSV file with an inner byte-order mark, which 0.6.0 refuses as the changelog says. Recipes and Datasets were not part of this comparison.

## Mutants

A first run left 24 survivors. Three were false: the tests that kill them did not fit into a mutant's time limit, so the runner now tries every test that reaches a mutant before it reports one. Twenty got new tests or cases, and one is listed as harmless.
On the final source, 1,095 of 1,325 mutants were killed, 47 timed out, 181 are listed as harmless and 2 survived. A new test kills those two; the whole run was not repeated afterwards.
The machine was busy, and a timeout does not fail the run, so some of the 47 may be survivors.
