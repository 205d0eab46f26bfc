# What is one record

**Problem.** Identity was the NFC form of one string. A second `--text-field` replaced the first without a word, so a public set of
82,413 distinct prompt and completion pairs trained 51,198. Chat data was refused. One document saved with LF and with CRLF had two
tags, and 17% of the distinct paragraphs in a set of licence files differed from another only in white space.

## Normalization

It is fixed per run, because members that disagree see no duplicates. The test record differs under each of the three, so a client that
applies the wrong one, or a 0.1.0 client that ignores the field, fails the key check. `exact` keeps its test record and cache file name.

- White space is Unicode's White_Space property, written out. Python's `isspace` adds U+001C to U+001F, and JavaScript's `trim` adds
  U+FEFF and lacks U+0085; the test record has all three cases.
  `whitespace` first used `str.split`, at 3.6 us per 500 bytes; one `replace` per code point, then halving runs, takes 1.2 us.
- Only CRLF and CR are line endings. No editor converts U+2028 or U+0085 when it saves.
- `batch.texts` stays NFC under every normalization. Returning raw text was the alternative, but 0.1.0 documents NFC, programs
  compare against it, and `batch.rows` has the raw text.
- A separate key operator's manifest file has a test record key for each normalization, so the registry's operator chooses alone.

## Several fields

| Encoding of several fields | Problem |
|---|---|
| An object by field name | `prompt`/`completion` never matches `question`/`answer`, and members cannot fix that without rewriting files. |
| The sorted values | A translation pair equals its reverse, so a record is lost. |
| **A list in the order of the options** | Members must agree on the order, which costs them nothing. |

The bytes are 0xFF and canonical JSON. A binary form with delimiter bytes was designed first and dropped: the trainer needs a
string for `batch.texts` anyway, and JSON serves both. Three rules come from converting one data set between formats: Parquet gives
every message every key, so null members are dropped; CSV has only strings, so a selected number equals its digits and null equals `""`;
pandas turns integers into floats, so 2.0 is 2. A *missing* field stays an error, because it is how a misspelt option shows.

A trap: the cache addressed a chunk by its texts joined with 0xFF, "which never occurs in UTF-8". The texts `""` and `["a"]` then had
the digest of the structure `["a"]`, and would have lent it their keys. Such chunks are now addressed by their records' hashes.

## Refusing instead of guessing

| Input | Decision | Why |
|---|---|---|
| TSV whose quoted value spans lines that look like rows | Refused, unless the header is quoted or a value within 1,000 rows proves quoting | Refusing at the first such row failed the seeded round trip through `csv.writer`. |
| `.txt` that starts like a table | Refused without `format` | Reading it as a table would be detection. |
| An empty file among others | A warning | Spark writes empty partitions. A file with only invalid records is an error. |
| Names that start with `_` | Skipped only in a directory that looks like job output | `_posts` holds real text. |
| Backslash-escaped CSV | Refused, with the cause | Spark leaves backslashes of unquoted values unescaped, so `escapechar` would drop them silently. |
| Concatenated Parquet or Arrow files | Refused | pyarrow applies the last footer to the first file's pages. |
| bzip2 and xz | Our own loop over the library's decompressor | `bz2.open` and `lzma.open` take a later stream with a damaged start for the end of the file. |

197 variants of one sample in five formats found no misread. The other results are texts that really differ, and refusals that name the cause.

**Parquet memory.** Batches were sized from the row group's uncompressed size, which dictionary encoding makes meaningless: 9.6 KB took 2.4 GiB.
Slices now start at one row and double while they stay under 1 MiB, up to 256 rows: 99 MiB. Very long rows after short ones can still
cost 256 times one row. `read_dictionary` was not tried, as it does not cover delta encodings.

## Withdrawn records

Checksums were verified on every read, yet 100 records deleted with `sed -i` were trained: `sed` replaces the file, and the client
kept reading the old inode. Spooled formats were never checked, and 4,096 records are read ahead. So each *batch* now calls `stat` on its
files by path. An error at any change would end a week's run for a `chmod` or an append, so a changed file is asked whether it still has
the batch's records: by their offsets if it is read in place, otherwise by parsing it again, once per change. A large CSV file
that grows all the time is therefore slow.

Added files are named at the end instead of being read. Reading them would make "all records are done" a moving target.
