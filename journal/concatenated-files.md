# Concatenated files

**Problem.** Two files as users really make them gave wrong records. Appending to a CSV file with `utf-8-sig` puts a byte-order mark before each part, which stayed in the text of the
first column: that record got a tag of its own, and was trained beside another member's clean copy. And after a second header with reordered columns, ids were trained as texts.

**The other formats.** JSON Lines already ignored a mark at the start of any line, and concatenated arrays, Parquet files and indented objects with marks were refused. Plain text removed one
mark per line, so an empty part, which leaves two, had the same fault as CSV. A mark before a quoted value also hid the quotation mark from the CSV parser.

## Marks

They are removed from a row's first line before the parser sees it. Removing them from the parsed value is too late for a quoted one, and removing them from every line would change a
multi-line text that has one.

In an existing run, the record may be done under its tag with the mark, so the fix would train it again.

| Option for an existing run | Result |
|---|---|
| Remove the mark | Trains a done record again |
| Keep the mark | Trains it beside a clean copy, as before |
| Call the record invalid (chosen) | No harm. The member knows whether the file has been trained: if so it skips the record, and otherwise it removes the mark. |

New runs have identity version 3, which members of 0.4.0 refuse. A manifest field that they ignore would have let them in, but each of them would then have trained such records
once before its upgrade and once after it.

## Headers

"A row that has the name of the text column" would refuse every chat log with a column `type` whose value is `text`. So there are three levels:

| Row that names the text column and has no number | Result |
|---|---|
| The first header again, in any case | An invalid record, which `skip_invalid` skips |
| All of its names are in the first header, or the reverse | Always an error, since the rows after it would be misread |
| It shares another name, follows a mark, has a word where the previous record had a number, is the only column, or no different row has that name in the same column | Refused, unless the format is declared |

Still unnoticed: a header that shares no name, and one without a mark that shares only the text column, at the same index, in a table without numbers. They are valid rows of the first table.

**Cost.** Rows whose text has at most 64 characters are searched for the column's name. Parsing a million such rows took 2.08-2.38 CPU-s against 1.77-2.01, and a million of 330
characters 3.43-4.15 against 3.51-4.11 (three alternating runs each, on busy cores).

### K596: a second header that does not name `text_field` (partly open)

A model checking the documents found that the lines `id,text`, `1,a`, `key,body` and `2,b` give the records `a`, `body` and `b`. The rows after such a header are read by the first one.

No check can decide it: the same bytes are a valid table whose second record has the id `key` and the text `body`. The only evidence is a word in a column of numbers. Valid tables have that too (`NA`, `unknown`, mixed ids), and a table without numbers
has no evidence at all.

One attempt was reverted: refusing a row that has only identifiers, one of them in a column of numbers. It refused the example, but also all three ordinary tables that were tried (the rows `NA,Thanks` and `Boring,unknown`, and
hexadecimal ids), and it missed a second header in a table without numbers.

The present rule also needs a usual name of a text column, such as `body` or `review_text`, and ignores `NA` and its synonyms. It accepts those three tables. Other evidence than numbers is a byte-order mark, or another name of the first header.
A header with neither a usual name nor such evidence stays unnoticed. The expected failure is a case of `test_a_second_header_without_the_text_field_is_refused` in `tests/sources/test_appended_parts.py`.

## A part without a final line break

Its last record and the next part's first became one, with the mark between them. Splitting there would be wrong for scraped text, in which U+FEFF is common, and would give a done record two new tags. So plain text and
a table of one column are refused until the format is declared, which keeps the earlier tags. With more columns the row has too many fields; skipping it could skip a header, so that is always an error.
Without a mark, nothing shows the boundary.

In JSON a mark between values is never text. So any number of them is skipped, also between arrays and indented objects, which used to be refused. Two records on one line of JSON Lines stay invalid, with a message, because a line number identifies one record.

## U+FEFF under `exact` normalization (K805)

Identity version 4 ignores a field's leading U+FEFF in every format, so that a table and JSON agree. Under `exact` that merged two different JSON strings, and `bodega simulate` reported P3 as violated.
Version 5 keeps the character, and refuses a table's row after a mark until the format is declared, as version 3 does. Only new `exact` runs get it: the other normalizations merge similar texts on purpose, and staying at version 4 lets members of 0.6.0 join them.
