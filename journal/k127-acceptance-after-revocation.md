# K127: the ledger accepted an update after its member's revocation

A model testing the operator's tools paused the stores during a submission, and revoked the member. The update was accepted after `member revoke` had returned.

**Cause.** A store asks for the acceptance under its own certificate, and only renewals were checked against the revoked members.

**Fix.** From rule version 4, the state machine refuses the update. An earlier verdict is still repeated.

**Test.** `test_revocation_removes_a_sample_for_ever`, which used to expect the acceptance. `test_revocation_removes_the_work_that_a_member_has_stated` no longer submits after the revocation. **Cost.** None.
