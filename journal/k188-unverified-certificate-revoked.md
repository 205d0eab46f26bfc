# K188: `member revoke --credentials` could revoke another member

**Found by** a model reviewing the revocation commands, as a suspicion. The test below reproduced it.

**Cause.** The command verified the last certificate of the file's chain, but read the member's number from the first. A file with any certificate in front of a valid one revoked the member that it named, permanently.

**Fix.** It uses the check that the servers apply to a member's chain, without the expiry.

**Test.** `test_credentials_with_another_members_certificate_revoke_nobody`. The enrolment test revokes a chain of two certificates.

**Cost.** None.
