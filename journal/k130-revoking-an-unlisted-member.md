# K130: `member revoke` reported success without revoking anybody

A model testing the operator's tools restored a `members.toml` that had only the revoked predecessor of a member with the same name. The command printed "Revoked", and the member went on training.

**Cause.** The old entry satisfied the check that the name exists. The ledger knows names only for open sessions.

**Fix.** If the command revokes nobody new, and the ledger has seen members that the file lacks, it fails and says to repeat it while the member has a session.

A model testing the first version of this fix found that a file from before the earlier revocation still passed. "New" now means new to the ledger too.

**Test.** `test_revoking_a_name_fails_if_its_member_may_be_unlisted`. **What remains.** A member that neither the file nor the ledger knows cannot be detected.
