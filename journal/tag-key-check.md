# Checking the key: test records against proofs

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

## Decision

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
