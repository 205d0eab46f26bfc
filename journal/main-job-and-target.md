# The main job and the number to optimize

## Problem

4,000 members fine-tune one model on 80 billion records, a third of them shared. Each distinct record must enter the
model once, while 10% of clients leave per hour. We needed one job that exercises all of this, and one number.

## What the literature does

- **Deduplication before training.** EP-MPD (NDSS 2025, arXiv 2407.08152) runs group set intersections level by level.
  Its largest logged run has 26 million records, fewer than one large member here, at about 3,400 records/s with an
  OPRF. It fixes who trains what in advance, so a dropout or a join means running it again. FedRW (arXiv 2511.07505)
  needs every pair of clients, 8 million pairs for us, and down-weights duplicates instead of removing them.
- **Deduplication while training.** DwT-FL (arXiv 2609.31262) lets clients race for tags with a compare-and-swap, keeps
  losers in a cold queue, and hands a dropout's tags to another holder. Its abstract reports up to 93% less recovery
  time and 94% less join time than EP-MPD. We adopted the paradigm. Its published code is one in-memory process: tags
  reset each round, a tag's version is never given to clients and so fences nothing, expiry can interleave with a
  commit, and each heartbeat reply lists all of a client's tags.

Kept from it: one lease per client, all-or-nothing acceptance, idempotent update ids, and update weights that the server
counts. Changed: everything that makes "once" survive a crash of the server.

## Options for the number

| Candidate | Why not |
|---|---|
| Records/s from raw text | Measures libsodium: the OPRF costs about 250 µs per record against about 1 µs in the registry. Reported beside the main number. |
| Claims/s | Leaves out acceptance, the index and merges, which is where a cheap design can hide its cost. |
| Records/s on N cores | Depends on how many load generators the machine has room for. |
| **Records settled per server CPU-second** | Chosen. It is the operator's bill, covers all replicas, and the operating system measures it. |

A record is settled when its client knows that it is done. A third of the occurrences are shared, and those are cheaper
than new tags, so the benchmark also reports newly done tags alone.

## The end-to-end oracle

A checker that trusts tags cannot see a wrong key or a record trained under the wrong offset. So the fake trainer adds a
secret-seeded integer vector per record and the aggregator sums. The final model must equal the sum over the distinct
texts, computed without the registry. One lost or repeated record changes it.
