# Matching the passages of scans

## The problem

One wrong letter makes another [passage](passage-identity.md). Where real OCR has up to 1% of wrong characters, a run of passages keeps only 44 to 73% of the repeated text out.
A matcher for scans was to become a choice of the run if it kept 95% out at that error rate, dropped under 0.1% of the distinct text of books and of newspapers, and kept P7. Two members must also never both skip the only copies of a text.

**None is in the product.** Every matcher that needs only today's registry misses a bound. Two that need more meet both bounds offline, and the better one is [not built](#what-stands-in-the-way).

## The matchers

They are in `experiments/scans/matchers.py`. A *symbol* is a letter or a digit. An *anchor* is a passage that is done, a *gap* is the passages between two anchors, and a *chain* is anchors with short gaps between them.

| Matcher | It skips a passage if | The registry needs |
|---|---|---|
| Gaps | It lies in a chain. | Nothing |
| Bands | A done passage shares one of its windows of 32 symbols, and has a close MinHash. | A role that stores and compares sketches |
| Fingerprinted gaps | It lies in a chain, and one of its windows is done. | 2 to 5 tags per passage |
| Chunks | It lies in a chain, and done chunks of about 17 symbols cover 60% of it. | A tag per chunk |
| Sketched gaps | The chain's anchors come in the same order from one document, whose gap has a close length and MinHash. | An encrypted position and MinHash per passage |
| Aligned gaps | The same, by the length alone | An encrypted position per passage |
| Plaintext gaps | The same, by reading the other gap | It breaks P7, and is only a reference. |

## Method

```sh
python experiments/scans/measure.py DATA [--held-out]
python experiments/scans/registry_size.py DATA
```

| Directory of `DATA` | Source | Tuning | Held out |
|---|---|---|---|
| `noise` | HathiTrust's OCR, with transcriptions of Project Gutenberg and the Text Creation Partnership, as collected in github.com/tedunderwood/noise. Page markers, and the lines without a small letter that follow them, are removed. | 25 volumes | 25 |
| `mibio` | One book on birds: github.com/jie-mei/MiBio-OCR-dataset | | All |
| `icdar` | The English and French evaluation set of the ICDAR 2017 competition on post-OCR correction, from github.com/impresso/llm-transcript-postcorrection. Files of up to 6,000 characters are left out. | | 5 books, 30 periodicals |
| `eltec` | Novels: github.com/COST-ELTeC/ELTeC-eng | 25 | 25 |
| `reuters` | Reuters-21578, from github.com/mihaibogdan10/json-reuters-21578, as single stories and as issues of 50 | 10,051 | 8,992 |
| | Debian's distinct copyright files | 206 | 206 |

Documents arrive one at a time, each after the previous one is done. Each pair of a transcription and its scan is trained in both orders.
The error rate is the edit distance per symbol between the two, in blocks of about a page, so it includes true differences of the editions. In a corpus without OCR, every skipped passage that is trained nowhere counts as lost, even if it differs in one letter.
110 settings were tried on the tuning half, and one or two per matcher then on the rest. Aligned gaps were conceived after the others' held-out results were known, but were tuned on the tuning half alone.

## Results on the held-out data

The first four columns are the repeated text that is kept out where up to 1% of the symbols are wrong. The other four are the distinct text that is lost.

