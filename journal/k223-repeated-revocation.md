# K223: the advice of a failed `member revoke` revoked the member's new credentials

**Found by** a model testing the operator's tools. It revoked a member during an outage, added it again under its name, and repeated the command as the error said.

**Cause.** `member revoke NAME` revokes every member of that name. **Fix.** The error names `--resend`, as the guide and `status` do.

**Test.** `tests/cluster/test_deferred_revocation.py`. **Cost.** None.
