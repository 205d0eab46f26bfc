# K485: under a claim quota, a failed recovery held claims for ever

**Found by** a model that checked recorded histories. With a low `max_open_tags_per_member`, a member that had lost its lease never trained again, and neither did others get its records.

**Cause.** A failed recovery forgot which tags it had won, and claimed them again among new ones. At the quota a shard refuses every claim that has a new tag. The client believed that it held nothing, and so reported progress.

**Fix.** The tags that a failed recovery has won go to the hot queue. A grant whose reply is lost leaves the client as ignorant, so a stalled claim now counts as possibly held: the session reports progress for one
progress timeout, and then expires.

**Test.** `test_failed_recovery_does_not_block_a_member_at_its_claim_quota`.

**Cost.** A member that holds nothing and whose claims stay unanswered opens a new session after two progress timeouts. A pause does not count.
