# Splitting documents into passages, and their identity

## The problem

A run of records trains all of the repeated text in seven editions of one book, since no two files are equal. An excluded passage is trained
if it stands inside a longer document. The registry needs no change to do better: a passage can be a tag. But members never see each other's text, so
each must find the same passages, with the same bytes, from its own copy alone. The rules can never change in a run. [protocol.md](../docs/protocol.md#passages) has them.

Two errors are possible, and they do not weigh the same. Giving two spellings different identities trains a sentence twice, or lets an excluded one through.
Giving two facts one identity loses text for good. Where a rule had to choose, it keeps the difference.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a sentence end? | At every terminator and nearly every full stop before a gap | A full abbreviation list, or a following capital. A false end divides a sentence equally in every document and costs one tag. A missed end, as in "Elm Dr. Her number is", changes the next sentence's tag, and an excluded sentence is then trained without any sign. Only eleven words that end no sentence suppress an end. |
| Short sentences | A tag each, whose identity is extended to 40 letters with the neighbouring text | One tag per run of short ones makes fewer tags (120 characters per tag on the seven editions, against 84 before colons ended sentences), but a run has no bound, so its boundaries are not local, and a lone "Thank you." is cut from every book. |
| Which neighbour? | The preceding text, but the following text after an abbreviation | Always the preceding text: "Dr." and "Jane Q." then depend on whatever precedes the sentence. The abbreviation list only selects a direction, so its errors cannot merge sentences. |
| A heading without a blank line | A line is a heading if the next word would have fitted on it, with a margin of a quarter | Treating every line break as a space merges each heading of web text with the next sentence. Measuring the whole next line splits a wrapped sentence that is pasted into an unwrapped paragraph, so the line is measured only to its sentence's end. |
| Letter case | Read in one rule: a small letter after a line with a capital continues the sentence | No case at all was the first version. It took any short first line for a heading, as in text with one clause per line. The cost is that such ragged text can split differently once it is all in one case. |
| Thai and Lao | White space ends a sentence | See below. |
| No punctuation | Above 512 letters, cut at word starts whose hash is a local minimum | A hash below a threshold, with a minimum length, makes each cut depend on the previous one. Cuts inside words would ignore white space completely, but hand the trainer half words. |
| Folding | Compatibility decomposition without superscripts, fractions and font variants | NFKC turns 10² into 102, and 1½ into 11/2. |
| Punctuation | Dropped, except between digits and symbols, and a sign or point before a number | Dropping all of it merges 3.5 with 35, and (1+2)/3 with 1+2/3. `-x` and `x` after a word still merge, because a dash before a letter is also hyphenation. |
| Case folding | Python's, without the capitals that Unicode 16 added, and a digest of the whole table that every client checks | `unicodedata2` has no case folding, and Python's own table differs between versions. |

### What a second review changed

| Case | Change |
|---|---|
| `S.¹ Next`, `S.12 Next`, `S.† Next` had no end, so an excluded sentence was trained from any annotated edition | A full stop before a footnote mark ends a sentence, and the mark is a passage of its own. |
| `as follows:` and `(a)` became parts of the next sentence | A colon is a weak end, and labels may have letters. Ending only at a colon that ends a line would depend on the wrapping. This lowered the repeated text from 5.4% to 4.4% on the seven editions, for 12% more tags, and 62% more on copyright files. |
| `x = -y` equalled `x = y`, `(500)` equalled `500`, and `500-` too | Those marks are kept. |
| `İzmir` differed from `izmir` | The four Turkish forms of i are one letter. |
| Double-spaced text matches under 6% of the same text with single spacing | Unchanged. Continuing over a blank line before a small letter would make the one reliable boundary depend on case, and still miss each line that starts with a name. |

### Signs after letters, and feet and inches (K831)

`BBB-` equalled `BBB`, and `12'` equalled `12"` and `12`, so one of two such sentences was never trained.

| Option | Result |
|---|---|
| Keep every hyphen before white space | Rejected. Text from PDF files has `inter- national` wherever a line ended, so many sentences would match no other copy. |
| Keep it after a capital | Rejected. The identity would depend on case, and on whether a line ends there. |
| Keep it where no hyphenation can stand: before a comma, full stop or bracket, and after a word such as `A`, `BB` or `O`, at which no typesetter divides | Chosen. The table now tells long dashes from short ones, so that `Mr. B—,` still equals `Mr. B--,`. `HIV- adults` still equals `HIV adults`, and `a-going` no longer equals `agoing`. |
| Read a mark after a digit as a quotation mark if one is open | Rejected. The opening mark can stand in another sentence. |
| Always read it as a prime, except in `1990's` | Chosen. A quotation that ends with a digit matches only copies with the same kind of marks, single or double. |

The repeated text that is trained stayed at 4.4% on the seven editions and on the copyright files. On a busy machine, splitting went from 87-94 to 61-79 MB/s in two alternating runs.

### Thai

Thai has no terminator. A space ends a sentence or a phrase, and a wrapper may either replace a space or break a phrase, so a line break is ambiguous.
On the Thai paragraphs of XQuAD (Artetxe et al., CC BY-SA 4.0), once as they are and once shuffled and wrapped by `textwrap`:

| A line break between Thai letters | Repeated text trained |
|---|---|
| Ends a sentence unless the line is about as full as its neighbours | 47% |
| Is a space | 9% |

The first would suit typeset text, which breaks inside phrases; none was at hand to measure. Cutting Thai only by hash would ignore all wrapping, but no passage
under 512 letters could then be excluded. Thai costs a tag per 23 characters.

## Speed

The goal is 50 MB/s per core. Tagging one passage costs far more than splitting it, so the kernels are plain passes over an array of 32-bit characters.
Nanoseconds of CPU time per byte of the seven editions, on a shared machine:

| | Decoding | Sentence ends | Everything |
|---|---|---|---|
| First version | 2.2 | 10.3 | 20.6 |
| Gaps found by a vectorized loop; loops over slices from index 0, which spares Numba's test for negative indexes | 2.4 | 2.5 | 9.3 |

The two changes were measured only together. With the rules of the second review, everything took 16 ns while the machine was overloaded. The table takes 0.26 s to build, once per process. [performance/tagging.md](../docs/performance/tagging.md#passages) has the current results.
