# K236: the log blamed the lease for a rejected update

A model testing the client saw "session ended with its lease" after the rejection of an outlier, although the lease was valid.

**Cause.** The client closes its session after any rejection, and reported that like an expiry.

**Fix.** The session records whether it was closed, and the log names the rejection.

**Test.** `test_operator_finds_a_refused_member_and_exports_an_earlier_version`. **Cost.** None.
