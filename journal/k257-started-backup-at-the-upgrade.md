# K257: One disk from an audited backup erased committed entries at the upgrade

**Found by** a model testing restores. At the first start after the upgrade, one server of three had the data of a backup that 0.3.0 had audited. The model went from 7,600 records to 2,800.
With the data of a trial upgrade instead, the two intact servers moved their logs aside.

**Cause.** The audit elected leaders, so the backup had the highest term, and logs of 0.3.0 have no markers that show a fork. The trial copy claimed that every voter had been upgraded, which superseded any log without markers.

**Fix.** An entry is committed once a majority has written it during the entry's own term, and each frame records the term of its write. Adopted logs send those positions, and the end of each term, with a poll's answer.
If a log with a higher position or with markers lacks such an entry, every recovering replica waits, and `status` names that log. Two logs that conflict in this way do not confirm each other's lineage, so neither recovers without the other voters' answers.
An upgraded log that lacks an entry of an adopted one supersedes it only once it has recovered.
Both histories also reuse a term for different commands. So the comparison of [K119](k119-previous-runs-data.md) now includes the first command of each of the last 64 terms.

**Rejected.**
- Protecting applied entries: the ledger saves no state before 2 MiB of log.
- Protecting every entry that a majority holds: a correct leader may lack one (figure 8 of the Raft paper), so this could block a correct upgrade.
- Choosing the majority's log: it may be the majority that was restored from the audited backup.

**What remains.** If the entries were only on one intact server and on the replaced disk, no majority shows them. Unless two logs without markers then have different first commands at one term and index, the logs equal those of a correct group with an uncommitted tail, and the fork wins.

**Cost.** A poll's answer from an adopted log has up to 192 more positions. The group waits until the operator moves the restored `data/` away.

**Closed** by the [explicit migration](migration-of-released-data.md), which replaced this fix. It overwrites no command without the operator's decision (`tests/cluster/test_migration_checks.py`).
