# The OPRF with IFMA: a ladder, and why 3.3 is out of reach

**Problem.** The key service cost 5.5 CPU-s per million records in the whole job, around a kernel of 3.0 µs per element. The goal was 3.3.

**A wrong guess:** that the difference was overhead. In a saturated process, 87% of the samples are in the kernel, 5% in Python, 3% in Linux and 1% in TLS.
The kernel itself takes from 2.6 to 4.9 µs, depending on what else the host runs. So only fewer instructions help.

**Roofline.** On Zen 5 at 3.1 GHz, a 512-bit multiply-add takes 0.166 ns, and `vpmullq` shares its two ports. Four vector instructions of any kind run per cycle.
The windowed multiplication has 110,000 instructions for those ports per eight elements, which is 2.3 µs of its 2.6 at best. Decoding and encoding add 0.45.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Scheduling for a CPU; a product instead of a square in the doubling | 0 to 2%, measured | |
| Affine tables, 63 windows, fewer bias additions | about 2% each, on paper | |
| Uncompressed requests, which need no square root | 7%, on paper | Doubles what members send, to save 7 core-hours in the whole run |
| The client also sends 2¹²⁸·P, which halves the doublings | 2.04 µs against 2.82 for the multiplication (`experiments/key_multiplication.py`) | Four times the bytes, and the client does the doublings. The service must check the pair, or a client could attack each half of the key alone. With that and the bytes, it is about level with the ladder on paper. |
| An addition chain made for the key | fewer additions | Its sequence of operations depends on the key |
| A shorter key | proportional | Weaker |
| **A Montgomery ladder on u alone** | **2.74 against 3.29 at best; medians 3.26 against 4.12** | Chosen |

The first kernel had a ladder too, and it was no faster: 3.1 µs against 3.0. It multiplied by the constant 121,665 as by a full element, made six selections per step where two suffice, and inverted each result alone.

A ladder loses the sign of its product, and additive blinding needs it. But the ladder ends with sP and (s + 1)P, from which Okeya and Sakurai's formula gives
2·v(P)·v(sP) without a square root. The client knows v(P), so the parity of that product settles the sign, and it fits in bit 255. The messages stay 32 bytes each way.

- The client sends four times its point. A ristretto255 element stands for four points, and u would show which one the hash gave, through the blinding.
- The scalar is a multiple of 8, so a point of low order reveals nothing of the key.
- The square of the product of the two v must match the curve's equation. That replaces the check that a result is on the curve.
- A service that guesses an input can make it unblind to the identity, which batch encoding turns into zeros. The first draft raised another error for that than for a wrong answer, which would have confirmed the guess.
- libsodium cannot compute the bit, so such a service declines, and the client falls back to the RFC's encoding.

The ladder alone, best and median of 400 alternating calls beside other load:

| Variant | IFMA | AVX2 |
|---|---|---|
| The RFC's order of operations | 3.07, 3.75 | 11.0, 11.6 |
| Other work between each product, its carry and its use | 3.01, 3.66 | **10.0, 10.6** |
| The same, scheduled for Ice Lake | **2.72, 3.42** | |
| The RFC's order, with a serial carry of 11 instructions instead of 15 | 3.70, 4.34 | |
| The RFC's order, with two interleaved vectors | 3.24, 4.63 | |

Thirty more orders, the best of 6,000 by a simple latency model, gained nothing with IFMA and 1% with AVX2. A step has 441 instructions for the multiply ports, so the floor is
2.34 µs, and the best call is at 85% of it. With both threads of a core busy, the floor is 4.7 CPU-µs, or 3.9 CPU-s per million records at 0.84 evaluations each.
**So 3.3 cannot be reached on a full machine**, and the goal is missed.

The whole job with 4 members and 3 million records on 8 virtual CPUs, alternating: the key service cost 3.89, 3.78, 3.87 and 3.96 CPU-s per million, against 4.82 and 4.72 with 0.2.0,
whose cluster did not start in two more runs. The clients cost 21.4 to 22.5, against 23.2 and 23.4, far from the quarter less that was the goal.

## The client

µs per record, the best of 25 calls of 8,192 or 4,032:

| Change | Before | After |
|---|---|---|
| 42 windows of 6 bits for the fixed bases instead of 64 of 4. One permutation selects among 16 table entries in constant time. | 1.94 | 1.11 |
| No square root in either encoding: u needs only an inversion, and the answer is half the product, whose double is cheap to encode | 0.79 | 0.11 |
| SHA-512's messages are assembled as columns of words, and its block of zeros is hashed once (all time outside the curve's stages) | 0.83 | 0.43 |
| All, with the unchanged map, decoding and check | 5.3 | 3.2 |

Windows of 7 bits were 10% slower than 6. The check of the answer stays at 0.53: buckets would halve it, but their addresses would depend on the secret coefficients.

Outside the OPRF, a member on one quiet core spends 2.6 µs per record on the scan, 1.6 on reading back, 1.5 in its event loop, and 1.0 on start-up at 750,000 records. Three attempts failed:

| Attempt | µs per record |
|---|---|
| Blocks of 256 records instead of 2,048, for the cache | 2.14 against 2.18 |
| Copying a SHA-256 state instead of creating one | 0.93 against 0.98; the hash itself is 0.35 |
| A generated loop of `pread` calls, without the GIL | 1.4 against 0.7 to 1.0; making the Python objects afterwards costs more than it saves |
