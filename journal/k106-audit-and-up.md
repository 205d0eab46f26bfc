# K106: `audit` stopped a cluster that `up` had started, and `up` ignored added nodes

A model testing the operator's tools found both.

**Causes.** The audit of a stopped cluster ended with `down`, whatever had happened meanwhile. The foreground `up` listed its nodes once.

**Fix.** Commands that start processes share a lock on `nodes/`, which the audit of a stopped cluster holds alone; the second command is refused. The foreground `up` adopts each node directory
that has a running process and no supervisor. It waits for a running process because `node add` may still be writing the directory.

A model testing the first version of this fix found that a `node add` with a busy port stopped the whole cluster: a failed first start ends the supervisor. An adopted node's start no longer counts as a first one.

**Tests.** `test_the_audit_of_a_stopped_cluster_serves_no_member` and `test_up_in_the_foreground_restarts_a_process_of_an_added_node`. **Cost.** `up` fails during such an audit.
