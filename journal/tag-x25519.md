# The X25519 OPRF, and a fault in crypto_mb

Since 0.2.0 this scheme runs on [our own kernel](oprf-kernel.md). crypto_mb, Monocypher and the experiment named below are in commit 4c48f5f.

## Problem

Tagging 80 billion records with ristretto255 costs the key service about 1,300 core-hours and the members
3,100. Intel's crypto_mb multiplies eight X25519 points at once in 4.6 µs each, against 56 for ristretto255,
but offers only the clamped, x-only function of RFC 7748. We wanted an OPRF from that function and library calls
alone, at 8 µs per record on the server.

## Construction

1. The client maps the record's digest to a curve point P, and sends X25519(r, P) for a random clamped r.
2. The server multiplies by its key k.
3. The client multiplies by 8s, where s is 1/(8r) modulo the group order, negated if that puts 8s in the range
   that clamping preserves. The sign does not affect an x coordinate.
4. The record key is a hash of the digest and the result. A zero result is refused.

### Mapping to the curve

| Option | µs | Verdict |
|---|---|---|
| Use a hash as the coordinate | 0 | Half land on the twist, and the server sees that bit of an unkeyed hash through the blind. |
| PyNaCl: two `from_uniform`, an addition, conversion to Montgomery form | 129 | Costs more than both multiplications. |
| PyNaCl: one `from_uniform` and the conversion | 85 | The conversion alone takes 59. |
| Monocypher's `elligator_map` | 8.6 | **Chosen.** |

The PyNaCl figures are sums of single calls. The first plan was the 129 µs route, with which this scheme would
have saved clients nothing. Monocypher adds a small dependency with wheels for all of our platforms.

One Elligator 2 map reaches only about half of the points. We accept that: the clamped blind clears the cofactor
and spreads the element over the prime-order group, so the server learns nothing from it. This is our reasoning,
not a reviewed proof, and one reason why the scheme is not the default.

## crypto_mb miscomputes some inputs

The start-up self-test passed, as did 100,000 random products. Then our test of low-order elements failed on
u = -1: crypto_mb 2026.2 returned nonzero products that varied with the scalar. The first guess was a missing
low-order check. `experiments/tagging_crypto_mb_edge_cases.py` at commit 4c48f5f showed that the arithmetic itself is wrong:

| Elements | Products that differ from libsodium's |
|---|---|
| Below 2,000 | 0 of 2,000 |
| Within 2,000 of 2^255 | 1,391 of 2,000 |
| Near a power of two or its negative | 778 of 20,483 |
| Extreme 52-bit limbs | 0 of 14,406 |
| Random | 0 of 100,000 |

For u = 2^85 - 1 and u = -3, libsodium, Monocypher and OpenSSL agree with each other and crypto_mb differs. We
did not locate the cause; the pattern suggests that a value very close to the prime is mishandled.

**Honest traffic looks unaffected.** Blinded elements are random. In 258 million multiplications of random
inputs, arranged as a(bP) against b(aP), none disagreed. Elements 2^52 below the prime already gave no error in
256 trials, which suggests a negligible rate, but a sample of this size cannot prove that for 80 billion records.

**The key is at risk.** With u = -3 the product was wrong for 48% of random scalars. So whether an error occurs
depends on the scalar's bits, and members choose the elements. That is the precondition for reading a static key
out of faulty results. We did not try it; we assume that it works.

| Option | Server µs | Verdict |
|---|---|---|
| One multiplication by the key | 5.0 | May give the key to any member, which is no better than the shared-key scheme. |
| Refuse elements that look structured | about 5 | An ordinary-looking element can lead to a structured intermediate value. |
| Add a random multiple of the group order to the key | - | The function takes only 255-bit scalars. |
| Two multiplications, by fresh factors of the key | 10.9 | **Chosen.** |
| libsodium only | 39.6 | The fallback without the extra. |

The 5.0 is the function alone; 10.9 and 39.6 are whole processes. For each slice of 128 elements the server
draws a random clamped scalar a and computes b = ±k/a with libsodium's scalar arithmetic. An error in the first
multiplication depends only on a, which is then discarded. The second gets elements that the member cannot
predict. Tags are unchanged. This misses the goal of 8 µs, and there is no switch back, because the faster
variant has no advantage over the shared key.

The client needs no such measure: its scalars are used once. Both sides refuse u = -1 before the call, so that
both backends refuse the same low-order elements.

## What remains

With crypto_mb the client needs 21.6 µs against 15.7 for the bare calls, 37% more. The difference is three
hash calls, the inversion and integer conversions per record, all of which ristretto255 also pays but hides
under its slower multiplications. On the server, 10.9 is 17% above two bare multiplications.
