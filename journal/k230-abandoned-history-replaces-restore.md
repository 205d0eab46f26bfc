# K230: a server that had missed a restore replaced the restored history

**Found by** a model testing the operator's tools. The cluster grew, was restored from an earlier copy while one server was down, and served after `force-recovery`. When that server returned with its disk,
the others moved a shard's log aside, with 500 newly done tags, or stopped serving.

**Cause.** A branch with a later change of voters wins against old disks. Nothing recorded that the operator had given that branch up.

**Fix.** The first marker after `force-recovery` says so, and a branch with such a marker is never replaced. It does not replace the other either, since the operator may have forced a minority by mistake.
`status` reports two histories, and names the replicas of the forced one.

**Test.** `test_history_that_the_operator_abandoned_does_not_replace_the_forced_one`.

**Cost.** One byte per marker. After a mistaken override, the later history no longer returns by itself.
