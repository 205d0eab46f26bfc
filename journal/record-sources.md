# Record sources

A misread record gets a wrong tag, so its duplicate on another member is trained a second time and nothing reports it.
The readers therefore prefer an error to a guess. Speed comes second: the OPRF costs about 200 us per record and core,
and the slowest row format about 4 us.

## One decoder for tagging and training

Every reader emits payloads: the raw line for JSON Lines, a MessagePack map for the other formats. Tagging and
`read_records` decode the same checksummed bytes with the same typed msgspec decoder, so they cannot disagree.
Uncompressed UTF-8 JSON Lines is read in place. Everything else is copied to a spool, because a random row of gzip, CSV
or Parquet costs a stream or a page to reach, and tags put the training order in a uniform shuffle.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| JSON | msgspec per line; `json.loads` for a line that it refuses | `decode_lines` treats any whitespace as a separator, so it gives no line numbers. msgspec alone refuses `NaN`, which `json.dumps` writes by default. |
| CSV | The `csv` module, `strict=True` | pyarrow's reader was not measured: it counts rows, and an error must name the line even after quoted line breaks. |
| Delimiter | The one that makes `text_field` a header column | `csv.Sniffer` guesses from the data, and prose is full of commas. |
| One-column CSV with unquoted commas | Error | Taking the whole line would silently misread `1,hello`. |
| TSV quoting | Quoted, with `tsv-unquoted` as an option | Both conventions exist. A line such as `"a" b` is an error that names the option; `"a"` alone stays ambiguous. |
| Encoding | An option, checked against the byte-order mark | Detection is a guess. |
| Unbalanced quote with `skip_invalid` | Still an error | The rest of a multi-line value would be read as records. |
| zstd | pyarrow's stream | Saves a dependency. Tests cover concatenated frames and truncation. |

An undecodable sequence becomes a lone surrogate through a registered error handler, which invalidates only its own
record. `surrogateescape` cannot do this for UTF-16, whose bad bytes may be below 128. JSON blocks are validated as UTF-8
separately, because the typed decoder skips the other fields.

## What varied files found

205 generated variants of one sample in JSON Lines, CSV, TSV and text (other separators, marks, line endings, title rows
and so on) found no crash and one misread: `1, NA` under the header `id, text` gave `" NA"`. Spaces after delimiters are
now ignored when the header has one after every delimiter. The other differences change the text itself (no-break spaces,
curly quotes, padding) and must give another tag. A totals or units row with an empty text cell is read as the empty record.

Files written by pandas and `datasets` 5.3 found a worse one that our own fixtures had missed. With LF as the terminator,
Python 3.11's `csv.writer` does not quote a lone CR, and `csv.reader` ends the row there. With several columns this was a
field-count error; **with one column it silently made two records**. The fixtures used the default CRLF terminator, which
quotes CR. A lone CR is now text unless the first line ends with one, which keeps classic Mac files and the `\r\r\n` of
Windows text mode readable. A seeded round trip of random texts through both terminators covers it.

## Speed

Current figures are in docs/performance/client.md. The first CSV reader ran at 284,000 records/s (2 million records,
load average about 5). Removing a generator layer and testing for blank rows only when the text is empty was not timed
alone, and the machine's load moved the rate by more than such a change could.

One file per record reaches 16,600 files/s, because each file pays for a text wrapper and a dozen NumPy calls on
one-element arrays. Batching files into blocks is the next step; it has not been built, since this is still three times
what one core can tag with the OPRF.

A `datasets.Dataset` is read through `__getitems__`: 289,000 records/s scanned and 3.2 us per random read (1 million rows).
