# K74: third copies took the space of the next version

**Found by** a model testing model versions. After a 30 s outage of the aggregator, uploads had stopped at 1,148 MiB free, and third copies
took that to 250 MiB. The next version did not fit, and only its publication would have freed the updates.

**Cause.** Every repair had the same floor as the next version's slices.

**Fix.** `store/space_limits.py` orders the floors: the next version, then lost copies, then updates, then third copies. Three other ways
to the same deadlock are closed:

- Stores that share a disk write two copies of a version to it, so the reserve holds two.
- They do not see each other's reservations, so each chunk of a large update checks a fresh measurement.
- Slices of an abandoned attempt stayed until their version was published. A store that has refused one slice for 10 s now withdraws its
  unpublished slices. As after a read error (K1), that voids their receipts first, and deletes the files only if the ledger then does not name them.

**Tests.** The other three tests in `tests/store/test_disk_space.py`.

**Cost.** One `statvfs` per chunk. Where a version and an update exceed 512 MiB together, uploads stop earlier, by the excess.
A short disk holds no third copies.
