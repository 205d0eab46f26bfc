# Five limbs in doubles, for CPUs without IFMA

**Problem.** Without AVX-512 IFMA the key service was 88% of the servers' cost in the whole job: 32 of 36 CPU-s per million records. That is every
AMD CPU before Zen 4, and every Intel server before Ice Lake. AVX2 multiplies 32-bit integers, so an element had ten limbs and a product 100 partial products.

## Options

Vector instructions for one multiplication and one squaring with their carries, counted on paper, without moves:

| Representation | Multiply | Square | |
|---|---|---|---|
| Ten integer limbs | 245 | 155 | The start |
| Twelve doubles, whose products are exact | over 144 | | All on the two multiply ports, so at least 72 cycles |
| Five integer limbs, converted to doubles for each product | 173 | | The conversions and the factor 19 cost more than the carries save |
| Six doubles | 173 | 116 | Sums need no carry. A point's doubling takes 1,019. |
| **Five signed doubles** | **135** | **98** | Every sum needs a carry of 20. A doubling takes 922, against 1,535 at the start. |

A sum with 3·2¹⁰² is rounded to a multiple of 2⁵¹. So one fused multiply-add gives a product's high half, and a second the exact rest. Feeding each rounded sum into the next
multiply-add adds up a column's high halves for nothing: four instructions per partial product instead of five. The fold by 19 is merged with the carry, since only the
excess of `low + 19 * high` is needed, and that survives rounding.

## Five limbs barely fit

A carried limb is at most 2⁵⁰ plus a small carry, and twice that small carry decided the design.

- Four products are just over the 2¹⁰² that one chain of rounded sums can take. Three columns therefore have a second chain, with the opposite offset, so that the offsets cancel.
- The middle column reaches 7·2⁵⁰, and its fold 8·2⁵⁰ plus a little: one bit too many. Rounding the last column to multiples of 2⁵² makes that term even, and so exact. It costs one instruction.

Intervals cannot show that `a * b - round(a * b)` is small. `kernel/doubles.py` therefore keeps an affine form per value, in which the two terms cancel, and the power of two that divides it.
Generation fails unless each step is exact or says that it rounds. Every value is an integer, so none is subnormal. The polynomial proof treats each rounded result as a free variable.
Both cases above are among its mutants. Z3 did not finish a proof of the conversions between integers and doubles in 170 s, so those are only evaluated at each power of two.

## Measured

µs per element for the multiplication by the key, best and median of 60 alternating calls, on a Zen 5 beside other load:

| AVX2 variant | Multiply | Decode | |
|---|---|---|---|
| Ten integer limbs | 17.5, 25.9 | 1.94, 2.72 | |
| **Five doubles** | **11.1, 15.8** | 1.50, 2.11 | 0.61 of the time; the count predicted 0.60 |
| The same, with two interleaved vectors in square roots | 10.7, 15.8 | **1.17, 1.78** | Kept |
| Two vectors everywhere | 12.4, 19.0 | 1.13, 1.83 | |
| Products inlined | 18.0, 21.7 | 1.36, 1.92 | We expected a gain from fewer moves. There are only 16 registers. |
| Scheduled for Zen 3 | 10.9, 15.8 | 1.46, 2.04 | |

The same code with eight lanes is the new target `avx512`, for Skylake and Cascade Lake: 5.7 and 7.2 µs. It has been timed only on Zen 5.

With the [ladder](oprf-roofline.md) too, on an idle 32-thread EPYC without IFMA, three alternating runs of the whole job with 12 million records:

| CPU-s per million | Servers | Key service | Clients | Records/s |
|---|---|---|---|---|
| 0.2.0 | 35.7, 37.3, 36.0 | 30.8, 32.9, 31.7 | 47.5, 48.2, 46.9 | 340,000, 312,000, 343,000 |
| Commit ff76c72 | 17.3, 17.1, 17.6 | 14.6, 14.4, 14.6 | 27.6, 27.6, 28.4 | 539,000, 534,000, 517,000 |

**Roofline.** A ladder step has about 650 multiply-adds and 730 additions, on two ports each: 365 cycles, or 7.5 µs per element at 3.1 GHz. It takes 10.0.
