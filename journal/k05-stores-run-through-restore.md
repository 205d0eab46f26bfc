# K5: stores that ran through a restore deleted later updates

**Found by** a model testing the operator's tools. The registries got a cold copy back while the stores kept running. Three updates were then
accepted, and both copies of each were deleted when their session ended.

**Cause.** The collector took what it had learned for final. It counted the new updates, which reused old numbers, as aggregated.

**Fix.** `GetBlobRetention` returns the ledger's history mark, and the store sends it with the next one and with each `ListUpdates`, since a restore
may fall inside a pass. A leader that a quorum has confirmed answers `history_lost` if it lacks the mark. The store then forgets all that it
learned from the ledger and changes its incarnation. That deletes nothing. A cached owner of a session no longer denies an upload without asking the ledger.

The ordinary rules then apply to the restored history, so blobs of the lost one go once it expires their sessions or passes their versions.

**Test.** `tests/simulation/test_store_restore.py`.

**Cost.** Optional fields in three messages between servers.
