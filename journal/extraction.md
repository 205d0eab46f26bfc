# Extracting the text of TEI, ALTO and EPUB

## The problem

Libraries keep their texts in these formats, and the sources refuse markup. Deleting the tags is not enough for [passages](passage-identity.md): a footnote, a running head or a column break inside a sentence gives it another identity,
and `<choice>` would give both spellings in a row. [extraction.md](../docs/extraction.md) has the rules.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A command or a source format | A command | As a format, these rules would decide the records' tags, and could never be improved within a run. |
| The parser | Expat, from the standard library. It streams, opens nothing itself, and reports each entity declaration. That of a general entity is refused. | lxml would be a new dependency. A tolerant HTML parser for EPUB would guess where the format requires XML. |
| Notes | After their paragraph | In place, they change the sentence around them. Dropped by default, they would be lost without a sign. |
| An ALTO document | A directory | With one per page, each sentence that crosses a page would match no other edition. |
| A hyphen that the file does not explain | It stays, without the space | Deleting it turns `well-known` into `wellknown`. Identity ignores it either way. |

## Real files

| Files | Result |
|---|---|
| 99 novels of ELTeC-eng (COST Action CA16204), and 51 works of DiBiLit (Deutsches Textarchiv) | The output has exactly the 62 million characters other than white space that ElementTree finds in their `text` elements. |
| A book of the Text Creation Partnership; *Macbeth* of DraCor | Read in samples. The play has one element per token, and its indentation leaves a space after `(`. |
| Newspaper pages of the British Library (Living with Machines' alto2txt) and of the Berlin State Library (ALTO's reference samples) | Read in samples. The first version joined each word after a divided one to it, as in `gebliebenund`. |
| The Perseus Digital Library's English and Latin collections | The first version refused 114 files of TEI P4, which selects its DTD's modules with parameter entities. Those are now ignored, as are unknown entities in the header, and 106 of the files are read. |
| Articles that GROBID has converted | Their captions are `figDesc` elements, which the first version dropped. The parts of a name in their bibliographies have no white space between them, and stay joined. |
| CREMMA Medieval (HTR-United) | Each of its 279 pages has two ALTO files, so the first version wrote every page twice without a message. That is now a warning and no refusal, since a script that reuses an image's name gives the same sign. |
| The 45 EPUB 3 samples of the IDPF | None was refused. The first version dropped inline SVG, which holds all the text of one comic. |

One member then trained the British Library's pages, that book and two packagings of *Moby-Dick* in a run of passages: 24,337 passages, of which 13,548 were distinct.
17,000 damaged or random files gave a text or an error that names the file, and no other exception.
No real file with a `ReadingOrder` or an `IDNEXT` was at hand, so those follow the schema of ALTO 4.4, and only the tests have them.

## Speed

MB of markup per CPU-second of the whole command, in three runs on one core of a heavily loaded 32-core machine. The limit is Expat without any handler.

| Files | MB | `bodega extract` | Limit |
|---|---|---|---|
| ELTeC | 72 | 13.0, 14.9, 14.9 | 362 |
| DiBiLit | 17 | 8.6, 9.1, 9.5 | 303 |
| EPUB samples | 72 | 12.5, 12.5, 15.6 | 190 |
| Twelve copies of the British Library's pages | 53 | 15.6, 15.7, 14.4 | 143 |

That is a tenth to a thirtieth of the limit, since every element passes through Python. It stays so: a collection is extracted once, and a core yields some million tokens per second, far more than a trainer takes.
