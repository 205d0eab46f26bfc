# K470, K478, K479: downloads that lost their version

Models testing histories, the model's path and backups found three downloads that never ended, or always failed, while other members trained.

| Bug | Trigger | Cause |
|---|---|---|
| K479 | A stale anchor on a slow disk | The renewal started only after the anchor was hashed. |
| K479 | 1 Mbit/s through an HTTP cache | Each renewal of one byte fetched a chunk of 1 MiB, and a pass took over 30 s. |
| K470 | An upload of one slice to a bucket took over 35 s | A backup had no renewal. |
| K478 | A deleted blob had two copies in a lost zone | A read ended only if a majority of the blob's stores lacked it. |

**Fix.** `VersionReader` is the reader of every download, export and backup. It renews from before the first local step, past the cache.
After a failed round of reads it asks the ledger whether the newest version still has the blob. It does so only if one of the blob's own stores lacks it, or after 30 s of failures:
busy stores would otherwise restart every large download in a join storm. A backup and the export of a numbered version cannot take a newer one, and keep their timeouts.

After those 30 s, or an hour in one local step, the reader logs the cause and stops renewing. A shorter limit for a local step would bring K470 back on a slow link.

**Cost.** A download of over 1 s reads one byte per kind of blob every 6 s.

An aggregator had the same endless read: once another one had published, it waited for a deleted update while two of that blob's stores were down, and never stood by. After each failed round, `BaseVersionReader` asks the ledger whether the base is still the newest version (`test_superseded_aggregator_stands_by_while_two_stores_are_down`).

`tests/client/test_version_holds.py` shows each case.
