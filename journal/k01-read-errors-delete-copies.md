# K1: a transient read error made the stores delete every copy

**Found by** a model testing durability. Reads on a disk that the stores share failed for 0.5 s. The reader asked each store in turn, and
each deleted its intact copy of the model or of an accepted update.

**Cause.** A failed read took the copy out of the index, and the next pass unlinked every file without an indexed blob. Start-up did the
same to a file that it could not read.

**Fix.** The copy still leaves the index at once, which starts its repair and voids its receipts. Its file becomes *suspect*
(`store/suspect_files.py`). A suspect file is read again after each pass, and its intact, needed copies return to the index. It is deleted
only once the ledger has seen the store's new incarnation, and each of its blobs is either durable in another local file or no longer needed.
A file that start-up could not read to its end may hold any blob, so it stays until each needed blob is here or on a quorum of other stores.

A model reviewing the first fix found two faults:

- Corrupt files kept their space until all were replaced, which could block their own repair. Start-up now records the key of a large blob with an intact
  header. One with a readable but corrupt header goes once another store has each needed blob. A repair that waits for space counts as missing.
- `skip-lost-updates` took an update in unreadable files for lost. A store with such a file now counts as silent, and `status` names it.

The other places that delete or truncate:

| Place | Finding |
|---|---|
| Discarding a partial upload | It could unlink an upload that had finished meanwhile, under its final name. It now checks that the upload is still partial. |
| Start-up with two copies of a large blob | It kept the later one unverified. Start-up now verifies every copy (K7). |
| Truncation after a failed append | It cuts only records that have no receipt. |
| Compaction | It appends and syncs first. A record that it cannot read makes the segment suspect. |
| The collector's rules | See K5 and K8. |

**Tests.** `tests/store/test_read_errors.py`: a download, the scrub and start-up each meet the error on all stores.
For the two faults, `test_corrupt_files_make_room_for_their_repair` and `test_update_in_unreadable_files_is_not_reported_as_certainly_lost`.

**Cost.** A damaged file keeps its space while its blob has no other copy, and rereading it takes up to a tenth of the disk's time.
A download during the error still fails.
