# K575: `node remove` succeeded in an audit's copy

**Found by** a model testing the operator's tools. From a second directory, it removed three of six servers in the copy, and advised erasing them. The stored cluster had moved nothing.

**Cause.** K515's check in the ledger admitted the topology changes of the name `operator`, which the audit shared with every directory.

**Fix.** The audit issues itself a certificate with the copy's name, and the copy's processes refuse every other operator's requests, reads included. That replaces the check in the ledger.

**Cost.** `status` gets no answer from the copy ([K595](k595-status-during-an-audit.md)).

**Test.** `test_audit_copy_answers_no_other_holder_of_the_directorys_identity`.
