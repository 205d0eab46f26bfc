# The client's cost per record, without the OPRF

**Problem.** The whole client cost 13 us per record with the OPRF left out. The goal for reading, normalizing, hashing, caching and reading
back was 5 us. **It is missed: about 5.5 to 6.**

The measurement is the tag cache alone on the main job's file: 750,000 records of 520 bytes, a third of them duplicates, SHA-256 included,
read back in the shuffled blocks of six shards. CPU us per record on an otherwise idle 32-core virtual machine, three alternating runs:

| Version | Scan | Read back |
|---|---|---|
| 0.1.0 | 4.58, 4.74, 4.33 | 1.50, 1.21, 1.23 |
| Now, `lines` | 3.83, 4.41, 4.25 | 1.76, 1.94, 1.14 |
| Now, `exact` | 4.22, 4.18, 3.82 | 1.29, 1.83, 1.25 |
| `lines`, lines split by `splitlines` instead of `readlines` | 3.74, 4.84, 4.14 | 1.17, 1.40, 1.12 |
| `lines`, blocks of 256 KiB | 3.85, 4.60, 3.53 | 1.36, 1.56, 1.12 |

The code that reads back is the same in the last four rows, so their spread is the noise.

## Each change

Measured on a shared machine with a load average of 20 to 77, alternating, as medians of five and of seven runs:

| Change | Scan | |
|---|---|---|
| Start, with `lines` normalization added | 5.60, 4.56 | 0.1.0 had 5.44, 4.72. |
| Hash each text once, at the end of its chunk, and drop it | 4.83, 3.62 | Kept. The chunk digest and the search for duplicates use the hashes, so a second SHA-256 pass and a dictionary of texts are gone. Under `exact` the second pass stays, for the caches of 0.1.0. |
| `BytesIO.readlines`, without concatenating blocks | 4.80, 3.84 | Kept for its fewer copies, but no gain shows. `bytes.split` was 2% of a profile. |
| Blocks of 256 KiB, to fit the L2 cache | 4.85, 4.25 | Not kept. |
| A bulk test that nothing needs trimming | 0.05 against 0.05 us for clean texts, slower for others | Not kept. |

Other sources, scan plus read back, before and after, on the shared machine:

| Source | Before | After | Change |
|---|---|---|---|
| Conversations | 15 + 9 | 8 + 6 | Lists of objects of strings are normalized in bulk. |
| A Python list | 4.6 + 4.4 | 2.7 + 0.8 | Rows of plain strings are encoded in bulk. 0.1.0 had 3.8 + 1.0. |
| One record per file | 190 + 9 | 78 + 4 | A block spans files. 0.1.0 had 143 + 4. |

## What is left

The profile is flat. SHA-256 is the largest item at about 1 us, and more than half of that is OpenSSL 3 setting up a context per call.
JSON decoding is 0.5 us, twice. The rest is a dozen passes of 0.05 to 0.3 us, each making or visiting one Python object per record.
Going well below 5 us needs a generated kernel that splits, checks and hashes a block without making objects. That would be a second JSON
parser and more cryptography of our own, for about 2 us of the client's 17, so it was not built.

**A wrong guess:** that the other 7 us of the 13 were also per record. Much of it is start-up, divided by too few records. On 32 cores, importing NumPy
costs 1.4 to 2.0 CPU-s, against 0.2 with `OPENBLAS_NUM_THREADS=1`, because OpenBLAS's threads spin. The `bodega` command sets that variable; a
library must not, since the trainer's own BLAS would obey it. Bodega's imports take 0.2 s more (0.35 s without cached bytecode), and the
renewal process 0.25 s. No single import was worth deferring: the largest, `cryptography.x509`, takes 20 ms and checks the credentials.
