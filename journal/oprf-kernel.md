# A generated SIMD kernel for the OPRF

## Problem

Measured from outside, the whole job cost the servers 88 CPU-s per million records, and 78 of them were libsodium's
ristretto255 multiplication in the key service. No free library was much faster, and crypto_mb offers only X25519 and
[miscomputes some inputs](tag-x25519.md). The project has no compiled code of its own, but llvmlite comes with Numba.

## Design

Python generates LLVM IR with one point per 64-bit lane, so there are no shuffles and one generator serves every
vector width. Figures are µs per element for 1,024 elements, the best of 15 calls, on a shared Zen 5 while it was quiet.
They are of the first version, before the AVX2 changes below.

| Stage | IFMA | AVX2 | SSE2 |
|---|---|---|---|
| Decode | 0.30 | 1.66 | 3.15 |
| Multiply by the key | 2.63 | 16.5 | 36.7 |
| Double and encode, one inversion per lane | 0.09 | 0.40 | 0.80 |
| **Server** (libsodium: about 50) | **3.0** | **18.6** | **40.7** |
| Map to the group | 0.62 | 3.45 | 6.75 |
| Add a multiple of a fixed base, twice | 0.73 | 5.26 | 11.8 |
| Encode, twice | 0.30 | 1.61 | 3.16 |
| [Linear combination](tag-key-check.md), twice | 0.21 | 1.24 | 2.90 |
| SHA-512 with its padding, per block; four blocks | 0.08 | 0.14 | 0.31 |
| **Client**, with one decode (libsodium: about 125) | **3.7** | **21.9** | **47** |
| X25519 ladder (libsodium: about 45) | 3.1 | 19.6 | 42.6 |

- **Odd signed digits.** A 4-bit window w means 2w - 15. There is no zero digit and no carry between windows, so random
  bits are a valid blind, and recoding the key is one multiplication and one addition in libsodium's scalar arithmetic.
- **Half the key.** The server multiplies by k/2, and encodes the doubled result without a square root: 0.09 against 0.30.
- **Refusing the batch.** One zero denominator erases a shared inversion. An invalid element refuses its request before the
  multiplication, so only a fault can cause a zero, and no masking is needed.
- **IR as text, calls outside the inner loops.** Generation takes 0.09 s and compilation 0.6 to 0.9 s, so a cache miss is harmless.
- **Threads.** The kernel holds no GIL. The client's worker processes, their protocol and their restart logic are gone, and one key
  service process serves a whole node, with one address and an undivided quota. Outside the kernel an evaluation costs 0.06 µs per
  element. With another thread always running Python, a batch of 8,192 took 26 µs per record of wall time on the client instead of
  7.7, at the same CPU time; several batches in flight hide that.
- **X25519 moved too.** We meant to leave it on PyNaCl. But cffi takes the GIL again after every element, which in a thread can cost a
  5 ms switch interval each. The ladder and Elligator 2 are 50 lines, and they also remove pymonocypher, which needed a compiler.

## Tuning

The multiplication alone, µs per element. AVX2 is on an idle Zen 3, the best of three runs; the first version's whole evaluation took 27.1 there.

| AVX2 variant | µs | Verdict |
|---|---|---|
| Sums by column; 19 times a limb hidden from LLVM, which had widened it to three multiplications | 21.7 | |
| **Sums by row, each hidden so that LLVM cannot reorder them** | **20.2** | Chosen: 76 moves per multiplication instead of 136 |
| The same, with operands passed by pointer and volatile loads | 19.2 | 5%, for a second calling convention in the generator |
| The same, inlined | 23.0 | Slower, and four times the compile time |

| IFMA variant (Zen 5 under load, fastest 2% of 6,000 alternating calls) | µs |
|---|---|
| **Baseline** | **3.23** |
| Multiplying by 19 with shifts in 2 columns; in all 5 | 3.36; 3.53 |
| Two interleaved vectors | 3.36 |
| Scheduling for `znver5`; for `icelake-server` | 3.17; 3.16 |

In a second series, folding each column's last doubling into its factor of 19 gained 1.7%, and is in. Computing 2xy by a multiplication
instead of a square gained 1.3% more, but would cost AVX2 time or need two doubling formulas, and is not.

On Zen 5 under load, alternating with the first version, the median evaluation gained 3% with IFMA, 16% with AVX2 and 24% with SSE2.

We expected the multiplier's ports to be the limit, and shifts to relieve them. They made it slower: the count of all vector
instructions is the limit. The 103,000 multiply-adds per element alone would take 2.4 µs. On paper, radix 2^52 (79 instructions per
multiplication against 84, but more multiply-adds) and 5-bit windows (fewer additions, twice the lookups) gain nothing, so we built neither.

**A hardware thread is not a core.** With all 32 virtual CPUs busy, an evaluation took 5.7 to 6.3 CPU-µs with IFMA, and 41 instead of 27
with AVX2 on Zen 3. One thread already fills the vector units, so its sibling adds almost nothing, and CPU seconds rise with load.

## Fewer evaluations

A member repeats its popular texts, and the tag cache removes repeats only within a window of about 16,000 records. With 750,000 records,
a third of them Zipf-distributed, that left 0.895 evaluations per record, where 0.82 are distinct. A direct-mapped cache of recent keys
gives 0.851 with 2^16 slots, **0.836 with 2^18** (13 MB) and 0.829 with 2^20, for 0.25 µs per record. With 10 million records it is 0.856 against 0.917.

## Slow links

Fast links need batches of 8,192 and ten in flight, which would occupy 1 Mbit/s for 21 s. So the size follows the duration of calls. At first only
the size changed: on a loopback limited to 1 Mbit/s for both directions together, it fell to 128, and check elements wasted 17% of the link and quota. Now the number in
flight falls with it, down to two of 512: 3% overhead, and 60,000 records in 34 s instead of 39. When the link dropped to 1 Mbit/s under ten full batches, none was sent twice.

## Proofs

The generator runs over polynomials and over Z3's bit vectors (`tests/tagging/proofs`). Canonical reduction over Z3's integers took 2 s
for five limbs and did not finish in 25 s for ten; as bit vectors, after the separately proved carry, it takes under 1 s.
Valgrind cannot run AVX-512, so the constant-time check reads the assembly: secrets never leave the vector registers.

## libsodium as a switch

`library = "libsodium"` lets a key operator keep members' chosen inputs away from our arithmetic. It is off because it costs 17 times
the CPU with IFMA, and about twice with AVX2.

## An abort in the loader

After importing Transformers with CUDA, 8 of 12 clients died in LLVM's relocation. LLVM maps code and constants separately, and the code reaches its constants by 32-bit
offsets. In a fragmented address space the small section fell into an old gap, and the large one over 2 GiB away. A test now builds such gaps itself, and aborted without the fix.
llvmlite's own memory manager reserves one range for all sections. Clients load no Numba kernels.

Later changes: [five limbs in doubles](oprf-doubles.md), and [a ladder and wider windows](oprf-roofline.md).
