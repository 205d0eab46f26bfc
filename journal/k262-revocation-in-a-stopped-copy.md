# K262: `member revoke` succeeded in a stopped copy while another copy served

A model testing the operator's tools ran it on a copy of the cluster directory. It exited with 0, and the member stayed admitted.

**Cause.** A revocation in a stopped local cluster is complete once every node's configuration has it, and "stopped" came only from the directory's own pid files.

**Fix.** The command then polls the cluster's addresses, and fails if a process answers.

**Test.** `test_a_copied_directory_does_not_report_the_originals_health`. **Cost.** One poll.
