# K70: an expired certificate kept working on an open connection

A model testing the protocol saw such a member open sessions, claim and tag.

**Cause.** Only the handshake checked the expiry.

**Fix.** A server compares the expiry of a member's or applicant's certificate with its clock at each read, and ends the connection with `access_denied`.

**Tests.** `tests/transport/test_member_limits.py`. **Cost.** One clock reading per read.
