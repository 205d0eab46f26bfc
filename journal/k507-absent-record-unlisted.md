# K507: `lookup --attestation` called an absent record unlisted

**Found by** a model testing attestations.

**Cause.** A text can have two readings, of which a statement lists one, and `unlisted` ranked before `absent`.

**Fix.** `unlisted` ranks last, so the listed reading answers, as it already did for `contained`.

**Tests.** `test_statements_verify_offline_and_follow_a_restore`.

**Cost.** None.
