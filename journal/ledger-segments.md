# The ledger's history as segments

## Problem

4,000 members send 133 updates a second, or 345 million a month. Each was a row in SQLite with two indexes, 269 B in all. A start verified every row, and a
snapshot verified and then copied them, at about 7 s per million. After a month, a replica that lost its disk would have waited 40 minutes for its first byte.

The history must stay: a retry gets its first verdict at any later time, and `model updates` and `audit` list every update.

## Design

SQLite keeps the live state and the newest rows. Each 65,536 updates, or 4,096 versions, are *sealed* into a file of checksummed blocks. One transaction then saves the
manifest and deletes those rows. A file of an earlier release is only a long unsealed part, so the migration needs no code of its own but one `VACUUM`.

The hard part is the lookup by (session, update id), which the state machine does synchronously. I compared these on paper, and built the last:

| Option | Reads for an unknown id, after a month | Why not |
|---|---|---|
| An index per segment | 73 for a session of 10 hours; 5,264 for one that lasts | A late retry would block the ledger's event loop. |
| The same with filters in memory | Few | 430 MB at 10 bits per update, to be loaded at each start |
| The keys stay in SQLite | 2 | A snapshot still copies a file that grows. |
| The shards' `TagIndex` | About 1 | Its lookups are asynchronous and only for leaders. Followers need them too. |
| **Key runs, merged 16 at a time** | At most 15 per level, of four | |

Normal work reads none of it. Update ids count upward, and each session's highest is in the live state. That bound used to be rebuilt only for new sessions,
so after a restart every update of 4,000 sessions would have searched every run, for hours.

A snapshot used to verify first, so that damage would not spread. Now the receiver verifies before it serves, and the sender starts a scrub. The digest that
`audit` compares is an XOR over rows, so it does not depend on how far each replica has sealed.

## Measurements

[The figures](../docs/performance/ledger.md) are for 1 and 30 million updates. A month's history was not built: its 7,900 files, empty, took 0.03 s to list and 0.26 s to link.

- The snapshot of 1 million updates takes 0.3 s. I measured 49 s for 0.2.0, but under heavier load; the 7 s above are an earlier measurement.
- Compressing each block of 32 rows with zlib cut about 95 B per update, for about 5 µs more. A repair must copy everything, so that nearly halves it.
- A file of 0.2.0 with 1 million updates opened in 0.02 s. Sealing took 30 CPU-s and shrank it from 269 to 101 MB. 3,615 lookups meanwhile, and every row afterwards, were right.
- The benchmark's process held 206 MB near the start and 212 MB at 30 million updates.

The floor for a repair is now the copy: 39 GB after a month, or about 2.5 minutes at the default 256 MiB/s, plus as long again to verify it.
`bodega audit` still lists every update, so its time grows with the run.
