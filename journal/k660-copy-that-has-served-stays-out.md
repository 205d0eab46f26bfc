# K660: a server from a copy that has served stays out of its groups

**Found by** a model testing the documentation. It started a copy of a three-server cluster, trained on both, and put one of the copy's servers into the original. The other two served correct answers.
The third neither voted nor answered, and `status` reported `has two histories`.

**Cause.** Both histories have committed their own branch markers under the same voters. `is_superseded` discards a log only after a committed change of voters on the other side, so the replicas ignore each other.

**Open.** No fix was tried. The replica cannot tell which history is the original: the other two may be the restored ones, and its log the only record of confirmed updates.
A rule that follows the majority must therefore keep that log and report it, and it changes Raft's recovery.

**Workaround.** Start the server with `data/` empty.

**Test.** The expected failure in `test_replica_that_is_restored_from_a_copy_of_the_cluster_rejoins`. A copy that has not served rejoins.
