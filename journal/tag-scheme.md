# The tag scheme

These figures are libsodium's, from benchmarks in commit 4c48f5f. [oprf-kernel.md](oprf-kernel.md) has today's.

## Problem

The registry must recognise equal records from different members without learning the records. An unkeyed
hash fails: whoever holds it can confirm any guessed text. So a tag needs a key, and the question is who
holds that key. The answer sets the largest CPU cost of the system, because settling a record in the registry
takes microseconds and an oblivious pseudorandom function (OPRF) takes three scalar multiplications.

## What earlier work does

These points come from a survey of the papers' abstracts, code and logs made at the start of the project.

- **DwT-FL** (Wang et al., arXiv 2609.31262), the origin of deduplication while training, uses a blind
  Diffie-Hellman OPRF on ristretto255 with a separate key server. We kept that division of trust. In its code
  the key server authenticates nobody and has no quota, so the registry can query it and test guesses. Clients
  cannot tell which key answered. The final hash leaves out the input, each record pays for its own inversion,
  and a tag travels as 512 hex characters.
- **EP-MPD** (NDSS 2025, arXiv 2407.08152) deduplicates before training, with a trusted enclave. Its largest
  logged run, 26.2 million records, comes to 22,600 records/s with symmetric keys and 3,400 with an OPRF, on
  older hardware. A joining or failing client means running it again.
- **FedRW** (arXiv 2511.07505) needs no third party, but runs a set intersection between each pair of clients:
  8 million runs for 4,000 members.
- **RFC 9497** standardises the OPRF, with test vectors and an optional proof. It also bounds how much an
  evaluation oracle weakens the key: by half of log2(queries) bits, so 18 bits after 80 billion queries.
- **Jarecki, Krawczyk and Xu** (ePrint 2021/273) show that the cheaper fixed-base blinding lets a server that
  lies about its public key test a guess. In an experiment it saved only 7% with libsodium, so we did not use it.

## Options

CPU microseconds per 500-byte record, from `benchmarks/tagging_overhead.py` at commit 4c48f5f. The machine was shared: the same
ristretto255 multiplication took 46 to 79 µs at different times, so compare within a row.

| Scheme | Client (bare calls) | Server (bare call) | Who can test guesses offline |
|---|---|---|---|
| RFC 9497, ristretto255 | 138.6 (126.9) | 58.6 (55.8) | registry with key service |
| X25519, libsodium | 88.5 (81.9) | 39.6 (37.7) | the same |
| X25519, crypto_mb | 21.6 (15.7) | 10.9 (4.6) | the same |
| Shared key, BLAKE2b | 0.82 (0.84) | 0 | registry with any one member |

From raw text on 6 cores, two runs each, the main job ran at 30,600 and 26,600 records/s with ristretto255, 28,500
and 34,500 with X25519, 106,200 and 86,500 with crypto_mb, and 198,900 and 208,300 with the shared key. Without
crypto_mb, X25519 gains too little to show through the machine's noise.

**ristretto255 is the default.** With 4,000 members, a key that every member holds is hardly a secret, which
rules out the shared key as a default although it is 240 times cheaper. X25519 with crypto_mb is six times
cheaper, but nobody has reviewed our construction, and its library has an arithmetic fault
([tag-x25519.md](tag-x25519.md)). A 2-of-3 threshold key would double the server's work and helps only with
three independent operators; a ristretto255 key can be split later without changing any tag.

## Decisions within the scheme

- **Pre-hash.** RFC 9497 takes at most 65,535 bytes, so the OPRF input is the SHA-256 of the text. It also
  makes every later step work on fixed-size arrays, and texts never go to a worker process.
- **Record keys and tags are separate.** The OPRF output, cut to 128 bits, is the record key, and clients cache
  it. The tag is AES(run_salt, record key) XOR record key. A second run reuses the cache, and its tags cannot be
  linked to the first run's. The XOR matters, since the registry knows the salt and could otherwise decrypt. One
  AES-ECB call derives 47 to 363 million tags/s in different runs, where a hash call per tag manages about one
  million. We did not establish the cause of that spread.
- **128 bits.** 96 would do against accidents, but a key holder could hit one of 10^11 existing tags with 2^59
  work, and a collision removes a record from training.
- **One Unicode table.** Python 3.11 and 3.12 normalize `"a\U00010efd\u0301"` differently, so mixed clients
  would give one record two tags. `unicodedata2` is pinned, and that string is in the test record. Unlike the
  standard module it has no shortcut for ASCII: our `isascii` check takes 500 bytes from 0.73 to 0.05 µs.
- **Batch inversion:** 1.2 µs per blind against 14.9 for separate inversions.

## Library traps

- rbcl writes its libsodium to a new 2.8 MB temporary file at each import and never removes it. We unlink it
  after the import, and import rbcl only for this scheme.
- That libsodium (1.0.18) accepts an element with its top bit set. We check the bit for the whole batch with
  one strided slice.
- ctypes releases the GIL around each call. Next to one busy Python thread, blinding then took 9,100 µs per
  record, because each call waits out a switch interval to get the GIL back. Through `ctypes.PyDLL`, which
  keeps the GIL, it took 218 µs.
