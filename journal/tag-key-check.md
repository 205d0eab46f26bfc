# Checking the key service's answers

## Problem

A key service replica with the wrong key fails silently. Its answers are valid elements, the tags look
random, and each duplicate tagged through it is trained twice. Clients also cache the results. So each batch
must be checked against the run manifest before anything is returned.

## Options

Both were built. The proof is in `experiments/tagging_batch_proofs.py`, and reproduces a proof test vector of
RFC 9497. Times are CPU µs per element for 1,024 elements, in three runs on a shared machine.

| | Server | Client |
|---|---|---|
| Evaluation without a check | 47, 47, 79 | 110, 115, 187 |
| Added by a DLEQ proof per batch | 64, 62, 109 | 148, 127, 140 |
| Added by 8 test records per batch | 0.8% | 0.8% |

| Fault | Proof | Test records (share of 10,000 position draws that hit the fault) |
|---|---|---|
| Wrong key | detected | 100% |
| One of eight SIMD lanes | detected | 100% |
| 1% of the elements | detected | 7.5% |
| One element | detected | 0.8% |

The proof is 64 bytes per batch, but libsodium has no multi-scalar multiplication, so it costs one more
multiplication per element on the server and two on the client. It roughly doubles the system's largest cost,
and x-only X25519 cannot have one.

## First decision

Test records. The client inserts the fixed test record at secret positions and blinds each copy afresh, so the
server cannot tell them from records. Their tags must equal `test_tag` in the manifest.

- The check runs in the parent, on what the worker returns. So it also covers the client's own normalization,
  libraries and worker, which a proof would not.
- Eight independent positions would miss a faulty lane in (7/8)^8 = 34% of batches. We draw one position from
  each residue modulo 8, which covers every lane at the same cost.
- A replica that fails is skipped for 60 s, and the batch is blinded again with new positions. If every
  replica has failed, the call raises `TagKeyMismatchError`. If the others are merely unreachable, it waits.
- A key service also checks its key at start, so the per-batch check is left with hardware faults and
  processes that belong to another run.

What we gave up: a malicious key service can corrupt a few elements before it is noticed, about 127 on average
if it corrupts one per batch. Each can make one record train twice. A collective that does not trust its key
service that far needs the proof.

## What went wrong

A replica that corrupted 1% of its elements passed 92% of the checks. By the time it was caught, its earlier batches were in the
cache, and after 60 s it was used again. One run ended with 168 wrong record keys and no error.

Recomputing its earlier answers would not be enough: their tags may already be claimed and trained, and a replica that is never
caught leaves wrong keys too. So every element must be checked before it is used.

## Second decision: a blinded linear combination

| Option | Server | Client | A wrong element passes |
|---|---|---|---|
| 8 test records | 0.8% | 0.8% | 99.2% |
| DLEQ proof | One more sum with full-size scalars | Two such sums | Never |
| Evaluating twice, in a secret order | 100% | 100% | Only if its twin is changed in the same way |
| A plain sum as a check element | One element | Two additions | If errors cancel, as when two results are exchanged |
| **Sums with secret 32-bit coefficients** | **16 elements per batch, 0.2%** | **0.41 µs of 3.7** | **2^-32** |

A proof must convince anyone, so its coefficients are public hashes and need full length. Our client only has to convince itself. It
blinds the combination of its inputs like any other input, so the coefficients stay secret, 32 bits are enough, and the server
does not even know that it is being checked. There are 16 sums, one per column modulo 16, which avoids adding across lanes.
One test record remains, for the client's own normalization and hashing.

X25519 has no addition, so that scheme evaluates twice. On the new kernel that still costs the server a seventh of what it did with IFMA, but it
uses twice the quota.

A replica that fails is excluded until the client restarts. Nothing that it answered has to be withdrawn. Caches written by 0.1.0
cannot be checked without tagging again, so the changelog says when to delete them.