| Matcher | HathiTrust | MiBio | ICDAR books | ICDAR periodicals | Novels | News stories | News issues | Licences |
|---|---|---|---|---|---|---|---|---|
| Equal passages, as shipped | 73.5% | 49.3% | 43.8% | 58.6% | 0 | 0 | 0 | 0 |
| Gaps of up to 16, in chains of 16 | 99.0% | 100.0% | 88.5% | 99.7% | 0 | 0.025% | 0.22% | 14% |
| Gaps of up to 8, in chains of 64 | 94.0% | 84.7% | 68.5% | 87.9% | 0 | 0 | 0.004% | 1.6% |
| 4 bands, within 28 of 256 bits | 89.2% | 90.5% | 81.9% | 86.0% | 0 | 0.78% | 0.55% | 14% |
| 8 bands, within 48 bits | 94.3% | 95.6% | 93.5% | 94.8% | 0 | 1.9% | 1.5% | 19% |
| One fingerprint of 24 symbols | 93.1% | 89.8% | 76.3% | 87.7% | 0 | 0 | 0.011% | 1.2% |
| Four of 32 symbols, with the numbers | 97.6% | 97.6% | 79.9% | 93.8% | 0 | 0 | 0.021% | 4.7% |
| Chunks | 98.0% | 97.2% | 90.1% | 96.6% | 0 | 0.009% | 0.048% | 7.8% |
| Sketched gaps | 99.1% | 99.6% | 97.5% | 98.5% | 0 | 0.015% | 0.009% | 0.83% |
| Aligned gaps, within 32 symbols, in chains of 16 | 99.1% | 100.0% | 97.9% | 98.7% | 0 | 0.016% | 0.012% | 0.88% |
| Plaintext gaps | 99.2% | 99.4% | 96.1% | 98.5% | 0 | 0.016% | 0.01% | 0.98% |

At 0.5 to 1% of errors, aligned gaps keep 97.4 to 100% out, and at 1 to 2%, 78 to 99.9%. Of sentences that only the second edition has, such as its notes, gaps lose up to 0.07% of a book's text, and no other matcher over 0.02%.
No matcher loses 0.001% of unrelated novels, so that column decides nothing.

### Wrong guesses

- **That bands would match everything.** They need a unit whose boundaries survive the errors, and HathiTrust's text has no paragraphs. So they were built on sentences, where a lost full stop changes the unit itself, and a short one has no band. Bands of paragraphs were not measured here. Those of sentences lose the most news.
- **That a fingerprint confirms a gap.** Four fingerprints, and chunks, met both bounds on the tuning half, and then missed on ICDAR's books. Short windows survive more errors, but a large registry has them anyway.
  This is the share of five novels' sentences that four fingerprints confirm, although nobody has trained them:

  | Sentences in the registry | Windows of 16 symbols | 24 | 32 |
  |---|---|---|---|
  | 12,000 | 1.9% | 0.05% | 0.00% |
  | 109,000 | 9.1% | 0.20% | 0.01% |
  | 379,000 | 18.7% | 0.58% | 0.02% |

  A run has thousands of times more, so short fingerprints and chunks would there approach plain gaps, and the table above flatters them.
- **That the content of a gap must be compared.** What separates a scan from a template is that its anchors come from one document, in order and at the same distances. On the tuning half, the MinHash lowered the loss of news issues only from 0.048% to 0.043%.
  Comparing the numbers of two gaps hardly lowered it either, and cost 3 points of matching.

## What stands in the way

| Matcher | Why it is not shipped |
|---|---|
| Gaps | They lose 0.2% of news, or match too little. Nothing shows that a gap's text was ever trained: if two members' editions add the same footnote, both skip it. |
| Bands, fingerprinted gaps, chunks | They miss a bound. |
| Sketched gaps | A gap's MinHash must be combined from those of its passages, which takes their whole minima. The 256 minima of a sentence of 100 symbols name 92% of its 4-grams, so a member who holds a neighbouring sentence could read it, without any quota. |
| Aligned gaps | They meet both bounds, and reveal only the distance between two sentences that the reader holds. The following is missing. |

1. **A position per done tag:** a random number for the trained text and an offset, encrypted under the passage's OPRF output. It must be accepted with the update, and kept by shards, indexes, backups and restores. A tag has no value today.
   The position must also show that the whole gap was trained, since its member may have filtered or declined a part. The experiment has no such members.
2. **A wait.** The table assumes that the first copy is done. Two members that hold scans at once would each win their own misread sentences within seconds, as they do today. The loser of a stretch would have to wait for the winner's update, and take over if that fails, within P4 and beside the minimum size of an update.
3. **A weaker P3.** A revised sentence of about the same length is skipped by every member who holds the revision, so its only copies are lost. That is the 0.016% of news and the 0.9% of licences above. `lookup`, `attest` and the checkers would need a state for a passage that is neither done nor owed.
