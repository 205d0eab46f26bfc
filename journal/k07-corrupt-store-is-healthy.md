# K7: a corrupted store was healthy right after its restart

**Found by** a model testing model versions. With one changed byte in each large blob of a store, `status` was healthy 2 s after its
restart. Wiping a second store, as the runbook then allows, lost up to 14 of 16 retained versions.

**Cause.** Start-up indexed blobs of several chunks without reading them, and `has_caught_up` was never cleared.

**Fix.** Start-up verifies every chunk before the store answers. A scrub in the background would have left `FindBlobs`, `CheckBlob` and
renewed receipts trusting unverified copies. `has_caught_up` now holds only for the incarnation in which a round of repairs left nothing
missing, so any lost copy clears it.

**Test.** `test_store_with_a_corrupt_copy_has_not_caught_up_until_it_is_replaced` in `tests/store/test_read_errors.py`.

**Cost.** A store reads all of its blobs before it serves: by default up to 16 GiB of waiting updates, and the model versions.
