# K151: a replica waited for ever if its disk could not hold its state and a snapshot

**Found by** reading the code, and reproduced by a model with a disk that holds either of the two.

**Cause.** The old state stayed until the snapshot was complete, because the replica's earlier acknowledgements still counted.

**Fix.** If the snapshot fits only instead of the state, the replica starts a repair. It stops voting, and deletes its old data once the restart protocol has shown that its peers hold every entry.
If the snapshot would not fit then either, or the disk has no free byte, the replica keeps its data and its vote, and waits for space.

**Test.** `test_state_is_given_up_only_if_the_snapshot_then_fits`.

**Cost.** Until the snapshot is installed, that replica counts as a lost disk, and afterwards as one that was repaired.
